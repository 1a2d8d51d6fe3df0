package simtest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// killAndRepeat kills a command at each of its writes. The cluster runs on in between, and check must hold throughout.
func (c *cluster) killAndRepeat(name string, command func(context.Context, operator.Operator) error, check func()) {
	c.t.Helper()
	writes := []string{protocol.Put.Name, protocol.Amend.Name, protocol.Sweep.Name}
	kills, err := c.KillAtEachWrite(writes, func(ctx context.Context, net rpc.Network) error {
		o := c.operator
		o.Net = net
		return command(ctx, o)
	}, func(err error) {
		if err == nil {
			c.fail("%s was killed, and reported success", name)
		}
		c.Sleep(2 * time.Second)
		check()
	})
	if kills == 0 || err != nil {
		c.t.Fatalf("%s ended with %v after %d kills", name, err, kills)
	}
}

func TestEachCommandOfAMoveIsKilledAtEachWrite(t *testing.T) {
	c := start(t, 1, usual)
	labels := c.accounts(12)
	progress := func() operator.Progress {
		p, err := c.operator.Progress(ctx, "old")
		c.must(err)
		return p
	}
	starts := func(pace operator.Pace) func(context.Context, operator.Operator) error {
		return func(ctx context.Context, o operator.Operator) error { return o.Start(ctx, "old", pace) }
	}
	withinTrial := func() {
		if p := progress(); p.Fenced > 50 {
			c.fail("the fence has passed the trial: %+v", p)
		}
	}
	c.killAndRepeat("a trial", starts(operator.Pace{Percent: 50}), withinTrial)
	c.must(second(c.operator.Await(ctx, "old", func(operator.Progress) {})))

	late := []protocol.Item{}
	for i := range 8 { // some for each log
		late = append(late, protocol.Item{Label: fmt.Append(nil, "late-", i), Value: []byte("\x00key")})
	}
	c.killAndRepeat("import", func(ctx context.Context, o operator.Operator) error {
		outcomes, err := o.Import(ctx, late)
		if slices.Contains(outcomes, protocol.Differs) || slices.Contains(outcomes, protocol.Refused) {
			c.fail("the import gave %v", outcomes)
		}
		return err
	}, withinTrial)

	c.killAndRepeat("pause", func(ctx context.Context, o operator.Operator) error { return o.Pause(ctx, "old") }, withinTrial)
	c.killAndRepeat("a wider share", starts(operator.Pace{Percent: 100}), withinTrial)
	if p := progress(); !p.Paused || p.Until != 100 {
		t.Fatalf("the move is %+v", p)
	}
	c.killAndRepeat("resume", func(ctx context.Context, o operator.Operator) error { return o.Resume(ctx, "old") }, func() {})
	c.must(second(c.operator.Await(ctx, "old", func(operator.Progress) {})))

	c.killAndRepeat("seal", func(ctx context.Context, o operator.Operator) error { return second(o.Seal(ctx, "old")) }, func() {
		if progress().Sealed {
			c.eventually(time.Minute, "the new log has taken over", func() bool { return c.hasTakenOver("new") })
		}
	})
	phone := c.newPhone()
	for _, label := range labels {
		c.must(second(c.lookUp(phone, label)))
	}
	for _, item := range late {
		if a, err := phone.Lookup(ctx, item.Label); err != nil || string(a.Value) != "key" || a.Version != 0 || a.Log.Index != 1 {
			t.Errorf("%s is %+v (%v)", item.Label, a, err)
		}
	}
	if !c.sealIsConfirmed() {
		t.Error("a phone could not confirm the seal")
	}
}

func TestReseedIsKilledAtEachWrite(t *testing.T) {
	c := start(t, 1, lone)
	c.accounts(3)
	sequencers := c.machines(c.Layout.Log("old").Sequencers)
	c.loseSequencers("old")
	c.eventually(time.Minute, "the replicas agree", func() bool { return c.reseed("old", sequencers) == nil })
	whole, err := sequencer.Check(sequencers[0].Disk)
	c.must(err)
	for _, m := range sequencers {
		for n := 0; ; n++ {
			c.loseSequencers("old")
			m.Disk.FailFrom(sim.Write|sim.Sync, n)
			err, struck := c.reseed("old", sequencers), m.Disk.Struck()
			if m.Disk.Mend(); !struck {
				break
			} else if err == nil {
				t.Errorf("operation %d of %s failed, and it reported success", n, m.Name)
			}
			c.must(c.reseed("old", sequencers))
			for _, filled := range sequencers {
				filled.Disk.PowerCut()
				if held, err := sequencer.Check(filled.Disk); err != nil || held != whole {
					t.Fatalf("after operation %d of %s, the repeat left %s with %v (%v)", n, m.Name, filled.Name, held, err)
				}
			}
		}
	}
	c.must(c.reseed("old", sequencers))
	unstarted := sequencers[0].Disk.Snapshot()
	c.reviveAll()
	c.eventually(time.Minute, "the log saves", func() bool { return second(c.save(c.newPhone(), "writer")) == nil })

	// What another reseeding has left may be all that shows a later head, so it is kept.
	c.loseSequencers("old")
	c.eventually(time.Minute, "the replicas agree", func() bool { return c.reseed("old", sequencers[1:]) == nil })
	sequencers[0].Disk.Restore(unstarted)
	if err := c.reseed("old", sequencers); !errors.Is(err, sequencer.ErrExists) || !maps.EqualFunc(sequencers[0].Disk.Snapshot(), unstarted, slices.Equal) {
		t.Errorf("over another reseeding, it gave %v", err)
	}
}
