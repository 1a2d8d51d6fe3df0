package fetch

import (
	"context"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/internal/transport/peer"
)

// Effort classes requests by how long a healthy replica takes over them. Each class has more
// patience than the one before.
type Effort int

// The efforts.
const (
	Lookup Effort = iota
	Batch
	Update
	CatchUp
	efforts
)

func (e Effort) bulk() bool { return e == Batch || e == CatchUp }

// hedges says when a second replica is asked: after first while nothing is known of the network,
// and never before least. An update waits for its epoch, and catching up is costly to do twice.
var hedges = [efforts]struct{ first, least time.Duration }{
	Lookup:  {60 * time.Millisecond, peer.LeastHedge},
	Batch:   {500 * time.Millisecond, 250 * time.Millisecond},
	Update:  {2500 * time.Millisecond, 2500 * time.Millisecond},
	CatchUp: {3 * time.Second, 3 * time.Second},
}

// Health is what has been learned of one log's replicas. Clients made from one another share it.
type Health struct {
	trips   [efforts]peer.Timer
	extras  peer.Budget
	unheard atomic.Int64 // see Delivery.End
	// trusted is the uptime at which the log last answered, or had its connections replaced for a silence.
	trusted atomic.Int64
}

// begin counts a request, and returns its usual length and the length at which it is hedged.
func (h *Health) begin(e Effort) (usual, hedge time.Duration) {
	h.extras.Earn()
	return h.trips[e].Usual(), h.trips[e].HedgeAfter(hedges[e].first, hedges[e].least)
}

// pick chooses among the candidates that are not excluded. It returns "" if there is none.
func (n *Network) pick(log *Log, e Effort, candidates iter.Seq[string], excluded []string) (url string) {
	choose := n.peers.Choose
	if e.bulk() {
		choose = n.peers.ChooseForBulk
	}
	now, open := n.options.Runtime.Uptime(), iter.Seq[string](func(yield func(string) bool) {
		for url := range candidates {
			if !slices.Contains(excluded, url) && !yield(url) {
				return
			}
		}
	})
	if n.options.Region != "" {
		open = slices.Values(n.peers.Nearest(now, slices.Collect(open), n.shunned(excluded)))
	}
	return choose(now, log.Health.trips[Lookup].Usual(), open)
}

// homeTries is how many addresses of its own region one request tries before it prefers the others.
// A region's servers fail together, and a device that has just woken has no time to try them all.
const homeTries = 2

// shunned returns the test for the addresses that a request asks only as a last resort, after it has tried some.
func (n *Network) shunned(tried []string) func(url string) bool {
	regions, tries := n.regions(), 0
	for _, url := range tried {
		if regions.Has(n.options.Region, url) {
			tries++
		}
	}
	return func(url string) bool { return regions.Has(n.options.Region, url) == (tries >= homeTries) }
}

func (n *Network) regions() addresses.Regions {
	if list, _ := n.book.latest(); list != nil { // any list is at least as new as the app
		return list.Regions
	}
	return n.options.Regions
}

// hedgesAbroad reports whether the log has an address in the device's region, and the next attempt would go to another.
func (d *Delivery) hedgesAbroad() bool {
	if d.options.Region == "" {
		return false
	}
	regions, shunned, excluded := d.regions(), d.shunned(d.tried), append(d.barred(), d.tried...)
	var home, abroad bool
	for url := range d.replicas {
		near, open := regions.Has(d.options.Region, url), !slices.Contains(excluded, url)
		if near && open && !shunned(url) && !d.peers.Failed(url) {
			return false
		}
		home, abroad = home || near, abroad || !near && open
	}
	return home && abroad
}

// Order is where one device starts in a list of replicas. It is fixed, so that a phone keeps one connection
// warm, and differs between phones, so that they spread out.
type Order uint16

// NewOrder draws an order.
func NewOrder() Order { return Order(clock.Random()) }

// replicas lists the replicas to ask, about a label unless that is nil.
func (n *Network) replicas(log *Log, label []byte, order Order) iter.Seq[string] {
	if log.Route != nil && label != nil {
		if holders := log.Route(label); len(holders) > 0 {
			return slices.Values(holders)
		}
	}
	return func(yield func(string) bool) {
		urls := n.locate(log)
		// Servers that fail together are listed together, so each step crosses half of the list.
		for i := range urls {
			if !yield(urls[(int(order)+i/2+i%2*((len(urls)+1)/2))%len(urls)]) {
				return
			}
		}
	}
}

func (n *Network) locate(log *Log) []string {
	if log.Locate != nil {
		if urls := log.Locate(); len(urls) > 0 {
			return urls
		}
	}
	// Any of the lists may be the oldest, so all are used, less what the directory has withdrawn.
	list, _ := n.book.latest()
	listed := list.Find(log.ID)
	if list == nil { // any list is at least as new as the app
		listed.Withdrawn = n.options.WithdrawnURLs[log.ID]
	}
	urls := slices.Clip(log.URLs)
	for _, url := range slices.Concat(n.options.LaterURLs[log.ID], listed.URLs) {
		if !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	if len(listed.Withdrawn) == 0 {
		return urls
	}
	return slices.DeleteFunc(slices.Clone(urls), func(url string) bool { return slices.Contains(listed.Withdrawn, url) })
}

// Once asks one replica, and neither hedges nor retries. It returns as soon as ctx ends, even if the transport does not.
func (n *Network) Once(ctx context.Context, log *Log, order Order, request *api.Request) (*api.Reply, error) {
	url := n.pick(log, Lookup, n.replicas(log, nil, order), nil)
	if url == "" {
		return nil, errNoAnswer
	}
	var (
		reply *api.Reply
		err   error
	)
	done := make(chan struct{})
	n.options.Runtime.Go(func() {
		defer close(done)
		reply, err = n.carry(ctx, url, request)
	})
	if ended := clock.Pause(ctx, n.options.Runtime, done, clock.Forever); ended != nil {
		return nil, ended
	}
	return reply, err
}
