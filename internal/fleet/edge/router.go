package edge

import (
	"math/rand/v2"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/layout"
)

// fallbacks is how many other cells' holders a route names after the first.
const fallbacks = 2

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
	first := r.cell(l, rand.IntN(len(l.Cells)))
	urls := make([]string, min(1+fallbacks, len(l.Cells)))
	for i := range urls {
		urls[i] = l.Cells[(first+i)%len(l.Cells)].Holder(partition).URL()
	}
	return urls
}

// cell maps a number below the count of cells into this edge's stretch of them.
func (r *Router) cell(l *layout.Log, n int) int { return (r.Index*len(l.Cells) + n) / r.Count }

// Replicas returns those of a log that routes name first, and those that they only fall back on.
func (r *Router) Replicas(l *layout.Log) (home, spare []*layout.Node) {
	first, last := r.cell(l, 0), r.cell(l, len(l.Cells)-1)
	for i := first; i <= last+fallbacks && i < first+len(l.Cells); i++ {
		if replicas := l.Cells[i%len(l.Cells)].Replicas; i <= last {
			home = append(home, replicas...)
		} else {
			spare = append(spare, replicas...)
		}
	}
	return home, spare
}

// Rank returns a label's place in the move out of the first log.
func (r *Router) Rank(label []byte) epoch.Rank {
	return r.Layout().Logs[0].PartitionBits.Rank(r.Keys[0].Hash(label))
}
