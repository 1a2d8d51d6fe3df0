package phone

import (
	"iter"
	"math/rand/v2"
	"slices"
	"sync"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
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

	lookups sync.Map // *lookupRoutes by *layout.Log
}

// Route is a client.Options.Route.
func (r *Router) Route(log client.Log, label []byte) []string {
	l := r.Layout().Logs[log.Index]
	cells := serving(l)
	if len(cells) == 0 {
		return nil
	}
	partition := l.PartitionBits.OfLabel(r.Keys[log.Index].Hash(label))
	urls := make([]string, 0, routeLength)
	for cell := range r.cells(cells, rand.IntN(len(cells))) {
		urls = append(urls, cell.Holder(partition).URL())
	}
	// The fallbacks share a lost cell's load, which would otherwise double that of the first.
	rand.Shuffle(len(urls)-1, func(i, j int) { urls[1+i], urls[1+j] = urls[1+j], urls[1+i] })
	return urls
}

// serving leaves out the leading voting cells of a log in which they are a tenth of the cells or
// less. They would add little, and every head and lease waits for them.
func serving(l *layout.Log) []*layout.Cell {
	voting := slices.IndexFunc(l.Cells, func(c *layout.Cell) bool { return c.Upstream != "" })
	if voting > 0 && 10*voting <= len(l.Cells) {
		return l.Cells[voting:]
	}
	return l.Cells
}

// cells yields one of this edge's own cells, which n chooses, and then its fallbacks.
// Those are far from it in the layout, since neighbours tend to fail together.
func (r *Router) cells(all []*layout.Cell, n int) iter.Seq[*layout.Cell] {
	return func(yield func(*layout.Cell) bool) {
		count := len(all)
		first, length := (r.Index*count+n)/r.Count, min(routeLength, count)
		for i := 0; i < length && yield(all[(first+i*count/length)%count]); i++ {
		}
	}
}

// Replicas returns those of a log that routes name first, and those that they only fall back on.
func (r *Router) Replicas(l *layout.Log) (home, spare []*layout.Node) {
	cells, isHome := serving(l), map[*layout.Cell]bool{}
	for n := range cells {
		for i, cell := range slices.Collect(r.cells(cells, n)) {
			isHome[cell] = isHome[cell] || i == 0
		}
	}
	for _, cell := range cells {
		if own, used := isHome[cell]; own {
			home = append(home, cell.Replicas...)
		} else if used {
			spare = append(spare, cell.Replicas...)
		}
	}
	return home, spare
}

// Rank returns a label's place in the move out of the first log.
func (r *Router) Rank(label []byte) epoch.Rank {
	return r.Layout().Logs[0].PartitionBits.Rank(r.Keys[0].Hash(label))
}
