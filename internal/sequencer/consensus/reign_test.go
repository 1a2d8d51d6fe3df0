package consensus

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
)

// counter counts the commands that one node has applied, and keeps the most that any has.
type counter struct {
	echo
	applied int
	most    *int
	dawdle  func()
}

func (c *counter) Apply(Entry, []byte) ([]byte, error) {
	c.dawdle()
	c.applied++
	*c.most = max(*c.most, c.applied)
	return nil, nil
}

// The nodes are far enough apart for many reads to overlap, and their answers overtake each other.
// Each leader in turn is cut off from sending, while the answers to its earlier reads are still on their way.
func TestABarrierIsConfirmedOnlyByHeartbeatsSentAfterItsCall(t *testing.T) {
	g := newGroup(t)
	g.Net.MinDelay, g.Net.MaxDelay, g.Net.Duplicate = 50*time.Millisecond, 125*time.Millisecond, 0.05
	var leader, muted *sim.Machine
	var committed, passed, refused int
	for _, name := range []string{"a", "b", "c"} {
		self, machine := g.Machine(name), &counter{most: &committed}
		read := func(reign *Reign[[]byte]) {
			before, unheard := committed, muted == self
			if reign.Barrier(context.Background()) != nil {
				refused++
			} else if passed++; unheard || machine.applied < before {
				t.Errorf("at %v %s passed a barrier with %d of %d commands; unheard since the call: %v", g.Elapsed(), name, machine.applied, before, unheard)
			}
		}
		self.Start(func(ctx context.Context, env *role.Env) error {
			machine.dawdle = func() { // so that a follower may apply a command before the leader does
				if g.Chance(0.1) {
					host.Sleep(ctx, env.Host, 6*tick)
				}
			}
			n, err := Open(env, machine)
			if err != nil {
				return err
			}
			return n.Run(ctx, func(ctx context.Context, reign *Reign[[]byte]) {
				for leader = self; host.Sleep(ctx, env.Host, g.Between(0, 2*readGap)) == nil; {
					env.Host.Go(func() { read(reign) })
					if g.Chance(0.1) {
						env.Host.Go(func() { reign.Propose(ctx, []byte(name), 0) })
					}
				}
			})
		})
	}
	g.Net.Intercept = func(m sim.Message) bool { return m.From != muted }
	for range 10 {
		passed, refused = 0, 0
		if !g.Until(time.Minute, func() bool { return passed > 50 }) {
			t.Fatal("too few barriers were passed")
		}
		muted = leader
		if !g.Until(time.Minute, func() bool { return leader != muted && refused > 0 }) {
			t.Fatalf("%s leads, and %d barriers were refused", leader.Name, refused)
		}
		muted = nil
	}
}
