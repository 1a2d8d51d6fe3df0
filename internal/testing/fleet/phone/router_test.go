package phone

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
)

func TestLookupsGoToEachHolderOfTheLabelAndUpdatesToItsReplica(t *testing.T) {
	log := &layout.Log{PartitionBits: 4}
	log.Cells = []*layout.Cell{{Replicas: []*layout.Node{{Public: "replica", Partitions: log.PartitionBits.All()}}}}
	for i := range 5 {
		log.Lookups = append(log.Lookups, &layout.Node{Identity: layout.Identity{Name: fmt.Sprint(i)}, Public: fmt.Sprint(i)})
	}
	cluster := &layout.Cluster{Logs: []*layout.Log{log}}
	r := Router{Layout: func() *layout.Cluster { return cluster }, Keys: make([]epoch.PlacementKey, 1)}
	for i := range 50 {
		label, first := fmt.Append(nil, i), map[string]bool{}
		holders := slices.Sorted(slices.Values(layout.URLs(log.LookupHolders()[log.PartitionBits.OfLabel(r.Keys[0].Hash(label))])))
		for r.Index = range 2 {
			route := r.RouteLookup(client.Log{}, label)
			if again := r.RouteLookup(client.Log{}, label); !slices.Equal(route, again) {
				t.Fatalf("one edge sends label %s to %v, and then to %v", label, route, again)
			}
			first[route[0]] = true
			if !slices.Equal(slices.Sorted(slices.Values(route)), holders) {
				t.Fatalf("label %s goes to %v, but %v hold it", label, route, holders)
			}
		}
		if got := slices.Sorted(maps.Keys(first)); !slices.Equal(got, holders) {
			t.Errorf("label %s goes first to %v, of %v", label, got, holders)
		}
		if route := r.Route(client.Log{}, label); !slices.Equal(route, []string{"https://replica"}) {
			t.Errorf("an update of label %s goes to %v", label, route)
		}
	}
}
