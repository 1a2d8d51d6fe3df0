package client

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"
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
// It takes no lock: one head ends thousands of an edge server's updates at once, and a queue for a
// lock then makes requests late, whose retries lengthen the queue.
type health struct {
	shunned sync.Map // by URL, the uptime until which a replica is asked last
	trips   [efforts]atomic.Pointer[roundTrip]
	solvent atomic.Int64 // the uptime by which all extra requests will have been earned back
}

// Hedges and immediate retries help when one replica is in trouble, and multiply the load when all
// are. So they come out of a budget, whose burst covers the requests that one dying replica strands.
const (
	extraBurst = 500
	// One is earned back in extraCost, so that a phone has its budget back soon after an outage,
	// and one more for every requestsPerExtra.
	extraCost        = 100 * time.Millisecond
	requestsPerExtra = 10
)

// afford reports whether the budget allows one extra request, and charges for it.
func (h *health) afford(now time.Duration) bool {
	for {
		before := h.solvent.Load()
		after := max(time.Duration(before), now) + extraCost
		if after > now+extraBurst*extraCost {
			return false
		}
		if h.solvent.CompareAndSwap(before, int64(after)) {
			return true
		}
	}
}

// roundTrip is a running mean and deviation, weighted as in TCP's retransmission timer.
type roundTrip struct{ mean, deviation time.Duration }

// with returns the figures after one more sample. A nil r has had none.
func (r *roundTrip) with(sample time.Duration) *roundTrip {
	if r == nil || r.mean == 0 {
		return &roundTrip{sample, sample / 8}
	}
	return &roundTrip{r.mean + (sample-r.mean)/8, r.deviation + ((sample-r.mean).Abs()-r.deviation)/4}
}

// begin counts a request, and returns its usual length and the length at which it is hedged.
func (h *health) begin(e effort) (usual, hedge time.Duration) {
	if h.solvent.Load() > 0 {
		h.solvent.Add(-int64(extraCost / requestsPerExtra))
	}
	trip := h.trips[e].Load()
	if trip == nil || trip.mean == 0 {
		return 0, hedges[e].first
	}
	return trip.mean, max(hedges[e].least, trip.mean*3/2+4*trip.deviation)
}

// measure may lose one of two samples that arrive together, which an average can spare.
func (h *health) measure(e effort, sample time.Duration) {
	h.trips[e].Store(h.trips[e].Load().with(sample))
}

func (h *health) shun(url string, now time.Duration) { h.shunned.Store(url, now+shunFor) }

func (h *health) forgive(url string) { h.shunned.Delete(url) }

func (h *health) shuns(url string, now time.Duration) bool {
	until, ok := h.shunned.Load(url)
	return ok && now < until.(time.Duration)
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
	// Either list may be the older one, so both are used.
	urls := slices.Clip(log.urls)
	for _, url := range c.options.LaterURLs[log.ID] {
		if !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	return urls
}
