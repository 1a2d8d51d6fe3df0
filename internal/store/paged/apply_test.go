package paged

import (
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
)

func TestAnEpochGivesWayAfterEachPartitionThatItChanges(t *testing.T) {
	m := newModel(t, 1, 4).grow(2, 10)
	var steps atomic.Int64
	config := m.config()
	config.Applied = func(time.Duration) { steps.Add(1) }
	s := must(m.load(config))
	steps.Store(0)
	e, head := m.commit(m.writes(10)...)
	if err := m.follow(s, e, head); err != nil {
		t.Fatal(err)
	}
	var changed int64
	for _, slice := range s.config.Share.Of(*e).Slices {
		if len(slice.Leaves)+len(slice.Writes) > 0 {
			changed++
		}
	}
	if changed < 2 || steps.Load() != changed {
		t.Errorf("it gave way %d times, and changed %d partitions", steps.Load(), changed)
	}
}

// The same few labels are asked for again and again, while their pages fill and their shards are swept.
func TestARememberedTrailIsNeverOutOfDate(t *testing.T) {
	for _, memory := range []int64{1 << 16, 1 << 20, 1 << 24} {
		m := newModel(t, 4, 0).grow(9, 30)
		config := m.config()
		config.Memory = memory
		s := must(m.load(config))
		loaded := m.frontier.Size
		for range 50 {
			size := m.frontier.Size
			e, head := m.commit(m.writes(12)...)
			must(0, s.Apply(new(s.config.Share.Of(*e))))
			for i := range 24 {
				m.compareLabel(s, i/3, max(loaded, size-kt.Size(m.IntN(lag))))
			}
			must(0, s.Confirm(head))
		}
	}
}
