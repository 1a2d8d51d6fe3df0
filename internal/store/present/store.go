// Package present is a lookup server's store: what a search for a label's greatest version reads at
// the latest few heads, and nothing else. That is every leaf of the prefix tree, the tree's upper
// hashes at the frontier, the end of the log tree, and the last value and ladder of some labels.
//
// It is all in memory. Load copies it from replicas, and the feed keeps it current. Each of its roots
// has been recomputed from the leaves, and found in a signed head, before any reader sees it.
//
// One task at a time may call Apply and Confirm. Any may read.
package present

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// lag is how many of the latest heads can be read while the next epoch is applied.
const lag = 4

// ErrNotHeld refuses to read a label outside the store's share, or anything in a hollow store.
var ErrNotHeld = api.NotHeld.Refusal("")

// ErrPassed refuses to read at a head that is no longer among the last few.
var ErrPassed = api.Errorf(api.Behind, "this lookup server no longer holds that head")

func diverged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", store.ErrDiverged, fmt.Sprintf(format, args...))
}

// Config says what a store holds, and what it may use.
type Config struct {
	Bits   epoch.Bits
	Window time.Duration
	Share  epoch.Share // of the records
	// Budget returns the memory, in bytes, past which the store fails with ErrFull. It may rise.
	Budget func() int64
	// AuditorBehind is how many entries the log's auditor may lag by. The store must reach its head.
	AuditorBehind kt.Size
	// TrailBytes is memory, beside that, for the ends of the paths that are in demand.
	TrailBytes int64
	// Workers is how many cores one epoch may keep busy, and Loaders how many Load may.
	Workers, Loaders int
	// Applied, if set, is told how long each step of an epoch took. It may wait, since no lock is then held.
	Applied func(used time.Duration)
}

// shardBits returns how many leading bits of a key, or of a label's hash, choose its shard.
func shardBits(partitions epoch.Bits) epoch.Bits { return min(partitions+4, epoch.MaxBits) }

// Store is the present of one log.
type Store struct {
	host     host.Host
	config   Config
	bits     epoch.Bits // that choose a shard
	span     kt.Size    // see LogSpan
	shards   []shard
	tables   []table
	cells    pool
	trails   trails
	bytes    atomic.Int64
	lent     atomic.Int64 // bytes that its pasts take
	outgrown atomic.Int64

	confirmed atomic.Pointer[confirmed]
	pending   atomic.Pointer[pending] // nil unless an epoch awaits its head
	// floor is the least size that can be read. It rises before the writer drops anything.
	floor atomic.Uint64

	watching sync.Mutex
	watchers []*watcher

	failure atomic.Pointer[error]
	failed  host.Signal
}

// confirmed is the part of the store that is replaced with each head.
type confirmed struct {
	head *epoch.Head
	log  logTail
	// kept has the entries that searches read at the sizes from the floor on, and tops each one's
	// tree down to the shards.
	kept []stamp
	tops []*epoch.Top
}

type pending struct {
	epoch.Header
	top *epoch.Top // nil in a hollow store
}

func newStore(h host.Host, config Config) *Store {
	bits := shardBits(config.Bits)
	return &Store{
		host: h, config: config, bits: bits, span: spanFor(config),
		shards: make([]shard, 1<<bits), tables: make([]table, 1<<bits), trails: newTrails(config.TrailBytes),
	}
}

// Head returns the last confirmed head.
func (s *Store) Head() *epoch.Head { return s.confirmed.Load().head }

// Cursor returns the store's place in the feed.
func (s *Store) Cursor() epoch.Cursor {
	return epoch.Cursor{Epochs: s.last().Position.Size(), Heads: s.Head().Size()}
}

// Chain identifies the last epoch, confirmed or not.
func (s *Store) Chain() kt.Hash { return s.last().Chain() }

func (s *Store) last() *epoch.Header {
	if p := s.pending.Load(); p != nil {
		return &p.Header
	}
	return &s.Head().Header
}

// Log returns the log tree, for a client whose head Reaches says that it can prove.
func (s *Store) Log() kt.LogReader { return &s.confirmed.Load().log }

// Reaches reports whether Log can bring a client from its last size, which may be zero, to a later one.
// It leaves room for the heads that come before the proof is made.
func (s *Store) Reaches(last, size kt.Size) bool { return last == 0 || size < last+s.span-1024 }

// Span returns how many of the last entries Log always has.
func (s *Store) Span() kt.Size { return s.span }

// Holds reports whether the store has a label's record.
func (s *Store) Holds(hash epoch.LabelHash) bool { return s.config.Share.Has(s.config.Bits, hash) }

func (s *Store) shardOf(key *kt.SearchKey) *shard { return &s.shards[s.bits.OfKey(key)] }

// Bytes returns the memory that the leaves, hashes and records take.
func (s *Store) Bytes() int64 { return s.bytes.Load() + s.cells.idleBytes() + s.lent.Load() }

// Err returns the failure that has ended the store's use, if any has.
func (s *Store) Err() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// fail ends the store's use if err is not nil, and returns err.
func (s *Store) fail(err error) error {
	if failure := err; err != nil && s.failure.CompareAndSwap(nil, &failure) {
		s.failed.Fire()
	}
	return err
}

// Run returns when ctx ends, or with the store's failure.
func (s *Store) Run(ctx context.Context) error {
	if err := s.failed.Until(ctx, s.host, host.Forever, func() bool { return s.Err() != nil }); err != nil {
		return err
	}
	return s.Err()
}

// Close ends the store's use.
func (s *Store) Close() error {
	_ = s.fail(store.ErrClosed) // an earlier failure stands
	return nil
}

// keptAt returns the entries that searches read at the sizes from floor to the log's.
func (s *Store) keptAt(log *logTail, floor kt.Size) (kept []stamp) {
	for size := floor; size <= log.size(); size++ {
		for _, entry := range kt.SearchEntries(log, size, s.config.Window) {
			kept = append(kept, stamp(entry))
		}
	}
	slices.Sort(kept)
	return slices.Compact(kept)
}

// keeps fails if the writer may have dropped something that was read at a size. Call it after the
// reading, since the writer raises the floor first.
func (s *Store) keeps(size kt.Size) error {
	if uint64(size) < s.floor.Load() {
		return ErrPassed
	}
	return nil
}

// top returns the top of an entry's tree, or nil if the entry is not kept.
func (c *confirmed) top(entry stamp) *epoch.Top {
	if i, found := slices.BinarySearch(c.kept, entry); found {
		return c.tops[i]
	}
	return nil
}
