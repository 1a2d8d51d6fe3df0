package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
)

// passOnlyHeartbeats loses or delays all else that a log's leader sends to the other sequencers.
func (n *nemesis) passOnlyHeartbeats(*sim.Machine) func() {
	if !n.take("intercept") {
		return harmless
	}
	leader := n.leader(pick(n.cluster, n.Layout.Logs).Name)
	passes := func(message sim.Message) bool {
		return message.From != leader || message.To.Role != layout.Sequencer || message.Answer || message.Method == "raft-control"
	}
	if delay := n.Between(0, 3*time.Second); n.Chance(0.5) {
		n.Net.Intercept = passes
	} else {
		n.Net.Delay = func(message sim.Message) time.Duration {
			if passes(message) {
				return 0
			}
			return delay
		}
	}
	return func() {
		n.Sleep(2 * time.Second)
		n.Net.Intercept, n.Net.Delay, n.taken["intercept"] = nil, nil, false
	}
}

// TestStuckSeeds moves labels while leaders lose their entries, beside kills and cuts.
func TestStuckSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := sim.New(t, seed)
			c := newCluster(t, w, drawShape(w))
			c.awaitServing()
			load, _ := c.traffic(c.accounts(5))
			others, stuck := c.unleashSome(diskSparing[:8], 1), c.unleashSome([]fault{{"stuck leader", (*nemesis).passOnlyHeartbeats}}, 1)
			c.Operator.Host.Go(func() { c.persist(func() error { return c.operator.Start(ctx, "old", operator.Pace{Rate: 1}) }) })
			c.Sleep(30 * time.Second)
			others.stop()
			stuck.stop()
			c.eventually(3*time.Minute, "all have moved", func() bool { return c.progress().Done })
			load.stop()
			c.finish()
		})
	}
}
