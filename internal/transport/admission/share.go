package admission

import (
	"sync/atomic"
	"time"
)

// Bulk work runs on the processors that lookups leave idle. A share is the least that it gets when those are too few.

const (
	// courtesy is how long a new request gives way wholly, and the longest that idle time counts against a share.
	// A server that has time for everything clears its gate sooner, so its lookups never wait for a share.
	courtesy = 100 * time.Millisecond
	// shareSlack is how long bulk work may save its share up. A task that sleeps on a busy server wakes a few rounds late,
	// and without the slack that delay would come out of its share.
	shareSlack = 10 * time.Millisecond
)

// group is the classes of bulk work that have one share between them.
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

// shareParts gives each group one part in so many of all the cores. A tenth carries the usual monitoring, syncs and
// peers' calls, so only a burst may cut deeper. The gate has already paced the updates, and tops relieve lookups.
var shareParts = [groups]struct{ usual, inBurst int }{
	commonGroup: {10, 32},
	ownerGroup:  {8, 8},
	topGroup:    {4, 4},
}

// share meters the time that one group takes.
type share struct {
	spentUntil atomic.Int64 // an uptime
}

// spend counts a step that began at one uptime and uses the share up for some time. It returns when the next is due.
func (s *share) spend(began, lasts time.Duration) (due time.Duration) {
	for {
		before := s.spentUntil.Load()
		due = max(time.Duration(before), began-shareSlack) + lasts
		if s.spentUntil.CompareAndSwap(before, int64(due)) {
			return due
		}
	}
}

// forgive drops any debt beyond an uptime.
func (s *share) forgive(beyond time.Duration) {
	if before := s.spentUntil.Load(); before > int64(beyond) {
		s.spentUntil.CompareAndSwap(before, int64(beyond))
	}
}

// keepToShare ends a step of bulk work, and reports whether it may have waited.
// It gives way to short work, unless the request is no longer new and its group has had less than its share.
func (t *Turn) keepToShare(used, slice time.Duration) bool {
	s, now := t.scheduler, t.since
	share, parts := &s.turns.shares[t.class.group()], shareParts[t.class.group()].usual
	if s.inBurst(now) {
		parts = shareParts[t.class.group()].inBurst
	}
	used = min(used, longestCharge)
	due := max(share.spend(now-used, used*time.Duration(parts)/time.Duration(s.cores)), t.arrived+courtesy)
	if due <= now {
		return false
	}
	s.poll(used, slice)
	if s.standBack(due - now) {
		share.forgive(now + courtesy)
	}
	return true
}
