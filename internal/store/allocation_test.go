//go:build !race

// The race detector makes a sync.Pool drop some of what it is given, so allocations are counted only without it.

package store

import (
	"testing"

	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/kt"
)

func TestLookupsAllocateNothing(t *testing.T) {
	m := newModel(14, 0).grow(40, 10).grow(1, 0)
	s := open(t, sim.NewDisk(1), m.config(1))
	must(t, m.feed(s, m.size()))
	var r Record
	entries := quickEntries(m.size())
	paths := make([]kt.Path, len(entries))
	allocations := testing.AllocsPerRun(100, func() {
		for i := range paths {
			paths[i].Siblings = paths[i].Siblings[:0]
		}
		s.Label(m.labels[0].hash, m.size(), &r)
		r.Value(kt.Version(r.Count() - 1))
		r.Commitment(0)
		r.StoredStep(1)
		r.Release()
		s.Paths(&m.leaves[0].Key, entries, paths)
		s.Log().Entry(entries[0])
		s.Log().Subtree(2, 1)
	})
	if must(t, s.Err()); allocations > 0 {
		t.Fatalf("%v allocations", allocations)
	}
}
