package state

import (
	"crypto/sha256"
	"errors"
	"slices"

	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Recovery is what a device keeps of the notices that it has followed. After a change, call [State.TouchRecovery].
type Recovery struct {
	Notice *chain.Notice // the last, or nil
	// First says that the notice's successor is the first of State.Logs, in place of the app's first log.
	First bool
	// Compared says that the notice has been compared with its successor's record of it.
	Compared bool
	Heads    []LeftHead
	Marks    map[string]Mark // by label
}

// LeftHead is the device's last head of a log that a notice ended, unless it is known to lead to that end.
type LeftHead struct {
	End  chain.End
	Head kt.SignedRoot
	Fate Fate
}

// Fate is what the app has been told of a head that was left.
type Fate uint8

// The fates.
const (
	Untold  Fate = iota
	InDoubt      // the archive could not show whether it leads to the end
	Lost         // it does not
)

// Number returns that of the last notice, or zero.
func (r *Recovery) Number() uint64 {
	if r.Notice == nil {
		return 0
	}
	return r.Notice.Number
}

// Lists reports whether the last notice ends a log.
func (r *Recovery) Lists(log kt.Hash) bool {
	return r.Notice != nil && slices.ContainsFunc(r.Notice.Ends, func(end chain.End) bool { return end.Log == log })
}

// FilledBy returns the size by which the last notice promised a log its copies, or zero if it is not that notice's successor.
func (r *Recovery) FilledBy(log kt.Hash) kt.Size {
	if r.Notice == nil || sha256.Sum256(r.Notice.Successor.Configuration) != log {
		return 0
	}
	return r.Notice.FilledBy
}

// LeaveHeads sets aside the device's heads of the logs that a notice has ended, and reports whether it had any.
func (r *Recovery) LeaveHeads(notice *chain.Notice, left []*Log) (had bool) {
	for _, l := range left {
		end, _ := notice.End(l.ID) // a log that is not listed is a thief's, and ends at nothing
		end.Log = l.ID
		if head := l.Head(); head.Size > 0 {
			r.Heads, had = append(r.Heads, LeftHead{End: end, Head: head}), true
		}
	}
	return had
}

// unreadBefore reports whether every log before this one retired before the owner had read anything in it.
// What one has shown since it came back does not count, since the account had left it with the value from before.
func (s *State) unreadBefore(a *Account, log int) bool {
	for _, l := range s.Logs[:log] {
		if t := a.Track(l.Index); !l.CopyUnchecked && (t == nil || t.Copy != CopySkipped || t.Versions() > 0) {
			return false
		}
	}
	return true
}

// judgeStoredAbsences takes those that an earlier client stored unjudged. It may since have ended the doubt that
// a recovery left, on being shown the value that it had saved again, so that doubt is restored meanwhile.
func (s *State) judgeStoredAbsences() {
	lossy := s.Recovery.Notice != nil && (len(s.Recovery.Heads) > 0 || s.Recovery.Notice.Diverged)
	for _, l := range s.Logs {
		for label, a := range s.Accounts {
			if !a.lacksCopy(l.Index) {
				continue
			}
			restored := lossy && a.Last.Kind == update.Value && s.unreadBefore(a, l.Index)
			if restored {
				s.Mark(label, a.Last.Digest, true)
			}
			if s.SetAccount(a); restored {
				s.Compared(label)
			}
		}
	}
}

// rebase adapts a state that began at an earlier log than the one that the app now ships. The logs
// before that one are forgotten, since the device can no longer verify the first of them.
func (s *State) rebase() error {
	start := s.Find(s.Trust.First.ID)
	if start == nil && s.Recovery.First && s.Recovery.Lists(s.Trust.First.ID) { // the device is further on than the app
		s.touchAll()
		return nil
	}
	if start == nil {
		return errors.New("it has never seen the log of Options.Configuration; if that is a later log of the same " +
			"directory, ship the first log's configuration and a pin instead")
	}
	for _, l := range s.Logs[:start.Index] {
		if l.Defies(s.Trust.Pins[l.ID]) {
			s.Notify(Notice{Log: l.Name, Lie: LieFinalHead, Detail: OffPin})
		}
		uncompared := !l.Retired && !l.WasAudited && (l.Compared < l.View.Size() || len(l.Strangers) > 0)
		if l.View != nil && l.History == Open || uncompared || s.Unfinished(l) {
			s.Notify(Notice{Log: l.Name, Caveat: CaveatSkipped})
		}
	}
	if notice := s.Trust.Notice; notice != nil && notice.Number > s.Recovery.Number() { // which the device is about to follow
		s.Recovery.LeaveHeads(notice, s.Logs[:start.Index])
	}
	s.Recovery.First = false
	return s.StartFrom(start.Index, s.Trust.First)
}

// StartFrom forgets some logs, gives the next one a new identity as the first, and numbers the rest from there.
func (s *State) StartFrom(dropped int, first *Identity) error {
	s.touchAll()
	defer s.touchAll()
	left, heir := s.Logs[:dropped], s.Logs[dropped]
	if slices.ContainsFunc(left, (*Log).Used) { // the device is no new install, so it monitors records from the first entry
		heir.Lived, heir.Since = true, kt.Optional[kt.Position]{}
	}
	for _, l := range slices.Backward(left) {
		s.carryValues(l, heir)
		heir.Inherited = slices.Concat(heir.Inherited, l.Inherited)
	}
	for label, a := range s.Accounts {
		s.Accounts[label] = s.without(a, left)
	}
	for i := range s.Notices {
		s.Notices[i].Log.Index = max(s.Notices[i].Log.Index-dropped, 0)
	}
	s.Logs, heir.Identity = s.Logs[dropped:], first
	for i, l := range s.Logs[1:] {
		renumbered, err := s.Trust.introduced(i+1, l.introduction)
		if err != nil {
			return err
		}
		l.Identity = renumbered
	}
	return nil
}

// without returns an account without the first logs.
func (s *State) without(a *Account, left []*Log) *Account {
	a = a.Clone()
	for _, w := range a.Erasures.Withheld {
		if place, ok := placeOf(s, w.VersionID); ok && place.Log < len(left) {
			a.Expected.Obscure(place)
		}
	}
	names := make([]kt.Hash, len(left))
	for i, l := range left {
		a, names[i] = s.past(a, l), l.ID
		a.Drop(l.Index)
	}
	if a.Writes.Forget(names); !a.Settled && !a.Reserved() { // no loss of that value is looked for, so no copy of it may be
		a.Last = update.Content{}
	}
	a.Expected.Forget(len(names))
	for i := range a.Tracks {
		a.Tracks[i].Log -= len(names)
	}
	if t := a.Track(0); t != nil {
		if t.Arrival = (chain.Tombstone{}); t.AfterGap {
			a.Expected.Lose()
		}
		switch {
		case !a.Settled: // the app was given nothing that could be lost
			t.Copy = CopyNone
		case t.Copy == CopyDue: // no tombstone says any more by when
			t.Copy = CopyPossible
		}
	}
	return a
}
