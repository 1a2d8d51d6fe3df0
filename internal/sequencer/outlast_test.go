package sequencer

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// At a steady pace the fence is never near what was just announced. So the plan's rate jumps.
func TestAFenceInAHurryWaitsOutTheWholeLease(t *testing.T) {
	const lease = 6 // seconds, and so epochs
	s := state.Genesis(kt.Hash{}, 0, &epoch.Head{States: []epoch.State{{Census: epoch.Census{Labels: 1e6}}}}, kt.LogFrontier{})
	s.Plan, s.Leases = protocol.Plan{Successor: kt.Hash{1}, Rate: 10, Until: epoch.EndRank}, state.Leases{Move: lease * time.Second}
	p, marks, waited := new(pacer), &s.Head.Marks, false
	announced := make([]epoch.Rank, lease+1) // by epoch, from those before the move
	for i := range 60 {
		if i == 30 {
			s.Plan.Rate = 0
		}
		now := time.Duration(i) * time.Second
		next, fenced := p.next(now, s, time.Second, time.Second, epoch.EndRank)
		if fenced > announced[i] { // promised until just before the next epoch, and so still in force by a slow clock
			t.Fatalf("at %v the fence is at %d, despite a lease from %d", now, fenced, announced[i])
		}
		waited = waited || i > 30 && fenced == announced[i]
		marks.Announced, marks.Fenced, s.Swept[0] = max(marks.Announced, next), fenced, fenced
		announced = append(announced, marks.Announced)
		p.note(now, s, time.Second)
	}
	if !waited {
		t.Error("no lease held the fence up")
	}
}
