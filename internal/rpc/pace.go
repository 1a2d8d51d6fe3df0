package rpc

import (
	"sync"
	"time"
)

// pace spaces out a connection's packets, so that the calls made between two share the second.
// The space is half the time that answers take, so it grows with the distance and with the load,
// and a call that comes alone never waits. A nil pace holds no call back.
type pace struct {
	longest time.Duration

	mu     sync.Mutex
	leaves time.Time     // the latest packet
	usual  time.Duration // a running mean, from a packet's leaving to an answer
}

func newPace(longest time.Duration) *pace {
	if longest <= 0 {
		return nil
	}
	return &pace{longest: longest}
}

// book returns when a call made now will leave, and how far off that is.
func (p *pace) book() (leaves time.Time, hold time.Duration) {
	if p == nil {
		return leaves, 0
	}
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.leaves.Before(now) {
		p.leaves = now.Add(max(min(p.usual/2, p.longest)-now.Sub(p.leaves), 0))
	}
	return p.leaves, p.leaves.Sub(now)
}

// answered measures a call. One very slow answer counts for no more than any other that is slow.
func (p *pace) answered(left time.Time) {
	if p == nil {
		return
	}
	took := min(time.Since(left), 4*p.longest)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.usual += (took - p.usual) / 16
}
