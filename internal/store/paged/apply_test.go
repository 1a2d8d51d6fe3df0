package paged

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestAnEpochGivesWayAfterEachPartition(t *testing.T) {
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
	if steps.Load() != 16 {
		t.Errorf("it gave way %d times in 16 partitions", steps.Load())
	}
}
