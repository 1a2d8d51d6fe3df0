package monitor

import (
	"maps"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt/archive"
)

// How a device finishes with a log: by closing it, or by leaving it to its archive. Either may leave a caveat.

// ErrCheckAgain reports that a log was sealed, or that a label went on to another log, after monitoring had checked it.
var ErrCheckAgain = api.Errorf(api.Unfinished, "it was sealed or used while it was being monitored")

// Close marks a sealed log as closed, or says what is still to be done. stands says that its seal does, or that
// the device has had to go on without a record of it. A log stays open until every owned label has been through it.
func Close(s *state.State, l *state.Log, stands bool) *api.Error {
	if !stands {
		if l.Retired { // no log is retired before that record, so there is no receipt either
			warnOnce(s, l, &l.Judged.Receipt, state.CaveatReceipt)
		}
		return api.Errorf(api.Unfinished, "its successor has yet to record its final head")
	}
	reportLateCopies(s, l)
	reportSkippedCopies(s, l)
	switch {
	case l.History != state.Open, awaited(s, l):
		return nil
	case tracked(s, l) || watches(l):
		return ErrCheckAgain
	case l.Stands() && !l.CopyUnchecked:
		l.History = state.Closed
	default:
		l.History = state.Unverified
	}
	s.ForgetContacts(l)
	s.TouchLog(l)
	return nil
}

// tracked reports whether the device has yet to finish with some owned label in a log.
func tracked(s *state.State, l *state.Log) bool {
	return s.AnyAccount(func(a *state.Account) bool { return a.Track(l.Index) != nil })
}

// awaited reports whether some owned label has yet to reach a log.
func awaited(s *state.State, l *state.Log) bool {
	return s.AnyAccount(func(a *state.Account) bool { return !a.Reserved() && a.Home().Log < l.Index })
}

// Owned returns the users' labels that the device owns, in order.
func Owned(s *state.State) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Accounts)), func(label string) bool { return s.Accounts[label].Reserved() })
}

// Unanswered returns the log of the first of some labels that the device still owns, and whose value has not been
// seen in the log where it now lives. seen is by log. It returns nil if there is no such label.
func Unanswered(s *state.State, labels []string, seen map[int][]Sighting) *state.Log {
	answered := map[string]bool{}
	for log, sightings := range seen {
		for _, current := range sightings {
			if a := s.Accounts[string(current.Label)]; a != nil && a.LivesIn(log) {
				answered[string(current.Label)] = true
			}
		}
	}
	for _, label := range labels {
		if a := s.Accounts[label]; a != nil && !answered[label] {
			return s.Logs[min(a.Home().Log, len(s.Logs)-1)]
		}
	}
	return nil
}

// Lingering returns the first sealed log out of which the device has yet to follow some owned label, or nil.
func Lingering(s *state.State) *state.Log {
	for _, l := range s.Logs {
		if l.Final != nil && s.AnyAccount(func(a *state.Account) bool { return a.LivesIn(l.Index) }) {
			return l
		}
	}
	return nil
}

func watches(l *state.Log) bool {
	for _, known := range l.Contacts {
		if known.Watch != nil {
			return true
		}
	}
	return false
}

// reportLateCopies raises an alarm for each tombstone that promised its copy for after the record of the
// final head. Phones that saw the record skip the old log, so they were told that the label is absent.
func reportLateCopies(s *state.State, l *state.Log) {
	var late []string
	for label, known := range l.Contacts {
		if l.RecordedBy > 0 && known.Tombstone.CopiedBy > l.RecordedBy {
			late = append(late, label)
		}
	}
	slices.Sort(late)
	for _, label := range late {
		s.Notify(state.Notice{Log: s.Logs[l.Index+1].Name, Label: []byte(label), Lie: state.LieCopy})
		s.SetContact(l, label, state.Contact{Value: l.Contacts[label].Value})
	}
}

