package sequencer

import (
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// Paces are in labels a second, and times in intervals: an interval is a period, and at least a second.
const (
	maxRate = protocol.MaxRate
	// openingRate is the pace at which a fence sets off from rest, and leastRate that of a fence
	// whose movers have done nothing lately.
	openingRate = 4096
	leastRate   = 512
	// A fence sets off afresh when it has stood for restIntervals, and nothing is frozen.
	restIntervals = 2

	// The movers are taken to manage the most that they did in spanIntervals, ending in the last
	// memoryIntervals. That outlasts the loss of a leader or a mover, so the pace survives either.
	// A shorter span would take a few passes that end together for a pace.
	spanIntervals   = 8
	memoryIntervals = 12
	// While passes take no more than passIntervals, they are taken to manage the fence's own pace.
	passIntervals = 3
	// While they take no more than frozenIntervals, the fence goes at the best pace of the last minutes,
	// so that it need not climb again after a longer stall. That pace fades by 1/fadeEpochs an epoch.
	fadeEpochs = 600
	// gain is how much faster than that the fence goes, to find out whether they can do more.
	gain = 1.25

	// No more labels are frozen than the movers manage in frozenIntervals, and spareLabels more.
	frozenIntervals = 5
	spareLabels     = 1024

	// Nor are more frozen than proofFactor times those that have lately moved, and a trial batch more. That
	// batch is trialShare of the labels, and at least trialLabels, so it binds only in a small log.
	proofFactor = 8
	trialShare  = 0.02
	trialLabels = 128

	// A fence has settled once so many epochs have ended at rest. A sequencer that has missed them all knows
	// that it has missed something.
	settleEpochs = 2

	// headroom is the multiple of the movers' pace for which ranks are announced. The fence gets
	// there a lease later, and will have gained by then.
	headroom = 2
	// climbingRate is the least pace for which ranks are announced: that of a fence which sets off and gains for a whole lease.
	climbingRate = 3 * openingRate

	// driftShare is the part of a lease that is added to the wait for it, for clocks that run at
	// different speeds. A sixty-fourth is thirty times the most that NTP will slew a clock.
	driftShare = 64
)

// pacer chooses the marks of a move. Every sequencer keeps its own notes by its own clock, so a new
// leader goes on where the last one stopped, and trusts no other machine's time.
type pacer struct {
	mu    sync.Mutex
	notes []note  // oldest first, from when a move was declared
	best  float64 // of the movers' paces, fading
	// idle is the first note since which no idle lease can have been asked for, unless the fence is at rest.
	idle note
	// stirred is the last note that was not at rest, or that follows a gap.
	stirred note
}

// note is the state of the move by some uptime. Every lease asked for since has announced as much.
type note struct {
	at                       time.Duration
	dated                    kt.Timestamp // of the last epoch
	epochs                   uint64
	announced, fenced, swept epoch.Rank
	moved                    uint64 // labels with a tombstone
	resting                  bool
}

// note must be called on taking office and after each epoch ends, with the clock read after the
// state was applied.
func (p *pacer) note(now time.Duration, s *state.Snapshot, period time.Duration) {
	if !s.Declared() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	t := turn{past: p, note: noteOf(now, s), period: period}
	gap := len(p.notes) == 0 || t.epochs > p.last().epochs+1 // in which the fence may have rested
	if gap || t.resting || p.last().resting {
		p.idle = t.note
	}
	if gap || !t.resting {
		p.stirred = t.note
	}
	forgotten := now - outlast(s.Leases.Move) - (memoryIntervals+spanIntervals)*interval(period)
	for len(p.notes) > 1 && p.notes[1].at <= forgotten {
		p.notes = p.notes[1:]
	}
	p.notes = append(p.notes, t.note)
	p.best = max(p.best-p.best/fadeEpochs, t.movedBy(0))
}

func noteOf(now time.Duration, s *state.Snapshot) note {
	marks, census := &s.Last().Marks, s.Move().Census
	return note{now, s.Last().Timestamp, uint64(s.Open()), marks.Announced, marks.Fenced, slices.Min(s.Swept), census.Labels - census.Live, s.Plan.Resting(marks.Fenced)}
}

func (p *pacer) last() note { return p.notes[len(p.notes)-1] }

// settled reports whether every sequencer will wait out an idle lease before it moves the fence of s.
func (p *pacer) settled(s *state.Snapshot) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := noteOf(0, s)
	return len(p.notes) > 0 && now.resting && p.last().resting && p.last().fenced == now.fenced &&
		p.last().epochs >= now.epochs && p.last().epochs > p.stirred.epochs+settleEpochs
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

// next returns the marks for the epoch that ends now, elapsed after the one before. The fence
// goes no further than limit.
func (p *pacer) next(now time.Duration, s *state.Snapshot, period, elapsed time.Duration, limit epoch.Rank) (announced, fenced epoch.Rank) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.notes) == 0 {
		return 0, 0
	}
	t := turn{p, noteOf(now, s), period, float64(epoch.EndRank) / float64(max(s.Move().Census.Labels, 1))}
	allowed, managed := rate(s.Plan.Rate), t.managed()
	reach := t.advance(t.fenced, min(allowed, max(gain*managed, leastRate))*min(elapsed, 2*period).Seconds())
	bearable := t.advance(t.cleared(), min(managed*(frozenIntervals*interval(period)).Seconds()+spareLabels, t.proven()))
	fenced = max(t.fenced, min(reach, bearable, limit, p.unleased(now, s)))
	lead := outlast(s.Leases.Move) + 2*period
	return t.advance(fenced, min(allowed, max(climbingRate, headroom*max(managed, p.best/gain)))*lead.Seconds()), fenced
}

