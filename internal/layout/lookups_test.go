package layout

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
)

func shares(servers int) map[string][]epoch.Partition {
	l := &Log{PartitionBits: 8}
	for i := range servers {
		l.Lookups = append(l.Lookups, &Node{Identity: Identity{Name: fmt.Sprint("lookup-", i)}})
	}
	held := map[string][]epoch.Partition{}
	for p, holders := range l.LookupHolders() {
		for _, n := range holders {
			held[n.Name] = append(held[n.Name], epoch.Partition(p))
		}
	}
	return held
}

func TestLookupServersHaveEvenSharesOfTwoCopiesOrMore(t *testing.T) {
	for servers, copies := range map[int]int{1: 1, 2: 2, 3: 2, 5: 2, 6: 2, 9: 2, 23: 2, 24: 3, 40: 5} {
		total, even := 0, 256*copies/servers
		for name, share := range shares(servers) {
			total += len(share)
			if len(share) > even+even/10 || len(slices.Compact(share)) != len(share) {
				t.Errorf("of %d servers, %s holds %d partitions, or one twice", servers, name, len(share))
			}
		}
		if total != 256*copies {
			t.Errorf("%d servers hold %d partitions in all, not %d copies", servers, total, copies)
		}
	}
}

func TestANewLookupServerMovesLittleBetweenTheOthers(t *testing.T) {
	before, after := shares(6), shares(7)
	gained := 0
	for name := range maps.Keys(before) {
		gained += len(slices.DeleteFunc(after[name], func(p epoch.Partition) bool { return slices.Contains(before[name], p) }))
	}
	if gained > 512/20 {
		t.Errorf("the old servers gained %d partitions", gained)
	}
}

func TestPhonesAreIntroducedToLookupServers(t *testing.T) {
	l := &Log{Cells: []*Cell{{Name: "a", Replicas: []*Node{{Public: "replica:443"}}}}}
	without := l.IntroducedURLs()
	l.Lookups = []*Node{{Public: "lookup:443"}}
	if with := l.IntroducedURLs(); !slices.Equal(without, []string{"https://replica:443"}) || !slices.Equal(with, []string{"https://lookup:443"}) {
		t.Errorf("the record names %v, and %v once there is a lookup server", without, with)
	}
}

func TestTheFeedsTreeIsShallowAndNoServerFeedsMany(t *testing.T) {
	for servers, tiers := range map[int]int{1: 1, 16: 1, 17: 2, 24: 2, 25: 2, 72: 2, 73: 3, 81: 3, 584: 3, 1000: 4} {
		l := new(Log)
		for i := range servers + 3 {
			l.Lookups = append(l.Lookups, &Node{Identity: Identity{Name: fmt.Sprint("lookup-", i)}})
		}
		l.Lookups[0].Region, l.Lookups[1].Region, l.Lookups[servers+2].Region = "far", "far", "far"
		tier, children, deepest := map[*Node]int{}, map[*Node]int{}, 0
		for _, n := range In("", l.Lookups) {
			parents, _ := l.FeedParents(n)
			if tier[n] = 1; len(parents) > 0 {
				parent, standIn := parents[0], parents[1]
				if _, forwards := l.FeedParents(standIn); !forwards || standIn == parent || tier[standIn] == 0 || tier[standIn] > tier[parent] {
					t.Errorf("of %d servers, %s follows %s or %s", servers, n.Name, parent.Name, standIn.Name)
				}
				tier[n] += tier[parent]
				children[parent]++
			}
			deepest = max(deepest, tier[n])
		}
		for _, n := range l.Lookups {
			if _, forwards := l.FeedParents(n); forwards != (children[n] > 0) || children[n] > fanOut {
				t.Errorf("of %d servers, %s has %d children, and forwards is %v", servers, n.Name, children[n], forwards)
			}
		}
		if deepest != tiers {
			t.Errorf("%d servers make %d tiers", servers, deepest)
		}
	}
}
