package sequencer

import (
	"sync"
	"time"
)

// driftShare is the part of a lease that is added to the wait for it, for clocks that run at
// different speeds. A sixty-fourth is thirty times the most that NTP will slew a clock.
const driftShare = 64

func outlast(lease time.Duration) time.Duration { return lease + lease/driftShare }

// leaseTerm is when this sequencer saw each value of something that every lease carries, and that only rises:
// the horizon, or the voters' serial number. No lease that was asked for later has a lower value.
type leaseTerm[V ~uint64] struct {
	mu      sync.Mutex
	pending []datedValue[V] // oldest first
	latest  V
	expired V
}

type datedValue[V any] struct {
	value V
	at    time.Duration // an uptime
}

// note needs a value that has been committed, and reads the uptime after that.
func (t *leaseTerm[V]) note(value V, uptime func() time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if value > t.latest {
		t.pending, t.latest = append(t.pending, datedValue[V]{value, uptime()}), value
	}
}

// outlasted returns a value such that every lease of a given length that has a lower one has run out.
func (t *leaseTerm[V]) outlasted(now, lease time.Duration) V {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.pending) > 0 && now-t.pending[0].at >= outlast(lease) {
		t.expired, t.pending = t.pending[0].value, t.pending[1:]
	}
	return t.expired
}
