package lookup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// After a change of layout, the layout says where each partition's records are going, and not where they are. So a server
// asks the others what they serve, until each serves just what it is given, and sends requests only to those.
// In a large region it deals only with a sample of them, its neighbours, so that its connections do not grow with the region.

const (
	// mostNeighbours have six holders of a partition among them on average, and under two for one partition in 75.
	mostNeighbours = 48
	// leastPeers is how many holders a server wants for each partition. Where its neighbours are too few, it goes by the layout.
	leastPeers = 2
)

var shareCall = rpc.Method[rpc.None, servedShare]{Name: "lookup-share", Callers: []layout.Role{layout.Lookup}}

// servedShare is the partitions whose every version a server has. Both lists are empty while it loads.
type servedShare struct {
	Serves []epoch.Partition `json:"serves"`
	Keeps  []epoch.Partition `json:"keeps"` // those that it is not giving up
}

// shares is the holders of each partition's records, in one layout.
type shares struct {
	place      *cell.Place
	holders    [][]*layout.Node             // by the layout
	served     map[string][]epoch.Partition // by each server's last answer
	peers      [][]*layout.Node             // the other servers to ask about each partition
	others     [][]string                   // their names
	keepers    [][]string                   // the same, in the order in which to ask them for history
	firsts     []*layout.Node               // by partition: see firstKeepers
	everyOther []string                     // its neighbours and the other regions' servers, starting with the next in the cluster file
}

func newShares(place *cell.Place, holders [][]*layout.Node, served map[string][]epoch.Partition) *shares {
	s := &shares{place: place, holders: holders, served: served, peers: make([][]*layout.Node, len(holders))}
	everyOther, beyond := sample(place.Self, place.Log.Lookups)
	for _, n := range everyOther {
		for _, p := range served[n.Name] {
			if int(p) < len(s.peers) {
				s.peers[p] = append(s.peers[p], n)
			}
		}
	}
	s.firsts = firstKeepers(place.Self.Region, holders)
	for p, first := range s.firsts {
		lacking := leastPeers - len(layout.In(place.Self.Region, s.peers[p]))
		for i := 0; lacking > 0 && i < len(beyond); i++ {
			if slices.Contains(holders[p], beyond[i]) {
				s.peers[p], lacking = append(s.peers[p], beyond[i]), lacking-1
			}
		}
		if len(s.peers[p]) == 0 {
			s.peers[p] = after(place.Self, holders[p])
		}
		s.others = append(s.others, layout.Names(s.peers[p]))
		keepers := s.peers[p]
		if slices.Contains(beyond, first) && !slices.Contains(keepers, first) {
			keepers = append(slices.Clip(keepers), first)
		}
		s.keepers = append(s.keepers, layout.Names(layout.HomeFirst(keepers, func(n *layout.Node) bool { return n == first })))
	}
	s.everyOther = layout.Names(everyOther)
	return s
}

// sample returns a server's neighbours with the other regions' servers, and then the rest of its own region. The neighbours, and any
// start of the rest, are spread over the whole cluster file, since servers that are added or fail together lie together there.
func sample(self *layout.Node, servers []*layout.Node) (known, beyond []*layout.Node) {
	known = after(self, servers)
	near := layout.In(self.Region, known)
	if len(near) <= mostNeighbours {
		return known, nil
	}
	stride := len(near) * 618 / 1000 // the golden section spreads best
	for gcd(stride, len(near)) > 1 {
		stride++
	}
	left := map[*layout.Node]bool{}
	for i := mostNeighbours; i < len(near); i++ {
		n := near[i*stride%len(near)]
		beyond, left[n] = append(beyond, n), true
	}
	return slices.DeleteFunc(known, func(n *layout.Node) bool { return left[n] }), beyond
}

func gcd(a, b int) int {
	for b > 0 {
		a, b = b, a%b
	}
	return a
}

// firstKeepers returns the holder that all of a region's servers ask first for each partition's history, so that each page of
// it takes room in only one server's cache. Every server is first for about as many partitions.
func firstKeepers(region string, holders [][]*layout.Node) []*layout.Node {
	firsts, loads := make([]*layout.Node, len(holders)), map[*layout.Node]int{}
	for p := range holders {
		if near := layout.In(region, holders[p]); len(near) > 0 {
			firsts[p] = slices.MinFunc(near, func(a, b *layout.Node) int { return loads[a] - loads[b] })
			loads[firsts[p]]++
		}
	}
	return firsts
}