// reportSkippedCopies is reportLateCopies for the owned labels whose tombstones the device could not read. One that had
// a version in the log must have been copied before the record, whatever its tombstone said.
func reportSkippedCopies(s *state.State, l *state.Log) {
	for _, label := range slices.Sorted(maps.Keys(s.Accounts)) {
		a := s.Accounts[label]
		t := a.Track(l.Index)
		if t == nil || t.Copy != state.CopySkipped || l.RecordedBy == 0 || t.NextCopyAt <= l.RecordedBy {
			continue
		}
		late, inherited := state.Notice{Log: s.Logs[l.Index+1].Name, Label: a.Label}, t.Copied.Kind == update.Value
		switch _, seen := a.Writes.Unread(l.Index); {
		case seen || t.Versions() > 0 || inherited && s.Recovery.Notice == nil:
			late.Lie = state.LieCopy
			s.Notify(late)
		case inherited: // it may have passed for a copy, but the recovery may have lost the value, and somebody saved it again
			told := func(n state.Notice) bool {
				return n.Log.ID == late.Log.ID && n.Version == 0 && string(n.Label) == label
			}
			if late.Caveat = state.CaveatReverted; !slices.ContainsFunc(s.Notices, told) {
				s.Notify(late)
			}
		default:
			continue
		}
		a = a.Clone()
		a.Track(l.Index).NextCopyAt = 0
		s.SetAccount(a)
	}
}

// MissedSeal reports whether some log has shown no seal, although a later one has recorded its final
// head or is sealed itself. It may have been sealed since it was asked.
func MissedSeal(s *state.State) bool {
	return slices.ContainsFunc(s.Logs, func(l *state.Log) bool { return l.Recorded != nil && l.Final == nil || overtaken(s, l) })
}

func overtaken(s *state.State, l *state.Log) bool {
	return l.Final == nil && l.Index+1 < len(s.Logs) && s.Logs[l.Index+1].Final != nil
}

// JudgeSeal raises the caveats about a log's end, once each. It reports whether the device needs the log's receipt.
func JudgeSeal(s *state.State, l *state.Log) (needsReceipt bool) {
	if l.History != state.Open && l.Unconfirmed() {
		warnOnce(s, l, &l.Judged.Seal, state.CaveatSeal)
	}
	if overtaken(s, l) {
		warnOnce(s, l, &l.Judged.Order, state.CaveatOrder)
	}
	// If no later log has the record of the final head, the receipt is the only copy that every phone shares.
	uncompared := l.History == state.Unverified && l.View != nil && !l.Stands()
	return !l.Judged.Receipt && (uncompared || l.Retired && s.Unfinished(l))
}

// JudgeReceipt notes whether a log's receipt is recorded.
func JudgeReceipt(s *state.State, l *state.Log, recorded bool) {
	if !recorded {
		warnOnce(s, l, &l.Judged.Receipt, state.CaveatReceipt)
	}
	l.Judged.Receipt = true
	s.TouchLog(l)
}

func warnOnce(s *state.State, l *state.Log, judged *bool, caveat state.Caveat) {
	if !*judged {
		*judged = true
		s.TouchLog(l)
		s.Notify(state.Notice{Log: l.Name, Caveat: caveat})
	}
}

// Retire takes a log's seal and successor from its archive. What the device had yet to check there it
// keeps, since a log could publish its archive early and fall silent just to escape those checks.
func Retire(s *state.State, l *state.Log, files *archive.Archive) error {
	next, err := s.Trust.Successor(l.Index+1, files.Successor)
	if err != nil {
		return err
	}
	if err := applyAll(s, l, sealed{new(files.Final), next.ID}, introduced{next}); err != nil {
		return err
	}
	l.Retired, l.SealExamined, l.Announced = true, true, l.Announced || files.Announced
	if l.History == state.Open {
		l.History = state.Unverified
	}
	for _, a := range s.Accounts {
		s.SetAccount(a)
	}
	return nil
}

// Revive asks a retired log, with no token, whether it is there after all. If it is, the device takes
// up the checks that it had to leave.
func Revive(r *Round) error {
	s, l := r.State, r.Log
	if !l.Retired || l.History != state.Unverified || !tracked(s, l) && len(l.Contacts) == 0 {
		return nil
	}
	r.MinSize, r.indivisible = l.Final.Size, true
	r.ask(new(probe))
	return nil
}

// probe is the only question that may go to a retired log.
type probe struct{ latestHead }

func (*probe) apply(s *state.State, l *state.Log) { state.Revive(s, l) }
