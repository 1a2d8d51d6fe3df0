// Package state is what the sequencers replicate: which writes are admitted, the epochs that they
// form, the heads that commit to them, and the marks of a move. It reads no clock and does no I/O,
// so every sequencer that applies the same commands computes the same heads.
package state

import (
	"crypto/sha256"
	"hash"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

const (
	window = protocol.CheckWindow
	// rememberedRoots is how many of the latest sizes Judge can rule on.
	rememberedRoots = 64
)

// Snapshot is the state at an instant when the open epoch is empty.
// Nothing that it refers to is changed in place, so a copy stays as it was.
type Snapshot struct {
	Log  kt.Hash // of the configuration
	Bits epoch.Bits

	Head     *epoch.Head   // the latest, or nil
	Pending  *epoch.Header // of the epoch that has ended and awaits its head, or nil
	Frontier kt.LogFrontier

	Plan   protocol.Plan
	Swept  []epoch.Rank // by partition
	Leases Leases       // the longest that any leader may have granted

	Clearing Clearing

	Panel Panel
	// Padded is the size up to which the log is committed to epochs that repeat the last entry.
	Padded kt.Size
	// Foretold, unless it is zero, is the root of a head that was signed for the pending epoch before the log was reseeded.
	Foretold kt.Hash

	roots   []kt.Hash           // of the latest sizes, the last being Frontier's
	written [][]epoch.LabelHash // by the latest ended epochs, oldest first
}

// Leases are the durations of a lease.
type Leases struct {
	Idle time.Duration
	// Move is all that a leader of release 0.6.1 waits out in a move. Only such a leader sets it to a duration.
	// Release 0.7.0 keeps its greatest value, and once clearing has started never uses it. So it then holds what Forewarn stores.
	// That can have no field of its own while a sequencer of 0.7.0 may follow: it refuses a command or a snapshot with a
	// further field, and would leave one out of the snapshots that it writes.
	Move time.Duration
}

// forewarnedBase is longer than any lease.
const forewarnedBase = 1 << 62

// Forewarn records that most voters of each partition have been told of a fence, which the leaseholders have cleared.
func (l *Leases) Forewarn(fence epoch.Rank) { l.Move = forewarnedBase + time.Duration(fence) }

// Forewarned returns the furthest such fence. No change of voters puts the ranks below it in doubt.
func (l *Leases) Forewarned() epoch.Rank {
	return epoch.Rank(max(l.Move, forewarnedBase) - forewarnedBase)
}

// State is a log's replicated state. It changes only through Apply.
type State struct {
	Snapshot
	// Halted is why the log has stopped for good, or empty.
	Halted string
	// Decided is the states that the pending epoch's head must have, or nil. A stored snapshot
	// is taken as an epoch ends, and so never needs them.
	Decided []epoch.State

	open openEpoch
	// recent has the labels of each epoch in written, as sets. Nearly every write was checked at one of the last two heads,
	// so it is looked for only in sets that the processor's cache holds, and an epoch leaves the window at no cost.
	recent []labelSet
}

type labelSet map[epoch.LabelHash]bool

// openEpoch collects the writes admitted since the last epoch ended.
type openEpoch struct {
	slices  []epoch.Slice
	written []epoch.LabelHash
	labels  labelSet // those of written
	digest  hash.Hash
	final   bool
}

// Genesis returns the state of a log that continues from head, which is nil for an empty one.
func Genesis(log kt.Hash, bits epoch.Bits, head *epoch.Head, frontier kt.LogFrontier) *Snapshot {
	s := &Snapshot{Log: log, Bits: bits, Head: head, Frontier: frontier, Swept: make([]epoch.Rank, bits.All().Len())}
	if head != nil {
		s.roots = []kt.Hash{head.Root}
	}
	return s
}

// Resume returns the state of a log that continues from where its replicas end. They do not know a move's
// pace, or whether it was paused, so it is paused, and then goes only as far as was announced. Nor do they all
// know its horizon, so that is the end, nor whether its frozen ranks were cleared. Nor do they know its leaseholders,
// so every server that the layout lists or remembers is one.
// The layout's lease must be the longest that the log has granted.
func Resume(log *layout.Log, tip *protocol.Tip) *Snapshot {
	s := Genesis(log.ID(), log.PartitionBits, &tip.Head, tip.Frontier)
	if len(tip.Pending) > 0 {
		s.Pending = &tip.Pending[0]
	}
	marks := s.Last().Marks
	s.Plan, s.Leases = protocol.Plan{Successor: marks.Successor, Until: marks.Announced, Paused: marks.Successor != kt.Hash{} && marks.Fenced < epoch.EndRank}, Leases{Idle: log.IdleLease}
	s.Swept = slices.Repeat([]epoch.Rank{marks.Swept}, len(s.Swept))
	var horizon epoch.Rank
	if s.Declared() {
		horizon = epoch.EndRank
	}
	s.startClearing(&StartClearing{Servers: append(Listed(log), named(log.FormerServers)...), Voters: protocol.VotersDigest(log)}, horizon, marks.Swept)
	return s
}

// Restore returns the state that a snapshot was taken of.
func Restore(snapshot *Snapshot) *State {
	s := &State{Snapshot: *snapshot, recent: make([]labelSet, len(snapshot.written))}
	for i, labels := range s.written {
		s.recent[i] = make(labelSet, len(labels))
		for _, label := range labels {
			s.recent[i][label] = true
		}
	}
	s.openNext()
	return s
}

func (s *State) openNext() {
	s.open = openEpoch{slices: make([]epoch.Slice, s.Bits.All().Len()), labels: make(labelSet, len(s.open.written)), digest: sha256.New()}
}

// HandOver gives take what the open epoch has admitted since the last call, and then forgets it, so the epoch that End
// returns holds only the rest. A whole epoch of a move would be megabytes of fresh memory, full of pointers.
// take must not keep the slices.
func (s *State) HandOver(take func([]epoch.Slice)) {
	take(s.open.slices)
	for p, slice := range s.open.slices {
		clear(slice.Writes)
		s.open.slices[p] = epoch.Slice{Writes: slice.Writes[:0], Leaves: slice.Leaves[:0]}
	}
}

// Last returns the header of the last epoch that ended, which is all zero if none has.
func (s *Snapshot) Last() *epoch.Header {
	switch {
	case s.Pending != nil:
		return s.Pending
	case s.Head != nil:
		return &s.Head.Header
	default:
		return &epoch.Header{}
	}
}

// Cursor returns the end of the feed.
func (s *Snapshot) Cursor() epoch.Cursor {
	if s.Pending != nil {
		return epoch.Cursor{Epochs: s.Frontier.Size + 1, Heads: s.Frontier.Size}
	}
	return epoch.Cursor{Epochs: s.Frontier.Size, Heads: s.Frontier.Size}
}

// Open returns the position of the epoch that admits writes.
func (s *Snapshot) Open() kt.Position { return kt.Position(s.Cursor().Epochs) }

// Horizon returns the size of the last head that follows from what is committed.
func (s *Snapshot) Horizon() kt.Size { return max(s.Cursor().Epochs, s.Padded) }

// Padding reports whether the open epoch is committed to stay empty.
func (s *Snapshot) Padding() bool { return s.Cursor().Epochs < s.Padded }

// Sealed reports whether the log has its final head.
func (s *Snapshot) Sealed() bool { return s.Head != nil && s.Head.Final }

// Unused reports whether these sequencers have signed nothing since the log was created. A past
// that was built offline does not count: the first epoch after it is the first to set the leases.
func (s *Snapshot) Unused() bool { return s.Head == nil || s.Leases == Leases{} }

// Declared reports whether a move has been declared.
func (s *Snapshot) Declared() bool { return s.Plan.Successor != kt.Hash{} }

// Move returns the state of the move as of the latest head.
func (s *Snapshot) Move() protocol.Move {
	move := protocol.Move{Plan: s.Plan, Size: s.Frontier.Size, Swept: s.Swept}
	if s.Head != nil {
		move.Marks, move.Census = s.Head.Marks, s.Head.Census()
	}
	return move
}

// Inherits reports whether the log awaits the head of an epoch that it was reseeded with, and so did not end itself.
// The former sequencers may have signed that head.
func (s *Snapshot) Inherits() bool { return s.Pending != nil && len(s.written) == 0 }

// Awaits reports whether a head of some size would be that one.
func (s *Snapshot) Awaits(size kt.Size) bool { return s.Inherits() && size == s.Frontier.Size+1 }

// Judge reports whether the log lacks or contradicts a head. It cannot rule on an old one.
func (s *Snapshot) Judge(head kt.SignedRoot) (foreign, ruled bool) {
	if head.Size > s.Frontier.Size {
		return !s.Awaits(head.Size) || s.Foretold == kt.Hash{} || s.Foretold != head.Root, true
	}
	age := uint64(s.Frontier.Size - head.Size)
	if age >= uint64(len(s.roots)) {
		return false, false
	}
	return s.roots[len(s.roots)-1-int(age)] != head.Root, true
}

// shift returns a copy of the last limit elements of list followed by next.
func shift[T any](list []T, next T, limit int) []T {
	return append(slices.Clip(list[max(len(list)+1-limit, 0):]), next)
}
