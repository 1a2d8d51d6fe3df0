// Package paged is the store of a server that follows a log: a paged tree, the log tree, and a journal of the latest
// epochs. It has every leaf, and the records of a share of the labels, in durable files under a heap of a fixed size.
//
// Load writes whatever files are lacking, Open brings them to the journal's last head, and the feed keeps them current.
// Each root has been computed from the leaves, and found in a signed head, before any reader sees it.
//
// One task at a time may call Apply and Confirm, and another must call Run meanwhile. Any may read.
package paged

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/logfile"
	"keyferry.example/keyferry/internal/store/purge"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

var (
	// ErrNotHeld refuses to read a label outside the store's share.
	ErrNotHeld = api.NotHeld.Refusal("")
	// ErrPassed refuses to read at a head that is no longer among the last few.
	ErrPassed = api.Errorf(api.Behind, "this lookup server no longer holds that head")
	// ErrIncomplete reports that the store needs Load, through no damage.
	ErrIncomplete = errors.New("some of the store has yet to be loaded")
	// ErrFull ends the use of a store whose disk is full. Its files are sound, and open again once there is room.
	ErrFull = errors.New("the disk is full")
)

func diverged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", store.ErrDiverged, fmt.Sprintf(format, args...))
}

// Config says what a store holds, where, and what it may use.
type Config struct {
	// LogID and VerifyHead tell this log's files from another's, which the store refuses to change.
	LogID      kt.Hash
	VerifyHead func(kt.SignedRoot) error
	Bits       epoch.Bits
	Window     time.Duration
	Share      epoch.Share // of the records, when the store is opened
	// Gathers has only the share's partitions keep their history, even if the disk has room for that of all.
	Gathers bool
	// KeepsFirst, if set, reports whether other servers ask this one first for a partition's history.
	KeepsFirst func(epoch.Partition) bool
	// Backfill, unless it is nil, has Run copy the earlier versions that Load leaves out.
	Backfill *Backfill
	// Resharing, unless it is nil, has Run take up other shares.
	Resharing *Resharing

	// Disk has the files. Mirror, if it is set, has those of the partitions outside the share.
	Disk, Mirror host.Disk
	// Memory is the bytes for the heap and for the system's cache of the files.
	Memory int64
	// Workers is how many cores upkeep and a replay may keep busy, and Loaders how many Load may.
	Workers, Loaders int
	// Scheduler, if set, shares the cores among requests, Load, epochs and upkeep.
	Scheduler *admission.Scheduler
}

// mostHeap holds about five million fresh leaves. More would save writes, and make a restart longer.
const mostHeap = 3 << 30

// heap returns the bytes for leaves and records that no sweep has reached.
func (c *Config) heap() int64 { return min(c.Memory/3, mostHeap) }

// trailBytes returns the heap for the paths that are in demand.
func (c *Config) trailBytes() int64 { return min(c.Memory/32, 384<<20) }

// MostHeap returns about how much of Memory is in the heap while the log grows quickly. Sweeps then run at full speed, at seven eighths of their budget.
func (c *Config) MostHeap() int64 {
	return c.heap()/8*7 + c.trailBytes() + int64(c.span())*heapPerEntry
}

