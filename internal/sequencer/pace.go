package sequencer

import (
	"math"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/sequencer/state"
)

// Paces are in labels a second, and times in beats: a beat is a period, and at least a second.
const (
	// maxRate is the pace of a plan that sets none, or a greater one.
	maxRate = 100_000

	// A fence that has been at rest sets off at openingRate and gains a quarter in each beat,
	// until a mover's pass first takes more than passBeats.
	openingRate = 4096
	openingGain = 1.25
	passBeats   = 3

	// From then on it may be ahead of the sweep by what was swept in the last frozenBeats, and
	// spareLabels more. So that is about how long a label stays frozen when movers are the limit.
	// It takes spreadBeats to cover that distance, which gives the movers even passes.
	frozenBeats = 5
	spareLabels = 2048
	spreadBeats = 4

	// driftShare is the part of a lease that is added to the wait for it, for clocks that run at
	// different speeds. A sixty-fourth is thirty times the most that NTP will slew a clock.
	driftShare = 64
)

// pacer chooses the marks of a move. It times everything from this leader's own clock, so what an
// earlier leader announced counts as announced when this one took office.
type pacer struct {
	notes    []note        // oldest first, from when a move was declared
	declared time.Duration // the uptime of the first note ever
	opening  float64       // the pace while the fence is setting off, and otherwise zero
}

// note is the state of the move at an uptime. Every lease granted since has announced as much.
type note struct {
	at                       time.Duration
	announced, fenced, swept epoch.Rank
}

// note must be called on taking office and after each epoch ends, with the clock read after the
// state was applied.
func (p *pacer) note(now time.Duration, s *state.Snapshot) {
	if !s.Declared() {
		return
	}
	if len(p.notes) == 0 {
		p.declared = now
	}
	marks := &s.Last().Marks
	p.notes = append(p.notes, note{now, marks.Announced, marks.Fenced, slices.Min(s.Swept)})
}

// asOf returns the latest note that is no later than an uptime, or else the oldest.
func (p *pacer) asOf(uptime time.Duration) note {
	for _, n := range slices.Backward(p.notes) {
		if n.at <= uptime {
			return n
		}
	}
	return p.notes[0]
}

// next returns the marks for the epoch that ends now, elapsed after the one before.
func (p *pacer) next(now time.Duration, s *state.Snapshot, period, elapsed time.Duration) (announced, fenced epoch.Rank) {
	if len(p.notes) == 0 {
		return 0, 0
	}
	lease, move := outlast(s.Leases.Move), s.Move()
	for len(p.notes) > 1 && p.notes[1].at <= now-lease-frozenBeats*max(period, time.Second) {
		p.notes = p.notes[1:]
	}
	t := turn{
		now: now, period: period, elapsed: min(elapsed, 2*period),
		fenced: s.Last().Marks.Fenced, swept: slices.Min(s.Swept),
		rate: rate(move.Plan.Rate), ranksPerLabel: float64(epoch.EndRank) / float64(max(move.Census.Labels, 1)),
	}
	fenced = max(t.fenced, min(p.bearable(&t), p.unleased(now, s)))
	return t.advance(fenced, t.rate*(lease+2*period).Seconds()), fenced
}

// turn is what one choice of marks starts from.
type turn struct {
	now, period, elapsed time.Duration
	fenced, swept        epoch.Rank
	rate, ranksPerLabel  float64
}

func (t *turn) beat() time.Duration { return max(t.period, time.Second) }

// ago returns an uptime just after the epoch that ended so many beats ago.
func (t *turn) ago(beats int) time.Duration {
	return t.now - time.Duration(beats)*t.beat() + t.period/2
}

func (t *turn) advance(from epoch.Rank, labels float64) epoch.Rank {
	return epoch.Rank(min(float64(from)+labels*t.ranksPerLabel, float64(epoch.EndRank)))
}

// bearable returns how far the fence can go at the plan's rate without outrunning the movers.
func (p *pacer) bearable(t *turn) epoch.Rank {
	before := p.asOf(t.ago(frozenBeats))
	switch {
	case before.fenced == t.fenced && t.swept == t.fenced:
		p.opening = openingRate
	case t.swept < p.asOf(t.ago(passBeats)).fenced:
		p.opening = 0
	default:
		p.opening = min(p.opening*math.Pow(openingGain, t.elapsed.Seconds()/t.beat().Seconds()), t.rate)
	}
	gap := float64(t.swept-before.swept)/t.ranksPerLabel + spareLabels
	pace := min(t.rate, max(p.opening, gap/(spreadBeats*t.beat()).Seconds()))
	reach := t.advance(t.fenced, pace*t.elapsed.Seconds())
	if p.opening > 0 {
		return reach
	}
	return min(reach, t.advance(t.swept, gap))
}

// unleased returns the rank below which no lease can still be in force.
func (p *pacer) unleased(now time.Duration, s *state.Snapshot) epoch.Rank {
	// Long leases end with the declaration, and a fence that has left zero has outlasted them.
	if s.Last().Marks.Fenced == 0 && now-p.declared < outlast(s.Leases.Idle) {
		return 0
	}
	expired := now - outlast(s.Leases.Move)
	if then := p.asOf(expired); then.at <= expired {
		return then.announced
	}
	return 0
}

func outlast(lease time.Duration) time.Duration { return lease + lease/driftShare }

func rate(planned uint64) float64 {
	if planned == 0 {
		return maxRate
	}
	return float64(min(planned, maxRate))
}
