package store

import (
	"sync/atomic"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
)

// tasksHost counts the tasks that are started, and the times that one lets others go first.
type tasksHost struct {
	host.OS
	started, yielded atomic.Int64
}

func (h *tasksHost) Go(task func()) { h.started.Add(1); h.OS.Go(task) }

func (h *tasksHost) Yield() { h.yielded.Add(1) }

func TestOnlyALargeEpochTakesTheSpareWorkers(t *testing.T) {
	m := newModel(1, 3)
	for _, count := range []int{changesInLargeEpoch / 4, changesInLargeEpoch} {
		writes := make([]epoch.Write, count)
		for i := range writes {
			writes[i] = m.write(m.newLabel(), epoch.Value, 1)
		}
		m.commit(writes...)
	}
	h := new(tasksHost)
	s, err := Open(h, host.Dir(t.TempDir()), Config{Bits: m.bits, Range: m.bits.All(), Workers: 1, SpareWorkers: 2})
	must(t, err)
	defer s.Close()
	for i, isLarge := range []bool{false, true} {
		h.started.Store(0)
		h.yielded.Store(0)
		must(t, m.next(s))
		started, yielded := h.started.Load(), h.yielded.Load()
		if (started >= 2) != isLarge || (yielded >= int64(m.bits.All().Len())) != isLarge {
			t.Errorf("epoch %d started %d tasks, and gave way %d times", i, started, yielded)
		}
		must(t, m.next(s)) // its head has the states that one worker computed
	}
}
