package client

import (
	"iter"
	"slices"
	"sync"
	"time"
)

// shunFor is how long a replica that failed or dawdled is asked last.
const shunFor = 2 * time.Second

// effort classes requests by how long a healthy replica takes over them. Each class has more
// patience than the one before.
type effort int

const (
	effortLookup effort = iota
	effortBatch
	effortUpdate
	effortCatchUp
	efforts
)

// hedges says when a second replica is asked: after first while nothing is known of the network,
// and never before least. An update waits for its epoch, and catching up is costly to do twice.
var hedges = [efforts]struct{ first, least time.Duration }{
	effortLookup:  {60 * time.Millisecond, 25 * time.Millisecond},
	effortBatch:   {500 * time.Millisecond, 250 * time.Millisecond},
	effortUpdate:  {2500 * time.Millisecond, 2500 * time.Millisecond},
	effortCatchUp: {3 * time.Second, 3 * time.Second},
}

// health is what has been learned of one log's replicas. Clients made from one another share it.
type health struct {
	mu      sync.Mutex
	shunned map[string]time.Duration // until this uptime
	trips   [efforts]roundTrip
	debt    float64       // extra requests that have not been earned back
	repaid  time.Duration // the uptime at which debt was last brought up to date
}

// Hedges and immediate retries help when one replica is in trouble, and multiply the load when all
// are. So they come out of a budget, whose burst covers the requests that one dying replica strands.
const (
	extraBurst      = 500
	extraPerRequest = 0.1
	extraPerSecond  = 10 // so that a phone has its budget back soon after an outage
)

// afford reports whether the budget allows one extra request, and charges for it.
func (h *health) afford(now time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if now > h.repaid {
		h.debt, h.repaid = max(h.debt-extraPerSecond*(now-h.repaid).Seconds(), 0), now
	}
	if h.debt+1 > extraBurst {
		return false
	}
	h.debt++
	return true
}

// roundTrip is a running mean and deviation, weighted as in TCP's retransmission timer.
type roundTrip struct{ mean, deviation time.Duration }

func (r *roundTrip) add(sample time.Duration) {
	if r.mean == 0 {
		r.mean, r.deviation = sample, sample/8
		return
	}
	r.deviation += ((sample - r.mean).Abs() - r.deviation) / 4
	r.mean += (sample - r.mean) / 8
}

// begin counts a request, and returns its usual length and the length at which it is hedged.
func (h *health) begin(e effort) (usual, hedge time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.debt = max(h.debt-extraPerRequest, 0)
	trip := h.trips[e]
	if trip.mean == 0 {
		return 0, hedges[e].first
	}
	return trip.mean, max(hedges[e].least, trip.mean*3/2+4*trip.deviation)
}

func (h *health) measure(e effort, sample time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.trips[e].add(sample)
}

func (h *health) shun(url string, now time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.shunned == nil {
		h.shunned = map[string]time.Duration{}
	}
	h.shunned[url] = now + shunFor
}

func (h *health) forgive(url string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.shunned, url)
}

func (h *health) shuns(url string, now time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	until, ok := h.shunned[url]
	return ok && now < until
}

// pick returns the first candidate that is not excluded, preferring one that is not shunned.
func (h *health) pick(candidates iter.Seq[string], excluded []string, now time.Duration) (url string) {
	for candidate := range candidates {
		switch {
		case slices.Contains(excluded, candidate):
		case !h.shuns(candidate, now):
			return candidate
		case url == "":
			url = candidate
		}
	}
	return url
}

// replicas lists a log's replicas in this client's order. The order is fixed, so that a phone
// keeps one connection warm, and differs between phones, so that they spread out.
func (c *Client) replicas(log *endpoint, label []byte) iter.Seq[string] {
	if c.options.Route != nil && label != nil {
		if holders := c.options.Route(log.Log, label); len(holders) > 0 {
			return slices.Values(holders)
		}
	}
	return func(yield func(string) bool) {
		urls := c.locate(log)
		for i := range urls {
			if !yield(urls[(int(c.spread)+i)%len(urls)]) {
				return
			}
		}
	}
}

func (c *Client) locate(log *endpoint) []string {
	if c.options.Locate != nil {
		if urls := c.options.Locate(log.Log); len(urls) > 0 {
			return urls
		}
	}
	return log.urls
}
