package rpc

import (
	"sync"
	"time"
)

const (
	// periodCalls is how many calls make a period. A pace remembers extremes for one period or two.
	periodCalls = 256
	// roundTrips is the space between packets, in the quickest round trips, up to three quarters of the longest.
	// Between machines, where a packet costs more than a proof, that is milliseconds. On one machine it is about one.
	roundTrips = 6
	// slowHold is how many times as long as a quick call a slow one may wait for company.
	slowHold = 4
)

// pace spaces out a connection's packets, so that the calls made between two share the second.
// The space is at least half the time that answers take, so a server gets fewer packets once it has a queue.
// A packet leaves early once as many calls are in progress as have lately been at once, since callers
// that each wait for an answer can send no more. So a call that comes alone never waits.
// A nil pace holds no call back.
type pace struct {
	longest time.Duration

	mu         sync.Mutex
	leaves     time.Time     // the latest packet
	usual      time.Duration // a running mean, from a packet's leaving to an answer
	calls      uint
	inProgress int64
	this, last extremes // of two periods
}

type extremes struct {
	inProgress int64         // the most
	took       time.Duration // the least
}

func newPace(longest time.Duration) *pace {
	if longest <= 0 {
		return nil
	}
	return &pace{longest: longest, this: extremes{took: longest}, last: extremes{1, longest}}
}

// book returns when a call made now will leave, and how far off that is.
func (p *pace) book() (leaves time.Time, hold time.Duration) {
	if p == nil {
		return leaves, 0
	}
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.calls++
	p.inProgress++
	if p.calls%periodCalls == 0 {
		p.this, p.last = extremes{took: p.longest}, p.this
	}
	switch {
	case p.inProgress == max(p.this.inProgress, p.last.inProgress):
		p.leaves = now
	case p.leaves.Before(now):
		space := max(min(roundTrips*min(p.this.took, p.last.took), p.longest*3/4), p.usual/2)
		p.leaves = now.Add(max(min(space, p.longest)-now.Sub(p.leaves), 0))
	}
	p.this.inProgress = max(p.this.inProgress, p.inProgress)
	return p.leaves, p.leaves.Sub(now)
}

// next returns the time within which another packet is likely to leave, or zero if the connection is quiet.
func (p *pace) next() time.Duration {
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.leaves) > p.longest {
		return 0
	}
	return 2 * p.longest
}

// ended measures a call, given what book returned. One very slow answer counts for no more than any other that is slow.
func (p *pace) ended(left time.Time, hold time.Duration) {
	if p == nil {
		return
	}
	took := time.Since(left) // too little, if the packet left early
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inProgress--
	p.usual += (min(max(took, 0), 4*p.longest) - p.usual) / 16
	p.this.took = min(p.this.took, hold+took)
}
