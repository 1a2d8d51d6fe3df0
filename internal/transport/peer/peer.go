// Package peer chooses which of several servers to call, by how long each has lately taken, and
// says when to call a second. It reads no clock and starts no task, so phones, servers and the
// simulator all use it. Every time is read from one clock that never jumps.
//
// Nothing here takes a lock. One head ends thousands of an edge server's updates at once, and a queue
// for a lock would make requests late. Two samples that arrive together may count as one.
package peer

import (
	"iter"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// memory is roughly the span of time over which a peer's waits are averaged.
	memory = 20 * time.Millisecond
	// slack is a difference between two peers' waits that is not worth acting on.
	slack = 2 * time.Millisecond
	// ColdWait outlasts a lookup at a peer that must first fetch what another has cached.
	ColdWait = 40 * time.Millisecond
	// A peer starts to lose calls once it takes leastRatio times as long as another, and has lost
	// them all at mostRatio. With one threshold, every caller would leave it in the same instant.
	leastRatio, mostRatio = 1.25, 3
	// A peer that has lost its calls gets a probe after missing probeEvery of them, or after probeAfter.
	// One that has failed gets at most one in probeGap.
	probeGap   = time.Second
	probeEvery = 64
	probeAfter = 2 * time.Second

	// A busy caller also sees small differences, in the mean over about levelCalls of its choices. A peer then
	// starts to lose calls when it takes leastExcess longer than the next, and has lost all at mostExcess.
	levelCalls              = 512
	leastExcess, mostExcess = 0.03, 0.3

	// A peer loses bulk calls while it has leastRatio times as many in progress as the next, and fewCalls more.
	// It also does for restAfter once it has refused one.
	fewCalls  = 4
	restAfter = 100 * time.Millisecond

	// A peer that was late for the log's head is expected to take lateWait, for the next lateFor.
	lateWait, lateFor = 2 * time.Second, 2 * time.Second

	down time.Duration = math.MaxInt64 / 8 // the wait expected of a peer whose last call failed
)

// Table is what a caller has learned of its peers. Its zero value is ready for concurrent use.
type Table struct {
	peers sync.Map // *state by name
}

type state struct {
	wait    atomic.Int64 // the mean, or zero before any sample
	sampled atomic.Int64 // when the last sample was taken
	failed  atomic.Bool
	pending atomic.Int64  // timed calls in progress
	heard   atomic.Int64  // when a call last ended, or a timed one began with none in progress
	missed  atomic.Int64  // calls that it has lost since its last probe
	excess  atomic.Uint64 // a float64: by what share it has lately been slower than the next candidate
	queued  atomic.Int64  // bulk calls in progress
	judged  atomic.Int64  // when failed was last set
	timed   atomic.Int64  // when a timed call last ended
	owes    atomic.Int64  // when its silence began, if a timed call has been given up since its last answer, or else zero
	late    atomic.Int64  // until when it counts as late
	rested  atomic.Int64  // when it may have room for those again
}

func (t *Table) state(name string) *state {
	s, known := t.peers.Load(name)
	if !known {
		s, _ = t.peers.LoadOrStore(name, new(state))
	}
	return s.(*state)
}

// expected returns how long a call would take, or zero if nothing is known. A peer that owes answers
// is as slow as its silence is long, so one that hangs is left long before any call times out.
func (s *state) expected(now time.Duration) time.Duration {
	wait := time.Duration(s.wait.Load())
	if late := s.late.Load(); late != 0 && int64(now) < late { // the clock is negative under synctest
		wait = max(wait, lateWait)
	}
	if s.failed.Load() {
		return down
	}
	return max(wait, s.silence(now))
}

// silence returns for how long the peer has owed answers to timed calls, and given none. Calls that were given up
// count, or a peer whose calls are all overtaken by hedges would seem only a little slow.
func (s *state) silence(now time.Duration) time.Duration {
	owes := time.Duration(s.owes.Load())
	switch pending := s.pending.Load() > 0; {
	case owes != 0 && pending:
		return now - owes
	case owes != 0:
		return time.Duration(s.timed.Load()) - owes
	case pending:
		return now - time.Duration(s.heard.Load())
	}
	return 0
}

// dueProbe counts a lost call, and reports whether the peer should have it all the same.
// It gets one probe at a time, so a peer that is still slow delays almost nobody.
func (s *state) dueProbe(now time.Duration) bool {
	missed, heard := s.missed.Add(1), s.heard.Load()
	quiet := now - time.Duration(heard)
	due := s.pending.Load() == 0 && (missed >= probeEvery && (quiet >= probeGap || !s.failed.Load()) || quiet >= probeAfter)
	return due && s.missed.CompareAndSwap(missed, 0) && s.heard.CompareAndSwap(heard, int64(now))
}

