package peer

import (
	"context"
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

// FarHedge is the shortest wait after which a hedge goes to a last resort, such as another region. That could hardly answer sooner.
const FarHedge = 100 * time.Millisecond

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

type budgetKey struct{}

// WithOwnBudget returns a context in which a phone's calls spend a full budget of their own. It is for a process that
// stands for many phones, whose clients would otherwise share one.
func WithOwnBudget(ctx context.Context) context.Context {
	return context.WithValue(ctx, budgetKey{}, new(Budget))
}

// For returns the budget that a call spends: its context's own, or else this one.
func (b *Budget) For(ctx context.Context) *Budget {
	if own, ok := ctx.Value(budgetKey{}).(*Budget); ok {
		return own
	}
	return b
}

// Earn counts an ordinary call.
func (b *Budget) Earn() {
	if b.solvent.Load() > 0 {
		b.solvent.Add(-int64(extraCost / callsPerExtra))
	}
}

// Spend reports whether the budget allows one extra call, and charges for it.
func (b *Budget) Spend(now time.Duration) bool { return b.SpendOf(now, 0) }

// SpendOf is Spend for a caller that may have so many calls in progress on one peer.
func (b *Budget) SpendOf(now time.Duration, stranded int) bool {
	for {
		before := b.solvent.Load()
		after := max(time.Duration(before), now) + extraCost
		if after > now+time.Duration(max(stranded, extraBurst))*extraCost {
			return false
		}
		if b.solvent.CompareAndSwap(before, int64(after)) {
			return true
		}
	}
}
