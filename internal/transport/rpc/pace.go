package rpc

import (
	"sync"
	"time"
)

const (
	// periodCalls is how many calls make a period. A pace remembers extremes for one period or two.
	periodCalls = 256
	// roundTrips is the least space between packets, in the quickest round trips, up to a third of the longest.
	roundTrips = 2
	// A server that has given no advice may be of release 0.7.0, and busy. It gets unadvisedTrips, up to half the longest.
	unadvisedTrips = 6
	// slowHold is how many times as long as a quick call a slow one may wait for company.
	slowHold = 3
	// Calls wait only while leastCompany of them come within a space of the one before. With fewer, that would save under a tenth of the packets.
	leastCompany = 0.4
)

// pace spaces out a connection's packets, so that the calls made between two share the second.
// The space is at least what the server advises, and half the time that answers take, so a server gets fewer packets once it has a queue.
// A packet leaves early once as many calls are in progress as have lately been at once, since callers
// that each wait for an answer can send no more. So a call that comes alone never waits.
// A nil pace holds no call back.
type pace struct {
	longest time.Duration
	trips   int64 // between packets, once the server has advised

	mu         sync.Mutex
	advised    bool
	advice     time.Duration
	leaves     time.Time     // the latest packet
	booked     time.Time     // the latest call
	company    float64       // a running mean: the share of calls that came within a space of the one before
	usual      time.Duration // a running mean, from a packet's leaving to an answer
	calls      uint
	inProgress int64
	this, last extremes // of two periods
}

type extremes struct {
	inProgress int64         // the most
	took       time.Duration // the least
}

// newPace returns a pace whose calls may wait stretch times as long as a quick one.
func newPace(gather time.Duration, stretch int) *pace {
	longest := gather * time.Duration(stretch)
	if longest <= 0 {
		return nil
	}
	return &pace{longest: longest, trips: int64(stretch) * roundTrips, company: 1, this: extremes{took: longest}, last: extremes{1, longest}}
}

// follow takes up the space that the server advises.
func (p *pace) follow(advice time.Duration) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advised, p.advice = true, advice
}

// space returns the time between packets. The caller holds the lock.
func (p *pace) space() time.Duration {
	quickest := min(p.this.took, p.last.took)
	least := min(unadvisedTrips*quickest, p.longest/2)
	if p.advised {
		least = max(min(time.Duration(p.trips)*quickest, p.longest/3), p.advice)
	}
	return min(max(least, p.usual/2), p.longest)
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
	const memory = 64 // calls
	space := p.space()
	if p.company -= p.company / memory; now.Sub(p.booked) < space {
		p.company += 1.0 / memory
	}
	switch p.booked = now; {
	case p.inProgress == max(p.this.inProgress, p.last.inProgress), p.company < leastCompany:
		p.leaves = now
	case p.leaves.Before(now):
		p.leaves = now.Add(max(space-now.Sub(p.leaves), 0))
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
