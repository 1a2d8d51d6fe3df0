package sequencer

import (
	"time"

	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
)

const (
	// A move has a pace once labels have been frozen for settleIntervals, which the first tombstones take, and spanIntervals more.
	settleIntervals = 3
	// A fence that has stood for standIntervals, short of where it was told to stop, has no pace.
	standIntervals = 4
)

// Move adds to the state of the move the pace from which an operator's estimate is made.
func (v *view) Move() protocol.Move {
	move := v.Snapshot.Move()
	move.Pace = v.pace
	return move
}

// steady returns the labels that have lately moved in a second, or zero unless the fence rose all that while.
// Sign-ups below a fence that stands get tombstones too, and their trickle says nothing of the move.
func (p *pacer) steady(s *state.Snapshot, period time.Duration) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.notes) == 0 {
		return 0
	}
	t := turn{past: p, note: p.notes[len(p.notes)-1], period: period}
	const first = spanIntervals + settleIntervals
	if t.ago(first+1).fenced == t.ago(first).fenced && t.ago(first).fenced == t.ago(first-1).fenced {
		return 0
	}
	for intervals := range first - standIntervals {
		if fenced := t.ago(intervals).fenced; fenced == t.ago(intervals+standIntervals).fenced && fenced < s.Plan.Until {
			return 0
		}
	}
	return t.movedBy(0)
}
