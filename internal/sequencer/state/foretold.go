package state

import (
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// Foretell binds a resumed log to a head that its former sequencers signed for the pending epoch.
// It reports false, and changes nothing, if the head is of another size or the log is bound to another.
func (s *Snapshot) Foretell(head kt.SignedRoot) bool {
	if !s.Awaits(head.Size) || s.Foretold != (kt.Hash{}) && s.Foretold != head.Root {
		return false
	}
	s.Foretold = head.Root
	return true
}

// Contradicts reports whether some states would give the pending epoch another head than the log is bound to.
func (s *Snapshot) Contradicts(states []epoch.State) bool {
	if s.Foretold == (kt.Hash{}) {
		return false
	}
	next, _ := s.NextHead(states)
	return next.Root != s.Foretold
}
