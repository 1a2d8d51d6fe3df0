package sequencer

import (
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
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

	// Ranks are announced leadIntervals ahead of the fence, so that the movers can precompute them.
	leadIntervals = 8
	// headroom is the multiple of the movers' pace for which they are, since the fence will have gained by then.
	headroom = 2
	// climbingRate is the least pace for which they are: that of a fence which sets off and gains all that time.
	climbingRate = 3 * openingRate
)

// pacer chooses the marks of a move. Every sequencer keeps its own notes by its own clock, so a new
// leader goes on where the last one stopped, and trusts no other machine's time.
type pacer struct {
	mu    sync.Mutex
	notes []note  // oldest first, from when a move was declared
	best  float64 // of the movers' paces, fading
}

// note is the state of the move by some uptime.
type note struct {
	at            time.Duration
	epochs        uint64
	fenced, swept epoch.Rank
	moved         uint64 // labels with a tombstone
}

// note must be called on taking office and after each epoch ends.
func (p *pacer) note(now time.Duration, s *state.Snapshot, period time.Duration) {
	if !s.Declared() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	t := turn{past: p, note: noteOf(now, s), period: period}
	forgotten := now - (memoryIntervals+spanIntervals+1)*interval(period)
	for len(p.notes) > 1 && p.notes[1].at <= forgotten {
		p.notes = p.notes[1:]
	}
	p.notes = append(p.notes, t.note)
	p.best = max(p.best-p.best/fadeEpochs, t.movedBy(0))
}

func noteOf(now time.Duration, s *state.Snapshot) note {
	census := s.Move().Census
	return note{now, uint64(s.Open()), s.Last().Marks.Fenced, slices.Min(s.Swept), census.Labels - census.Live}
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
	t := turn{p, noteOf(now, s), period, ranksPerLabel(s)}
	allowed, managed := rate(s.Plan.Rate), t.managed()
	reach := t.advance(t.fenced, min(allowed, max(gain*managed, leastRate))*min(elapsed, 2*period).Seconds())
	bearable := t.advance(t.drained(), min(managed*(frozenIntervals*interval(period)).Seconds()+spareLabels, t.proven()))
	fenced = max(t.fenced, min(reach, bearable, limit))
	lead := leadIntervals * interval(period)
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
	return advance(from, labels, t.ranksPerLabel)
}

func advance(from epoch.Rank, labels, ranksPerLabel float64) epoch.Rank {
	return epoch.Rank(min(float64(from)+labels*ranksPerLabel, float64(epoch.EndRank)))
}

func ranksPerLabel(s *state.Snapshot) float64 {
	return float64(epoch.EndRank) / float64(max(s.Move().Census.Labels, 1))
}

// drained returns where the sweep would be if labels had got their tombstones in order. The sweep
// itself waits for the slowest piece of a pass, which says little about how many are frozen.
func (t *turn) drained() epoch.Rank { return max(t.swept, t.advance(0, float64(t.moved))) }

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
	case t.drained() >= t.ago(passIntervals).fenced:
		pace = t.between(t.ago(2), t.ago(1), func(n note) float64 { return float64(n.fenced) / t.ranksPerLabel })
	}
	if t.drained() >= t.ago(frozenIntervals).fenced {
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

func rate(planned uint64) float64 {
	if planned == 0 {
		return maxRate
	}
	return float64(min(planned, maxRate))
}