// after returns some nodes without one, starting with the next.
func after(self *layout.Node, nodes []*layout.Node) []*layout.Node {
	i := slices.Index(nodes, self)
	return slices.Concat(nodes[i+1:], nodes[:max(i, 0)])
}

// givenTo returns the partitions that the layout gives a server.
func (s *shares) givenTo(n *layout.Node) (partitions []epoch.Partition) {
	for p, holders := range s.holders {
		if slices.Contains(holders, n) {
			partitions = append(partitions, epoch.Partition(p))
		}
	}
	return partitions
}

// current takes each server to serve what it did, until watchShares has asked under a new layout.
func (h *holdings) current() *shares {
	if known := h.shares.Load(); known.place == h.locator.Place() {
		return known
	}
	h.placing.Lock() // with a thousand servers it takes a tenth of a second, which every request would spend
	defer h.placing.Unlock()
	known, place := h.shares.Load(), h.locator.Place() // in this order, so that place is never the older
	if known.place == place {
		return known
	}
	now := newShares(place, place.Log.LookupHolders(), known.served)
	h.shares.CompareAndSwap(known, now)
	return now
}

// given returns the partitions that the layout now gives this server.
func (h *holdings) given() []epoch.Partition {
	now := h.current()
	return now.givenTo(now.place.Self)
}

// keepsFirst implements paged.Config.KeepsFirst.
func (h *holdings) keepsFirst(p epoch.Partition) bool {
	now := h.current()
	return now.firsts[p] == now.place.Self
}

// watchShares keeps the server's knowledge of the others current, until ctx ends.
func (h *holdings) watchShares(ctx context.Context) error {
	var asked *shares
	served := map[string][]epoch.Partition{}
	surveyed := sync.OnceFunc(func() { close(h.surveyed) })
	return cell.Watcher[servedShare]{
		Call: shareCall,
		Peers: func(place *cell.Place) []*layout.Node {
			asked = &shares{holders: place.Log.LookupHolders()}
			for _, n := range place.Log.Lookups {
				if !place.Self.Near(n) { // another region's servers are only a last resort, so the layout will do
					served[n.Name] = asked.givenTo(n)
				}
			}
			known, beyond := sample(place.Self, place.Log.Lookups)
			for _, n := range beyond {
				delete(served, n.Name)
			}
			return layout.In(place.Self.Region, known)
		},
		Note: func(n *layout.Node, answer *servedShare, err error) bool {
			given := asked.givenTo(n)
			if err == nil {
				served[n.Name] = answer.Serves
			} else if _, heard := served[n.Name]; !heard {
				served[n.Name] = given
			}
			return err == nil && slices.Equal(answer.Serves, given)
		},
		Publish: func(place *cell.Place) {
			h.shares.Store(newShares(place, asked.holders, maps.Clone(served)))
			surveyed()
		},
	}.Run(ctx, h.cell)
}

// surveyLimit is how long a new server waits to learn who has what. The layout may name only servers that are loading too.
const surveyLimit = time.Second

func (h *holdings) serveShare(context.Context, *rpc.None) (*servedShare, error) {
	answer := new(servedShare)
	if store := h.serving(); store != nil {
		answer.Serves, answer.Keeps = store.Serves()
	}
	return answer, nil
}

// released implements paged.Resharing.Released.
func (s *storage) released(ctx context.Context, surplus []epoch.Partition) (released []epoch.Partition, waits error) {
	now := s.holdings.current()
	released = slices.Clone(surplus)
	for _, holder := range now.place.Log.Lookups {
		isGiven := func(p epoch.Partition) bool { return slices.Contains(now.holders[p], holder) }
		if !slices.ContainsFunc(released, isGiven) {
			continue
		}
		answer, err := new(servedShare), error(nil) // the layout may just have given this server one back
		if holder != now.place.Self {
			answer, err = shareCall.Call(ctx, s.env.Net, holder.Name, &rpc.None{}, time.Second)
		}
		released = slices.DeleteFunc(released, func(p epoch.Partition) bool {
			lacks := isGiven(p) && (err != nil || !slices.Contains(answer.Keeps, p))
			if lacks && waits == nil {
				waits = fmt.Errorf("%s has not said that it has partition %d", holder.Name, p)
			}
			return lacks
		})
	}
	return released, waits
}
