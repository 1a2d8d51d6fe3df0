package consensus

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/rpc"
)

func forgetTrials(n *Node[[]byte]) {
	control.HandleFrom(n.env.Mux, func(ctx context.Context, caller layout.Identity, e *envelope) (*receipt, error) {
		return n.receive(ctx, caller, &envelope{unixMilli: e.unixMilli, messages: e.messages})
	})
	ballast.HandleFrom(n.env.Mux, func(ctx context.Context, caller layout.Identity, _ *envelope) (*rpc.None, error) {
		_, err := new(rpc.Mux).Serve(ctx, caller, ballast.Name, nil)
		return nil, err
	})
}

func (g *group) awaitLeader(t *testing.T) string {
	if !g.Until(5*time.Second, func() bool { return len(g.committed) > 0 }) {
		t.Fatal("nothing was committed")
	}
	return g.committed[0]
}

// loseEntriesBeside lets only a leader's heartbeats through, while so many of its followers run 0.4.0.
func loseEntriesBeside(t *testing.T, earlier int) {
	var followers []string
	t.Run("finding the first leader", func(t *testing.T) {
		g := newGroup(t)
		leader := g.awaitLeader(t)
		for _, node := range g.Layout.Logs[0].Sequencers {
			if node.Name != leader {
				followers = append(followers, node.Name)
			}
		}
	})
	g := newGroup(t, followers[:earlier]...)
	leader := g.awaitLeader(t)
	if leader == followers[0] || leader == followers[1] {
		t.Fatal("one seed gave two leaders")
	}
	g.Net.Intercept = func(m sim.Message) bool { return m.Answer || m.Method == control.Name || m.From.Name != leader }
	if !g.Until(10*time.Second, func() bool { return g.committed[len(g.committed)-1] != leader }) {
		t.Error("the stuck leader kept its office")
	}
}

func TestAStuckLeaderStandsDownBesideOneFollowerOfAnEarlierRelease(t *testing.T) {
	loseEntriesBeside(t, 1)
}

func TestAStuckLeaderStandsDownThoughAllItsFollowersAreOfAnEarlierRelease(t *testing.T) {
	knownbug.Expect(t, "the stuck leader kept its office")
	loseEntriesBeside(t, 2)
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
