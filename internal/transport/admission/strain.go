package admission

import "time"

// A server is strained for strainMemory after lookups have queued without a break for longQueue, or an update has
// waited that long for a turn. That is a few times what a full server's bursts take, and half of a lookup's patience.
const longQueue, strainMemory = 250 * time.Millisecond, time.Second

// Strained reports whether lookups or updates have lately lacked processors. Work that is not
// admitted here, such as the epochs of a move, should then be held back where it starts.
func (s *Scheduler) Strained() bool { return int64(s.host.Uptime()) < s.strainedUntil.Load() }

// noteQueue is told of a queue that has stood between two uptimes.
func (s *Scheduler) noteQueue(from, to time.Duration) {
	if to-from >= longQueue {
		s.strainedUntil.Store(int64(to + strainMemory))
	}
}
