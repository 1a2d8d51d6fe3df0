package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

// cutMover leaves a mover in touch with the sequencers alone.
func (c *cluster) cutMover(name string) {
	servers := slices.DeleteFunc(c.Layout.Nodes(), func(n *layout.Node) bool { return n.Role == layout.Sequencer })
	c.Net.Partition([]*sim.Machine{c.Machine(name)}, c.machines(servers))
}

func TestAMoverThatReachesNoReplicaHoldsNothingUp(t *testing.T) {
	s := usual
	s.movers = 2
	c := start(t, 1, s)
	c.accounts(60)
	c.cutMover("old-mover-1")
	c.must(c.operator.Start(ctx, "old", move.Pace{}))
	c.eventually(40*time.Second, "all have moved", func() bool { return c.progress().Done })
}

func TestTheLastMoverHoldsTheFenceThoughItReachesNoReplica(t *testing.T) {
	c := start(t, 1, usual)
	c.accounts(60)
	c.cutMover("old-mover-1")
	c.must(c.operator.Start(ctx, "old", move.Pace{}))
	if c.Sleep(30 * time.Second); c.progress().Fenced > 0 {
		t.Errorf("labels are frozen that nobody can move: %+v", c.progress())
	}
}

// The replica has restarted, and cannot read its sealed log's erasures.
func TestRequestsThatWaitForTheNextLogHoldNoProcessor(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 1, movers: 1, cells: []int{1}})
	labels := c.accounts(2)
	c.migrate("old", move.Pace{})
	c.Machine("new-a-1").Pause()
	c.Machine("old-a-1").Restart()
	c.eventually(time.Minute, "it serves", func() bool { return c.ready["old-a-1"]() })
	closing := api.Request{Op: api.OpOwnerClose, Body: kt.OwnerCloseRequest{Label: []byte(labels[0])}.Encode()}
	for range 32 {
		c.Operator.Host.Go(func() { c.RoundTrip(ctx, "old-a-1", &closing) })
	}
	c.Sleep(100 * time.Millisecond)
	env, ran := c.Machine("old-a-1").Env(), false
	env.Host.Go(func() {
		_ = env.Scheduler.Each(ctx, admission.Monitor, 1, func(int, *admission.Turn) error { ran = true; return nil })
	})
	if c.Sleep(100 * time.Millisecond); !ran {
		t.Error("other work got no turn")
	}
}
