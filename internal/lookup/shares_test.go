package lookup

import (
	"fmt"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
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

func TestAServerDealsWithFewOthersHoweverManyThereAre(t *testing.T) {
	for _, count := range []int{mostNeighbours + 2, 200, 1000} {
		log := &layout.Log{PartitionBits: 8}
		for i := range count {
			log.Lookups = append(log.Lookups, &layout.Node{Identity: layout.Identity{Name: fmt.Sprint("lookup-", i)}})
		}
		all, chosen := &shares{holders: log.LookupHolders()}, map[*layout.Node]int{}
		firsts := firstKeepers("", all.holders)
		for i, self := range log.Lookups {
			neighbours, _ := sample(self, log.Lookups)
			for _, n := range neighbours {
				chosen[n]++
			}
			if i%(count/10) != 0 {
				continue
			}
			settled, loading := map[string][]epoch.Partition{}, map[string][]epoch.Partition{}
			for _, n := range neighbours {
				settled[n.Name], loading[n.Name] = all.givenTo(n), nil
			}
			for state, served := range map[string]map[string][]epoch.Partition{"settled": settled, "loading": loading} {
				s := newShares(&cell.Place{Log: log, Self: self}, all.holders, served)
				for p, peers := range s.peers {
					strays := slices.ContainsFunc(peers, func(n *layout.Node) bool { return n == self || !slices.Contains(all.holders[p], n) })
					if strays || len(peers) == 0 || state == "settled" && (len(peers) < leastPeers || firsts[p] != self && s.keepers[p][0] != firsts[p].Name) {
						t.Fatalf("of %d %s servers, %s would ask %v and %v for partition %d", count, state, self.Name, s.others[p], s.keepers[p], p)
					}
				}
				if dealtWith := slices.Compact(slices.Sorted(slices.Values(slices.Concat(append(s.others, s.everyOther)...)))); len(dealtWith) > 5*mostNeighbours/2 {
					t.Errorf("of %d %s servers, %s deals with %d", count, state, self.Name, len(dealtWith))
				}
			}
		}
		for _, n := range log.Lookups {
			if chosen[n] != mostNeighbours {
				t.Fatalf("of %d servers, %d have %s as a neighbour", count, chosen[n], n.Name)
			}
		}
	}
}
