package paged

import (
	"errors"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// warmLimit is the longest that a store counts as warming. All of a log's servers may have rebooted together.
const warmLimit = 20 * time.Second

var errCacheFull = errors.New("the hot files outgrow the machine's memory")

// warm reads in what searches need, as far as the machine has memory for it. After a reboot, faults would bring
// that a page at a time, and use up the disk's reads. Few searches reach a sealed log, so it leaves the memory to the others.
func (s *Store) warm() {
	if s.opened.Final {
		return
	}
	s.coldUntil.Store(int64(s.host.Uptime() + warmLimit))
	defer s.coldUntil.Store(0)
	room := host.UsableMemory() / 4 * 3
	_ = s.tree.Warm(func(bytes int) error { // it affects no result
		if room -= int64(bytes); room < 0 {
			return errCacheFull
		}
		return s.Err()
	})
}

// Warming reports whether the store has just opened, and is still reading its files into memory.
func (s *Store) Warming() bool { return int64(s.host.Uptime()) < s.coldUntil.Load() }
