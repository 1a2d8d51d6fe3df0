package admission

import (
	"slices"
	"time"
)

// stallLimit is far longer than any step between two yields. A task that has not yielded for so long is waiting for its log's disk.
const stallLimit = time.Second

// ForLog returns the same scheduler, for the work of one of the logs that a server shares it among.
func (s *Scheduler) ForLog(name string) *Scheduler { return &Scheduler{s.resources, name} }

// lendStalled lets other logs use the turns that one log's stalled tasks hold, since a turn cannot be taken back.
// That log gets none of them, or more and more of its tasks would stall. The caller holds the queue's lock.
func (s *Scheduler) lendStalled(now time.Duration) {
	q := &s.turns
	var stalled []string // the log of each
	for _, w := range q.holders {
		if stepped := time.Duration(w.stepped.Load()); w.log != "" && stepped > 0 && now-stepped > stallLimit {
			stalled = append(stalled, w.log)
		}
	}
	sound := func(w *waiter) bool { return !slices.Contains(stalled, w.log) }
	for len(stalled) > 0 && q.running-len(stalled) < s.turnLimit(now) && q.promote(sound) {
		w := q.pop()
		w.overdrawn = false
		q.count(w, 1)
		w.wake()
	}
}
