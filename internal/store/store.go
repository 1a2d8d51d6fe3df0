// Package store is a replica's storage: a range of partitions, the log tree, and a journal of the
// feed. internal/store/README.md describes the files.
//
// A partition is a tree.Single, whose labels package record encodes. Its changes since its last save are in memory and
// in the journal. Run saves it when memory or the journal calls for that.
//
// One task at a time may call Apply, Confirm, Sync and States. Any may read, at any
// size that is confirmed.
package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/logfile"
	"keyferry.example/keyferry/internal/store/purge"
	"keyferry.example/keyferry/kt"
)

var (
	// ErrDamaged reports that a file does not hold what was written. The store must be rebuilt.
	ErrDamaged = checked.ErrDamaged
	// ErrDiverged reports that the store disagrees with the log or the layout. It must be rebuilt.
	ErrDiverged = errors.New("the store has diverged")
	// ErrForked reports an epoch that does not extend the chain held. The store is unchanged.
	ErrForked = errors.New("the epoch does not extend the chain that the store holds")
	// ErrNarrow reports an epoch that lacks some of the store's partitions, as when it has just gained one. The store is unchanged.
	ErrNarrow = diverged("the epoch is for other partitions")
	// ErrTrimmed reports that the journal no longer goes back so far.
	ErrTrimmed = journal.ErrTrimmed
	// ErrClosed reports a use of the store after Close.
	ErrClosed = errors.New("the store is closed")
)

func diverged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDiverged, fmt.Sprintf(format, args...))
}

// Config says what a store holds, and what it may use.
type Config struct {
	Bits  epoch.Bits
	Range epoch.Range
	// Budget is the memory, in bytes, for changes that no sweep has reached. One epoch may exceed it,
	// and each sweep holds one shard's nodes besides. Zero means 256 MiB.
	Budget int64
	// Cache is how many bytes of partitions the system's cache is thought to have room for. Zero means half of host.UsableMemory.
	Cache int64
	// Stripe, if it is set, has the leaves that Run reads in once the partitions have outgrown the cache.
	Stripe epoch.Stripe
	// Window is the log's monitoring window. Unless it is zero, Run keeps tables of the distinguished entries,
	// which make an owner's paths twenty times cheaper.
	Window time.Duration
	// Workers is how many cores one epoch may keep busy.
	Workers int
	// SpareWorkers is how many more a large epoch may take. Its tasks then let requests go first between their steps.
	SpareWorkers int
	// Pace, if set, is called between the short steps of copying, lending and verifying a partition, so that requests can go first.
	Pace checked.Pace

	// Tests set these.
	smallShards bool
	mostUnsaved int64
}

func (c Config) withDefaults() Config {
	if c.Budget <= 0 {
		c.Budget = 256 << 20
	}
	if c.Cache <= 0 {
		c.Cache = host.UsableMemory() / 2
	}
	c.Workers = max(c.Workers, 1)
	return c
}

func (c Config) pace() checked.Pace {
	if c.Pace == nil {
		return checked.Unpaced
	}
	return c.Pace
}

