package phone

import (
	"fmt"
	"testing"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
)

func TestEdgesKeepToTheirOwnCellsAndCoverThemAll(t *testing.T) {
	const cells, edges = 5, 3
	log := &layout.Log{PartitionBits: 1}
	for i := range cells {
		log.Cells = append(log.Cells, &layout.Cell{Replicas: []*layout.Node{{Public: fmt.Sprint(i), Partitions: log.PartitionBits.All()}}})
	}
	cluster := &layout.Cluster{Logs: []*layout.Log{log}}
	for index, want := range []string{"map[https://0:true https://1:true]", "map[https://1:true https://2:true https://3:true]", "map[https://3:true https://4:true]"} {
		r := Router{Layout: func() *layout.Cluster { return cluster }, Keys: make([]epoch.PlacementKey, 1), Index: index, Count: edges}
		first := map[string]bool{}
		for range 1000 {
			first[r.Route(client.Log{}, []byte("a"))[0]] = true
		}
		if got := fmt.Sprint(first); got != want {
			t.Errorf("edge %d goes first to %s", index, got)
		}
		if home, spare := r.Replicas(log); len(home) != len(first) || len(spare) == 0 {
			t.Errorf("edge %d connects to %d replicas and %d spares", index, len(home), len(spare))
		}
	}
}
