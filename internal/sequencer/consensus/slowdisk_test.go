package consensus

import (
	"slices"
	"testing"
	"time"
)

// changes ends the slow syncs, which a world cannot end in, and returns how often the lead has changed hands.
func (g *group) changes() int {
	changes := len(slices.Compact(slices.Clone(g.committed))) - 1
	clear(g.slow)
	g.Sleep(10 * time.Second)
	return changes
}

func TestALeaderWithASlowDiskHandsOverOnce(t *testing.T) {
	for _, sync := range []time.Duration{400 * time.Millisecond, time.Second} {
		t.Run(sync.String(), func(t *testing.T) {
			g := newGroup(t)
			g.slow = map[string]time.Duration{g.awaitLeader(t): sync}
			g.Sleep(6 * time.Second)
			if g.committed[len(g.committed)-1] == g.committed[0] {
				t.Error("it still leads")
			}
			g.Sleep(time.Minute)
			if changes := g.changes(); changes != 1 {
				t.Errorf("the leader changed %d times", changes)
			}
		})
	}
}

func TestALeaderWithASlowDiskStaysIfEveryMajorityHasOne(t *testing.T) {
	g := newGroup(t)
	leader := g.awaitLeader(t)
	g.slow = map[string]time.Duration{"a": 3 * tick, "b": 3 * tick, "c": 3 * tick, leader: 8 * tick}
	g.Sleep(time.Minute)
	if changes := g.changes(); changes != 0 {
		t.Errorf("the leader changed %d times", changes)
	}
}

func TestSlownessThatFollowsTheLeadChangesItOnlyWithinABudget(t *testing.T) {
	for _, sync := range []time.Duration{600 * time.Millisecond, 2 * time.Second} {
		t.Run(sync.String(), func(t *testing.T) {
			g := newGroup(t)
			g.awaitLeader(t)
			for range 5 * time.Minute / tick {
				g.slow = map[string]time.Duration{g.committed[len(g.committed)-1]: sync}
				g.Sleep(tick)
			}
			if changes := g.changes(); changes < 2 || changes > 10 {
				t.Errorf("the leader changed %d times in five minutes", changes)
			}
		})
	}
}

func TestTheBudgetRefills(t *testing.T) {
	var record tenure
	for i := range 100 {
		record.tick(uint64(1 + i%2))
	}
	if record.required() != mostTenure || record.served() {
		t.Errorf("after many changes a leader must stay for %d ticks", record.required())
	}
	for range 15 * time.Minute / tick {
		record.tick(2)
	}
	if record.tick(1); !record.served() {
		t.Errorf("after a quiet time a leader must stay for %d ticks", record.required())
	}
}
