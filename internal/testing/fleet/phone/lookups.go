package phone

import (
	"slices"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
)

// lookupRoutes is where one log's lookup servers are.
type lookupRoutes struct {
	all []string
	// byPartition has several routes to each partition's holders, one that starts with each.
	byPartition [][][]string
}

func newLookupRoutes(l *layout.Log) *lookupRoutes {
	routes := &lookupRoutes{all: layout.URLs(l.Lookups)}
	for _, holders := range l.LookupHolders() {
		urls, orders := layout.URLs(holders), make([][]string, len(holders))
		for i := range orders {
			orders[i] = slices.Concat(urls[i:], urls[:i])[:min(len(urls), routeLength)]
		}
		routes.byPartition = append(routes.byPartition, orders)
	}
	return routes
}

func (r *Router) lookupRoutes(l *layout.Log) *lookupRoutes {
	routes, known := r.lookups.Load(l)
	if !known {
		routes, _ = r.lookups.LoadOrStore(l, newLookupRoutes(l))
	}
	return routes.(*lookupRoutes)
}

// RouteLookup is a client.Options.Route that names the lookup
// servers that hold a label's record, or else its replicas if the log has no lookup server.
func (r *Router) RouteLookup(log client.Log, label []byte) []string {
	l := r.Layout().Logs[log.Index]
	if len(l.Lookups) == 0 {
		return r.Route(log, label)
	}
	hash := r.Keys[log.Index].Hash(label)
	orders := r.lookupRoutes(l).byPartition[l.PartitionBits.OfLabel(hash)]
	// One edge keeps to one holder, which then checks an owner's token once. Edges differ, so a popular label has all.
	return orders[(int(hash[len(hash)-1])+r.Index)%len(orders)]
}

// LocateLookup is the client.Options.Locate that goes with RouteLookup.
func (r *Router) LocateLookup(log client.Log) []string {
	l := r.Layout().Logs[log.Index]
	if len(l.Lookups) == 0 {
		home, spare := r.Replicas(l)
		return layout.URLs(slices.Concat(home, spare))
	}
	return r.lookupRoutes(l).all
}
