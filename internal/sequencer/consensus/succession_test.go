package consensus

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
)

// loseLeaderWhileSyncsTake cuts the leader off, and gives the others a minute to elect the next on slow disks.
func loseLeaderWhileSyncsTake(t *testing.T, d time.Duration) {
	g := newGroup(t)
	leader := g.awaitLeader(t)
	replaced := func() bool { return g.committed[len(g.committed)-1] != leader }
	g.slow = map[string]time.Duration{"a": d, "b": d, "c": d}
	g.Net.Intercept = func(m sim.Message) bool { return m.From.Name != leader && m.To.Name != leader }
	inTime := g.Until(time.Minute, replaced)

	clear(g.slow)
	g.Sleep(5 * time.Second) // the world cannot end while a slow sync is under way
	if !replaced() {
		t.Fatal("there was no leader even once the disks were fast")
	}
	if !inTime {
		t.Error("nobody was elected while the disks were slow")
	}
}

func TestALeaderIsElectedThoughSyncsTake300ms(t *testing.T) {
	loseLeaderWhileSyncsTake(t, 300*time.Millisecond)
}

// A vote waits for the two syncs that save its term, which is longer than a first election lasts.
func TestALeaderIsElectedThoughSyncsTake700ms(t *testing.T) {
	loseLeaderWhileSyncsTake(t, 700*time.Millisecond)
}

func TestALeaderIsElectedThoughSyncsTakeTwoSeconds(t *testing.T) {
	loseLeaderWhileSyncsTake(t, 2*time.Second)
}
