package admission

import (
	"container/heap"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// rotation is the virtual time in which an account of the typical rate is served once.
const rotation = float64(time.Millisecond)

// fairQueue serves the accounts that wait in proportion to their rates, by self-clocked fair queueing.
// Each account has a line, of which only the first is in the heap. So a request that gives up costs its account nothing.
type fairQueue struct {
	queue
	clock time.Duration // the key of the last waiter released
	// logRates sums the logarithms of the lines' rates. It is whole, so that it does not drift.
	logRates int64
	// stackFrom, if it is set, is the length from which the newest go first. That suits work whose callers soon try
	// again. In a long queue all of it would be done late, and then done again, which would keep the queue long.
	stackFrom int
	habit     habit // of the whole lane
	// owed is what the lane has taken beyond its allowances, since one request may cost more than a round allows it.
	owed time.Duration
	// arrearsUntil is the uptime until which some account's usual lookups count as in arrears.
	arrearsUntil atomic.Int64
}

const logRateUnit = 1 << 10

func logRate(a *Account) int64 { return int64(math.Log2(a.rate) * logRateUnit) }

// usualFavour is how many times its share an account gets while its lookups are behind their usual rate.
const usualFavour = 8

// step returns the virtual time between an account's turns. However the rates differ, each account is served
// in every other rotation, and one account takes about half at most from a crowd, or else what it usually has.
func (q *fairQueue) step(w *waiter, now time.Duration) time.Duration {
	lines := float64(len(q.waiters) + 1)
	typical := math.Exp2(float64(q.logRates) / logRateUnit / lines)
	weight := min(max(w.account.rate/typical, 0.5), max(lines, 4))
	if w.class == Lookup && w.account.lookups.favoured(now) {
		weight *= usualFavour
	}
	return time.Duration(rotation / weight)
}

func (q *fairQueue) join(w *waiter, now time.Duration) {
	q.Lock()
	defer q.Unlock()
	q.serial++
	w.serial, w.joined, w.line = q.serial, now, &w.account.lines[w.class.lane()]
	if *w.line = append(*w.line, w); len(*w.line) > 1 {
		return
	}
	if len(q.waiters) == 0 {
		q.habit.waiting = now
	}
	if w.class == Lookup {
		w.account.lookups.waiting = now
	}
	q.logRates += logRate(w.account)
	w.key = q.clock + q.step(w, now)
	if q.stackFrom > 0 && len(q.waiters) >= q.stackFrom {
		w.key = -time.Duration(w.serial)
	}
	heap.Push(&q.waiters, w)
}

// releaseShare gives the lane its allowance of a round, and returns how much of that it has used.
// A lane that is behind its usual rate may take up to most.
func (q *fairQueue) releaseShare(allowance, most, now time.Duration) (used time.Duration) {
	q.Lock()
	defer q.Unlock()
	for used < most && len(q.waiters) > 0 && q.habit.behind(now) {
		used += q.releaseFirst(now)
	}
	q.owed = max(q.owed, min(used, allowance))
	for q.owed < allowance && len(q.waiters) > 0 {
		q.owed += q.releaseFirst(now)
	}
	used = min(q.owed, allowance)
	q.owed -= used
	return used
}

// releaseUpTo lets waiters go on until they have spent a budget that no lane had a claim to.
func (q *fairQueue) releaseUpTo(budget, now time.Duration) (spent time.Duration) {
	q.Lock()
	defer q.Unlock()
	for spent < budget && len(q.waiters) > 0 {
		spent += q.releaseFirst(now)
	}
	return spent
}

// refusalCost is about what it takes to refuse a waiter, beside the classes' costs.
const refusalCost = 5 * time.Microsecond

// releaseFirst lets one waiter go on, and returns its cost. The caller holds the lock.
func (q *fairQueue) releaseFirst(now time.Duration) time.Duration {
	w := q.pop()
	cost := classes[w.class.lane()].cost
	if now-w.joined > classes[w.class].patience { // it will only be refused, so it leaves the lane's allowance to those behind it
		q.advance(w, w.key)
		w.wake()
		return refusalCost
	}
	q.habit.release(now)
	if w.class == Lookup {
		if h := &w.account.lookups; h.favoured(now) && now-h.waiting >= overdueLine {
			q.arrearsUntil.Store(int64(now + arrearsMemory))
		}
		w.account.lookups.release(now)
	}
	q.clock = max(q.clock, w.key)
	q.advance(w, w.key+q.step(w, now))
	w.wake()
	return cost
}

// advance gives a key to the waiter behind one that has left the heap.
func (q *fairQueue) advance(first *waiter, key time.Duration) {
	(*first.line)[0] = nil
	*first.line = (*first.line)[1:]
	if len(*first.line) == 0 {
		*first.line = nil
		q.logRates -= logRate(first.account)
		return
	}
	next := (*first.line)[0]
	next.key = key
	heap.Push(&q.waiters, next)
}

// withdraw reports false if the waiter has been released after all.
func (q *fairQueue) withdraw(w *waiter) bool {
	q.Lock()
	defer q.Unlock()
	switch i := slices.Index(*w.line, w); {
	case i < 0:
		return false
	case i == 0:
		heap.Remove(&q.waiters, w.index)
		q.advance(w, w.key)
	default: // timeouts come in order, so those ahead of it are few
		copy((*w.line)[1:], (*w.line)[:i])
		*w.line = (*w.line)[1:]
	}
	return true
}
