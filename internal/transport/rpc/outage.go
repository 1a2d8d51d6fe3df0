package rpc

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// The pause between redials is the outage's age divided by outageShare, from redialPause up to the client's LongestPause.
	// So backing off lengthens an outage by an eighth at most.
	outageShare = 8
	redialPause = 50 * time.Millisecond
)

// outage spaces out the redials of all the links to one node, from a dial that fails until the node is known to be up.
// The zero value is that of a node that is up.
type outage struct {
	mu          sync.Mutex
	cause       error     // of the last dial, or nil
	since, next time.Time // of the first dial that failed, and of the next redial
}

// note records how a dial ended.
func (o *outage) note(now time.Time, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.cause == nil || now.Sub(o.next) > 2*dialLimit { // nobody has redialled since, so that may have been another outage
		o.since, o.next = now, now
	}
	o.cause = err
}

// claim returns nil if the caller may redial now. Otherwise it returns why the last dial failed.
func (o *outage) claim(now time.Time, longestPause time.Duration) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.cause == nil || longestPause == 0 {
		return nil
	}
	if now.Before(o.next) {
		return o.cause
	}
	pause := max(min(now.Sub(o.since)/outageShare, longestPause), redialPause)
	o.next = now.Add(pause - rand.N(pause/4)) // or every caller would greet a returning node at the same moment
	return nil
}

// Heard tells the client that a node is up, so that its next redial does not back off.
func (c *Client) Heard(node string) {
	if o, known := c.outages.Load(node); known {
		o.(*outage).note(time.Now(), nil)
	}
}

func (c *Client) outage(node string) *outage {
	o, _ := c.outages.LoadOrStore(node, new(outage))
	return o.(*outage)
}
