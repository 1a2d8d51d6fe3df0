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
