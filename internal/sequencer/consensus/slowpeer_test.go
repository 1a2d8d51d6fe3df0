package consensus

import (
	"testing"
	"time"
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
