package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
)

// TestEarlierMachineSeeds replaces a server, and boots its earlier machine around the time that the replacement freezes with its clocks.
func TestEarlierMachineSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := start(t, seed, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, followers: 1, cells: []int{1, 1, 1}, bits: 2})
			labels, name := c.accounts(12), []string{"old-c-1", "old-d-1", "old-lookup-1"}[c.Rand.IntN(3)]
			move := func(percent float64) {
				c.persist(func() error { return c.operator.Start(ctx, "old", operator.Pace{Percent: percent}) })
			}
			if c.Chance(0.5) {
				move(10)
				c.Sleep(c.Between(0, 5*time.Second))
			}
			earlier := c.Machine(name)
			replacement := c.replaceElsewhere(earlier)
			earlier.OnExit = nil
			earlier.Kill()
			restartAll([]*sim.Machine{replacement})
			c.awaitServing()
			c.After(c.Between(0, 6*time.Second), earlier.Restart)
			if c.Sleep(c.Between(0, 3*time.Second)); c.Chance(0.5) {
				c.After(c.Between(0, 6*time.Second), c.leader("old").Restart)
			}
			thawAndAsk := c.suspend(name)
			c.Net.Heal() // or the simulated name servers would lead to the earlier machine
			c.Net.Intercept = func(m sim.Message) bool {
				return m.From == c.Machine("operator") || m.To == c.Machine("operator") || m.From != replacement && m.To != replacement
			}
			move(100)
			c.Sleep(c.Between(20*time.Second, 40*time.Second))
			thawAndAsk(labels)
			c.Net.Intercept = nil
			c.eventually(time.Minute, "the move ends", func() bool { return c.progress().Done })
		})
	}
}
