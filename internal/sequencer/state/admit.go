package state

import (
	"encoding/binary"
	"errors"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// ErrPadding refuses a Submit, whole, while the open epoch must stay empty.
var ErrPadding = errors.New("the log is being padded")

// Submit adds the admissible writes to the open epoch.
type Submit struct{ Writes protocol.Writes }

// Code implements wire.Message.
func (m *Submit) Code(c *wire.Codec) { m.Writes.Code(c) }

func (m *Submit) apply(s *State) Outcome {
	if s.Last().Final {
		return Outcome{Verdicts: s.AfterSeal(len(m.Writes))}
	}
	if s.Padding() {
		return Outcome{Refusal: ErrPadding}
	}
	verdicts := &protocol.Verdicts{Position: s.Open(), Each: make([]protocol.Verdict, len(m.Writes))}
	var digested []byte
	for i := range m.Writes {
		w := &m.Writes[i]
		verdicts.Each[i] = s.verdict(w)
		if verdicts.Each[i] == protocol.Admitted {
			s.admit(w)
			digested = appendDigested(digested[:0], w)
			s.open.digest.Write(digested)
		}
	}
	return Outcome{Verdicts: verdicts}
}

// AfterSeal answers a batch of writes once the final epoch has ended.
func (s *Snapshot) AfterSeal(writes int) *protocol.Verdicts {
	return &protocol.Verdicts{Position: s.Last().Position, Each: slices.Repeat([]protocol.Verdict{protocol.Sealed}, writes)}
}

// verdict puts Conflict first, so that a repeated write learns that it may have been admitted.
func (s *State) verdict(w *epoch.Write) protocol.Verdict {
	if s.writtenSince(w.Hash, w.Checked) {
		return protocol.Conflict
	}
	if s.open.final {
		return protocol.Sealed
	}
	if w.Checked < kt.Size(s.windowStart()) || w.Checked > s.Frontier.Size {
		return protocol.Stale
	}
	rank := s.Bits.Rank(w.Hash)
	switch frozen := rank < s.Last().Marks.Fenced; {
	case frozen && w.Kind == epoch.Value, frozen && w.Kind == epoch.Erase && len(w.Leaves) > 0:
		return protocol.Fenced
	case w.Kind == epoch.Tombstone && (!frozen || !s.Clearing.allows(rank)), w.Kind == epoch.Seal && !s.drained():
		return protocol.Premature
	default:
		return protocol.Admitted
	}
}

// writtenSince reports whether the open epoch writes a label, or any remembered one that a log of some size lacks.
func (s *State) writtenSince(label epoch.LabelHash, size kt.Size) bool {
	known := min(size-min(size, kt.Size(s.windowStart())), kt.Size(len(s.recent)))
	return s.open.labels[label] || slices.ContainsFunc(s.recent[known:], func(labels labelSet) bool { return labels[label] })
}

// drained reports whether every user's label has its tombstone, and always will. The census must
// be that of a head which had fenced everything, since no write after that can add a live label.
func (s *State) drained() bool {
	return s.Head != nil && s.Head.Marks.Fenced == epoch.EndRank && s.Head.Census().Live == 0 && s.Clearing.allows(epoch.EndRank-1)
}

func (s *State) admit(w *epoch.Write) {
	s.open.labels[w.Hash] = true
	s.open.written = append(s.open.written, w.Hash)
	s.open.final = w.Kind == epoch.Seal
	home := &s.open.slices[s.Bits.OfLabel(w.Hash)]
	home.Writes = append(home.Writes, *w)
	for i := range w.Leaves {
		slice := &s.open.slices[s.Bits.OfKey(&w.Leaves[i].Key)]
		slice.Leaves = append(slice.Leaves, w.Leaves[i])
	}
}

// appendDigested appends what an epoch's digest covers of a write. The leaves bind the rest.
func appendDigested(out []byte, w *epoch.Write) []byte {
	out = append(append(out, w.Hash[:]...), byte(w.Kind))
	out = binary.BigEndian.AppendUint32(out, uint32(w.First))
	out = binary.BigEndian.AppendUint32(out, uint32(len(w.Leaves)))
	for i := range w.Leaves {
		out = append(append(out, w.Leaves[i].Key[:]...), w.Leaves[i].Commitment[:]...)
	}
	if !w.Published.IsZero() {
		out = wire.Append(out, &w.Published)
	}
	return out
}

// windowStart returns the first epoch whose writes are remembered.
func (s *Snapshot) windowStart() kt.Position { return s.Open() - kt.Position(len(s.written)) }

// slideWindow must run just before the open epoch ends. Padding only widens the window, so that a write
// which waits for its end does not go stale.
func (s *State) slideWindow() {
	limit := window
	if s.Padding() {
		limit += protocol.MaxPadding
	}
	s.written, s.recent = shift(s.written, s.open.written, limit), shift(s.recent, s.open.labels, limit)
}