// Store is an open store.
type Store struct {
	shelf
	journal *journal.Journal
	log     *logfile.Log
	reader  logfile.Reader
	feeding *host.Slots // see BeginFeed

	holding atomic.Pointer[holding]
	strays  atomic.Bool // see HasStrays
	// copying is the partition that is being gained, if the folder had no file of it before. Only the task that reshards uses it.
	copying epoch.Range
	tip     atomic.Pointer[tip]
	failure atomic.Pointer[error]
	failed  host.Signal
	// keepUntil is the uptime until which the journal is kept whole for a peer that is cloning.
	keepUntil atomic.Int64
	// keepAfterStart is like keepUntil, for any peer that was cloning before the store was opened.
	keepAfterStart time.Duration

	readers  readers
	loans    loans
	lent     lentStates
	reopened bool // the folder had a head when the store was opened
	purges   purge.Tracker
	writers  atomic.Int32 // tasks that hold writing, or wait for it
	written  host.Signal  // fires when the last of those has finished

	saving  *host.Slots // taken before writing, never after
	naming  *host.Slots // held to replace or remove a file, and to open the folder again; between those two
	writing *host.Slots // guards the writer's side of all the above, and what follows
	waiting []*request  // for the next head
	erasing journal.Erasures
	// withheld has every label that Withhold was given, for the partitions that the store may yet gain.
	withheld map[epoch.Partition][]epoch.LabelHash
	unpurged []epoch.Partition // attached since the last purge began
	// journaled covers the partitions of all the journal's epochs. Those before cutTo may have lost the ones that were not attached.
	journaled epoch.Range
	cutTo     kt.Size
	// lapses has a limit for each epoch that came without some partition of the epoch before, whose range is lastRange. Such an epoch
	// may erase that partition's values unseen, so the next purge takes the partition out of all earlier epochs, even if it is back by then.
	lapses    []journal.Limit
	lastRange epoch.Range
}

// tip is how far the store has come.
type tip struct {
	last *epoch.Header // of the last epoch, or nil
	head *epoch.Head   // the last confirmed, or nil
}

func (t *tip) cursor() (c epoch.Cursor) {
	if t.last != nil {
		c.Epochs = t.last.Position.Size()
	}
	if t.head != nil {
		c.Heads = t.head.Size()
	}
	return c
}

// settled reports whether the last epoch has its head.
func (t *tip) settled() bool { c := t.cursor(); return c.Epochs == c.Heads }

// Cursor returns the store's place in the feed.
func (s *Store) Cursor() epoch.Cursor { return s.tip.Load().cursor() }

// Head returns the last confirmed head, or nil.
func (s *Store) Head() *epoch.Head { return s.tip.Load().head }

// Chain identifies the last epoch, confirmed or not. It is zero if there is none.
func (s *Store) Chain() kt.Hash {
	if last := s.tip.Load().last; last != nil {
		return last.Chain()
	}
	return kt.Hash{}
}

// Err returns the failure that has ended the store's use, if any has.
//
// Log and Record verify each piece as they read it, and return zeros for one that is damaged.
// So whatever was made from them must be discarded unless Err returns nil afterwards.
func (s *Store) Err() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// fail ends the store's use if err is not nil, and returns err. A write or sync that failed may
// have dropped data that a second try would not mention, so there is no second try.
func (s *Store) fail(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, fs.ErrNotExist) { // before a scrub has noticed
		err = checked.Damaged("a file is missing: %v", err)
	}
	if h := s.holding.Load(); h != nil {
		err = orMakeRoom(err, h.attachedRange(), h.given)
	}
	if failure := err; s.failure.CompareAndSwap(nil, &failure) {
		s.failed.Fire()
	}
	return err
}

// exclusively runs do as the only writer.
func (s *Store) exclusively(do func() error) error {
	s.writers.Add(1)
	defer func() {
		if s.writers.Add(-1) == 0 {
			s.written.Fire()
		}
	}()
	if err := s.writing.Take(context.Background(), host.Forever); err != nil {
		return err
	}
	defer s.writing.Release()
	if err := s.Err(); err != nil {
		return err
	}
	return do()
}

// withNames runs do while nothing else replaces or removes a file that a restart would need.
func (s *Store) withNames(do func() error) error {
	if err := s.naming.Take(context.Background(), host.Forever); err != nil {
		return err
	}
	defer s.naming.Release()
	return do()
}

// Close releases the store, once Run and the writer have returned. Readers may still be at work:
// a Record stays valid until it is released, and later reads fail.
func (s *Store) Close() error {
	if previous := s.failure.Swap(&ErrClosed); previous == &ErrClosed {
		return nil
	}
	s.closePartitions()
	s.loans.recall(math.MaxInt64)
	err := s.journal.Close()
	if s.log != nil {
		err = errors.Join(err, s.log.Close())
	}
	return err
}
