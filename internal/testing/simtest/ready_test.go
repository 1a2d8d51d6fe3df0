package simtest

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/operator"
)

// unready names the servers of the old log that would be taken out of a balancer.
func (c *cluster) unready() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.ready)), func(name string) bool { return !strings.HasPrefix(name, "old") || c.ready[name]() })
}

func (c *cluster) expectUnready(during time.Duration, want ...string) {
	c.t.Helper()
	if c.Until(during, func() bool { return !slices.Equal(c.unready(), want) }) {
		c.t.Fatalf("at %v: %v are not ready, in place of %v", c.Elapsed(), c.unready(), want)
	}
}

func TestReadinessFollowsTheLease(t *testing.T) {
	c := start(t, 1, withLookups)
	log := c.Layout.Log("old")
	cutOff := []string{"old-b-1", "old-lookup-2"} // they still reach each other
	c.Net.Partition(c.machines(slices.Concat(log.Cells[1].Replicas, log.Lookups[1:2])), c.machines(slices.Concat(log.Sequencers, log.Cells[0].Replicas, log.Cells[2].Replicas)))
	c.expectUnready(log.IdleLease / 2)
	c.Sleep(log.IdleLease / 2)
	c.expectUnready(10*time.Second, cutOff...)
	c.Net.Heal()
	c.Sleep(2 * time.Second)
	c.expectUnready(time.Second)

	for _, m := range c.machines(log.Sequencers) {
		m.PowerCut()
	}
	c.expectUnready(3 * log.IdleLease)
}

func TestASealedLogIsReadyWithNoLease(t *testing.T) {
	c := start(t, 1, withLookups)
	c.accounts(2)
	c.migrate("old", operator.Pace{})
	c.Sleep(2 * time.Second)
	c.Net.Isolate(c.Machine("old-b-1"))
	c.Net.Isolate(c.Machine("old-lookup-2"))
	c.expectUnready(20 * time.Second)
}

func TestTheTestOfALogsHealthCountsOnlyServersThatAreReady(t *testing.T) {
	c := start(t, 1, withLookups)
	log := c.Layout.Log("old")
	c.Net.Partition(c.machines(log.Lookups), c.machines(slices.Concat(log.Sequencers, log.Replicas())))
	c.eventually(2*log.IdleLease, "no lookup server is ready", func() bool { return len(c.unready()) == len(log.Lookups) })
	for name, server := range c.operator.Survey(ctx, log) {
		if server.State.Unready == c.ready[name]() {
			t.Errorf("%s tells the movers otherwise than a balancer", name)
		}
	}
}
