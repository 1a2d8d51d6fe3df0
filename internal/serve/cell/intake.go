package cell

import (
	"sync"
	"time"
)

// intake limits the proofs that wait for one peer to as many as that peer can answer in time.
//
// Those proofs share one call, which lasts longer for each that joins. Once it outlasts their patience, all of them
// fail, although the peer has done their work. No fixed bound prevents that, since a proof costs a hundred times more
// in a log of long histories on disk than in a young one in memory. So the limit follows the proofs that give up.
type intake struct {
	patience time.Duration // a proof that fails after so long gave up, and outcomes are judged this often

	mu      sync.Mutex
	waiting int
	limit   int // none if zero
	bad     int // periods in a row in which many proofs gave up
	period  period
}

// period has the outcomes since the limit was last judged.
type period struct {
	began  time.Duration
	most   int // proofs that waited at once
	ended  int
	quick  int // of those, the ones that were answered within an eighth of their patience
	slow   int // of those, the ones that used over half of their patience
	gaveUp int
}

const (
	// No limit is under leastIntake, and one that has grown past mostIntake is lifted.
	leastIntake, mostIntake = 4, 4096
	// One stall of a peer spoils at most two periods, and must set no limit.
	badPeriods = 3
	// A limit lapses if nothing was heard for this many periods, as when the peer was avoided.
	quietPeriods = 8
)

// full reports whether a further proof should be refused before it asks any peer.
func (in *intake) full() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.limit > 0 && in.waiting >= in.limit
}

// enter counts a proof that starts to wait. The caller must call leave.
func (in *intake) enter(now time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if now-in.period.began > quietPeriods*in.patience {
		in.limit, in.bad, in.period = 0, 0, period{began: now}
	}
	in.waiting++
	in.period.most = max(in.period.most, in.waiting)
}

// leave notes how a wait ended.
func (in *intake) leave(entered, now time.Duration, failed bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.waiting--
	in.period.ended++
	if !failed && now-entered <= in.patience/8 {
		in.period.quick++
	}
	if now-entered > in.patience/2 {
		in.period.slow++
	}
	if failed && now-entered >= in.patience*7/8 { // its time began to run just before it entered
		in.period.gaveUp++
	}
	if now-in.period.began >= in.patience {
		in.limit, in.bad = in.period.judge(in.limit, in.bad)
		in.period = period{began: now, most: in.waiting}
	}
}

// judge returns the limit and the count of bad periods after p.
func (p period) judge(limit, bad int) (int, int) {
	switch {
	case p.gaveUp <= p.ended/8, limit == 0 && p.gaveUp < 2*leastIntake:
		if p.ended-p.quick <= p.ended/8 { // twice as many would still be far from slow
			limit *= 2
		} else if p.slow <= p.ended/8 {
			limit += (limit + 7) / 8
		}
		if limit > mostIntake {
			limit = 0
		}
		return limit, 0
	case limit > 0:
		return max(limit/2, leastIntake), bad + 1
	case bad+1 >= badPeriods:
		return max(p.most/2, leastIntake), bad + 1
	default:
		return 0, bad + 1
	}
}
