package admission

import (
	"sync/atomic"
	"time"
)

// shareSlack is how long bulk work may save its share up. A task that sleeps on a busy server wakes a few rounds late,
// and without the slack that delay would come out of its share.
const shareSlack = 10 * time.Millisecond

// pressure says how short of time a server's lookups are.
type pressure int

const (
	queueing  pressure = iota // some wait at the gate, and not for long
	inArrears                 // a steady token's lookups are behind their usual rate
	inBurst                   // they are, and the server is in a respite, which cannot last
)

func (s *Scheduler) pressure(now time.Duration) pressure {
	switch {
	case s.gate.surgeCut(now) == 1:
		return queueing
	case s.respite.lasts(now):
		return inBurst
	default:
		return inArrears
	}
}

// group is the classes of bulk work that have one share of the processors between them.
type group int

const (
	commonGroup group = iota
	ownerGroup
	topGroup
	groups
)

func (c Class) group() group {
	switch c {
	case Owner:
		return ownerGroup
	case Top:
		return topGroup
	default:
		return commonGroup
	}
}

// keptParts says what a group keeps while lookups wait: one part in so many of all the cores. An eighth carries a day's usual
// monitoring, syncs and peers' calls, so only a burst may cut deeper. The gate has already paced the updates, and tops relieve lookups.
var keptParts = [groups][inBurst + 1]time.Duration{
	commonGroup: {queueing: 4, inArrears: 8, inBurst: 32},
	ownerGroup:  {queueing: 4, inArrears: 8, inBurst: 8},
	topGroup:    {queueing: 4, inArrears: 4, inBurst: 4},
}

// share meters the time that one group takes while lookups wait.
type share struct {
	spentUntil atomic.Int64 // an uptime
}

// spend counts work that uses the share up for some time, and returns how long its task must wait to stay within the share.
func (s *share) spend(now, lasts time.Duration) (wait time.Duration) {
	for {
		before := s.spentUntil.Load()
		after := max(time.Duration(before), now-shareSlack) + lasts
		if s.spentUntil.CompareAndSwap(before, int64(after)) {
			return after - now
		}
	}
}

// forgive drops a debt. Once no lookup waits, the time that the group took has cost them nothing.
func (s *share) forgive(now time.Duration) {
	if before := s.spentUntil.Load(); before > int64(now) {
		s.spentUntil.CompareAndSwap(before, int64(now))
	}
}

// keepToShare ends a step of bulk work. It sleeps while lookups wait and the class's group is beyond its share.
func (s *Scheduler) keepToShare(class Class, used time.Duration) {
	share, now := &s.turns.shares[class.group()], s.host.Uptime()
	used = min(used, longestCharge)
	lasts := used * keptParts[class.group()][s.pressure(now)] / time.Duration(s.cores)
	if wait := share.spend(now-used, lasts) - used; wait > 0 && s.standBack(wait) {
		share.forgive(s.host.Uptime())
	}
}
