package simtest

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/publish"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func newPublisher(o operator.Operator) *publish.Publisher {
	p := &publish.Publisher{Operator: o, Left: func() []chain.End { return nil }}
	p.Survey(ctx)
	return p
}

// expectRows publishes one batch. Each story is a row and what must come of it:
//
//	LABEL VALUE REVISION [REPLACES] = OUTCOME [REASON] [LOG:VERSION]
func (c *cluster) expectRows(stories ...string) {
	c.t.Helper()
	rows := make([]publish.Row, len(stories))
	for i, story := range stories {
		var replaces string
		c.must(second(fmt.Sscan(story, &rows[i].Label, &rows[i].Value, &rows[i].Revision, &replaces)))
		rows[i].Replaces, _ = publish.ParsePlace(replaces) // it may be the "="
	}
	results, err := newPublisher(c.operator).Publish(ctx, rows)
	c.must(err)
	for i, r := range results {
		got := string(r.Outcome)
		if r.Outcome == publish.Conflict {
			got = fmt.Sprint(got, " ", r.Reason, " ", r.Replaces)
		} else if r.TreeSize > 0 {
			got = fmt.Sprint(got, " ", r.Log, ":", *r.Version)
		}
		if !strings.HasSuffix(stories[i], "= "+got) {
			c.fail("%s, but got %s (%s)", stories[i], got, r.Error)
		}
	}
}

func TestARevisionIsKeptWithAnUnchangedValueThroughTwoMoves(t *testing.T) {
	s := usual
	s.logs, s.lookups = 3, 1
	c := start(t, 1, s)
	c.expectRows("alice A 1 = saved old:0", "bob A 1 = stale", "bob B 2 = saved old:0", "bob B 2 = unchanged old:0", "carol A 0 = saved old:0")
	c.expectRows("alice A 3 = unchanged old:0", "bob C 2 = invalid", "carol B 9223372036854775807 = saved old:1")
	for _, log := range []string{"old", "new", "third"} {
		for _, m := range c.machines(c.Layout.Log(log).Replicas()) {
			m.PowerCut()
			m.Restart()
		}
		c.awaitServing()
		c.Sleep(3 * time.Second)
		c.expectRows("alice B 2 = stale", "alice A 3 = unchanged "+log+":0", "bob A 1 = stale", "carol C 9223372036854775806 = stale")
		if a, err := c.newPhone().Lookup(ctx, []byte("alice")); err != nil || string(a.Value) != "A" || a.Version != 0 {
			t.Errorf("in log %s a phone finds version %d, %q, %v", log, a.Version, a.Value, err)
		}
		if log != "third" {
			c.migrate(log, operator.Pace{})
		}
	}
	c.expectRows("alice B 4 = saved third:1", "dave A 1 = saved third:0")
}

func TestAnErasureOrAPhonesWriteRefusesRowsUntilOneNamesIt(t *testing.T) {
	r := startRescue(t, 1)
	r.expectRows("alice A 5 = saved old:0", "bob A 5 = saved old:0", "carol A 5 = saved old:0")
	r.mustErase("alice", "carol")
	r.set("bob", "P")
	r.set("dave", "P")
	r.expectRows("alice A 5 = conflict erased old:1", "alice B 6 = conflict erased old:1", "bob B 6 old:0 = conflict written old:1", "dave P 1 = conflict written old:0")
	r.expectRows("carol A 5 old:1 = saved old:2", "dave P 1 old:0 = unchanged old:0")
	r.mustErase("carol")
	r.expectRows("carol A 5 old:1 = conflict erased old:3", "dave B 2 = saved old:1")

	r.migrate("old", operator.Pace{})
	r.Sleep(5 * time.Second) // for the new log to hear of the seal
	r.stop("old")
	r.expectRows("alice B 4 new:0 = stale", "bob B 4 new:0 = stale", "alice B 6 old:0 = conflict erased new:0", "bob A 5 = conflict written new:0")
	r.expectRows("alice B 6 new:0 = saved new:1", "bob A 5 new:0 = saved new:1")
	r.restart("old")
	r.expect("bob", "A")
}

func TestEachErasureRefusesTheRowsThatWereOnTheirWay(t *testing.T) {
	s := usual
	s.lookups = 1
	c := start(t, 1, s)
	c.expectRows("alice A 1 = saved old:0")
	eraseTwice := func(label, log string) {
		t.Helper()
		if erasure := c.mustErase(label); erasure.Known[0] {
			t.Errorf("%s is said to have had a value", label)
		}
		if a, err := c.newPhone().Lookup(ctx, []byte(label)); err != nil || !a.Erased {
			t.Errorf("%s gave %+v, %v", label, a, err)
		}
		c.expectRows(label + " A 1 = conflict erased " + log + ":0")
		c.mustErase(label)
		c.expectRows(label + " A 2 " + log + ":0 = conflict erased " + log + ":1")
		c.expectRows(label + " A 3 " + log + ":1 = saved " + log + ":2")
	}
	eraseTwice("before", "old")
	c.mustErase("left")
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
	eraseTwice("during", "new")
	c.migrate("old", operator.Pace{})
	eraseTwice("after", "new")
	c.expectRows("left A 1 = conflict erased new:0")

	repeated := []protocol.Item{{Label: []byte("alice"), Opening: kt.Opening{1}}}
	for range 2 {
		c.must(second(c.operator.Put(ctx, "new", protocol.Erase, repeated)))
	}
	c.expectRows("alice A 1 = conflict erased new:1")
}

