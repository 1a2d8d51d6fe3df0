package consensus

import (
	"testing"
	"time"
)

func (g *group) awaitLeader(t *testing.T) string {
	if !g.Until(5*time.Second, func() bool { return len(g.committed) > 0 }) {
		t.Fatal("nothing was committed")
	}
	return g.committed[0]
}

// An entry waits for the write before its own, so a follower may just have begun a write when it is asked.
func TestALeaderStaysWhileItsFollowersDisksAreSlow(t *testing.T) {
	g := newGroup(t)
	leader := g.awaitLeader(t)
	for d := 9 * tick; d <= 13*tick; d += tick / 2 {
		g.slow = map[string]time.Duration{"a": d, "b": d, "c": d}
		delete(g.slow, leader)
		g.Sleep(15 * time.Second)
	}
	for _, name := range g.committed {
		if name != leader {
			t.Fatalf("%s took over", name)
		}
	}
}
