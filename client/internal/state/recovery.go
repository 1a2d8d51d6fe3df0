package state

import (
	"bytes"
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
	// Former has the last value that the device verified of each label, until the recovered one proves
	// to be the same, or the app has been given the flag.
	Former map[string]kt.Hash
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

// Reverted has, by label, the values whose CaveatReverted is waiting to be acknowledged. Each lookup
// after a recovery asks it, and an edge server may have millions.
type Reverted struct{ values map[string][]revived }

type revived struct {
	log   kt.Hash
	value []byte
}

func revertedIn(notices []Notice) (r Reverted) {
	for _, n := range notices {
		r.add(n)
	}
	return r
}

func (r *Reverted) add(n Notice) {
	if n.Caveat == CaveatReverted {
		put(&r.values, string(n.Label), append(r.values[string(n.Label)], revived{n.Log.ID, n.Value}))
	}
}

// In reports whether a label has such a value in a log.
func (r *Reverted) In(log kt.Hash, label []byte) bool {
	return slices.ContainsFunc(r.values[string(label)], func(told revived) bool { return told.log == log })
}

// Has reports whether a label's value is among them.
func (r *Reverted) Has(label, value []byte) bool {
	return slices.ContainsFunc(r.values[string(label)], func(told revived) bool { return bytes.Equal(told.value, value) })
}

// InAny is In for any of some logs.
func (r *Reverted) InAny(logs []*Log, label []byte) bool {
	return slices.ContainsFunc(logs, func(l *Log) bool { return r.In(l.ID, label) })
}

// SetFormer begins the duty to compare a label's recovered value with this one.
func (s *State) SetFormer(label string, value kt.Hash) {
	put(&s.Recovery.Former, label, value)
	s.touch(kindFormer, 0, label)
}

// Doubt is SetFormer for a digest that may be zero, and a label whose comparison an earlier notice may have left undone.
func (s *State) Doubt(label string, value kt.Hash) {
	if earlier, doubted := s.Recovery.Former[label]; value != (kt.Hash{}) && doubted && earlier != value {
		s.SetFormer(label, unkept)
	} else if value != (kt.Hash{}) {
		s.SetFormer(label, value)
	}
}

// DropFormer ends that duty.
func (s *State) DropFormer(label string) {
	delete(s.Recovery.Former, label)
	s.touch(kindFormer, 0, label)
}

// TellOwner turns what an owner first finds in place of its last value into a loss, if there may have been one.
// The operator has admitted to that, so it is no alarm.
func (s *State) TellOwner(a *Account, n Notice) {
	former, doubted := s.Recovery.Former[string(n.Label)]
	if doubted && n.Version == 0 && (n.Lie == "" || n.Lie == LieCopy) && s.unreadBefore(a, n.Log.Index) {
		// A lookup may have shown the device that value already. It is then another device's change, and no loss.
		lost := n.Lie != "" || n.Erased || former != sha256.Sum256(chain.Value{Kind: chain.KindUser, Bytes: n.Value}.Encode())
		// Another device may have written since, so the doubt lasts until the app is given the latest value, as a contact's does.
		if !lost || a.Writes.WroteLatest() {
			s.DropFormer(string(n.Label))
		}
		if lost {
			n.Lie, n.Caveat = "", CaveatReverted
		}
	}
	s.Notify(n)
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
				s.SetFormer(label, a.Last.Digest)
			}
			if s.SetAccount(a); restored {
				s.DropFormer(label)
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
	names := make([]kt.Hash, len(left))
	for i, l := range left {
		a, names[i] = s.past(a, l), l.ID
		a.Drop(l.Index)
	}
	if a.Writes.Forget(names); !a.Settled && !a.Reserved() { // no loss of that value is looked for, so no copy of it may be
		a.Last = update.Content{}
	}
	for i := range a.Tracks {
		a.Tracks[i].Log -= len(names)
	}
	if t := a.Track(0); t != nil {
		t.Arrival = chain.Tombstone{}
		switch {
		case !a.Settled: // the app was given nothing that could be lost
			t.Copy = CopyNone
		case t.Copy == CopyDue: // no tombstone says any more by when
			t.Copy = CopyPossible
		}
	}
	return a
}