func TestAnErasureBeforeTheFirstRowRefusesThatRow(t *testing.T) {
	for name, between := range map[string]func(*rescue) (log string){
		"at once":      func(*rescue) string { return "old" },
		"after a move": func(r *rescue) string { r.migrate("old", operator.Pace{}); return "new" },
		"after a recovery": func(r *rescue) string {
			r.recover(r.job("new", r.kill("old")))
			return "new"
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startWitnessedRescue(t, 1, 3)
			r.set("bob", "P")
			r.mustErase("bob")
			r.mustErase("alice", "bob")
			log, bobs := between(r), "new:0"
			if log == "old" {
				bobs = "old:2"
			}
			r.expectRows("alice A 1 = conflict erased "+log+":0", "bob A 1 old:1 = conflict erased "+bobs, "carol A 1 = saved "+log+":0")
		})
	}
}

func TestAnErasureRefusesAFirstRowInALogThatARecoveryHasFilled(t *testing.T) {
	t.Run("cancelled", func(t *testing.T) {
		r := startWitnessedRescue(t, 1, 3)
		r.moveAll("old")
		r.fill(r.job("new", r.kill("old")))
		r.need(second(r.job("new").Cancel(ctx)))
		r.restart("old")
		r.mustErase("alice")
		r.expectRows("alice A 1 = conflict erased new:0")
	})
	t.Run("just published", func(t *testing.T) {
		r := startWitnessedRescue(t, 1, 3)
		r.need(fillAndPublish(ctx, r.job("new", r.kill("old"))))
		r.need(second(r.operator.Put(ctx, "new", protocol.Erase, []protocol.Item{{Label: []byte("alice"), Opening: kt.Opening{1}}})))
		r.publish("new")
		r.expectRows("alice A 1 = conflict erased new:0")
	})
	t.Run("the dead log has left the file first", func(t *testing.T) {
		r := startWitnessedRescue(t, 1, 3)
		r.fill(r.job("new", r.kill("old")))
		r.dismiss("old")
		if _, err := r.operator.Erase(ctx, []byte("alice")); !api.Is(err, api.Unfinished) {
			t.Errorf("an erasure that could leave no mark gave %v", err)
		}
		r.publish("new")
		r.mustErase("alice")
		r.expectRows("alice A 1 = conflict erased new:0")
	})
}

// A later recovery takes a label with a third version in the filled log for one that has moved there.
func TestRepeatedErasuresDoNotMakeACancelledFillsCopyCount(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.set("alice", "personal")
	r.fill(r.job("new", r.kill("old")))
	r.cancelAndSave()
	r.restart("old")
	r.erase("alice")
	r.erase("alice")
	r.Sleep(time.Minute)
	r.set("alice", "later")
	latest := r.kill("old")
	r.recover(trusting(r.job(r.addLog(), latest, r.kill("new")), latest))
	r.expect("alice", "later")
}

func TestARecoveryThatLosesNothingRefusesNoRow(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.expectRows("alice A 5 = saved old:0", "bob A 5 = saved old:0")
	r.set("bob", "P")
	r.recover(r.job("new", r.kill("old")))
	r.mustErase("dave")
	r.expectRows("dave A 1 = conflict erased new:0")
	r.expectRows("alice B 4 = stale", "alice A 5 = unchanged new:0", "bob B 6 = conflict written new:0", "carol A 1 = saved new:0")
}

func TestARecoveryThatMayLoseRowsRefusesThemInEveryLaterLog(t *testing.T) {
	for _, witnesses := range []int{0, 3} {
		t.Run(fmt.Sprint(witnesses, " witnesses"), func(t *testing.T) {
			r := startWitnessedRescue(t, 1, witnesses)
			r.expectRows("alice A 2 = saved old:0")
			earlier := r.backUp("old")
			r.expectRows("alice C 4 = saved old:1", "bob B 2 = saved old:0")
			r.stop("old")
			r.recover(r.job("new", earlier))
			refused := func(log string) {
				t.Helper()
				r.expectRows("alice Z 1 " + log + ":0 = invalid")
				r.expectRows("alice Z 1 = conflict recovered "+log+":0", "alice B 3 = conflict recovered "+log+":0", "bob A 1 old:none = conflict recovered "+log+":none")
			}
			refused("new")
			r.addLog()
			r.moveAll("new")
			refused("third")
			r.migrate("new", operator.Pace{})
			r.recover(r.job(r.addLog(), r.kill("third")))
			refused("fourth")
			r.expectRows("alice C 4 fourth:0 = saved fourth:1", "bob B 2 fourth:none = saved fourth:0")
			r.expectRows("alice B 3 = stale", "bob C 3 = saved fourth:1")
		})
	}
}

