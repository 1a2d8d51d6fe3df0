package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// TestRemovedAndReseededSeeds freezes a server with its clocks and the phone's, and removes it before or after the sequencers
// are lost, which is before or in a move. The reseeded log must wait for it until the operator declares it off.
func TestRemovedAndReseededSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := start(t, seed, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, followers: 1, cells: []int{1, 1, 1}, bits: 2})
			labels, lease := c.accounts(10), c.Between(4*time.Second, 10*time.Second)
			c.changeOld(func(l *layout.Log) { l.IdleLease = lease })
			c.Sleep(3 * time.Second)
			old := c.Layout.Log("old")
			removed, remove := layout.Names(old.Lookups), func(l *layout.Log) { l.Lookups = nil }
			if c.Chance(0.5) {
				removed, remove = layout.Names(old.Cells[3].Replicas), func(l *layout.Log) { l.Cells = l.Cells[:3] }
			}
			thawAndAsk := c.suspend(removed[0])
			if c.Chance(0.5) {
				c.must(c.operator.Start(ctx, "old", operator.Pace{}))
			}
			steps := []func(){func() { c.changeOld(remove) }, func() { c.loseSequencers("old") }}
			for _, i := range c.Rand.Perm(len(steps)) {
				c.Sleep(c.Between(0, 3*time.Second))
				steps[i]()
			}
			c.reseedAll("old")
			c.persist(func() error { return c.operator.Start(ctx, "old", operator.Pace{Percent: 100}) })
			c.persist(func() error { return c.operator.Resume(ctx, "old") })
			c.awaitStandstill()
			if thawAndAsk(labels); !slices.Contains(c.heldUpBy(), removed[0]) {
				t.Fatalf("the move waits for %v", c.heldUpBy())
			}
			for _, m := range c.machinesCalled(removed) {
				m.PowerCut()
			}
			c.must(c.operator.DeclareOff(ctx, "old", removed))
			c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
			if released := status(c, protocol.SequencerStatus, c.leader("old").Name).Clearing.Released; !slices.Equal(released, removed) {
				t.Errorf("the leader has released %v", released)
			}
		})
	}
}
