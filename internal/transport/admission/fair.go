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

// fairQueue serves the tokens that wait in proportion to their rates, by self-clocked fair queueing. A token's named callers divide its turns.
// Each account has a line, of which only the first is in the heap. So a request that gives up costs its account nothing.
type fairQueue struct {
	queue
	clock time.Duration // the key of the last waiter released
	// tokens counts those that wait, and logRates sums the logarithms of their rates. It is whole, so that it does not drift.
	tokens, logRates int64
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

// favourOf returns the weight that an account's usual rate gives it in a class.
func favourOf(a *Account, class Class, now time.Duration) int32 {
	if class == Lookup && a.lookups.favoured(now) {
		return usualFavour
	}
	return 1
}

// step returns the virtual time between an account's turns. However the rates differ, each token is served
// in every other rotation, and one token takes about half at most from a crowd, or else what it usually has.
// A token's callers divide its weight, by the same favour for their own usual rates.
func (q *fairQueue) step(w *waiter, now time.Duration) time.Duration {
	token, tokens := w.account.token(), float64(q.tokens)
	typical := math.Exp2(float64(q.logRates) / logRateUnit / tokens)
	weight := min(max(token.rate/typical, 0.5), max(tokens, 4)) * float64(favourOf(token, w.class, now))
	own := favourOf(w.account, w.class, now)
	w.setFavour(own)
	return time.Duration(rotation / weight * float64(token.favours[w.class.lane()]) / float64(own))
}

// setFavour sets the weight of a waiter's line among its token's.
func (w *waiter) setFavour(favour int32) {
	lane := w.class.lane()
	w.account.token().favours[lane] += favour - w.account.favour[lane]
	w.account.favour[lane] = favour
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
	if token := w.account.token(); token.callers[w.class.lane()].Add(1) == 1 {
		q.tokens, q.logRates = q.tokens+1, q.logRates+logRate(token)
		if w.class == Lookup {
			token.lookups.waiting = now
		}
	}
	if w.class == Lookup && w.account.parent != nil {
		w.account.lookups.waiting = now
	}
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
		for a := w.account; a != nil; a = a.parent {
			a.lookups.release(now)
		}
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
		first.setFavour(0)
		if token := first.account.token(); token.callers[first.class.lane()].Add(-1) == 0 {
			q.tokens, q.logRates = q.tokens-1, q.logRates-logRate(token)
		}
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
