package peer

import (
	"sync/atomic"
	"time"
)

// Timer learns how long one kind of call takes when all is well. Its zero value is ready for concurrent use.
type Timer struct{ mean, deviation atomic.Int64 }

// Measure takes a sample, weighted as in TCP's retransmission timer.
func (t *Timer) Measure(sample time.Duration) {
	mean, deviation := t.Usual(), time.Duration(t.deviation.Load())
	if mean == 0 {
		mean, deviation = sample, sample/8
	} else {
		mean, deviation = mean+(sample-mean)/8, deviation+((sample-mean).Abs()-deviation)/4
	}
	t.mean.Store(int64(mean))
	t.deviation.Store(int64(deviation))
}

// Usual returns the mean wait, or zero before any sample.
func (t *Timer) Usual() time.Duration { return time.Duration(t.mean.Load()) }

// Late returns the wait at which a call is worth sending to a second peer, or zero before any sample.
func (t *Timer) Late() time.Duration {
	mean := t.Usual()
	return mean + max(mean/2, 4*time.Duration(t.deviation.Load()))
}

// LeastHedge is the shortest wait after which a lookup is hedged.
const LeastHedge = 10 * time.Millisecond

// HedgeAfter is Late, but returns first before any sample, and never less than least.
func (t *Timer) HedgeAfter(first, least time.Duration) time.Duration {
	if t.Usual() == 0 {
		return first
	}
	return max(least, t.Late())
}

// Budget limits hedges and immediate retries. They help when one peer is in trouble, and multiply
// the load when all are. Its zero value is full, and ready for concurrent use.
type Budget struct {
	solvent atomic.Int64 // the uptime by which all extra calls will have been earned back
}

const (
	// extraBurst covers the calls that one dying peer strands.
	extraBurst = 500
	// One is earned back in extraCost, so that a phone has its budget back soon after an outage,
	// and one more for every callsPerExtra.
	extraCost     = 100 * time.Millisecond
	callsPerExtra = 10
)

// Earn counts an ordinary call.
func (b *Budget) Earn() {
	if b.solvent.Load() > 0 {
		b.solvent.Add(-int64(extraCost / callsPerExtra))
	}
}

// Spend reports whether the budget allows one extra call, and charges for it.
func (b *Budget) Spend(now time.Duration) bool { return b.SpendOf(now, 1, 0) }

// SpendOf is Spend for a call that costs as much as several, by a caller that may have so many calls in progress on one peer.
func (b *Budget) SpendOf(now time.Duration, calls, stranded int) bool {
	for {
		before := b.solvent.Load()
		after := max(time.Duration(before), now) + time.Duration(calls)*extraCost
		if after > now+time.Duration(max(stranded, extraBurst))*extraCost {
			return false
		}
		if b.solvent.CompareAndSwap(before, int64(after)) {
			return true
		}
	}
}
