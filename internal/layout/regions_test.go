package layout

import (
	"fmt"
	"slices"
	"testing"
)

func logAcross(servers map[string]int) *Log {
	l := &Log{PartitionBits: 8}
	for _, region := range []string{"west", "east", "north"} {
		for i := range servers[region] {
			l.Lookups = append(l.Lookups, &Node{Identity: Identity{Name: fmt.Sprint(region, i)}, Region: region})
		}
	}
	return l
}

func TestEachRegionHoldsEveryPartitionWhateverTheOthersHave(t *testing.T) {
	before := logAcross(map[string]int{"east": 5, "north": 1, "west": 2}).LookupHolders()
	after := logAcross(map[string]int{"east": 5, "west": 9}).LookupHolders()
	for p, holders := range before {
		for region, copies := range map[string]int{"east": 2, "north": 1, "west": 2} {
			if got := len(In(region, holders)); got != copies {
				t.Errorf("%s has %d copies of partition %d, not %d", region, got, p, copies)
			}
		}
		if was, is := Names(In("east", holders)), Names(In("east", after[p])); !slices.Equal(was, is) {
			t.Errorf("a change elsewhere moved partition %d from %v to %v", p, was, is)
		}
	}
}

func TestASuccessorsRecordNamesEveryRegion(t *testing.T) {
	l := logAcross(map[string]int{"west": MaxURLs, "east": MaxURLs, "north": 1})
	for _, n := range l.Lookups {
		n.Public = n.Region
	}
	if urls := slices.Compact(slices.Sorted(slices.Values(l.IntroducedURLs()))); len(urls) != 3 {
		t.Errorf("it names only %v", urls)
	}
}