// Choose returns the first candidate that is not clearly slower than another, or "" if there is none.
// So the order is the caller's preference: a fixed one keeps a connection warm, and a shuffled one
// spreads load. A candidate that has never been timed is expected to take the usual wait.
func (t *Table) Choose(now, usual time.Duration, candidates iter.Seq[string]) string {
	return t.choose(now, usual, candidates, slack, (*state).slowerThan, nil)
}

// ChooseWarm is Choose where only the first candidate has cached what the call needs. That keeps the call until it is far slower than another.
func (t *Table) ChooseWarm(now, usual time.Duration, candidates iter.Seq[string]) string {
	return t.choose(now, usual, candidates, ColdWait, nil, nil)
}

// ChooseForBulk is Choose for a call that will be begun with BeginBulk. It also passes over a peer that has many of those.
func (t *Table) ChooseForBulk(now, usual time.Duration, candidates iter.Seq[string]) string {
	return t.choose(now, usual, candidates, slack, (*state).fullerThan, (*state).relieves)
}

// choose puts the second candidate first if the first yields to it. The first then gets the call whatever its wait, if it wins against the second.
func (t *Table) choose(now, usual time.Duration, candidates iter.Seq[string], slack time.Duration, yields, wins func(first, next *state, now time.Duration) bool) string {
	const compared = 4 // candidates that are up; a log may have a thousand
	type option struct {
		*state
		name string
		wait time.Duration
	}
	options, best, up := make([]option, 0, 2*compared), down, 0
	for name := range candidates {
		o := option{state: t.state(name), name: name}
		o.wait = o.expected(now)
		if o.wait == 0 || o.wait < usual && o.state.wait.Load() == 0 {
			o.wait = usual
		}
		options, best = append(options, o), min(best, o.wait)
		if o.wait < down {
			up++
		}
		if up == compared {
			break
		}
	}
	limit := time.Duration(float64(best)*between(leastRatio, mostRatio, now)) + slack
	if len(options) > 1 && yields != nil && yields(options[0].state, options[1].state, now) {
		options[0], options[1] = options[1], options[0]
	}
	if len(options) > 1 && wins != nil && wins(options[0].state, options[1].state, now) {
		return options[0].name
	}
	for _, o := range options {
		if o.wait <= limit || o.dueProbe(now) {
			return o.name
		}
	}
	return ""
}

// Expected returns how long a call to a peer would take, which is years if its last one failed.
func (t *Table) Expected(name string, now time.Duration) time.Duration {
	return t.state(name).expected(now)
}

// Late notes that a peer lacks heads which others have. It then loses its calls to any that is not late, so that it can catch up.
// Its quick answers to callers that need no recent head do not undo that.
func (t *Table) Late(name string, now time.Duration) { t.state(name).late.Store(int64(now + lateFor)) }

// Lately is Expected, but forgets the waits of a peer that owes nothing, and has not been timed for two rounds of probes.
func (t *Table) Lately(name string, now time.Duration) time.Duration {
	return t.state(name).lately(now)
}

func (s *state) lately(now time.Duration) time.Duration {
	if !s.failed.Load() && s.silence(now) == 0 && now > max(time.Duration(s.late.Load()), time.Duration(s.timed.Load())+2*probeAfter) {
		return 0
	}
	return s.expected(now)
}

// Silence returns for how long a peer has answered nothing, although it has had timed calls. A peer that is merely busy goes on answering.
func (t *Table) Silence(name string, now time.Duration) time.Duration {
	return t.state(name).silence(now)
}

// Quiet returns how long it is since a peer last answered, or was probed, or got a timed call while it had none.
func (t *Table) Quiet(name string, now time.Duration) time.Duration {
	return now - time.Duration(t.state(name).heard.Load())
}

// FailedLongAgo reports whether all that is known of a peer is a failure from which it has had time to recover.
func (t *Table) FailedLongAgo(name string, now time.Duration) bool {
	s := t.state(name)
	return s.failed.Load() && s.owes.Load() == 0 && now > time.Duration(s.judged.Load())+2*probeAfter
}

// DueProbe counts a call that a peer has lost, and reports whether it should have that all the same.
func (t *Table) DueProbe(name string, now time.Duration) bool { return t.state(name).dueProbe(now) }

// Failed reports whether the last call to a peer failed.
func (t *Table) Failed(name string) bool { return t.state(name).failed.Load() }

// Avoid reports whether to pass over a peer that has failed, or would take longer than limit. It is
// for callers that choose among groups of peers, and says no when a probe is due.
func (t *Table) Avoid(name string, now, limit time.Duration) bool {
	s := t.state(name)
	return s.expected(now) > limit && !s.dueProbe(now)
}

