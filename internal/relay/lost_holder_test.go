package relay_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
)

// Two lookup cells have four replicas each. The seven that are left could each take a seventh more.
func TestALostReplicasLookupsSpreadOverMany(t *testing.T) {
	const lost = "https://old-0"
	usual, during, _ := loseReplica(t, lost)
	for url, before := range usual {
		if now := during[url]; now > before+usual[lost]/2 {
			t.Errorf("%s took over most of the lost replica's lookups: it got %d, and %d before", url, now, before)
		}
	}
}

func TestNoLostReplicaAddsMuchToTheBusiestAndItsReturnUndoesAll(t *testing.T) {
	for i := range 8 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			usual, during, after := loseReplica(t, fmt.Sprint("https://old-", i))
			before, now := slices.Max(slices.Collect(maps.Values(usual))), slices.Max(slices.Collect(maps.Values(during)))
			if t.Logf("the busiest got %d, and then %d", before, now); now > before*4/3 || !maps.Equal(usual, after) {
				t.Errorf("the replicas got %v, then %v, and after the return %v", usual, during, after)
			}
		})
	}
}

// loseReplica returns each replica's part of 4,000 lookups: before one falls silent, meanwhile, and after its return.
func loseReplica(t *testing.T, lost string) (usual, during, after map[string]int) {
	w := start(t)
	old := w.Layout.Log("old")
	for i := range 2 {
		c := &layout.Cell{Name: fmt.Sprint(i), Lookups: true}
		for j := range 4 {
			name := fmt.Sprint("old-", 4*i+j)
			c.Replicas = append(c.Replicas, &layout.Node{Identity: layout.Identity{Name: name}, Public: name})
		}
		old.Cells = append(old.Cells, c)
	}
	for _, c := range old.Cells {
		for j, partitions := range old.Cut(c) {
			c.Replicas[j].Partitions = partitions
		}
	}
	old.Lookups = nil
	w.revision++
	w.Sleep(10 * time.Second)

	load := func() map[string]int {
		w.load(4000)
		calls := map[string]int{}
		for _, url := range layout.URLs(old.Replicas()) {
			calls[url] = w.callsTo(url)
		}
		return calls
	}
	usual = load()
	w.delays[lost] = time.Hour
	during = load()
	delete(w.delays, lost)
	w.Sleep(20 * time.Second)
	return usual, during, load()
}
