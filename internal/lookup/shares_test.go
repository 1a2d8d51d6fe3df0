package lookup

import (
	"fmt"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/serve/cell"
)

func TestServersAgreeOnAnEvenlySpreadFirstKeeper(t *testing.T) {
	for _, count := range []int{4, 11, 30} {
		log := &layout.Log{PartitionBits: 8}
		for i := range count {
			log.Lookups = append(log.Lookups, new(layout.Node))
			log.Lookups[i].Name = fmt.Sprint("lookup-", i)
		}
		holders := log.LookupHolders()
		firsts, loads := make([]string, len(holders)), map[string]int{}
		for _, self := range log.Lookups {
			s := newShares(&cell.Place{Log: log, Self: self}, holders, nil)
			for p, keepers := range s.keepers {
				switch {
				case !slices.Equal(slices.Sorted(slices.Values(keepers)), slices.Sorted(slices.Values(s.others[p]))):
					t.Fatalf("%s would ask %v for partition %d, which %v hold", self.Name, keepers, p, s.others[p])
				case slices.Contains(holders[p], self): // it reads its own disk
				case firsts[p] == "":
					firsts[p] = keepers[0]
					loads[keepers[0]]++
				case firsts[p] != keepers[0]:
					t.Fatalf("both %s and %s are asked first for partition %d", firsts[p], keepers[0], p)
				}
			}
		}
		for name, load := range loads {
			if load > len(holders)/count+2 {
				t.Errorf("of %d servers, %s is first for %d partitions", count, name, load)
			}
		}
	}
}
