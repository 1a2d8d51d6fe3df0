package cell

import (
	"context"
	"slices"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Keys are random, so the misses of a cell fall evenly on all of its leaves. If each cell served its own, every cell's memory
// would cache the same few of them. So once the leaves outgrow that memory, the cells of a region each serve one stripe of every
// partition to all. This only steers requests: a keeper serves any key that it holds.

// MostSharingCells bounds a replica's connections. In a log with more cells, it passes lookups and misses on only within its own.
const MostSharingCells = 8

// Stripe returns the keys that the replica's cell serves to its like in its region, once its files have outgrown its memory.
// Those cells are the first of Cells.
func (p *Place) Stripe() (stripe epoch.Stripe) {
	for _, c := range p.Log.Cells {
		if c == p.Own() {
			stripe.Index = stripe.Count
		}
		if p.AtHome(c) && c.Lookups == p.Own().Lookups {
			stripe.Count++
		}
	}
	if stripe.Count > MostSharingCells || !p.AtHome(p.Own()) {
		return epoch.Stripe{Count: 1}
	}
	return stripe
}

// Outgrower is Holdings whose files may not fit in memory.
type Outgrower interface {
	// Outgrown reports whether the files that lookups read are more than the system's cache has room for.
	Outgrown() bool
}

// stripe returns the keys that the server reads in its own cell. That is all of them, unless it is a replica that caches trails and has outgrown its memory.
func (c *Cell) stripe() epoch.Stripe {
	if place := c.Place(); c.trails != nil && c.sharing == nil {
		held, _ := c.local(context.Background(), place.Self.Partitions.First.Range(), 0) // with no store it has outgrown nothing
		if disk, ok := held.(Outgrower); ok && disk.Outgrown() {
			return place.Stripe()
		}
	}
	return epoch.Stripe{Count: 1}
}

// shareStripes is Scatter.share for searches that are first asked of their stripes' cells. The cells start with the server's own.
// Half of a stripe's keys go on through the other cells in one direction and half in the other, so a dead keeper's share is divided.
func (s *Scatter) shareStripes(cells []*layout.Cell, bits epoch.Bits, pieces []int, tried []string, avoid func(*layout.Node) bool) (shares []rpc.Share) {
	n := s.stripe.Count
	if n > len(cells) { // some have left the layout since the job began
		return s.share(cells, pieces, tried, avoid)
	}
	var halves [2 * MostSharingCells][]int
	for _, piece := range pieces {
		half := bits.StripeOf(s.key(piece), 2*n)
		halves[half] = append(halves[half], piece)
	}
	order := slices.Clone(cells)
	for half, some := range halves[:2*n] {
		if len(some) == 0 {
			continue
		}
		step := 1 + half%2*(n-2)
		for i := range n {
			order[i] = cells[(half/2-s.stripe.Index+n+i*step)%n]
		}
		for _, share := range s.share(order, some, tried, avoid) {
			if i := slices.IndexFunc(shares, func(other rpc.Share) bool { return other.Node == share.Node }); i >= 0 {
				shares[i].Pieces = append(shares[i].Pieces, share.Pieces...)
			} else {
				shares = append(shares, share)
			}
		}
	}
	return shares
}

// keyOf returns the key of one of r.searches.
func (r *Reader) keyOf(search int) *kt.SearchKey { return &r.searches[search].key }
