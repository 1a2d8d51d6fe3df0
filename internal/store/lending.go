package store

import (
	"errors"
	"slices"
	"sync"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// lentStates records the epochs on which a new holder may have voted with this store's states. The cell may have
// those epochs nowhere else, so a hand-over needs a vouch for them too.
type lentStates struct {
	mu     sync.Mutex
	epochs [1 << epoch.MaxBits]kt.Size // by partition
	ended  [1 << epoch.MaxBits]bool    // its hand-over has been decided
}

// LendStates reports whether the states of some partitions after an epoch may be lent. If so, the store keeps
// those partitions until their new holder has that epoch.
func (s *Store) LendStates(part epoch.Range, epochs kt.Size) bool {
	s.lent.mu.Lock()
	defer s.lent.mu.Unlock()
	if s.Err() != nil || !s.Range().Covers(part) || slices.Contains(s.lent.ended[part.First:part.End], true) {
		return false
	}
	for p := part.First; p < part.End; p++ {
		s.lent.epochs[p] = max(s.lent.epochs[p], epochs)
	}
	return true
}

func (l *lentStates) soFar() [1 << epoch.MaxBits]kt.Size {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.epochs
}

// end stops the lending of partitions that have been vouched for. It fails if a later epoch was lent during the vouch.
func (l *lentStates) end(vouched []claim) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.ContainsFunc(vouched, func(c claim) bool { return slices.Max(l.epochs[c.part.First:c.part.End]) > c.least }) {
		return errors.New("the new holder still votes with this replica's states")
	}
	for _, c := range vouched {
		for p := c.part.First; p < c.part.End; p++ {
			l.ended[p] = true
		}
	}
	return nil
}

// resume undoes end, for a new resharding.
func (l *lentStates) resume() {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.ended[:])
}
