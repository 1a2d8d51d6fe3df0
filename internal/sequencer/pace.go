package sequencer

import (
	"slices"
	"time"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/sequencer/state"
)

const (
	// maxRate is the pace, in labels a second, of a plan that sets none or a greater one.
	maxRate = 100_000
	// The fence may be ahead of the sweep by what was swept in the last frozenPeriods, and
	// startLabels more. So that is about how long a label stays frozen when the movers are the limit.
	frozenPeriods = 5
	startLabels   = 2048
	// The fence takes spreadPeriods to cover that distance, so that movers get even passes.
	// It can thus run a quarter faster than the sweep lately has.
	spreadPeriods = 4
	// driftShare is the part of a lease that is added to the wait for it, for clocks that run at
	// different speeds. A sixty-fourth is thirty times the most that NTP will slew a clock.
	driftShare = 64
)

// pacer chooses the marks of a move. It times everything from this leader's own clock, so what an
// earlier leader announced counts as announced when this one took office.
type pacer struct {
	notes    []note         // oldest first
	declared *time.Duration // the uptime of the first note in which a move was declared
}

// note is the state of the move at an uptime. Every lease granted since has announced as much.
type note struct {
	at               time.Duration
	announced, swept epoch.Rank
}

// note must be called on taking office and after each epoch ends, with the clock read after the
// state was applied.
func (p *pacer) note(now time.Duration, s *state.Snapshot) {
	if !s.Declared() {
		return
	}
	if p.declared == nil {
		p.declared = &now
	}
	p.notes = append(p.notes, note{now, s.Last().Marks.Announced, slices.Min(s.Swept)})
}

// asOf returns the latest note that is no later than an uptime.
func (p *pacer) asOf(uptime time.Duration) (n note, found bool) {
	for _, n := range slices.Backward(p.notes) {
		if n.at <= uptime {
			return n, true
		}
	}
	return note{}, false
}

// next returns the marks for the epoch that ends now, elapsed after the one before.
func (p *pacer) next(now time.Duration, s *state.Snapshot, period, elapsed time.Duration) (announced, fenced epoch.Rank) {
	if len(p.notes) == 0 {
		return 0, 0
	}
	// A pass is a few epochs long, but no quicker than at the usual period.
	beat := max(period, time.Second)
	lease, lookback := outlast(s.Leases.Move), frozenPeriods*beat-period/2
	for len(p.notes) > 1 && p.notes[1].at <= now-max(lease, lookback) {
		p.notes = p.notes[1:]
	}
	move := s.Move()
	ranksPerLabel := float64(epoch.EndRank) / float64(max(move.Census.Labels, 1))
	speed := rate(move.Plan.Rate) * ranksPerLabel
	swept := slices.Min(s.Swept)
	gap := float64(swept-p.sweptAsOf(now-lookback)) + startLabels*ranksPerLabel

	step := min(speed, gap/(spreadPeriods*beat).Seconds()) * min(elapsed, 2*period).Seconds()
	fenced = s.Last().Marks.Fenced
	fenced = max(fenced, min(advance(fenced, step), advance(swept, gap), p.unleased(now, s)))
	return advance(fenced, speed*(lease+2*period).Seconds()), fenced
}

// unleased returns the rank below which no lease can still be in force.
func (p *pacer) unleased(now time.Duration, s *state.Snapshot) epoch.Rank {
	// Long leases end with the declaration, and a fence that has left zero has outlasted them.
	if s.Last().Marks.Fenced == 0 && now-*p.declared < outlast(s.Leases.Idle) {
		return 0
	}
	then, _ := p.asOf(now - outlast(s.Leases.Move))
	return then.announced
}

func (p *pacer) sweptAsOf(uptime time.Duration) epoch.Rank {
	if then, found := p.asOf(uptime); found {
		return then.swept
	}
	return p.notes[0].swept
}

func outlast(lease time.Duration) time.Duration { return lease + lease/driftShare }

func rate(planned uint64) float64 {
	if planned == 0 {
		return maxRate
	}
	return float64(min(planned, maxRate))
}

func advance(from epoch.Rank, by float64) epoch.Rank {
	return epoch.Rank(min(float64(from)+by, float64(epoch.EndRank)))
}
