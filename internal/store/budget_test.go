package store

import (
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

// The leader's memory bounds an epoch, and a store applies all of it before any sweep: see journal/leads-on-disks.md.
func TestOneLargeEpochStaysWithinTheBudget(t *testing.T) {
	const symptom = "one epoch has taken the heap past its budget"
	knownbug.Expect(t, symptom)
	m := newModel(74, 2)
	writes := make([]epoch.Write, 500)
	for i := range writes {
		writes[i] = m.write(m.newLabel(), epoch.Value, 1)
	}
	m.commit(writes...)
	s := open(t, sim.NewDisk(1), m.config(64<<10))
	if must(t, m.feed(s, m.size())); heapOf(s) > s.config.Budget {
		t.Errorf("%s: %d bytes of %d", symptom, heapOf(s), s.config.Budget)
	}
}

func heapOf(s *Store) (bytes int64) {
	for _, c := range s.partitions {
		bytes += c.tree.Memory()
	}
	return bytes
}
