package follow

import (
	"fmt"
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
)

func TestChooseJournals(t *testing.T) {
	of := func(name string, first, end epoch.Partition, s supply) offer {
		return offer{&layout.Node{Identity: layout.Identity{Name: name}, Partitions: epoch.Range{First: first, End: end}}, s}
	}
	for name, c := range map[string]struct {
		offers []offer
		want   string
	}{
		"no donor":                     {nil, "wait"},
		"all are slow":                 {[]offer{of("a", 0, 8, unknown), of("b", 0, 8, unknown)}, "wait"},
		"one has trimmed, one has not": {[]offer{of("a", 0, 8, lacks), of("b", 0, 8, has)}, "b:2-6 "},
		"one has trimmed, one is dark": {[]offer{of("a", 0, 8, lacks), of("b", 0, 8, unknown)}, "copy"},
		"one has trimmed, one is slow": {[]offer{of("a", 0, 8, lacks), of("b", 0, 8, awaited)}, "wait"},
		"the slow one has only a part": {[]offer{of("a", 0, 8, lacks), of("b", 0, 4, awaited)}, "copy"},
		"each cell has a part":         {[]offer{of("a", 0, 4, has), of("a2", 4, 8, lacks), of("b", 3, 8, has)}, "a:2-4 b:4-6 "},
		"a part is slow":               {[]offer{of("a", 0, 4, has), of("a2", 4, 8, unknown)}, "wait"},
		"a part is trimmed":            {[]offer{of("a", 0, 5, has), of("a2", 5, 8, lacks)}, "copy"},
		"other partitions are trimmed": {[]offer{of("a", 0, 6, unknown), of("a2", 6, 8, lacks)}, "wait"},
	} {
		got := "wait"
		from, leftBehind := chooseJournals(epoch.Range{First: 2, End: 6}, c.offers)
		if leftBehind {
			got = "copy"
		} else if from != nil {
			got = ""
			for _, n := range from.Replicas {
				got += fmt.Sprintf("%s:%d-%d ", n.Name, n.Partitions.First, n.Partitions.End)
			}
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
