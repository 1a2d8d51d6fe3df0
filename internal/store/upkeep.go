package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

const (
	upkeepEvery = 500 * time.Millisecond
	// purgeEvery lets the erasures of that long share one rewriting of each file, unless an operator waits for them.
	purgeEvery = 15 * time.Second
	// feedKept is how far a replica that follows this one may fall behind, at least.
	feedKept = 3 * time.Minute
	// mostStale bounds the journal beyond that, however large the budget.
	mostStale = 512 << 20
)

// Run sweeps, trims the journal, purges erased values and scrubs. It
// returns when ctx ends, or with the store's failure, which is ErrDamaged once anything has met damage.
func (s *Store) Run(ctx context.Context) error {
	return host.All(ctx, s.host, s.watch, s.keepUp, s.keepScrubbing, s.warmAtSeal)
}

func (s *Store) watch(ctx context.Context) error {
	if err := s.failed.Until(ctx, s.host, host.Forever, func() bool { return s.Err() != nil }); err != nil {
		return err
	}
	return s.Err()
}

func (s *Store) keepUp(ctx context.Context) error {
	pause := purgeEvery
	if s.reopened { // the first purges come sooner, or a replica that keeps restarting would never make one
		pause = upkeepEvery
	}
	due, rested := s.host.Uptime()+pause, time.Duration(0)
	for {
		s.loans.recall(s.host.Uptime() - loanIdle)
		more, err := s.saveSome(ctx, s.due)
		if err == nil && !more {
			err = s.tabulate(ctx)
		}
		if err == nil {
			err = s.trim(ctx)
		}
		if began := s.host.Uptime(); err == nil && (began >= due || began >= rested && s.purges.IsWanted()) {
			if obstacle := s.CheckErasable(); obstacle == nil {
				err = s.purges.Run(func(kt.Size) error { return s.purgeAndClose(ctx) })
			} else if s.purges.Refuse(obstacle); began >= due {
				err = s.purge(ctx)
			}
			if began >= due {
				pause = min(2*pause, purgeEvery)
				due = began + pause
			}
			rested = 2*s.host.Uptime() - began // so a stream of requests takes at most half of the time
		}
		if err == nil && !more && s.purges.IsWanted() {
			err = host.Sleep(ctx, s.host, upkeepEvery)
		} else if err == nil && !more {
			err = s.purges.AwaitWanted(ctx, s.host, upkeepEvery)
		}
		if err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
}

// tabulate renews a few of the tables from which owners' questions are answered, if any are due.
func (s *Store) tabulate(ctx context.Context) error {
	size := s.Cursor().Heads
	if s.config.Window == 0 || size == 0 {
		return nil
	}
	entries := tree.TabledEntries(s.Log(), size, s.config.Window)
	for _, c := range s.holding.Load().attached {
		if err := cmp.Or(s.Err(), c.tree.Tabulate(entries)); err != nil {
			return err
		}
	}
	_, err := s.saveSome(ctx, func() []plan { return s.some(func(c *content) bool { return c.tree.TableIsDue(size) }) })
	return err
}

// dateJournal takes the segments' ages from the log's timestamps, or a replica that keeps restarting would never trim.
// A peer may have been copying when the store was last open, so they are kept as if for one.
func (s *Store) dateJournal() {
	now := s.Head().Timestamp
	s.journal.Backdate(func(end kt.Size) time.Duration {
		return time.Duration(min(now-s.Log().Entry(end.Last()).Timestamp, kt.Timestamp(feedKept.Milliseconds()))) * time.Millisecond
	})
	s.keepAfterStart = s.host.Uptime() + feedKept
}

// trim drops the segments that neither a restart nor a peer needs. To bound the disk and the time
// that a restart takes, it saves the partitions that keep more than the budget's worth.
func (s *Store) trim(ctx context.Context) error {
	for {
		end, stale := s.journal.Stale(feedKept)
		if stale == 0 {
			return nil
		}
		if kept, err := s.keepsForPeers(end, stale); kept || err != nil {
			return err
		}
		needsIt := func(c *content) bool { return c.unsaved.first < kt.Position(end) }
		needed := false
		err := s.exclusively(func() error {
			if needed = len(s.some(needsIt)) > 0; !needed {
				s.cutTo = max(s.cutTo, end)
			}
			return nil
		})
		if err != nil {
			return err
		}
		if needed {
			if stale <= min(s.config.Budget, mostStale) {
				return nil
			}
			_, err := s.saveSome(ctx, func() []plan { return s.some(needsIt) })
			return err
		}
		if err := s.withNames(s.journal.DropFirst); err != nil {
			return s.fail(err)
		}
	}
}

// keepsForPeers reports whether a peer that is copying, or is reading before some size, may hold back so many bytes of
// journal. Beyond the size of the store, copying is cheaper. And a peer that never finishes must not fill this disk.
func (s *Store) keepsForPeers(end kt.Size, stale int64) (bool, error) {
	if now := s.host.Uptime(); now >= max(time.Duration(s.keepUntil.Load()), s.keepAfterStart) && !s.readers.need(end, now) {
		return false, nil
	}
	free, err := firstVolume(s.disk).Free()
	return stale <= min(max(s.fileBytes(), mostStale), free/2), s.fail(err)
}

// purgeAndClose is purge, and then waits for the scrub to let go of any file that was replaced.
func (s *Store) purgeAndClose(ctx context.Context) error {
	err := s.purge(ctx)
	for _, c := range s.holding.Load().attached {
		if err == nil {
			err = c.tree.AwaitCheck(ctx)
		}
	}
	return err
}

// purge removes erased values and their openings from the files. If it is cut short, the erasures
// are still in the journal, and replaying that has it start again. Those after the seal are in no
// epoch, and count as changes of the entry that would come next.
//
// It also takes partitions that the store has given up, even for a while, out of the journal, where no erasure would reach them.
func (s *Store) purge(ctx context.Context) error {
	isWide := func() bool { return s.journaled.Len() > 0 && !s.FeedRange().Covers(s.journaled) }
	due := false
	if err := s.exclusively(func() error { due = len(s.erasing)+len(s.unpurged)+len(s.lapses) > 0 || isWide(); return nil }); err != nil || !due {
		return err
	}
	var erasures journal.Erasures
	var size kt.Size
	var limits []journal.Limit
	wide, touched := false, map[epoch.Partition]bool{}
	err := s.whenSettled(ctx, func() error {
		for _, p := range s.unpurged {
			touched[p] = true
		}
		erasures, s.erasing, s.unpurged, size = s.erasing, journal.Erasures{}, nil, s.Cursor().Heads
		limits, s.lapses = s.lapses, nil
		if wide = isWide(); wide {
			s.journaled, s.cutTo = s.journaled.Intersect(s.FeedRange()), size
			limits = append(limits, journal.Limit{Before: size, Range: s.journaled})
		}
		return s.rotate()
	})
	if err != nil {
		return err
	}
	for hash := range erasures {
		touched[s.config.Bits.OfLabel(hash)] = true
	}
	// The partitions come first, so that no restart replays an epoch that has been blanked.
	err = s.saveEach(ctx, func() []plan {
		return s.some(func(c *content) bool { return touched[c.partition] && c.unsaved.first <= kt.Position(size) })
	})
	if err != nil {
		return err
	}
	err = s.journal.BlankWithin(erasures, limits, size)
	if wide && errors.Is(err, syscall.ENOSPC) { // a closed journal can be rewritten in less room
		err = fmt.Errorf("%w: %w", ErrNeedsRepair, err)
	}
	return s.fail(err)
}