// Store is an open store.
type Store struct {
	coldUntil atomic.Int64 // an uptime; see Warming

	host    host.Host
	config  Config
	tree    *tree.Tree
	log     *logfile.Log
	journal *journal.Journal

	// recordsFrom is the least size at which records can be read. Those that a peer lent may be ahead of their leaves.
	recordsFrom kt.Size
	// writing has one slot, whose holder may apply to the tree or settle it. It guards applying.
	writing  *host.Slots
	applying kt.Size // that the tree will have after the epoch at hand

	confirmed  atomic.Pointer[confirmed]
	pending    atomic.Pointer[epoch.Epoch] // nil unless an epoch awaits its head
	effort     atomic.Pointer[protocol.Effort]
	rungs      rungCache
	mirrors    atomic.Bool // every partition has its history
	backfilled atomic.Bool // an attempt at a backfill has ended

	// These are nil while they equal the configuration's share. The feed is to bring the writes of wanted, and brings those of pulled.
	held, wanted, pulled atomic.Pointer[epoch.Share]
	rebuilding           *host.Slots // has one slot, whose holder may replace a partition or drop its history

	mu             sync.Mutex
	given, leaving []epoch.Partition // see Serves
	unrecorded     []signedEpoch     // in order, from the journal's end up to the confirmed head
	blanking       journal.Erasures  // whose values may be in the journal's segments before rotated
	narrowings     []narrowing       // in order, that trim has yet to carry out
	rotated        kt.Size
	hurried        kt.Size     // that a purge waits to see rotated and settled
	changed        host.Signal // fires when unrecorded has changed, or the tree has been settled

	purges   purge.Tracker
	trimming *host.Slots // has one slot, whose holder may drop or rewrite the journal's closed segments

	opened  *epoch.Head      // the journal's last, when the store was opened
	erasing journal.Erasures // those recorded since rotated, which only keepRecording uses

	life context.Context // whose cause is the failure
	end  context.CancelCauseFunc
}

// confirmed is the part of the store that is replaced with each head.
type confirmed struct {
	head *epoch.Head
	log  logTree
}

type signedEpoch struct {
	epoch *epoch.Epoch
	head  *epoch.Head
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
	if e := s.pending.Load(); e != nil {
		return &e.Header
	}
	return &s.Head().Header
}

// Log returns the whole log tree. What it gave is void unless Err then returns nil.
func (s *Store) Log() kt.LogReader { return &s.confirmed.Load().log }

// Range returns the partitions whose leaves the store has, which is all of them.
func (s *Store) Range() epoch.Range { return s.config.Bits.All() }

// FeedRange is Range.
func (s *Store) FeedRange() epoch.Range { return s.Range() }

// Tree returns the prefix tree, for reading at confirmed sizes.
func (s *Store) Tree() *tree.Tree { return s.tree }

// Holds reports whether the store has a label's record.
func (s *Store) Holds(hash epoch.LabelHash) bool { return s.Share().Has(s.config.Bits, hash) }

// Err returns the failure that has ended the store's use, if any has.
func (s *Store) Err() error {
	if s.life.Err() == nil && s.fail(s.tree.Err()) == nil {
		return nil
	}
	return context.Cause(s.life)
}

// fail ends the store's use if err is not nil. It then returns the first failure, of which any other may be an effect.
func (s *Store) fail(err error) error {
	if err == nil {
		return nil
	}
	s.end(classify(err))
	return context.Cause(s.life)
}

// failRecord is fail for a label's record that is wrong. Signed roots cover the leaves that it was compared with,
// so only the label's own partition is in doubt.
func (s *Store) failRecord(hash epoch.LabelHash, why string) error {
	return s.fail(&tree.PartitionError{Partition: s.config.Bits.OfLabel(hash), Err: checked.Damaged("%s", why)})
}

// classify gives a failure the kind that decides what becomes of the files.
func classify(err error) error {
	switch {
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return fmt.Errorf("%w: %s", ErrFull, err.Error())
	case errors.Is(err, tree.ErrBadLeaf), errors.Is(err, tree.ErrBadFront), errors.Is(err, errMisfit):
		return diverged("%v", err)
	}
	return err
}

// Close ends the store's use. Run, Apply and Confirm must have returned. It writes nothing, since the journal
// has what the tree's files lack.
func (s *Store) Close() (err error) {
	if s.tree != nil {
		_ = s.fail(cmp.Or(s.tree.Err(), store.ErrClosed)) // an earlier failure stands
		s.tree.Close()
	}
	if s.log != nil {
		err = s.log.Close()
	}
	return errors.Join(err, s.journal.Close())
}
