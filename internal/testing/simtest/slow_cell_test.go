package simtest

import (
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// timeMove returns how long a move takes, if each step of the feed reaches the nodes with some prefix 1.5 s late, as with a slow disk.
func timeMove(t *testing.T, slow string) (took time.Duration) {
	t.Run("slow="+slow, func(t *testing.T) {
		c := start(t, 8, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{1, 1, 1}, bits: 2})
		c.accounts(300)
		c.Net.Delay = func(m sim.Message) time.Duration {
			if m.Method == protocol.Pull.Name && m.Answer && strings.HasPrefix(m.To.Name, slow) {
				return 1500 * time.Millisecond
			}
			return 0
		}
		c.Sleep(5 * time.Second)
		began := c.Elapsed()
		c.must(c.operator.Start(ctx, "old", move.Pace{Rate: 15}))
		var frozen, looks uint64
		c.eventually(5*time.Minute, "all have moved", func() bool {
			p := c.progress()
			frozen, looks = frozen+p.Frozen, looks+1
			return p.Done
		})
		took = c.Elapsed() - began
		t.Logf("the move took %v, with %d labels frozen on average", took, frozen/looks)
	})
	return took
}

func TestOneSlowCellDoesNotSlowAMove(t *testing.T) {
	usual := timeMove(t, "none")
	for _, cell := range []string{"old-c", "new-c"} {
		if took := timeMove(t, cell); took*8/10 > usual {
			t.Errorf("with %s slow the move took %v, and otherwise %v", cell, took, usual)
		}
	}
}
