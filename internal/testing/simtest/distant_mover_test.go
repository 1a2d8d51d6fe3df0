package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
)

// The fence stands while no mover's hold is in force, and this mover's reports come four periods apart.
func TestADistantMoverKeepsThePaceAtAShortPeriod(t *testing.T) {
	const labels, rate = 300, 15
	c := newCluster(t, sim.New(t, 8), shape{logs: 2, sequencers: 1, movers: 1, cells: []int{1}, bits: 2})
	for _, log := range c.Layout.Logs {
		log.Period = 100 * time.Millisecond
	}
	c.awaitServing()
	c.accounts(labels)
	mover := c.Machine("old-mover-1")
	c.Net.Delay = func(m sim.Message) time.Duration {
		if m.From == mover || m.To == mover {
			return 200 * time.Millisecond
		}
		return 0
	}
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: rate}))
	c.eventually(time.Minute, "the fence has set off", func() bool { return c.progress().Fenced > 0 })
	began := c.Elapsed()
	c.eventually(5*time.Minute, "all have moved", func() bool { return c.progress().Done })
	atMost(c, "the move", c.Elapsed()-began, labels/rate*time.Second*10/8)
}
