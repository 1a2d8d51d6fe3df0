package store

import "errors"

var errSettled = errors.New("the last epoch has its head")

// Retract forgets the epoch that awaits its head. No file but the journal has it yet.
// The store must then be closed, and opened again.
func (s *Store) Retract() error {
	return s.exclusively(func() error {
		if s.tip.Load().settled() {
			return errSettled
		}
		return s.fail(s.journal.Retract())
	})
}
