package relay_test

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/relay"
)

func cellOf(name string, lookups bool) *layout.Cell {
	replica := &layout.Node{Identity: layout.Identity{Name: name}, Public: name}
	replica.Partitions.End = 16
	return &layout.Cell{Name: name, Lookups: lookups, Replicas: []*layout.Node{replica}}
}

// The lookup servers never get the revision that removes them, and go on renewing the edge's lease until they are stopped.
func TestAnEdgeFollowsARevisionThatRemovesEveryServerItKnows(t *testing.T) {
	for name, lookups := range map[string]bool{"to a lookup cell, with its old seeds": true, "to the voters, with new seeds": false} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			old := w.Layout.Log("old")
			old.Cells = []*layout.Cell{cellOf("old-next", lookups)}
			w.revision++
			w.Sleep(3 * time.Second)

			before := relay.Describe(w.Layout)
			before.Revision, w.removed = w.revision, map[string]*relay.Cluster{}
			for _, url := range layout.URLs(old.Lookups) {
				w.removed[url] = before
			}
			old.Lookups = nil
			if w.revision++; !lookups {
				w.seeds = []string{"https://old-next"}
			}
			w.Sleep(4 * time.Second)
			if calls, _, err := w.ask(searchFor("alice"), phone); err != nil || len(calls) != 1 || calls[0].url != "https://old-next" {
				t.Errorf("the lookup went to %v, and gave %v", calls, err)
			}
		})
	}
}
