package paged

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// A running store takes up another share a few partitions at a time. It builds each again from its own leaves, with
// records or without them, and puts that in place of the one in use. The feed brings a partition's writes from before
// that size until after its files have gone, so the journal always has all that any partition on the disk needs.

// Resharing says which share a running store should have.
type Resharing struct {
	// Given returns, in order, the partitions that the layout now gives the server.
	Given func() []epoch.Partition
	// Source returns where one step's records come from.
	Source func() Source
	// Released returns those of some partitions that each of their holders in the layout says it keeps, when asked after
	// the call has begun. If it leaves any out, it also says why.
	Released func(context.Context, []epoch.Partition) ([]epoch.Partition, error)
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
	if before := s.pulled.Swap(wanted); before != wanted {
		if len(without(cmp.Or(before, &s.config.Share).Partitions, wanted.Partitions)) > 0 {
			s.noteNarrowing(wanted)
		}
		s.changed.Fire()
	}
	return wanted
}

// narrowing is the size from which the feed brings only a smaller share. The store sees no later erasure outside that
// share, so the earlier epochs must lose their other writes, even if those partitions come back. No replay needs them:
// the partitions' records have gone, and any that come back are copied at this size or a later one.
type narrowing struct {
	size  kt.Size
	share *epoch.Share
}

func (s *Store) noteNarrowing(share *epoch.Share) {
	s.mu.Lock()
	defer s.mu.Unlock()
	size := s.Head().Size()
	if s.pending.Load() != nil {
		size++
	}
	s.narrowings = append(s.narrowings, narrowing{size, share})
}

// narrowings returns those that a crash may have cut short. A partition that was copied after the journal's start may have
// been held before that too, and have missed an erasure in between.
func (inv *inventory) narrowings(held *epoch.Share) (all []narrowing) {
	for _, size := range slices.Sorted(maps.Keys(inv.copiedAt)) {
		all = append(all, narrowing{size, &epoch.Share{Labels: held.Labels, Partitions: without(held.Partitions, inv.copiedAt[size])}})
	}
	return append(all, narrowing{inv.head().Size(), held})
}

// takeNarrowings returns those whose earlier epochs are all in closed segments. The caller holds mu.
func (s *Store) takeNarrowings() (due []narrowing) {
	for len(s.narrowings) > 0 && s.narrowings[0].size <= s.rotated {
		due, s.narrowings = append(due, s.narrowings[0]), s.narrowings[1:]
	}
	return due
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

// mostPerStep is how many partitions share a step's waits, which take a few heads each.
const mostPerStep = 16

// stepTowards gains some partitions, or else drops some that others have taken over.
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
		if err = s.gain(lacking[:min(len(lacking), mostPerStep)]); err == nil {
			return nil
		}
	}
	if len(surplus) > 0 {
		released, waits := r.Released(s.life, surplus)
		if len(released) == 0 {
			waits = fmt.Errorf("%w: %w", errAwaitsHolder, waits)
		} else {
			r.Progress(progress)
			if waits = s.drop(released[:min(len(released), mostPerStep)]); waits == nil {
				return nil
			}
		}
		err = cmp.Or(err, waits)
	}
	r.Progress(progress + ", and waits: " + err.Error())
	return err
}

func (s *Store) gain(some []epoch.Partition) error {
	next := s.toggled(some...)
	s.wanted.Store(next)
	defer func() { s.wanted.Store(s.Share()) }()
	if err := s.await(func() bool { return s.pulled.Load() == next || s.Head().Final }); err != nil {
		return err
	}
	return s.rebuild(some, s.config.Resharing.Source())
}

func (s *Store) drop(some []epoch.Partition) error {
	leave := func(leaving []epoch.Partition) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.leaving = leaving
	}
	leave(some)
	defer func() { leave(nil); s.wanted.Store(s.Share()) }()
	if err := s.rest(drainTime); err != nil {
		return err
	}
	return s.rebuild(some, nil)
}

// toggled returns the store's share with those of some partitions that it lacks, and without the others.
func (s *Store) toggled(some ...epoch.Partition) *epoch.Share {
	held := s.Share()
	return &epoch.Share{Labels: held.Labels, Partitions: slices.Sorted(slices.Values(append(without(held.Partitions, some), without(some, held.Partitions)...)))}
}

func (s *Store) await(ready func() bool) error {
	return s.changed.Until(s.life, s.host, host.Forever, ready)
}
