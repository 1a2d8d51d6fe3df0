package state

import (
	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/expect"
	"keyferry.example/keyferry/client/internal/update"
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

// Expect awaits a value, given its digest, unless the call repeats an earlier one.
func Expect(s *State, label []byte, digest kt.Hash, deadline, now kt.Timestamp) error {
	for _, l := range s.Logs { // so no head that the device holds is past a new deadline, however slow its clock
		now = max(now, l.Timestamp())
	}
	switch a := s.Accounts[string(label)]; {
	case a == nil || !a.Settled:
		return api.Errorf(api.Invalid, "this device must own the label before it can expect a value")
	case a.Expected.Has(digest, deadline):
	case deadline <= now:
		return api.Errorf(api.Invalid, "the deadline has passed")
	case len(a.Expected.Awaited()) >= expect.MostAwaited:
		return api.Errorf(api.TooLarge, "a label can await at most %d values; monitor first", expect.MostAwaited)
	default:
		a = a.Clone()
		a.Provisional = false
		a.Expected.Add(digest, now, deadline, a.Writes.Latest.Place)
		s.SetAccount(a)
	}
	return nil
}

// Unexpect stops awaiting a value, given its digest.
func Unexpect(s *State, label []byte, digest kt.Hash) {
	if a := s.Accounts[string(label)]; a != nil {
		a = a.Clone()
		a.Expected.Withdraw(digest)
		s.SetAccount(a)
	}
}
