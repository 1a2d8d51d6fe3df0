package client

import (
	"iter"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/transport/peer"
)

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
	effortLookup:  {60 * time.Millisecond, 10 * time.Millisecond},
	effortBatch:   {500 * time.Millisecond, 250 * time.Millisecond},
	effortUpdate:  {2500 * time.Millisecond, 2500 * time.Millisecond},
	effortCatchUp: {3 * time.Second, 3 * time.Second},
}

// health is what has been learned of one log's replicas. Clients made from one another share it.
type health struct {
	trips  [efforts]peer.Timer
	extras peer.Budget
}

// begin counts a request, and returns its usual length and the length at which it is hedged.
func (h *health) begin(e effort) (usual, hedge time.Duration) {
	h.extras.Earn()
	usual = h.trips[e].Usual()
	if usual == 0 {
		return 0, hedges[e].first
	}
	return usual, max(hedges[e].least, h.trips[e].Late())
}

// peers returns how quick each replica of every log has lately been.
func (f *family) peers() *peer.Table { return &f.table }

// pick chooses among the candidates that are not excluded. It returns "" if there is none.
func (f *family) pick(log *endpoint, candidates iter.Seq[string], excluded []string) (url string) {
	return f.peers().Choose(f.options.Runtime.Uptime(), log.health.trips[effortLookup].Usual(), func(yield func(string) bool) {
		for url := range candidates {
			if !slices.Contains(excluded, url) && !yield(url) {
				return
			}
		}
	})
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
	// Any of the lists may be the oldest, so all are used, less what the directory has withdrawn.
	list, _ := c.addresses.latest()
	listed := list.Find(log.ID)
	if list == nil { // any list is at least as new as the app
		listed.Withdrawn = c.options.WithdrawnURLs[log.ID]
	}
	urls := slices.Clip(log.urls)
	for _, url := range slices.Concat(c.options.LaterURLs[log.ID], listed.URLs) {
		if !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	if len(listed.Withdrawn) == 0 {
		return urls
	}
	return slices.DeleteFunc(slices.Clone(urls), func(url string) bool { return slices.Contains(listed.Withdrawn, url) })
}
