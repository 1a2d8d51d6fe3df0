package layout

import (
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
)

func TestEveryCutCoversThePartitionsOnce(t *testing.T) {
	for bits := range epoch.Bits(8) {
		for cells := 1; cells <= 5; cells++ {
			for n := 1; n <= bits.All().Len(); n++ {
				log := &Log{PartitionBits: bits}
				for range cells {
					log.Cells = append(log.Cells, &Cell{Lookups: true})
					for range n {
						log.Cells[len(log.Cells)-1].Replicas = append(log.Cells[len(log.Cells)-1].Replicas, new(Node))
					}
				}
				for _, c := range log.Cells {
					var end epoch.Partition
					for _, r := range log.Cut(c) {
						if r.First != end || r.Len() == 0 || r.Len() > bits.All().Len()*8/7/n+1 {
							t.Fatalf("%d cells of %d have the cut %v", cells, n, log.Cut(c))
						}
						end = r.End
					}
					if end != bits.All().End {
						t.Fatalf("%d cells of %d have the cut %v", cells, n, log.Cut(c))
					}
				}
			}
		}
	}
}
