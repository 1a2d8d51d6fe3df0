package api

import (
	"sync/atomic"
	"time"
)

// link is what a transport has learnt of the way to one address.
type link struct {
	// stretched is how long a quick request is waited for, if that is more than the transport's time-out. As in TCP, it
	// doubles after a silence and follows the replies' times, since on a slow network a fixed one would never see a reply.
	stretched atomic.Int64
	// tried is when the connections were last known to be good, or were swept.
	tried atomic.Pointer[time.Time]
}

func (l *link) limit(least, most time.Duration) time.Duration {
	return max(least, min(time.Duration(l.stretched.Load()), most))
}

func (l *link) silentFor(limit time.Duration) { l.stretched.Store(int64(2 * limit)) }

// answeredIn leaves room for a later request that has to connect first, which takes three round trips.
func (l *link) answeredIn(took time.Duration) { l.stretched.Store(int64(4 * took)) }

func (l *link) heard() { l.tried.Store(new(time.Now())) }

// dueSweep says yes to one caller, once nothing has been heard for a while.
func (l *link) dueSweep(quiet time.Duration) bool {
	last := l.tried.Load()
	return last != nil && time.Since(*last) >= quiet && l.tried.CompareAndSwap(last, new(time.Now()))
}
