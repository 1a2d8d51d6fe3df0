package state

import (
	"slices"

	"keyferry.example/keyferry/client/internal/update"
)

// Releases up to 0.6.1 noted a call to Update that had sent nothing, even if the device did not own the label. The app has no
// base for that value, and one that it takes now may be a revocation. State.Unowned keeps each such note until its value has had an outcome.

// GuardUnsent makes a call on an owned label conflict once, if its value has such a note.
func GuardUnsent(s *State, label, value []byte) {
	noted := s.Unowned[string(label)]
	if noted == nil {
		return
	}
	if i := slices.IndexFunc(noted.Writes.Attempts, isAttemptOf(value)); i >= 0 {
		guard := noted.Writes.Attempts[i]
		guard.Overtaken = true
		s.Amend(label, func(a *Account) {
			if !slices.ContainsFunc(a.Writes.Attempts, isAttemptOf(value)) {
				a.Writes.Attempts = append(update.Attempts{guard}, a.Writes.Attempts...)
			}
		})
	}
}

// DropUnsent deletes a value's note, if it has one.
func DropUnsent(s *State, label, value []byte) {
	if s.Unowned[string(label)] == nil {
		return
	}
	rest := s.Unowned[string(label)].Clone()
	rest.Writes.Attempts = slices.DeleteFunc(slices.Clone(rest.Writes.Attempts), isAttemptOf(value))
	if s.Unowned[string(label)] = rest; len(rest.Writes.Attempts) == 0 {
		delete(s.Unowned, string(label))
	}
	s.touch(kindUnowned, 0, string(label))
}

func isAttemptOf(value []byte) func(update.Attempt) bool {
	digest := digestOfValue(value)
	return func(a update.Attempt) bool { return a.Digest == digest }
}
