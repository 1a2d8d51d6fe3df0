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
	first := (r.Index*len(l.Cells) + rand.IntN(len(l.Cells))) / r.Count
	urls := make([]string, min(1+fallbacks, len(l.Cells)))
	for i := range urls {
		urls[i] = l.Cells[(first+i)%len(l.Cells)].Holder(partition).URL()
	}
	return urls
}

// Rank returns a label's place in the move out of the first log.
func (r *Router) Rank(label []byte) epoch.Rank {
	return r.Layout().Logs[0].PartitionBits.Rank(r.Keys[0].Hash(label))
}