// slowerThan reports whether a call should try the next candidate first, to level their loads. Otherwise a
// slower machine would keep its share until it was full, and have no time left for its epochs or for monitoring.
func (s *state) slowerThan(next *state, now time.Duration) bool {
	excess := math.Float64frombits(s.excess.Load())
	own, other := float64(s.wait.Load()), float64(next.wait.Load())
	if own == 0 || other == 0 || now-time.Duration(min(s.sampled.Load(), next.sampled.Load())) > 5*memory {
		return false // so a phone keeps its warm connection
	}
	excess = min(excess+(2*(own-other)/(own+other)-excess)/levelCalls, mostExcess) // so a stall is soon forgiven
	s.excess.Store(math.Float64bits(excess))
	return excess > between(leastExcess, mostExcess, now+now>>7)
}

// fullerThan is slowerThan for bulk calls, whose waits differ too much to compare. With as many in progress
// on each, a quicker machine ends more, and so gets more.
func (s *state) fullerThan(next *state, now time.Duration) bool {
	if resting := int64(now) < s.rested.Load(); resting != (int64(now) < next.rested.Load()) {
		return resting
	}
	return float64(s.queued.Load()) > leastRatio*float64(next.queued.Load())+fewCalls
}

// relieves reports whether a peer has fewer bulk calls than another, and nothing against it but the waits of long ago.
// Bulk calls never renew those, so they would steer a whole crowd to the same few peers. See journal/what-held-the-wave.md.
func (s *state) relieves(other *state, now time.Duration) bool {
	return other.fullerThan(s, now) && s.lately(now) == 0
}

// between returns a number in a range. It hashes the time, so simulations repeat.
func between(least, most float64, now time.Duration) float64 {
	const golden = 0x9e3779b97f4a7c15
	return least + (most-least)*float64(uint64(now)*golden>>48)/(1<<16)
}

// Outcome is what a call showed of its peer.
type Outcome int

const (
	// Answered covers any reply or refusal that another peer would have given too.
	Answered Outcome = iota
	// Busy is the refusal of a peer that is overloaded or behind. It counts as a slow answer, however soon it came.
	Busy
	// Failed says that the peer is down, cut off, or not ready.
	Failed
	// Abandoned says only that the call took at least as long as it did.
	Abandoned
)

// Call is a timed call in progress.
type Call struct {
	peer  *state
	began time.Duration
}

// Begin starts to time a call, which the caller must End. Time only calls that every healthy peer
// answers about as quickly, and Report the others.
func (t *Table) Begin(name string, now time.Duration) Call {
	s := t.state(name)
	if s.pending.Load() == 0 {
		s.heard.Store(int64(now))
	}
	s.pending.Add(1)
	return Call{s, now}
}

// End records how a call went.
func (c Call) End(now time.Duration, outcome Outcome) {
	s, wait := c.peer, max(now-c.began, 1)
	s.report(now, outcome)
	s.pending.Add(-1)
	if s.timed.Store(int64(now)); outcome == Abandoned {
		s.owes.CompareAndSwap(0, max(int64(c.began), s.heard.Load()))
	}
	mean := time.Duration(s.wait.Load())
	switch {
	case outcome == Busy:
		s.sample(now, max(wait, min(2*mostRatio*mean, time.Second)))
	case outcome == Answered, outcome == Abandoned && wait > mean:
		s.sample(now, wait)
	}
}

// BulkCall is a call in progress that is counted, and not timed.
type BulkCall struct{ peer *state }

// BeginBulk starts to count a call, which the caller must End.
func (t *Table) BeginBulk(name string) BulkCall {
	s := t.state(name)
	s.queued.Add(1)
	return BulkCall{s}
}

// End records how a call went.
func (c BulkCall) End(now time.Duration, outcome Outcome) {
	c.peer.report(now, outcome)
	c.peer.queued.Add(-1)
	if outcome == Busy {
		c.peer.rested.Store(int64(now + restAfter))
	}
}

// Report records the outcome of any other call.
func (t *Table) Report(name string, now time.Duration, outcome Outcome) {
	t.state(name).report(now, outcome)
}

func (s *state) report(now time.Duration, outcome Outcome) {
	if outcome != Abandoned {
		s.heard.Store(int64(now))
		s.failed.Store(outcome == Failed)
		s.owes.Store(0)
		s.judged.Store(int64(now))
	}
}

// sample weighs a wait by the time since the last, so that a few probes outweigh a bad spell.
func (s *state) sample(now, wait time.Duration) {
	const leastWeight = 1.0 / 64 // for answers that arrive in one packet
	gap := max(now-time.Duration(s.sampled.Swap(int64(now))), 0)
	weight, mean := max(leastWeight, float64(gap)/float64(gap+memory)), s.wait.Load()
	if mean == 0 {
		weight = 1
	}
	s.wait.Store(mean + int64(weight*float64(int64(wait)-mean)))
}
