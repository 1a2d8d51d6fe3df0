package state

import (
	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/expect"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// OwnNew owns a label as if the device had seen it absent before the first entry of the first log that may hold it.
func OwnNew(s *State, label []byte) error {
	if a := s.Accounts[string(label)]; a != nil && a.Settled {
		if a.Writes.Joined.Value.Versions > 0 {
			return api.Errorf(api.Invalid, "this device already owns the label from a later version; disown it first")
		}
		if a.Provisional {
			a = a.Clone()
			a.Provisional = false
			s.SetAccount(a)
		}
		return nil
	}
	log := 0
	for log+1 < len(s.Logs) && (s.Logs[log].Stands() || s.Logs[log].Retired) {
		log++
	}
	a, absence := NewAccount(label, log), update.Absence(log)
	a.Home().FromZero, a.Settled, a.Last, a.Writes.Latest = true, true, absence.Content, absence
	a.Writes.Join(absence.Place)
	if unsettled := s.Accounts[string(label)]; unsettled != nil {
		update.TakeCalls(&a.Writes, &unsettled.Writes)
	}
	s.SetAccount(a)
	return nil
}

// Expecting returns an account as it would be with one more awaited value, given its digest, and leaves the state as it is.
// It returns nil if the call repeats an earlier one.
func Expecting(s *State, label []byte, digest kt.Hash, deadline, now kt.Timestamp) (*Account, error) {
	for _, l := range s.Logs { // so no head that the device holds is past a new deadline, however slow its clock
		now = max(now, l.Timestamp())
	}
	a := s.Accounts[string(label)]
	switch {
	case a == nil || !a.Settled:
		return nil, api.Errorf(api.Invalid, "this device must own the label before it can expect a value")
	case a.Expected.Has(digest, deadline):
		return nil, nil
	case deadline <= now:
		return nil, api.Errorf(api.Invalid, "the deadline has passed")
	case len(a.Expected.Awaited()) >= expect.MostAwaited:
		return nil, api.Errorf(api.TooLarge, "a label can await at most %d values; monitor first", expect.MostAwaited)
	}
	a = a.Clone()
	a.Provisional = false
	a.Expected.Add(digest, now, deadline, a.Writes.Latest.Place)
	return a, nil
}

// Ahead returns the record of an account that is not in place yet, for storage to be given first. The state's own account
// counts as unsaved from then on, so the next save takes that record back unless the account has been put in place.
func Ahead(s *State, a *Account) (key string, value []byte) {
	s.touch(kindAccount, 0, string(a.Label))
	return kindAccount + string(a.Label), wire.Append(nil, a)
}

// Unexpect stops awaiting a value, given its digest.
func Unexpect(s *State, label []byte, digest kt.Hash) {
	if a := s.Accounts[string(label)]; a != nil {
		a = a.Clone()
		awaited := len(a.Expected.Awaited())
		a.Expected.Withdraw(digest)
		withdrawExpected(s, label, digest, len(a.Expected.Awaited()) < awaited)
		s.SetAccount(a)
	}
}
