package state

import (
	"bytes"
	"slices"

	"keyferry.example/keyferry/client/internal/expect"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Account is what a device knows of a label that it owns, across logs. One that is in
// State.Accounts is never changed: edit a Clone, and put it in its place.
type Account struct {
	Label []byte
	// Tracks has the logs in which the label is still monitored, in order. A user's label lives in
	// the last. A reserved label has one track, until its log is closed.
	Tracks []Track

	// Last is the latest version that the ownership has read, unless that is a tombstone.
	Last update.Content
	// Copy is the [CopyPrint] of the value that the owner's latest search showed, or zero. Formats before 9 did not keep it.
	Copy kt.Hash
	// Settled says that the device has once seen the current version. For a reserved label, it says that
	// the device has read the record.
	Settled bool
	// Writes is the state of the device's updates. They do not wait for the ownership, so it may be further on.
	Writes update.State
	// Expected has the values that the device expects its account service to write.
	Expected expect.State
	Erasures Erasures
	// Provisional says that an update in this process made the account, and that no other call has relied on it. It is not stored.
	Provisional bool
}

// Track is the duty to monitor an account in one log. It ends when that log is closed.
type Track struct {
	Log   int
	Owner *kt.Owner // nil until ownership has been initialised
	// Start is where that is to begin, if an update's first search has fixed it.
	Start kt.Optional[kt.Position]
	// FromZero says that it begins before the first entry, as when the label came from the previous log.
	FromZero bool
	// Arrival is the tombstone that led here. It is zero if the previous log ended without one.
	Arrival chain.Tombstone
	// Copy says what version 0 has to be, until it is seen.
	Copy CopyRule
	// AfterGap says that the previous log was gone before the device had read it to its end.
	AfterGap bool
	// Copied is the value that version 0 was to be a copy of, if the log was skipped before that was read.
	Copied update.Content
	// NextCopyAt is the size at which the next log added version 0, if the device read that before this log's tombstone.
	NextCopyAt kt.Size
	// Unproven is the size of the log at the latest distinguished entry that claims to add versions, or zero.
	// They are only claims until owner monitoring gets there.
	Unproven kt.Size
	Held     Held
}

// CopyRule says what a label's first version in a log has to be.
type CopyRule uint8

// The rules. Their numbers are stored.
const (
	CopyNone     CopyRule = iota // version 0 is an update like any other
	CopyDue                      // it must be the value before the tombstone
	CopyPossible                 // it is news unless it is the last value that the device saw
	CopySkipped                  // the account has left this log unread, so every version in it is only news
)

// Versions returns how many the ownership knows of in this log.
func (t *Track) Versions() uint64 {
	if t.Owner == nil {
		return 0
	}
	return kt.UpdateRequest{Greatest: t.Owner.Greatest()}.Next()
}

// Claimed reports whether some versions are only the log's claims so far.
func (t *Track) Claimed() bool { return t.Unproven > 0 }

// NewAccount returns one that will first ask the given log.
func NewAccount(label []byte, log int) *Account {
	return &Account{Label: append([]byte{}, label...), Tracks: []Track{{Log: log}}, Writes: update.New(log)}
}

// Clone returns a copy to edit.
func (a *Account) Clone() *Account {
	copied := *a
	copied.Tracks = slices.Clone(a.Tracks)
	return &copied
}

// Same reports whether another account, which may be nil, would be stored as the same bytes.
func (a *Account) Same(other *Account) bool {
	return other != nil && bytes.Equal(wire.Append(nil, a), wire.Append(nil, other))
}

// Reserved reports whether the label is that of one of the logs' own records.
func (a *Account) Reserved() bool { return chain.IsReserved(a.Label) }

// Track returns nil if the account is not monitored in that log.
func (a *Account) Track(log int) *Track {
	if i := slices.IndexFunc(a.Tracks, func(t Track) bool { return t.Log == log }); i >= 0 {
		return &a.Tracks[i]
	}
	return nil
}

// Home returns the last track.
func (a *Account) Home() *Track { return &a.Tracks[len(a.Tracks)-1] }

// LivesIn reports whether a user's label has yet to leave a log, as far as the ownership knows.
func (a *Account) LivesIn(log int) bool { return !a.Reserved() && a.Home().Log == log }

// ByTombstone reports whether the account is in a log to which a tombstone has led it.
func (a *Account) ByTombstone(log int) bool {
	t := a.Track(log)
	return t != nil && t.Arrival != chain.Tombstone{}
}

// Leave moves the account's home to the next log. Its updates go too, even if they have met versions after the tombstone.
func (a *Account) Leave(tombstone chain.Tombstone, rule CopyRule) {
	a.Writes.Pass(a.Home().Log)
	a.Tracks = append(a.Tracks, Track{Log: a.Home().Log + 1, FromZero: a.Settled, Arrival: tombstone, Copy: rule})
}

// TakeAbsence takes the label's absence from the log where it lives, and reports whether that log owed it a copy.
// After a seal that stands, every copy has been made.
func (a *Account) TakeAbsence() (owed bool) {
	t := a.Home()
	owed = t.Copy == CopyDue || t.Copy == CopyPossible && a.Last.Kind == update.Value ||
		t.Arrival.CopiedBy > 0 && a.Last.Kind != update.Absent // a new device knows no value, but it has the tombstone's word
	t.Copy, a.Last = CopyNone, update.Content{Kind: update.Absent}
	return owed
}

// lacksCopy reports whether an update has met an absence in a log where the ownership still awaits a copy.
func (a *Account) lacksCopy(log int) bool {
	return a.LivesIn(log) && a.Home().Copy != CopyNone && a.Writes.SawAbsent(log)
}

// Drop ends the account's duties in a log.
func (a *Account) Drop(log int) {
	a.Tracks = slices.DeleteFunc(a.Tracks, func(t Track) bool { return t.Log == log })
	a.Writes.End(log)
}

// StartingAt returns the account of a new device, once an update has searched a log. Monitoring will
// begin the ownership at that head's last distinguished entry, as Own would have.
func (a *Account) StartingAt(sight update.Sight, distinguished kt.Optional[kt.Position]) *Account {
	t := a.Track(sight.Log)
	if t == nil || t.Owner != nil || t.FromZero || t.Start.Set {
		return a
	}
	a = a.Clone()
	if t = a.Track(sight.Log); sight.Sealed && a.LivesIn(t.Log) { // the device was shown nothing there to rely on
		*t, a.Writes = Track{Log: t.Log + 1, Arrival: sight.Tombstone}, a.Writes.Skip(sight)
	} else {
		t.Start, t.FromZero = distinguished, !distinguished.Set
	}
	return a
}

// Join settles an account whose updates have seen the current version. The ownership may begin after that version.
func (a *Account) Join() {
	if !a.Settled && a.Writes.Joined.Set {
		if a.Settled = true; a.LivesIn(a.Writes.Latest.Log) {
			a.Last, a.Home().Copy = a.Writes.Latest.Content, CopyNone
		}
	}
}

// Untouched reports whether only an update has used the account, and has only looked at the label.
func (a *Account) Untouched() bool {
	return a.Provisional && a.Writes.Idle() && !slices.ContainsFunc(a.Tracks, func(t Track) bool { return t.Owner != nil })
}

// past returns an account once a log is gone. If it lived there it keeps its track, in case the
// log comes back, unless the device had yet to start from anything that the log showed.
func (s *State) past(a *Account, l *Log) *Account {
	a, log := a.Clone(), l.Index
	a.Writes.Pass(log)
	if !a.LivesIn(log) {
		return a
	}
	a.Home().Retract()
	read := update.Place{Log: log, Versions: a.Home().Versions()}
	if a.Home().Copy != CopyNone {
		if a.Home().Copied = a.Last; a.Last.Kind != update.Absent && !beginsWithNews(s, a, log) {
			read.Versions = 1 // the copy
		}
	}
	if missed, ok := a.Writes.Missed(read); ok {
		s.Notify(Notice{Log: l.Name, Label: a.Label, Version: missed.Number(), Caveat: CaveatUnread})
	}
	if unread, ok := a.Writes.Unread(log); ok {
		copied := a.Home().Copy != CopyNone && unread.Versions == 1 && unread.Same(a.Last) // as monitoring would have found
		if !copied {
			a.Expected.Revoke(a.Last)
			a.Expected.Overtake(unread.Place)
			a.Expected.Meet(a.Last, unread.Version) // which can no longer excuse it, but an update has proven it written
		}
		switch a.Last = unread.Content; {
		case unread.Author == update.ThisDevice, copied:
		case unread.Kind == update.Value: // the user has yet to hear of it, so its copy is news
			a.Last.Digest = kt.Hash{}
		default: // an erasure cannot wait for its copy, whose lack is no alarm
			s.Notify(Notice{Log: l.Name, Label: a.Label, Version: unread.Number(), Erased: unread.Kind == update.Erased, Withheld: unread.Kind != update.Erased})
		}
	}
	a.Home().Copy = CopySkipped
	a.Leave(chain.Tombstone{}, CopyPossible)
	if !a.Settled {
		a.Drop(log)
		return a
	}
	if a.Home().AfterGap = true; a.Last.Kind == update.Absent && l.Retired { // no copy will vouch for what the log held
		a.Expected.Overtake(update.Place{Log: log + 1, Versions: 1})
	}
	return a
}

// beginsWithNews reports whether an update has met a version 0 in a log that is neither this device's nor the copy that
// was due. If it has skipped that version, it has met a later one of another device's, which Missed then names.
// A value that an open mark suspects may be the device's own, revived by a recovery. It gets CaveatReverted instead,
// before any call returns it.
func beginsWithNews(s *State, a *Account, log int) bool {
	return slices.ContainsFunc(a.Writes.Duties, func(d update.Duty) bool {
		reverted := s.Recovery.Marks[string(a.Label)].Uncompared() && s.Recovery.Suspects(a.Label, d.Digest)
		return d.Place == update.Place{Log: log, Versions: 1} && d.Author != update.ThisDevice && !d.Same(a.Last) && !reverted
	})
}

// SetAccount puts an account in place, and takes it past any logs that are retired. On the way it judges each absence
// that an update has met in place of a copy, since the ownership may never see that: it is soon written over.
func (s *State) SetAccount(a *Account) {
	for _, l := range s.Logs {
		if a.lacksCopy(l.Index) {
			if a = a.Clone(); a.TakeAbsence() {
				s.TellOwner(a, Notice{Log: l.Name, Label: a.Label, Lie: LieCopy})
			}
		}
		if l.Retired && (a.LivesIn(l.Index) || a.Writes.Latest.Log == l.Index) {
			a = s.past(a, l)
		}
	}
	put(&s.Accounts, string(a.Label), a)
	s.touch(kindAccount, 0, string(a.Label))
	reopenFor(s, a)
}

// reopenFor keeps the invariant that a log in which a user's label has a track is open, unless it is retired. Monitoring
// skips any other. An update can race with closing, and releases up to 0.5.0 closed logs that a label had yet to reach.
func reopenFor(s *State, a *Account) {
	for _, l := range s.Logs {
		if l.History != Open && !l.Retired && !a.Reserved() && a.Track(l.Index) != nil {
			l.History = Open
			s.TouchLog(l)
		}
	}
}

// Amend edits the state of an account's updates, and reports whether there is one. An edit that
// changes nothing costs no save, and does not make a round that is under way start again.
func (s *State) Amend(label []byte, edit func(*Account)) (owned bool) {
	before := s.Accounts[string(label)]
	if before == nil {
		return false
	}
	a := before.Clone()
	if edit(a); !a.Writes.Equal(&before.Writes) {
		s.SetAccount(a)
	}
	return true
}

// Disown forgets an account, with its duties. It keeps the last value as a contact's, since a recovery could take that back.
func (s *State) Disown(label []byte) {
	if a := s.Accounts[string(label)]; a != nil && a.Settled && !a.Reserved() && s.Trust.Recoverable {
		l := s.Logs[min(a.Writes.Latest.Log, len(s.Logs)-1)]
		if known := l.Contacts[string(label)]; !s.VerifiedAfter(l, string(label)) {
			last := s.LastVerified(a, len(s.Logs))
			known.Value, known.Copy = last, printOf(last, known, a)
			if latest := a.Writes.Latest; latest.Log == l.Index && last == DigestOf(latest.Content) {
				known.Versions = max(known.Versions, latest.Versions)
			}
			s.SetContact(l, string(label), known)
		}
	}
	delete(s.Accounts, string(label))
	s.touch(kindAccount, 0, string(label))
}

// printOf returns the only CopyPrint that may be that of a value: a lookup's, or else the owner's. The account may be nil.
func printOf(value kt.Hash, known Contact, a *Account) kt.Hash {
	if a == nil || known.Value == value && known.Copy != (kt.Hash{}) {
		return known.Copy
	}
	return a.Copy
}

// AnyAccount reports whether some account is as described.
func (s *State) AnyAccount(is func(*Account) bool) bool {
	for _, a := range s.Accounts {
		if is(a) {
			return true
		}
	}
	return false
}
