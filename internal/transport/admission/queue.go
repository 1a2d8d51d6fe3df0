package admission

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// siblingWeight is divided equally among the tokens that wait in a class, and among the names that wait in a token.
	siblingWeight = 0.1
	// A class is congested once it has had waiters for standingQueue without a break.
	standingQueue = 20 * time.Millisecond
	// Usual use is a mean over usualMemory. While its class is congested it cannot grow, and fades over congestedMemory.
	usualMemory, congestedMemory = time.Second, time.Minute
	// shedMemory is how long a queue goes on shedding after its last refusal.
	shedMemory = 100 * time.Millisecond
)

// queue is a node of the tree that divides a server's time by start-time fair queueing. The root's children are the classes,
// theirs are tokens, and a token's are its named callers. Only leaves have waiters. The scheduler's lock guards them all.
type queue struct {
	parent  *queue
	active  []*queue      // the children that have waiters
	waiting int           // counts the waiters in it and under it
	since   time.Duration // the time from which it has had waiters
	served  int           // since then

	// spent is its time divided by its weight, and clock is the spent of the child that was last served.
	spent, clock float64
	// least is its least weight, or zero for an equal part of siblingWeight.
	least float64
	rest  bool // its weight is what its siblings' usual parts leave
	// usual is the part of the server that it has lately used with no congestion, of which up to most adds to its weight.
	// So a flood cannot take what others have been using.
	usual, most float64
	charged     time.Duration // the time at which usual was last set

	// Work that has begun is served first, oldest request first, so that few requests are under way at once.
	begun, fresh line
	window       window
	shedUntil    time.Duration
}

// line is waiters in order of arrival.
type line []*waiter

func byArrival(a, b *waiter) int {
	return cmp.Or(cmp.Compare(a.arrived, b.arrived), cmp.Compare(a.serial, b.serial))
}

func (w *waiter) line() *line {
	if w.ahead {
		return &w.queue.begun
	}
	return &w.queue.fresh
}

func (q *queue) add(w *waiter, now time.Duration) {
	l := w.line()
	at := len(*l)
	if at > 0 && byArrival(w, (*l)[at-1]) < 0 {
		at, _ = slices.BinarySearchFunc(*l, w, byArrival)
	}
	*l = slices.Insert(*l, at, w)
	for ; q != nil; q = q.parent {
		if q.waiting++; q.waiting == 1 && q.parent != nil {
			q.since, q.served, q.spent = now, 0, max(q.spent, q.parent.clock)
			q.parent.active = append(q.parent.active, q)
		}
	}
}

// remove takes n waiters out of one of a leaf's lines, from an index on.
func (q *queue) remove(l *line, at, n int) {
	if at == 0 && n < len(*l) {
		clear((*l)[:n])
		*l = (*l)[n:]
	} else {
		*l = slices.Delete(*l, at, at+n)
	}
	for ; q != nil; q = q.parent {
		if q.waiting -= n; q.waiting == 0 && q.parent != nil {
			q.parent.active = slices.DeleteFunc(q.parent.active, func(other *queue) bool { return other == q })
		}
	}
}

// neediest returns the leaf under q that has had least time for its weight.
func (q *queue) neediest() *queue {
	if len(q.active) == 0 {
		return q
	}
	return slices.MinFunc(q.active, func(a, b *queue) int { return cmp.Compare(a.spent, b.spent) }).neediest()
}

// take removes a leaf's next waiter. Work that has no task and has waited too long is returned as one job that refuses it all.
//
// The oldest go first for as long as all can be served in time, as after a stall. Once they cannot, the queue sheds: the
// newest go first, and jobs have a tenth of their patience. So those that it does answer are answered promptly.
func (q *queue) take(now, patience time.Duration) *waiter {
	const refusalsAtOnce = 256
	q.served++
	if stood := now - q.since; len(q.fresh) > 0 && (now-q.fresh[0].arrived > patience*3/4 ||
		stood > patience/4 && stood*time.Duration(len(q.fresh)) > 2*patience*time.Duration(q.served)) {
		q.shedUntil = now + shedMemory
	}
	if now < q.shedUntil {
		patience /= 10
	}
	l, at, expired := &q.fresh, 0, 0
	for expired < min(len(*l), refusalsAtOnce) && (*l)[expired].job != nil && now-(*l)[expired].arrived > patience {
		expired++
	}
	switch {
	case expired > 0:
		w := &waiter{class: (*l)[0].class, queue: q, job: refusals(slices.Clone((*l)[:expired]))}
		q.remove(l, 0, expired)
		q.shedUntil = now + shedMemory
		return w
	case len(q.begun) > 0:
		l = &q.begun
	case now < q.shedUntil && now-(*l)[0].arrived > patience/2:
		at = len(*l) - 1
	}
	w := (*l)[at]
	if w.job != nil {
		w.ticket.window = q.window.adjust(now, now-q.since, now-(*l)[0].arrived, len(*l))
	}
	q.remove(l, at, 1)
	return w
}

// charge counts some seconds of the whole server against a leaf and all that are above it.
func (q *queue) charge(seconds float64, now time.Duration, congested bool) {
	memory, learnt := usualMemory, seconds/usualMemory.Seconds()
	if congested {
		memory, learnt = congestedMemory, 0
	}
	for ; q != nil; q = q.parent {
		q.usual, q.charged = q.usual*math.Exp(-float64(now-q.charged)/float64(memory))+learnt, now
		if q.parent != nil {
			q.spent = max(q.spent, q.parent.clock) + seconds/q.weight()
		}
	}
}

// part is the usual use as a part of its parent's. So it keeps its force when all work gets dearer, as on a host that steals time.
func (q *queue) part() float64 { return min(q.usual/max(q.parent.usual, 0.25), q.most) }

func (q *queue) weight() float64 {
	switch {
	case q.least == 0:
		return max(q.part(), siblingWeight/float64(max(len(q.parent.active), 1)))
	case !q.rest:
		return q.least + q.part()
	}
	left := 1.0
	for _, sibling := range q.parent.active {
		left -= sibling.part()
	}
	return max(left, q.least)
}
