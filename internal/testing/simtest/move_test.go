package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

func (c *cluster) progress() operator.Progress {
	p, err := c.operator.Progress(ctx, "old")
	c.must(err)
	return p
}

// sort returns the labels that a lookup finds in the old log, and those that it finds in the new.
func (c *cluster) sort(labels []string) (unmoved, moved []string) {
	phone := c.newPhone()
	for _, label := range labels {
		a, err := c.lookUp(phone, label)
		if c.must(err); a.Log.Index == 0 {
			unmoved = append(unmoved, label)
		} else {
			moved = append(moved, label)
		}
	}
	return unmoved, moved
}

func (c *cluster) moveHalf(labels []string) (unmoved, moved []string) {
	c.must(c.operator.Start(ctx, "old", operator.Pace{Percent: 50}))
	c.eventually(time.Minute, "half has moved", func() bool { return c.progress().Resting })
	if unmoved, moved = c.sort(labels); len(unmoved) == 0 || len(moved) == 0 {
		c.t.Fatalf("%d labels moved and %d did not", len(moved), len(unmoved))
	}
	return unmoved, moved
}

func (c *cluster) finish() {
	c.awaitServing()
	c.oracle.checkHeads()
	c.oracle.checkLabels()
}

func TestRacingDevicesGetOneOrder(t *testing.T) {
	c := start(t, 1, usual)
	var errs []error
	for range 2 {
		phone := c.newPhone()
		_, err := phone.Own(ctx, []byte("shared"))
		c.must(err)
		c.After(100*time.Millisecond, func() {
			c.Operator.Host.Go(func() { _, err := c.save(phone, "shared"); errs = append(errs, err) })
		})
	}
	c.eventually(time.Minute, "both have an answer", func() bool { return len(errs) == 2 })
	var conflict *client.ConflictError
	if !slices.Contains(errs, nil) || !errors.As(errors.Join(errs...), &conflict) {
		t.Errorf("want one winner and one loser who is told, got %v", errs)
	}
	c.finish()
}

func TestRateLimitHoldsAndPauseFreezesNobody(t *testing.T) {
	c := start(t, 2, usual)
	labels := c.accounts(120)
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 5}))
	c.Sleep(18 * time.Second)
	c.must(c.operator.Pause(ctx, "old"))
	c.eventually(10*time.Second, "the sweep has drained", func() bool { return c.progress().Resting })
	paused := c.progress()
	if paused.Moved == 0 || paused.Moved > 5*19 {
		t.Errorf("%d labels moved in 18 s at 5 a second", paused.Moved)
	}
	if _, err := c.operator.Seal(ctx, "old"); !api.Is(err, api.Unfinished) {
		t.Errorf("sealing half-way gave %v", err)
	}
	unmoved, moved := c.sort(labels)
	for _, label := range []string{unmoved[0], moved[0]} {
		_, err := c.save(c.newPhone(), label)
		c.must(err)
	}
	if now := c.progress(); now.Moved != paused.Moved {
		t.Errorf("%d labels moved while paused", now.Moved-paused.Moved)
	}
	c.must(c.operator.Resume(ctx, "old"))
	c.eventually(time.Minute, "all has moved", func() bool { return c.progress().Done })
}

func TestTheLastMoverOutlivesItsRemovalFromTheLayout(t *testing.T) {
	c := start(t, 3, usual)
	c.Machine("old-mover-1").OnExit = func(err error) { c.fail("the mover ended: %v", err) }
	c.Layout.Log("old").Movers = nil
	c.Sleep(2 * time.Second)
}

// freezeAll stands in for a mover that reports and moves nothing, until the fence has passed every label.
func (c *cluster) freezeAll() {
	c.eventually(time.Minute, "every label is frozen", func() bool {
		idle := &protocol.Swept{Partitions: []epoch.Partition{0}, Hold: new(epoch.EndRank)}
		protocol.Sweep.CallAny(ctx, c.Operator.Net, new(rpc.Rotation), layout.Names(c.Layout.Log("old").Sequencers), idle, time.Second)
		return c.progress().Fenced == 100
	})
}

func TestAnotherMoverFinishesADeadOnesShare(t *testing.T) {
	s := usual
	s.movers = 2
	c := start(t, 3, s)
	c.accounts(30)
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 3}))
	c.eventually(time.Minute, "some have moved", func() bool { return c.progress().Moved > 0 })
	c.Machine("old-mover-1").Kill()
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
	c.finish()
}

func TestCutOffReplicaNeverServesAMovedValue(t *testing.T) {
	c := start(t, 4, usual)
	labels := c.accounts(8)
	stale := c.newPhone("old-c-1")
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.strand("old-c-1")
	if _, err := c.lookUp(stale, labels[0]); err != nil {
		t.Errorf("a replica with a lease refused: %v", err)
	}
	load := &crowd{cluster: c}
	for _, phone := range []*client.Client{stale, c.newPhone("old-a-1")} {
		load.every(100*time.Millisecond, func() { c.lookUp(phone.Clone(), pick(c, labels)) })
	}
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
	load.stop()
	if a, err := c.lookUp(stale, labels[0]); err == nil {
		t.Errorf("the cut-off replica still answered, from log %d", a.Log.Index)
	}
}

