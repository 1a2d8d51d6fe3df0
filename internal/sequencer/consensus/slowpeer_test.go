package consensus

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/rpc"
)

func TestAMemberRestartsBesideAPeerWithASlowDisk(t *testing.T) {
	g := newGroup(t)
	leader := g.awaitLeader(t)
	var followers []string
	for _, node := range g.Layout.Logs[0].Sequencers {
		if node.Name != leader {
			followers = append(followers, node.Name)
		}
	}
	g.slow = map[string]time.Duration{followers[0]: 750 * time.Millisecond}
	g.Sleep(2 * time.Second)
	g.Machine(followers[1]).Restart()
	if g.Sleep(15 * time.Second); g.nodes[followers[1]].Status().Recovering {
		t.Error("it is still recovering")
	}
	g.changes()
}

func TestALeaderWaitsForADistantHeir(t *testing.T) {
	g := newGroup(t)
	leader := g.awaitLeader(t)
	g.Net.MinDelay, g.Net.MaxDelay = 125*time.Millisecond, 125*time.Millisecond
	g.Sleep(3 * time.Second)
	if _, err := HandOver.Call(t.Context(), g.Operator.Net, leader, &rpc.None{}, time.Minute); err != nil {
		t.Error(err)
	}
}
