package consensus

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
)

// One follower answers heartbeats, but no entries get through to it. Each read is a heartbeat.
func TestTheLeaderQueuesLittleForAFollowerThatFallsBehind(t *testing.T) {
	g, longest, reads := newGroup(t), 0, 0
	g.Net.MinDelay, g.Net.MaxDelay = time.Millisecond, time.Millisecond
	command := make([]byte, 32<<10)
	for _, name := range []string{"a", "b", "c"} {
		g.Machine(name).Start(func(ctx context.Context, env *role.Env) error {
			n, err := Open(env, echo{})
			if err != nil {
				return err
			}
			return n.Run(ctx, func(ctx context.Context, reign *Reign[[]byte]) {
				g.Net.Intercept = func(m sim.Message) bool {
					slow := m.Method == replicate.Name && m.To.Name == n.peers[0].name
					if slow {
						longest = max(longest, len(m.Body))
					}
					return !slow
				}
				reign.Propose(ctx, command, 0)
				for ; reign.Barrier(ctx) == nil; reads++ {
					host.Sleep(ctx, env.Host, 5*time.Millisecond)
				}
			})
		})
	}
	g.Sleep(5 * time.Second)
	if reads < 100 || longest < len(command) || longest > 3*len(command) {
		t.Errorf("after %d reads, the longest call for one command of %d bytes had %d", reads, len(command), longest)
	}
}
