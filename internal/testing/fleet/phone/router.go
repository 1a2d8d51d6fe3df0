package phone

import (
	"math/rand/v2"
	"slices"
	"sync"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
)

// routeLength is how many holders a route names, at most.
const routeLength = 3

// Router sends requests straight to the servers that hold their labels.
type Router struct {
	Layout layout.Source
	Keys   []epoch.PlacementKey // by log
	// Index is the number of this edge among several.
	Index int

	lookups sync.Map // by *layout.Log, for each partition, a route that starts with each of its lookup servers
}

// Route is a client.Options.Route that names a label's replicas, in a few cells chosen at random.
func (r *Router) Route(log client.Log, label []byte) (urls []string) {
	l := r.Layout().Logs[log.Index]
	partition := l.PartitionBits.OfLabel(r.Keys[log.Index].Hash(label))
	for _, cell := range rand.Perm(len(l.Cells))[:min(len(l.Cells), routeLength)] {
		urls = append(urls, l.Cells[cell].Holder(partition).URL())
	}
	return urls
}

// RouteLookup names the lookup servers that hold a label's record, or else its replicas if the log has no lookup server.
func (r *Router) RouteLookup(log client.Log, label []byte) []string {
	l := r.Layout().Logs[log.Index]
	if len(l.Lookups) == 0 {
		return r.Route(log, label)
	}
	all, known := r.lookups.Load(l)
	if !known {
		all, _ = r.lookups.LoadOrStore(l, lookupRoutes(l))
	}
	hash := r.Keys[log.Index].Hash(label)
	routes := all.([][][]string)[l.PartitionBits.OfLabel(hash)]
	// One edge keeps to one holder, which then checks an owner's token once. Edges differ, so a popular label has all.
	return routes[(int(hash[len(hash)-1])+r.Index)%len(routes)]
}

func lookupRoutes(l *layout.Log) (byPartition [][][]string) {
	for _, holders := range l.LookupHolders() {
		urls, routes := layout.URLs(holders), make([][]string, len(holders))
		for i := range routes {
			routes[i] = slices.Concat(urls[i:], urls[:i])[:min(len(urls), routeLength)]
		}
		byPartition = append(byPartition, routes)
	}
	return byPartition
}

// Rank returns a label's place in the move out of the first log.
func (r *Router) Rank(label []byte) epoch.Rank {
	return r.Layout().Logs[0].PartitionBits.Rank(r.Keys[0].Hash(label))
}
