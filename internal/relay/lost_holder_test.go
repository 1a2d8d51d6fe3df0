package relay_test

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

// Two lookup cells have four replicas each. The seven that are left could each take a seventh more.
func TestALostReplicasLookupsSpreadOverMany(t *testing.T) {
	const symptom = "took over most of the lost replica's lookups"
	knownbug.Expect(t, symptom)
	w := start(t)
	old := w.Layout.Log("old")
	for i := range 2 {
		c := &layout.Cell{Name: fmt.Sprint(i), Lookups: true}
		for j := range 4 {
			name := fmt.Sprint("old-", 4*i+j)
			c.Replicas = append(c.Replicas, &layout.Node{Identity: layout.Identity{Name: name}, Public: name, Partitions: old.PartitionBits.All().Cut(j, 4)})
		}
		old.Cells = append(old.Cells, c)
	}
	old.Lookups = nil
	w.revision++
	w.Sleep(10 * time.Second)

	w.load(4000)
	usual := map[string]int{}
	for _, url := range layout.URLs(old.Replicas()) {
		usual[url] = w.callsTo(url)
	}
	w.delays["https://old-0"] = time.Hour
	w.load(4000)
	for url, before := range usual {
		if now := w.callsTo(url); now > before+usual["https://old-0"]/2 {
			t.Errorf("%s %s: it got %d, and %d before", url, symptom, now, before)
		}
	}
}
