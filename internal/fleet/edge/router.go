package edge

import (
	"iter"
	"math/rand/v2"
	"slices"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/layout"
)

// routeLength is how many cells' holders a route names, at most.
const routeLength = 3

// Router sends requests straight to the replicas that hold their labels.
type Router struct {
	Layout layout.Source
	Keys   []epoch.PlacementKey // by log
	// This edge is number Index of Count. Each takes its own stretch of every log's cells, so the
	// cells' loads are even, and no edge needs a connection to every replica.
	Index, Count int
}

// Route is a client.Options.Route.
func (r *Router) Route(log client.Log, label []byte) []string {
	l := r.Layout().Logs[log.Index]
	if len(l.Cells) == 0 {
		return nil
	}
	partition := l.PartitionBits.OfLabel(r.Keys[log.Index].Hash(label))
	urls := make([]string, 0, routeLength)
	for cell := range r.cells(l, rand.IntN(len(l.Cells))) {
		urls = append(urls, cell.Holder(partition).URL())
	}
	return urls
}

// cells yields one of this edge's own cells, which n chooses, and then its fallbacks.
// Those are far from it in the layout, since neighbours tend to fail together.
func (r *Router) cells(l *layout.Log, n int) iter.Seq[*layout.Cell] {
	return func(yield func(*layout.Cell) bool) {
		count := len(l.Cells)
		first, length := (r.Index*count+n)/r.Count, min(routeLength, count)
		for i := 0; i < length && yield(l.Cells[(first+i*count/length)%count]); i++ {
		}
	}
}

// Replicas returns those of a log that routes name first, and those that they only fall back on.
func (r *Router) Replicas(l *layout.Log) (home, spare []*layout.Node) {
	isHome := map[*layout.Cell]bool{}
	for n := range l.Cells {
		for i, cell := range slices.Collect(r.cells(l, n)) {
			isHome[cell] = isHome[cell] || i == 0
		}
	}
	for cell, own := range isHome {
		if own {
			home = append(home, cell.Replicas...)
		} else {
			spare = append(spare, cell.Replicas...)
		}
	}
	return home, spare
}

// Rank returns a label's place in the move out of the first log.
func (r *Router) Rank(label []byte) epoch.Rank {
	return r.Layout().Logs[0].PartitionBits.Rank(r.Keys[0].Hash(label))
}
