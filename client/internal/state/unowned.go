package state

import (
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt"
)

// An Update is noted before the device owns its label, and a first Update that fails leaves the label unowned.
// Its note must last all the same, so it waits in State.Unowned until the label has an account.

// Writes returns the state of a label's updates, whether or not the device owns it.
func Writes(s *State, label []byte) update.State {
	if a := s.Accounts[string(label)]; a != nil {
		return a.Writes
	}
	if a := s.Unowned[string(label)]; a != nil {
		return a.Writes
	}
	return update.New(0)
}

// Begin notes a call to Update.
func Begin(s *State, label []byte, call *update.Call) {
	var lookedUp kt.Optional[update.Version]
	if maybeSighted(s, label) {
		lookedUp = kt.Some(update.Absence(0))
	}
	for _, l := range s.Logs {
		if known := l.Contacts[string(label)]; known.verified() != (kt.Hash{}) { // with no versions, that was in an earlier log
			at, value := update.Place{Log: l.Index, Versions: known.Versions}, update.Content{Kind: update.Value, Digest: known.verified()}
			lookedUp = kt.Some(update.Version{Place: at, Content: update.SeenAs(value, known.Copy)})
		}
	}
	if !s.Amend(label, func(a *Account) { call.Begin(&a.Writes, lookedUp) }) {
		writes := Writes(s, label)
		call.Begin(&writes, lookedUp)
		keepCalls(s, label, &writes)
	}
}

// Release is Disown for an account that a failed update made. It keeps the notes of calls.
func Release(s *State, a *Account) {
	if s.Disown(a.Label); len(a.Writes.Begun) > 0 {
		keepCalls(s, a.Label, &a.Writes)
	}
}

func keepCalls(s *State, label []byte, writes *update.State) {
	a := NewAccount(label, 0)
	update.TakeCalls(&a.Writes, writes)
	put(&s.Unowned, string(label), a)
	s.touch(kindUnowned, 0, string(label))
}

func dropUnowned(s *State, label []byte) {
	if s.Unowned[string(label)] != nil {
		delete(s.Unowned, string(label))
		s.touch(kindUnowned, 0, string(label))
	}
}
