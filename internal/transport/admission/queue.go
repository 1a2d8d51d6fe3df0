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
	// A class is congested once it has had waiters for standingQueue without a break. That lasts
	// for calmAfter, since the queue of a flood that keeps to its window often empties.
	standingQueue, calmAfter = 20 * time.Millisecond, 500 * time.Millisecond
	// Usual use is a mean over its parent's last usualMemory seconds of the whole server, so no idle time makes it fade.
	// While its class is congested it cannot grow, and fades congestedFade times as slowly.
	usualMemory, congestedFade = 0.5, 120
	// headroom multiplies a class's usual part. With none, its queue would stand through any flood, and that part would fade.
	headroom = 1.25
	// shedMemory is how long a queue goes on shedding after its last refusal.
	shedMemory = 100 * time.Millisecond
)

// queue is a node of the tree that divides a server's time by start-time fair queueing. The root's children are the classes,
// with one parent for those that can wait. A class's children are tokens, and a token's are its named callers.
// Only leaves have waiters. The scheduler's lock guards them all.
type queue struct {
	parent  *queue
	active  []*queue      // the children that have waiters
	waiting int           // counts the waiters in it and under it
	since   time.Duration // the time from which it has had waiters
	served  int           // since then
	used    float64       // by those, in seconds of the whole server

	// spent is its time divided by its weight, and clock is the spent of the child that was last served.
	spent, clock float64
	// least is its least weight, or zero for an equal part of siblingWeight.
	least float64
	// whole, if set, makes its weight what those of its rivals that wait leave of this.
	whole   float64
	rivals  []*queue
	isClass bool
	// usual is the part of its parent's time that it has lately used with no congestion, which is its weight up to most.
	// So a flood cannot take what others have been using.
	usual, most float64
	// total sums the time by which its children's usual parts fade, and seen is its parent's as of its own last charge.
	total, seen float64
	calmFrom    time.Duration // of a class

	// Work that has begun is served first, oldest request first, so that few requests are under way at once.
	begun, fresh line
	window       window

	shedUntil, screenedUntil time.Duration
	taken                    time.Duration // when a waiter last left it for a core
}

// line is waiters in order of arrival.
type line []*waiter

// hasExpired reports whether there is a job at an index, and it has waited too long. Other waiters have timers of their own.
func (l line) hasExpired(i int, now, patience time.Duration) bool {
	return i < len(l) && l[i].job != nil && now-l[i].arrived > l[i].patience(l[i].arrived, patience)
}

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
	if q.waiting == 0 && now-q.taken > standingQueue { // its caller has let it drain, so what is screened from now on could be answered
		q.shedUntil, q.screenedUntil = 0, 0
	}
	for ; q != nil; q = q.parent {
		if q.waiting++; q.waiting == 1 && q.parent != nil {
			q.since, q.served, q.used, q.spent = now, 0, 0, max(q.spent, q.parent.clock)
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

// overdue returns a leaf under q whose oldest waiter is a job that has expired, or nil.
func (q *queue) overdue(now, patience time.Duration) *queue {
	if q.fresh.hasExpired(0, now, patience) {
		return q
	}
	for _, child := range q.active {
		if leaf := child.overdue(now, patience); leaf != nil {
			return leaf
		}
	}
	return nil
}

// take removes a leaf's next waiter. Work that has no task and has waited too long is returned as one job that refuses it all.
//
// The oldest go first until they are about to expire, since a queue that a stall has left can still be answered whole. Then the
// newest do, so that those which are answered are answered promptly. A queue that even the whole server could not answer in
// time sheds: Screen refuses its excess. Its jobs have a tenth of their patience while it is that long, or Screen is refusing.
func (q *queue) take(now, patience time.Duration) *waiter {
	const refusalsAtOnce, leastSample = 256, 64
	q.taken = now
	if q.served++; q.served > leastSample && q.used/float64(q.served)*float64(len(q.fresh)) > patience.Seconds() {
		q.shedUntil, patience = now+shedMemory, patience/10
	} else if now < q.screenedUntil {
		patience /= 10
	}
	l, at, expired := &q.fresh, 0, 0
	for expired < refusalsAtOnce && l.hasExpired(expired, now, patience) {
		expired++
	}
	switch {
	case expired > 0:
		w := &waiter{class: (*l)[0].class, queue: q, job: refusals(slices.Clone((*l)[:expired]))}
		q.remove(l, 0, expired)
		if now < q.shedUntil {
			q.shedUntil, q.window.size = now+shedMemory, min(q.window.size, float64(len(q.fresh))) // any more would only expire too
		}
		return w
	case len(q.begun) > 0:
		l = &q.begun
	case now-(*l)[0].arrived > (*l)[0].patience((*l)[0].arrived, patience)*3/4:
		at = len(*l) - 1
	}
	w := (*l)[at]
	if w.job != nil {
		w.ticket.window = q.adjustWindow(now, now-(*l)[0].arrived)
	}
	q.remove(l, at, 1)
	return w
}

// charge counts some seconds of the whole server against a leaf and all that are above it.
//
// A class's tokens are congested together, so their parent's total then slows for all of them. Classes are not: the root's
// total is all the server's work, and a congested class discounts it. Otherwise a calm class would inherit the others' usual parts.
func (q *queue) charge(seconds float64, congested bool) {
	pace, learnt := 1.0, seconds/usualMemory
	if congested {
		pace, learnt = 1.0/congestedFade, 0
	}
	for q.used += seconds; q.parent != nil; q = q.parent {
		counted, felt := pace, 1.0
		if q.isClass {
			counted, felt = 1, pace
		}
		q.parent.total += counted * seconds
		q.usual, q.seen = q.usual*math.Exp(felt*(q.seen-q.parent.total)/usualMemory)+learnt, q.parent.total
		q.spent = max(q.spent, q.parent.clock) + seconds/q.weight()
	}
}

func (q *queue) weight() float64 {
	left := q.whole
	for _, rival := range q.rivals {
		if rival.waiting > 0 {
			left -= rival.weight()
		}
	}
	usual := q.usual
	if q.isClass {
		usual *= headroom
	}
	return max(left, min(usual, q.most), cmp.Or(q.least, siblingWeight/float64(max(len(q.parent.active), 1))))
}

// precedes reports whether one class has had less time for its share than another, which comes earlier in the order.
func (q *queue) precedes(earlier *queue) bool {
	if q.parent != earlier.parent {
		q = q.parent
	}
	return q.spent < earlier.spent
}
