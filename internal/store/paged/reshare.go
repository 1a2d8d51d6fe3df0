package paged

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// A running store takes up another share one partition at a time. It builds the partition again from its own leaves, with
// records or without them, and puts that in place of the one in use. The feed brings a partition's writes from before
// that size until after its files have gone, so the journal always has all that any partition on the disk needs.

// Resharing says which share a running store should have.
type Resharing struct {
	// Given returns, in order, the partitions that the layout now gives the server.
	Given func() []epoch.Partition
	// Source returns where one partition's records come from.
	Source func() Source
	// Released fails unless each server that is given a partition says, after the call has begun, that it keeps all of it.
	Released func(context.Context, epoch.Partition) error
	// Progress is told what is left to do and what that waits for, or with an empty text that nothing is.
	Progress func(string)
}

const (
	sharePause = 250 * time.Millisecond
	// drainTime is how long a store goes on answering for a partition after Serves has stopped listing it.
	drainTime = 2 * time.Second
)

// Share returns the records that the store now has. The caller must not change it.
func (s *Store) Share() *epoch.Share { return cmp.Or(s.held.Load(), &s.config.Share) }

func (s *Store) currentConfig() *Config {
	c := s.config
	c.Share = *s.Share()
	return &c
}

// FeedShare returns the records whose writes the next epochs must have. Only the task that applies may call it, before each pull.
func (s *Store) FeedShare() *epoch.Share {
	wanted := cmp.Or(s.wanted.Load(), &s.config.Share)
	if s.pulled.Swap(wanted) != wanted {
		s.changed.Fire()
	}
	return wanted
}

// Serves returns the partitions whose every version the store has, and those of them that it is not giving up.
func (s *Store) Serves() (served, kept []epoch.Partition) {
	s.mu.Lock()
	given, leaving := s.given, s.leaving
	s.mu.Unlock()
	served = without(s.Share().Partitions, slices.Concat(leaving, s.unfilled()))
	return served, without(served, without(served, given))
}

func without(all, some []epoch.Partition) []epoch.Partition {
	return slices.DeleteFunc(slices.Clone(all), func(p epoch.Partition) bool { return slices.Contains(some, p) })
}

// HeldShare returns the share that a closed store's files were built with. For any partition that is absent, it goes by the configuration's.
func HeldShare(config Config) epoch.Share {
	noteIn := func(disk host.Disk, p epoch.Partition) (built note, found bool) {
		_, encoded, err := tree.Inspect(disk, config.Bits, p) // Open and Load report any failure
		found = err == nil && wire.Parse(encoded, &built) == nil
		return built, found
	}
	held := epoch.Share{Labels: config.Share.Labels}
	for p := range config.Bits.All().End {
		own, inOwn := noteIn(config.Disk, p)
		mirrored, inMirror := noteIn(config.mirrorDisk(), p)
		if inOwn && own.whole || config.Share.HasAll(p) && (!inMirror || mirrored.whole) {
			held.Partitions = append(held.Partitions, p)
		}
	}
	return held
}

// keepShare backfills, and takes up each new share. One task does both, since each removes the other's unfinished files.
func (s *Store) keepShare() error {
	var backfills, steps backoff
	for {
		given := s.takeGiven()
		if s.config.Backfill != nil && len(s.unfilled()) > 0 && backfills.isDue(s.host) {
			outcome := s.Backfill()
			if err := s.Err(); err != nil {
				return err
			}
			s.backfilled.Store(true)
			s.config.Backfill.Ended(outcome)
			backfills.note(s.host, outcome)
		}
		if s.config.Resharing != nil && steps.isDue(s.host) {
			steps.note(s.host, s.stepTowards(given))
		}
		if err := cmp.Or(s.Err(), s.rest(sharePause)); err != nil {
			return err
		}
	}
}

// backoff doubles the pause after each failure.
type backoff struct{ pause, due time.Duration }

const longestPause = 30 * time.Second

func (b *backoff) isDue(h host.Host) bool { return h.Uptime() >= b.due }

func (b *backoff) note(h host.Host, err error) {
	if b.pause = min(max(2*b.pause, sharePause), longestPause); err == nil || errors.Is(err, errAwaitsHolder) {
		b.pause = 0
	}
	b.due = h.Uptime() + b.pause
}

// takeGiven changes what the store keeps only between steps. So it never keeps a partition again between asking
// whether others have that and dropping it.
func (s *Store) takeGiven() []epoch.Partition {
	if s.config.Resharing == nil {
		return nil
	}
	given := s.config.Resharing.Given()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.given = given
	return given
}

var errAwaitsHolder = errors.New("it keeps what it has until the new holders have it")

// stepTowards gains one partition, or else drops those that others have taken over.
func (s *Store) stepTowards(given []epoch.Partition) (err error) {
	r, held := s.config.Resharing, s.Share().Partitions
	lacking, surplus := without(given, held), without(held, given)
	if len(lacking)+len(surplus) == 0 {
		r.Progress("")
		return nil
	}
	progress := fmt.Sprintf("it has %d partitions to gain and %d to drop", len(lacking), len(surplus))
	if len(lacking) > 0 {
		r.Progress(progress)
		if err = s.rebuild(lacking[0], slices.Sorted(slices.Values(append(lacking[:1], held...))), r.Source()); err == nil {
			return nil
		}
	}
	if len(surplus) > 0 {
		waits := s.dropReleased(surplus, func() { r.Progress(progress) })
		if waits == nil {
			return nil
		}
		err = cmp.Or(err, waits)
	}
	r.Progress(progress + ", and waits: " + err.Error())
	return err
}