func TestAThiefsRevisionDoesNotOutlastTheRecovery(t *testing.T) {
	r := startRescue(t, 1)
	r.expectRows("alice A 2 = saved old:0")
	trusted := r.backUp("old")
	r.expectRows("alice forged 9223372036854775807 = saved old:1")
	r.recover(stolen(r.job("new", r.kill("old")), trusted))
	r.expectRows("alice B 3 = conflict written new:0") // the thief's row hides who wrote the trusted value
	r.expectRows("alice B 3 new:0 = saved new:1")
}

func TestAFrozenLabelHoldsUpNoOtherRow(t *testing.T) {
	r := startRescue(t, 1)
	r.expectRows("alice A 1 = saved old:0")
	mover := r.Machine("old-mover-1")
	mover.Kill()
	r.need(r.operator.Start(ctx, "old", operator.Pace{}))
	r.freezeAll()
	r.expectRows("alice A 2 = retry", "bob A 1 = saved new:0")
	results, err := newPublisher(r.operator).Compare(ctx, []publish.Row{
		{Label: []byte("alice"), Value: []byte("A")}, {Label: []byte("bob"), Value: []byte("A")}, {Label: []byte("bob")}, {Label: []byte("carol")},
	})
	for i, want := range []string{"same old", "same new", "different new", "absent old"} {
		if got := fmt.Sprint(results[i].Outcome, " ", results[i].Log); got != want || err != nil {
			t.Errorf("row %d compares as %s, %v", i, got, err)
		}
	}

	// A mover of release 0.5.0 asks like this, and would leave the revision behind.
	scan := protocol.Scan{Range: r.Layout.Log("old").PartitionBits.All(), To: epoch.EndRank}
	if page, err := protocol.Frozen.Call(ctx, r.Operator.Net, "old-a-1", &scan, time.Second); err == nil {
		t.Errorf("a mover that knows no revisions got %+v", page)
	}
	mover.Restart()
	r.eventually(time.Minute, "all have moved", func() bool { return r.progress().Done })
	r.expectRows("alice A 2 = unchanged new:0")
}

func TestRowsAreSavedWhileAnIdleSuccessorIsDown(t *testing.T) {
	r := startRescue(t, 1)
	r.stop("new")
	r.expectRows("alice A 1 = saved old:0")
}

// boasting is a network on which replicas say that every row's value is saved as version 0 of its label.
type boasting struct {
	rpc.Network
	as protocol.RowResult
}

func (n *boasting) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if method != protocol.Publish.Name {
		return n.Network.Call(ctx, node, method, request, limit)
	}
	return wire.Append(nil, &protocol.RowResults{Size: 1, Each: []protocol.RowResult{n.as}}), nil
}

func TestARowIsNotReportedSavedOnAReplicasWord(t *testing.T) {
	c := start(t, 1, lean)
	rows := protocol.RowBatch{Each: []protocol.Row{{Label: []byte("alice"), Value: []byte("\x00A")}}}
	saved, err := protocol.Publish.Call(ctx, c.Operator.Net, "old-a-1", &rows, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	o := c.operator
	o.Net = &boasting{o.Net, saved.Each[0]}
	for row, want := range map[[2]string]publish.Outcome{{"alice", "A"}: publish.Saved, {"alice", "B"}: publish.Retry, {"bob", "A"}: publish.Retry} {
		results, lie := newPublisher(o).Publish(ctx, []publish.Row{{Label: []byte(row[0]), Value: []byte(row[1])}})
		if results[0].Outcome != want || (lie == nil) != (want == publish.Saved) {
			t.Errorf("%q gave %+v, %v", row, results[0], lie)
		}
	}
}

func TestAPublisherMayOnlyPublish(t *testing.T) {
	c := start(t, 1, lean)
	for role, forbidden := range map[layout.Role]func(rpc.Network) error{
		layout.Publisher: func(net rpc.Network) error {
			return second(protocol.Put.Call(ctx, net, "old-a-1", &protocol.Puts{Intent: protocol.Erase}, time.Second))
		},
		layout.Viewer: func(net rpc.Network) error {
			return second(protocol.Publish.Call(ctx, net, "old-a-1", &protocol.RowBatch{}, time.Second))
		},
	} {
		m := c.Add(layout.Identity{Name: string(role), Role: role})
		m.Start(idle)
		if err := forbidden(m.Env().Net); !api.Is(err, api.Forbidden) {
			t.Errorf("the %s got %v", role, err)
		}
	}
}
