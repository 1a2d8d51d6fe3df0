package rpc

import (
	"sync"
	"time"
)

// peakCalls is how many calls it takes at least for a pace to forget its peak.
const peakCalls = 256

// pace spaces out a connection's packets, so that the calls made between two share the second.
// The space is twice the time that answers take, so it grows with the distance and with the load.
// A packet leaves early once as many calls are in progress as have lately been at once, since callers
// that each wait for an answer can send no more. So a call that comes alone never waits.
// A nil pace holds no call back.
type pace struct {
	longest time.Duration

	mu     sync.Mutex
	leaves time.Time     // the latest packet
	usual  time.Duration // a running mean, from a packet's leaving to an answer
	calls  uint
	// The most calls in progress during this run of peakCalls, and during the one before.
	peak, lastPeak int64
}

func newPace(longest time.Duration) *pace {
	if longest <= 0 {
		return nil
	}
	return &pace{longest: longest}
}

// book returns when a call made now will leave, and how far off that is. The call is among those in progress.
func (p *pace) book(inProgress int64) (leaves time.Time, hold time.Duration) {
	if p == nil {
		return leaves, 0
	}
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.calls++; p.calls%peakCalls == 0 {
		p.peak, p.lastPeak = 0, p.peak
	}
	switch {
	case inProgress == max(p.peak, p.lastPeak, 1):
		p.leaves = now
	case p.leaves.Before(now):
		p.leaves = now.Add(max(min(2*p.usual, p.longest)-now.Sub(p.leaves), 0))
	}
	p.peak = max(p.peak, inProgress)
	return p.leaves, p.leaves.Sub(now)
}

// answered measures a call. One very slow answer counts for no more than any other that is slow.
func (p *pace) answered(left time.Time) {
	if p == nil {
		return
	}
	took := min(max(time.Since(left), 0), 4*p.longest)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.usual += (took - p.usual) / 16
}
