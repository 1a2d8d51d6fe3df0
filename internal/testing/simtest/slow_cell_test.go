package simtest

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// timeMove returns how long a move takes, and how many labels it keeps frozen, if each step of the feed reaches the nodes with some prefix 1.5 s late, as with a slow disk.
func timeMove(t *testing.T, slow string, followers int) (took time.Duration, meanFrozen uint64) {
	t.Run("slow="+slow, func(t *testing.T) {
		c := start(t, 8, shape{logs: 2, sequencers: 3, movers: 1, followers: followers, cells: []int{1, 1, 1}, bits: 2})
		c.accounts(300)
		c.Net.Delay = func(m sim.Message) time.Duration {
			if m.Method == protocol.Pull.Name && m.Answer && strings.HasPrefix(m.To.Name, slow) {
				return 1500 * time.Millisecond
			}
			return 0
		}
		c.Sleep(5 * time.Second)
		began := c.Elapsed()
		c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 15}))
		var frozen, looks uint64
		c.eventually(5*time.Minute, "all have moved", func() bool {
			p := c.progress()
			frozen, looks = frozen+p.Frozen, looks+1
			return p.Done
		})
		took, meanFrozen = c.Elapsed()-began, frozen/looks
		t.Logf("the move took %v, with %d labels frozen on average", took, meanFrozen)
	})
	return took, meanFrozen
}

func TestOneSlowCellDoesNotSlowAMove(t *testing.T) {
	usual, _ := timeMove(t, "none", 0)
	for _, cell := range []string{"old-c", "new-c"} {
		if took, _ := timeMove(t, cell, 0); took*8/10 > usual {
			t.Errorf("with %s slow the move took %v, and otherwise %v", cell, took, usual)
		}
	}
}

func TestOneSlowFollowerCellKeepsNoLabelsFrozen(t *testing.T) {
	_, usual := timeMove(t, "none", 1)
	for _, cell := range []string{"old-d", "new-d"} {
		if _, frozen := timeMove(t, cell, 1); frozen > 2*usual {
			t.Errorf("with %s slow, %d labels were frozen on average, and otherwise %d", cell, frozen, usual)
		}
	}
}

// slowFeed takes its time over the bytes of the feed. Net.Delay would not do: the simulated caller hears nothing
// meanwhile, and gives up every large answer.
type slowFeed struct {
	rpc.Network
	host         host.Host
	bytesASecond int
}

func (n slowFeed) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	answer, err := n.Network.Call(ctx, node, method, request, limit)
	if err == nil && method == protocol.Pull.Name {
		err = host.Sleep(ctx, n.host, time.Duration(len(answer))*time.Second/time.Duration(n.bytesASecond))
	}
	return answer, err
}

// moveBesideASlowVoter starts a move whose feed has about 6,700 bytes a second in the old log, and 19,000 in the new.
func moveBesideASlowVoter(t *testing.T, voter string, bytesASecond int) *cluster {
	c := start(t, 8, shape{logs: 2, sequencers: 1, movers: 1, cells: []int{1, 1, 1}, bits: 2})
	c.importLarge(1000)
	c.Machine(voter).Start(func(ctx context.Context, env *role.Env) error {
		env.Net = slowFeed{env.Net, env.Host, bytesASecond}
		return c.program(ctx, env)
	})
	c.Sleep(5 * time.Second)
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 15}))
	return c
}

func TestAVoterThatFallsBehindDoesNotSlowAMove(t *testing.T) {
	timed := func(voter string, bytesASecond int) (took time.Duration) {
		t.Run(fmt.Sprintf("%s at %d", voter, bytesASecond), func(t *testing.T) {
			c := moveBesideASlowVoter(t, voter, bytesASecond)
			began := c.Elapsed()
			c.eventually(10*time.Minute, "all have moved", func() bool { return c.progress().Done })
			took = c.Elapsed() - began
		})
		return took
	}
	usual := timed("new-c-1", 1<<30)
	for voter, needed := range map[string]int{"old-c-1": 6700, "new-c-1": 19000} {
		for _, speed := range []int{needed / 3, needed * 2 / 3} {
			if took := timed(voter, speed); took*8/10 > usual {
				t.Errorf("with %s at %d bytes a second the move took %v, and otherwise %v", voter, speed, took, usual)
			}
		}
	}
}

// A move does not wait for one slow cell, and a head needs two cells that have applied it: see journal/a-move-waits-for-a-straggler.md.
func TestHeadsGoOnIfACellFailsWhileAnotherLagsAMove(t *testing.T) {
	const symptom = "heads wait for the slow cell"
	knownbug.Expect(t, symptom)
	c := moveBesideASlowVoter(t, "new-c-1", 8000)
	c.Sleep(50 * time.Second)
	c.Machine("new-a-1").PowerCut()
	signed := c.oracle.last["new"]
	if c.Sleep(15 * time.Second); c.oracle.last["new"] <= signed+1 {
		t.Error(symptom)
	}
}
