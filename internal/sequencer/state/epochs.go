package state

import (
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// End ends the open epoch. Its marks and timestamp are requests, which the state's rules bound.
type End struct {
	Position          kt.Position
	Timestamp         kt.Timestamp
	Announced, Fenced epoch.Rank
	Leases            Leases // those that the leader wishes to grant
}

// Code implements wire.Message.
func (m *End) Code(c *wire.Codec) {
	wire.Uint(c, &m.Position)
	wire.Uint(c, &m.Timestamp)
	wire.Uint(c, &m.Announced)
	wire.Uint(c, &m.Fenced)
	m.Leases.Code(c)
}

func (m *End) apply(s *State) Outcome {
	if m.Position != s.Open() || s.Pending != nil || s.Sealed() {
		return refuse(api.Invalid, "epoch %d cannot end now", m.Position)
	}
	ended := &epoch.Epoch{Range: s.Bits.All(), Slices: s.open.slices, Header: epoch.Header{
		Position:  m.Position,
		Timestamp: max(m.Timestamp, s.Last().Timestamp),
		Writes:    kt.Hash(s.open.digest.Sum(nil)),
		Marks:     s.nextMarks(m),
		Final:     s.open.final,
	}}
	if s.Padding() {
		ended.Timestamp, ended.Marks = s.Last().Timestamp, s.Last().Marks
	}
	if s.Head != nil {
		ended.Previous = s.Head.Chain()
	}
	s.Leases = Leases{max(s.Leases.Idle, m.Leases.Idle), max(s.Leases.Move, m.Leases.Move)}
	s.slideWindow()
	s.Pending = new(ended.Header)
	s.openNext()
	return Outcome{Epoch: ended}
}

// EndAndPad is End, and commits the log to some empty epochs after it. Each repeats its entry, so their heads
// are known as soon as its own is, and one reservation covers them all.
type EndAndPad struct {
	End
	Padding kt.Size
}

// Code implements wire.Message.
func (m *EndAndPad) Code(c *wire.Codec) {
	m.End.Code(c)
	wire.Uint(c, &m.Padding)
	c.Require(m.Padding <= protocol.MaxPadding)
}

func (m *EndAndPad) apply(s *State) Outcome {
	if s.Padding() || !s.Panel.Reserving {
		return refuse(api.Invalid, "no padding can follow epoch %d", m.Position)
	}
	outcome := m.End.apply(s)
	if outcome.Epoch != nil && !outcome.Epoch.Final {
		s.Padded = s.Cursor().Epochs + m.Padding
	}
	return outcome
}

// nextMarks holds the marks to the plan as it is now, which the leader may not have seen.
func (s *State) nextMarks(m *End) epoch.Marks {
	marks := s.Last().Marks
	marks.Successor, marks.Swept, marks.Fenced = s.Plan.Successor, slices.Min(s.Swept), s.NextFence(m.Fenced)
	if s.Declared() && !s.Plan.Paused {
		marks.Announced = max(marks.Announced, min(m.Announced, s.Plan.Until))
	}
	if s.open.final {
		marks.Swept = epoch.EndRank
	}
	return marks
}

// NextFence returns the fence that an epoch gets if it ends now, and asks for some rank.
func (s *Snapshot) NextFence(asked epoch.Rank) epoch.Rank {
	marks := s.Last().Marks
	if !s.Declared() || s.Plan.Paused {
		return marks.Fenced
	}
	if s.Clearing.Started {
		asked = min(asked, s.Clearing.Cleared)
	}
	return max(marks.Fenced, min(asked, marks.Announced, s.Plan.Until))
}

// Roots gives the pending epoch its head, from the states that the voting cells agreed on.
type Roots struct {
	Chain  kt.Hash
	States []epoch.State
}

// Code implements wire.Message.
func (m *Roots) Code(c *wire.Codec) {
	c.Fixed(m.Chain[:])
	wire.Slice(c, &m.States, (*epoch.State).Code)
}

func (m *Roots) apply(s *State) Outcome {
	if outcome := (*Decide)(m).apply(s); outcome.Refusal != nil {
		return outcome
	}
	return s.conclude(nil)
}

// Decide fixes the pending epoch's head as Roots would, but leaves the epoch pending until Signed.
type Decide Roots

// Code implements wire.Message.
func (m *Decide) Code(c *wire.Codec) { (*Roots)(m).Code(c) }

func (m *Decide) apply(s *State) Outcome {
	if s.Pending == nil || m.Chain != s.Pending.Chain() || len(m.States) != s.Bits.All().Len() {
		return refuse(api.Invalid, "those roots are not of the epoch that awaits its head")
	}
	if s.Decided != nil && !slices.Equal(s.Decided, m.States) {
		return refuse(api.Invalid, "the epoch has other roots already")
	}
	if s.Contradicts(m.States) {
		return refuse(api.Invalid, "another head was signed for the epoch before the log was reseeded")
	}
	s.Decided = m.States
	return Outcome{}
}

// Signed gives the pending epoch the head that was decided. The leader has verified the signature.
type Signed struct {
	Chain     kt.Hash
	Signature []byte
}

// Code implements wire.Message.
func (m *Signed) Code(c *wire.Codec) {
	c.Fixed(m.Chain[:])
	c.Bytes(&m.Signature)
	c.Require(len(m.Signature) > 0)
}

func (m *Signed) apply(s *State) Outcome {
	if s.Decided == nil || m.Chain != s.Pending.Chain() {
		return refuse(api.Invalid, "that signature is not of the epoch that awaits it")
	}
	return s.conclude(slices.Clone(m.Signature))
}

// conclude makes the decided head the latest.
func (s *State) conclude(signature []byte) Outcome {
	head, frontier := s.NextHead(s.Decided)
	head.Signature = signature
	s.Head, s.Frontier, s.Pending, s.Decided, s.roots = head, frontier, nil, nil, shift(s.roots, head.Root, rememberedRoots)
	s.Foretold = kt.Hash{}
	if head.Size() >= s.Panel.Until {
		s.Panel.Outgoing = nil
	}
	return Outcome{Head: head}
}

// NextHead returns the head that the pending epoch would have with some states, and the log's frontier then.
func (s *Snapshot) NextHead(states []epoch.State) (*epoch.Head, kt.LogFrontier) {
	head, frontier := &epoch.Head{Header: *s.Pending, States: states}, s.Frontier
	frontier.Append(kt.LogEntry{Timestamp: head.Timestamp, PrefixRoot: head.Top().Root()})
	head.Root = frontier.Root()
	return head, frontier
}

// Halt stops the log for good.
type Halt struct{ Reason string }

// Code implements wire.Message.
func (m *Halt) Code(c *wire.Codec) {
	wire.String(c, &m.Reason)
	c.Require(m.Reason != "")
}

func (m *Halt) apply(s *State) Outcome {
	s.Halted = m.Reason
	return Outcome{}
}