func (s *Store) dropReleased(surplus []epoch.Partition, begins func()) error {
	s.turn++ // so that one silent holder holds up only its own partitions
	p := surplus[s.turn%len(surplus)]
	if err := s.config.Resharing.Released(s.life, p); err != nil {
		return fmt.Errorf("%w: %w", errAwaitsHolder, err)
	}
	leave := func(leaving ...epoch.Partition) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.leaving = leaving
	}
	begins()
	leave(p)
	defer leave()
	return s.rebuild(p, without(s.Share().Partitions, []epoch.Partition{p}), nil)
}

// rebuild replaces one partition, so that the store has the records of some partitions. A drop has no source.
func (s *Store) rebuild(p epoch.Partition, partitions []epoch.Partition, from Source) (err error) {
	began, next := s.host.Uptime(), s.config
	next.Share.Partitions = partitions
	if err := s.needRoomFor(p, &next); err != nil {
		return err
	}
	if err := s.rebuilding.Take(s.life, host.Forever); err != nil {
		return err
	}
	defer s.rebuilding.Release()
	defer func() { s.wanted.Store(s.Share()) }()
	if from != nil {
		s.wanted.Store(&next.Share)
		if err := s.await(func() bool { return s.pulled.Load() == &next.Share || s.Head().Final }); err != nil {
			return err
		}
	}
	replacement, size := s.tree.Replace(p, next.diskOf(p))
	defer func() { err = cmp.Or(replacement.End(), err) }()
	built, err := s.buildReplacement(replacement, p, size, next, from)
	if err != nil {
		return err
	}
	// A reader looks at the share before and after it reads a record. So a partition leaves the share before its records go, and joins it after they have come.
	before := s.Share()
	if from == nil {
		if err := s.rest(max(began+drainTime-s.host.Uptime(), 0)); err != nil {
			return err
		}
		s.held.Store(&next.Share)
	}
	err = replacement.Commit(func(entry kt.Position) tree.Follow {
		return func(to, encoded []byte, w *epoch.Write) ([]byte, error) {
			return follow(to, encoded, w, entry.Size() <= built.recordsAt)
		}
	})
	if err != nil && s.Err() == nil {
		s.held.Store(before)
	} else if err == nil {
		s.held.Store(&next.Share)
		s.noteMirror()
	}
	return err
}

func (s *Store) await(ready func() bool) error {
	return s.changed.Until(s.life, s.host, host.Forever, ready)
}

// buildReplacement returns once no read can be for an earlier size than the records that it has built.
func (s *Store) buildReplacement(r *tree.Replacement, p epoch.Partition, size kt.Size, config Config, from Source) (built note, err error) {
	l := &loader{host: s.host, config: config, size: max(size, s.recordsFrom), mirrors: s.MirrorsHistory() && !config.Gathers}
	if err := s.await(func() bool { return s.tree.Settled() >= l.size }); err != nil {
		return built, err
	}
	l.entries, l.tabled = kt.SearchEntries(s.Log(), l.size, config.Window), tree.TabledEntries(s.Log(), l.size, config.Window)
	if built, err = l.copyPartition(s.life, p, s.withOwnLeaves(p, from), r.Build); err != nil {
		return built, err
	}
	return built, s.await(func() bool { return s.tree.Settled() >= built.recordsAt })
}

// withOwnLeaves answers requests for a partition's shards with the store's own leaves, which signed heads have checked.
// The records are a source's, or with none the store's own.
func (s *Store) withOwnLeaves(p epoch.Partition, from Source) func(*shardsRequest) (shardCopies, error) {
	if from == nil {
		return func(q *shardsRequest) (shardCopies, error) {
			own, err := s.lend(q.first, q)
			return shardCopies{own}, err
		}
	}
	fetch := from.shards(s.life, p)
	return func(q *shardsRequest) (shardCopies, error) {
		copies, err := fetch(q)
		for i := 0; i < len(copies) && err == nil; i++ {
			var own shardCopy
			own, err = s.lend(q.first+epoch.Partition(i), &shardsRequest{size: q.size})
			copies[i].leaves = own.leaves
		}
		return copies, err
	}
}

// wholeWeight is about how many times as large a partition is with its records and history.
const wholeWeight = 6

// needRoomFor leaves a folder its spare room beside a partition's replacement, so that building that does not close the store.
func (s *Store) needRoomFor(p epoch.Partition, next *Config) error {
	e := s.tree.Extent(p)
	needed := e.DiskBytes - e.FrontBytes
	if held := s.Share().Partitions; next.Share.HasAll(p) && len(held) > 0 {
		needed = s.tree.Extent(held[0]).DiskBytes
	} else if next.Share.HasAll(p) {
		needed = wholeWeight * (e.DiskBytes - e.HistoryBytes)
	}
	disk := next.diskOf(p)
	free, err := disk.Free()
	if err != nil || free > needed+mostSpare {
		return err
	}
	files, err := folderBytes(disk)
	if needed += spare(files); err == nil && free < needed {
		return fmt.Errorf("the disk has %d MiB free, and partition %d needs %d", free>>20, p, needed>>20+1)
	}
	return err
}
