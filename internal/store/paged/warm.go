package paged

import (
	"errors"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
)

// warmLimit is the longest that a store counts as warming. All of a log's servers may have rebooted together.
const warmLimit = 20 * time.Second

var errCacheFull = errors.New("the files outgrow the machine's memory")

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

// warmAtSeal reads history into memory once the log is sealed. The crowd that then closes the log reads nearly all of it, and
// by single pages that would take most of a minute. Until the seal the memory is the searches'. See journal/warming-for-the-wave.md.
func (s *Store) warmAtSeal() error {
	if err := s.changed.Until(s.life, s.host, host.Forever, func() bool { return s.Head().Final }); err != nil {
		return err
	}
	if room := store.WaveRoom(s.host, s.Head()); room > 0 {
		s.warmHistory(room)
	}
	return nil
}

// warmHistory reads at most so many bytes from the disk, and begins with the partitions that other servers ask for here.
func (s *Store) warmHistory(room int64) {
	var first, rest []epoch.Partition
	for p := range s.config.Bits.All().End {
		if s.config.KeepsFirst != nil && s.config.KeepsFirst(p) && !s.MirrorsHistory() {
			first = append(first, p)
		} else {
			rest = append(rest, p)
		}
	}
	for _, partitions := range [][]epoch.Partition{first, rest} {
		_ = s.tree.WarmHistory(partitions, func(bytes int) error { // it affects no result
			if room -= int64(bytes); room < 0 {
				return errCacheFull
			}
			return s.Err()
		})
	}
}

// Warming reports whether the store has just opened, and is still reading its files into memory.
func (s *Store) Warming() bool { return int64(s.host.Uptime()) < s.coldUntil.Load() }
