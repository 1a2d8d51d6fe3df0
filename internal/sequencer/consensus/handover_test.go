package consensus

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/rpc"
)

func TestALeaderHandsOverToAFollowerThatIsUp(t *testing.T) {
	for skip := range 2 {
		g := newGroup(t)
		if !g.Until(5*time.Second, func() bool { return len(g.committed) > 0 }) {
			t.Fatal("nothing was committed")
		}
		leader, followers := g.committed[0], []string(nil)
		for _, n := range g.Layout.Logs[0].Sequencers {
			if n.Name != leader {
				followers = append(followers, n.Name)
			}
		}
		if _, err := HandOver.Call(t.Context(), g.Operator.Net, followers[0], &rpc.None{}, tick); err != nil {
			t.Errorf("a follower has nothing to hand over, but gave %v", err)
		}
		g.Machine(followers[skip]).Kill()
		g.Sleep(tick)
		if _, err := HandOver.Call(t.Context(), g.Operator.Net, leader, &rpc.None{}, 2*tick); err != nil {
			t.Fatal(err)
		}
		if !g.Until(2*tick, func() bool { return g.committed[len(g.committed)-1] == followers[1-skip] }) {
			t.Errorf("%s did not take over from %s sooner than an election", followers[1-skip], leader)
		}
	}
}
