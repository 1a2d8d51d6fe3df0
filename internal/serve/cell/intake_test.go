package cell

import (
	"testing"
	"time"
)

// modelPeer models proofs that share calls to one peer, a millisecond at a time.
type modelPeer struct {
	intake
	now, callEnds time.Duration
	call, next    []*modelProof
	pending       []*modelProof
}

type modelProof struct {
	entered time.Duration
	ended   bool
}

// offer sends one proof each millisecond, of which each costs the peer so much.
func (g *modelPeer) offer(length, cost time.Duration) (answered, refused int) {
	end := func(p *modelProof, failed bool) {
		if p.ended {
			return
		}
		p.ended = true
		if g.leave(p.entered, g.now, failed); !failed {
			answered++
		}
	}
	for until := g.now + length; g.now < until; g.now += time.Millisecond {
		if g.full() {
			refused++
		} else {
			g.enter(g.now)
			p := &modelProof{entered: g.now}
			g.next, g.pending = append(g.next, p), append(g.pending, p)
		}
		for ; len(g.pending) > 0 && g.now-g.pending[0].entered >= g.patience; g.pending = g.pending[1:] {
			end(g.pending[0], true)
		}
		if g.now >= g.callEnds {
			for _, p := range g.call {
				end(p, false)
			}
			g.call, g.next, g.callEnds = g.next, nil, g.now+min(cost*time.Duration(len(g.next)), patience[Urgent][2]) // the peer drops the rest
		}
	}
	return answered, refused
}

func newModelPeer() *modelPeer { return &modelPeer{intake: intake{patience: patience[Urgent][1]}} }

func TestAnOverloadedPeerStillAnswersAtItsCapacity(t *testing.T) {
	for _, cost := range []time.Duration{1500 * time.Microsecond, 3 * time.Millisecond, 10 * time.Millisecond} {
		g := newModelPeer()
		g.offer(time.Second, time.Microsecond)
		g.offer(10*time.Second, cost)
		answered, _ := g.offer(20*time.Second, cost)
		if capacity := int(20 * time.Second / cost); answered < capacity*8/10 {
			t.Errorf("at %v a proof, %d were answered of a possible %d", cost, answered, capacity)
		}
		g.offer(2*time.Second, 100*time.Microsecond)
		if answered, refused := g.offer(time.Second, 100*time.Microsecond); refused > 0 || answered < 990 {
			t.Errorf("two seconds after proofs of %v, %d were answered and %d refused", cost, answered, refused)
		}
	}
}

func TestOneStallOfAPeerRefusesNothing(t *testing.T) {
	g := newModelPeer()
	for range 20 {
		g.callEnds = g.now + 500*time.Millisecond
		if _, refused := g.offer(1537*time.Millisecond, 10*time.Microsecond); refused > 0 {
			t.Fatalf("%d proofs were refused", refused)
		}
	}
}

func TestMonitoringIsTakenAgainSoonAfterAnOverload(t *testing.T) {
	g := &modelPeer{intake: intake{patience: patience[Background][1], limit: leastIntake}}
	for g.now < 5*time.Minute {
		for range 100 {
			if !g.full() {
				g.enter(g.now)
			}
		}
		if g.waiting == 100 {
			break
		}
		entered := g.now
		for g.now += 100 * time.Millisecond; g.waiting > 0; {
			g.leave(entered, g.now, false)
		}
	}
	if g.now > 20*time.Second {
		t.Errorf("a quick peer was given 100 proofs at once only after %v", g.now)
	}
}