// turn is what one choice of marks starts from.
type turn struct {
	past *pacer
	note
	period        time.Duration
	ranksPerLabel float64
}

func interval(period time.Duration) time.Duration { return max(period, time.Second) }

// ago returns the note of the epoch that ended so many intervals ago.
func (t *turn) ago(intervals int) note {
	if intervals == 0 {
		return t.note
	}
	return t.past.asOf(t.at - time.Duration(intervals)*interval(t.period) + t.period/2)
}

func (t *turn) advance(from epoch.Rank, labels float64) epoch.Rank {
	return epoch.Rank(min(float64(from)+labels*t.ranksPerLabel, float64(epoch.EndRank)))
}

// cleared returns where the sweep would be if labels had got their tombstones in order. The sweep
// itself waits for the slowest piece of a pass, which says little about how many are frozen.
func (t *turn) cleared() epoch.Rank { return max(t.swept, t.advance(0, float64(t.moved))) }

// proven returns how many labels may be frozen on the strength of those that have lately arrived.
func (t *turn) proven() float64 {
	then := t.ago(memoryIntervals)
	arrived := max(float64(t.moved)-float64(then.moved), float64(t.swept-then.swept)/t.ranksPerLabel)
	return proofFactor*arrived + max(trialShare*float64(epoch.EndRank)/t.ranksPerLabel, trialLabels)
}

// managed returns the pace that the movers are known to bear.
func (t *turn) managed() (pace float64) {
	switch {
	case t.swept == t.fenced && t.ago(restIntervals).fenced == t.fenced:
		pace = openingRate
	case t.cleared() >= t.ago(passIntervals).fenced:
		pace = t.between(t.ago(2), t.ago(1), func(n note) float64 { return float64(n.fenced) / t.ranksPerLabel })
	}
	if t.cleared() >= t.ago(frozenIntervals).fenced {
		pace = max(pace, t.past.best/gain)
	}
	for intervals := range memoryIntervals {
		pace = max(pace, t.movedBy(intervals))
	}
	return pace
}

// movedBy returns the movers' pace in the span that ended so many intervals ago.
func (t *turn) movedBy(intervals int) float64 {
	return t.between(t.ago(intervals+spanIntervals), t.ago(intervals), func(n note) float64 { return float64(n.moved) })
}

// between returns how fast a count rose. Epochs that were applied in a rush, as after a restart,
// still count a period each.
func (t *turn) between(from, to note, count func(note) float64) float64 {
	took := max(to.at-from.at, time.Duration(to.epochs-from.epochs)*t.period, t.period)
	return (count(to) - count(from)) / took.Seconds()
}

// unleased returns the rank below which no lease can still be in force.
func (p *pacer) unleased(now time.Duration, s *state.Snapshot) epoch.Rank {
	// Idle leases are granted before a move and while it rests. A fence that has since moved has outlasted them.
	if s.Last().Marks.Fenced == p.idle.fenced && (p.last().resting || now-p.idle.at < outlast(s.Leases.Idle)) {
		return 0
	}
	expired := now - outlast(s.Leases.Move)
	if then := p.asOf(expired); then.at <= expired {
		return then.announced
	}
	return 0
}

// unleasedBy is unleased by the log's timestamps. Most sequencers agree on those, so they hold back a
// leader whose uptime runs fast. With sound clocks they bind no sooner than the uptime does.
func (p *pacer) unleasedBy(now kt.Timestamp, s *state.Snapshot) epoch.Rank {
	p.mu.Lock()
	defer p.mu.Unlock()
	since := func(n note) time.Duration { return time.Duration(int64(now)-int64(n.dated)) * time.Millisecond }
	if s.Last().Marks.Fenced == p.idle.fenced && since(p.idle) < s.Leases.Idle {
		return 0
	}
	for _, n := range slices.Backward(p.notes) {
		if since(n) >= s.Leases.Move {
			return n.announced
		}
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