func TestUnreachableNewLogAffectsOnlyMovedLabels(t *testing.T) {
	c := start(t, 5, usual)
	unmoved, moved := c.moveHalf(c.accounts(12))
	for _, node := range c.Layout.Nodes() {
		if node.Log == "new" {
			c.Machine(node.Name).PowerCut()
		}
	}
	phone, began := c.newPhone(), c.Elapsed()
	if _, err := c.lookUp(phone, moved[0]); err == nil || c.Elapsed()-began > time.Second {
		t.Errorf("a moved label gave %v after %v", err, c.Elapsed()-began)
	}
	_, err := c.lookUp(phone, unmoved[0])
	c.must(err)
	_, err = c.save(phone, unmoved[0])
	c.must(err)
}

func TestSealedLogNeedsNoSequencerAndSignsNothingNew(t *testing.T) {
	c := start(t, 6, usual)
	labels := c.accounts(4)
	sleeper := c.newPhone()
	_, err := c.save(sleeper, labels[0])
	c.must(err)
	c.migrate("old", operator.Pace{Percent: 100})
	old := c.Layout.Log("old")
	for _, m := range c.machines(old.Sequencers) {
		m.Restart()
	}
	c.Sleep(10 * time.Second)
	for _, m := range c.machines(slices.Concat(old.Sequencers, old.Movers)) {
		m.PowerCut()
	}
	c.Machine("old-c-1").Kill()
	c.Machine("old-c-1").Disk.Wipe()
	for _, m := range c.machines(old.Replicas()) {
		m.Restart()
	}
	c.awaitServing()
	c.checkClosing([]*client.Client{sleeper})
	c.finish()
}

func TestPhoneSleepsThroughTwoMoves(t *testing.T) {
	s := usual
	s.logs = 3
	c := start(t, 7, s)
	labels := c.accounts(4)
	sleeper, other := c.newPhone(), c.newPhone()
	_, err := c.save(sleeper, labels[0])
	c.must(err)
	if err := c.operator.Start(ctx, "new", operator.Pace{}); !api.Is(err, api.Unfinished) {
		t.Errorf("starting the second move first gave %v", err)
	}
	c.migrate("old", operator.Pace{})
	_, err = other.Own(ctx, []byte(labels[0]))
	c.must(err)
	last, err := c.save(other, labels[0])
	c.must(err)
	c.migrate("new", operator.Pace{})
	report, err := sleeper.Monitor(ctx)
	c.must(err)
	if !report.Closed(0) || !report.Closed(1) || len(report.Changes) != 1 || !bytes.Equal(report.Changes[0].Value, last.Value) {
		t.Errorf("the sleeper's report is %+v", report)
	}
	c.finish()
}

func TestErasureReachesEveryDisk(t *testing.T) {
	c := start(t, 8, usual)
	unmoved, moved := c.moveHalf(c.accounts(12))
	for _, label := range []string{unmoved[0], moved[0]} {
		_, err := apptest.Save(ctx, c.newPhone(), []byte(label), []byte("to be forgotten"))
		c.must(err)
	}
	if len(c.disksWith("to be forgotten")) == 0 {
		t.Fatal("no disk has the value to begin with")
	}
	for _, label := range []string{unmoved[0], moved[0]} {
		c.mustErase(label)
	}
	c.eventually(10*time.Minute, "no disk has the value", func() bool { return len(c.disksWith("to be forgotten")) == 0 })
	c.migrate("old", operator.Pace{Percent: 100})
	phone := c.newPhone()
	for _, label := range []string{unmoved[0], moved[0]} {
		if a, err := phone.Lookup(ctx, []byte(label)); err != nil || !a.Erased {
			t.Errorf("an erased label gave %+v, %v", a, err)
		}
	}
	if _, rest := c.sort(slices.Concat(unmoved[1:], moved[1:])); len(rest) != 10 {
		t.Errorf("%d of the other 10 labels moved", len(rest))
	}
}

func (c *cluster) disksWith(text string) (names []string) {
	for _, name := range layout.Names(c.Layout.Nodes()) {
		for _, data := range c.Machine(name).Disk.Snapshot() {
			if bytes.Contains(data, []byte(text)) {
				names = append(names, name)
			}
		}
	}
	return names
}

// Below the fence, a new account needs an epoch of each log, one after the other.
func TestASignUpBelowTheFenceWaitsLessThanTwoPeriods(t *testing.T) {
	c := start(t, 9, usual)
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
	for round, log := range []string{"old", "new", "old", "new", "new", "old"} {
		leader := c.leader(log)
		leader.Kill()
		c.Sleep(8 * time.Second)
		c.revive(leader)
		var slowest time.Duration
		c.must(host.Each(c.Operator.Host, 20, 20, func(i int) error {
			c.Sleep(time.Duration(i) * time.Second / 20)
			began := c.Elapsed()
			_, err := c.save(c.newPhone(), fmt.Sprint("sign-up ", round, i))
			slowest = max(slowest, c.Elapsed()-began)
			return err
		}))
		atMost(c, "the slowest sign-up", slowest, 1900*time.Millisecond)
	}
}
