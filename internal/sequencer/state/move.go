package state

import (
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// Steer declares a move or changes its plan.
type Steer protocol.Plan

// Code implements wire.Message.
func (m *Steer) Code(c *wire.Codec) {
	c.Fixed(m.Successor[:])
	wire.Uint(c, &m.Rate)
	wire.Uint(c, &m.Until)
	c.Bool(&m.Paused)
}

func (m *Steer) apply(s *State) Outcome {
	switch {
	case m.Successor == kt.Hash{} || m.Successor == s.Log:
		return refuse(api.Invalid, "a move needs another log to move to")
	case m.Until > epoch.EndRank:
		return refuse(api.Invalid, "a move cannot go past rank %d", epoch.EndRank)
	case s.Declared() && m.Successor != s.Plan.Successor:
		return refuse(api.Forbidden, "the log is already moving to another successor, and can have only one")
	}
	s.Plan = protocol.Plan(*m)
	return Outcome{}
}

// Sweep records a mover's progress.
type Sweep protocol.Swept

// Code implements wire.Message.
func (m *Sweep) Code(c *wire.Codec) {
	wire.Slice(c, &m.Partitions, func(p *epoch.Partition, c *wire.Codec) { wire.Uint(c, p) })
	wire.Uint(c, &m.Rank)
}

// Check reports whether the command would change s, or why s would refuse it.
func (m *Sweep) Check(s *Snapshot) (changes bool, err error) {
	if s.Head == nil && m.Rank > 0 || s.Head != nil && m.Rank > s.Head.Marks.Fenced {
		return false, api.Errorf(api.Invalid, "the fence has not reached rank %d", m.Rank)
	}
	for _, p := range m.Partitions {
		if !s.Bits.All().Contains(p) {
			return false, api.Errorf(api.Invalid, "the log has no partition %d", p)
		}
		changes = changes || m.Rank > s.Swept[p]
	}
	return changes, nil
}

func (m *Sweep) apply(s *State) Outcome {
	if changes, err := m.Check(&s.Snapshot); !changes {
		return Outcome{Refusal: err}
	}
	s.Swept = slices.Clone(s.Swept)
	for _, p := range m.Partitions {
		s.Swept[p] = max(s.Swept[p], m.Rank)
	}
	return Outcome{}
}
