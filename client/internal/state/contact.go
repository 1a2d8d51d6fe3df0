package state

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Contact is what a device keeps of a label that it has looked up in one log. It holds two duties: to follow
// Watch up to a distinguished entry, and to see that Tombstone stays the greatest version until the log closes.
type Contact struct {
	Watch     *kt.Contact // versions that the owner may not have had to see yet
	Versions  uint64      // how many the label is known to have
	Tombstone chain.Tombstone
	// Value is the digest of the last value that the device verified, or zero if it keeps none. With no
	// versions, that was in an earlier log.
	Value   kt.Hash
	Checked Checked
	// Seen is the tombstone's commitment, which proves to a server that the device was shown it. Formats before 5 did not keep it.
	Seen kt.Hash
	// Copy is the [CopyPrint] of Value, or zero. Formats before 9 did not keep it.
	Copy kt.Hash
	// Ticket is kept while the contact has a duty. It is zero if no search has given one, or in a format before 9.
	Ticket kt.Ticket
}

// CopyPrint joins a value's digest to the commitment that the value has as version 0. A copy keeps its opening, so a device
// can work that out beforehand, and then know the copy without reading it.
func CopyPrint(digest, commitment kt.Hash) kt.Hash {
	return sha256.Sum256(append(digest[:], commitment[:]...))
}

// Checked says when a contact's duties were last seen to. Nothing else would say what is left of a pass, since
// a contact that has been checked may still need checking next week.
type Checked struct {
	WatchedIn, SearchedIn uint64  // passes
	SearchedAt            kt.Size // the head of that search for its tombstone
	ForbiddenIn           uint64  // the last pass that the log did not let see to them
}

// Moved reports whether the device has followed the label's tombstone.
func (c Contact) Moved() bool { return c.Tombstone != chain.Tombstone{} }

// unkept stands for a value whose digest the device did not keep. It differs from every digest.
var unkept = kt.Hash{1}

// verified returns the digest of the last value that the device verified, or zero if it has verified none.
func (c Contact) verified() kt.Hash {
	if c.Value == (kt.Hash{}) && c.Versions > 0 && !c.Moved() {
		return unkept
	}
	return c.Value
}

// Merge adds what a search has shown. It fails if the two give one version different commitments.
func (c Contact) Merge(shown Contact) (_ Contact, err error) {
	switch {
	case shown.Moved():
		c.Value = c.verified()
	case shown.Versions >= max(c.Versions, 1):
		c.Value, c.Copy = shown.Value, shown.Copy
	}
	if shown.Watch != nil && (c.Watch == nil || shown.Versions == 0 || shown.Versions > c.Versions) {
		c.Checked.WatchedIn = 0 // there is more to watch than was checked
	}
	if shown.Watch == nil && shown.Versions > 0 { // a distinguished entry has come since, which must hold what is watched
		c.Checked.WatchedIn = 0
	}
	c.Versions = max(c.Versions, shown.Versions)
	if !c.Moved() {
		c.Tombstone = shown.Tombstone
	}
	c.Seen = cmp.Or(c.Seen, shown.Seen)
	if shown.Watch != nil || c.Ticket == (kt.Ticket{}) { // so an owner's ticket never displaces a search's, which outlasts any later version
		c.Ticket = cmp.Or(shown.Ticket, c.Ticket)
	}
	c.Watch, err = c.Watch.Merge(shown.Watch)
	return c, err
}

// SetContact puts a contact in place, or deletes one that is empty.
func (s *State) SetContact(l *Log, label string, known Contact) {
	if known.Watch == nil {
		known.Checked.WatchedIn = 0
	}
	if known.Watch == nil && !known.Moved() {
		known.Checked.ForbiddenIn, known.Ticket = 0, kt.Ticket{}
	}
	if known == (Contact{}) {
		delete(l.Contacts, label)
	} else {
		put(&l.Contacts, label, known)
	}
	s.touch(kindContact, uint64(l.Index), label)
}

// SeeVersion takes a value that a search for one version has shown in a log. A recovery could take it back, unless the device
// has verified a later one. A value that was kept past a tombstone or a closing has lost its number. If the two
// differ, the device cannot tell which came last, and so keeps a digest that matches neither.
func SeeVersion(s *State, l *Log, label string, shown Contact) {
	var holder *Log // the last log that has a value of the label's, or else the first that is open
	for _, later := range s.Logs[l.Index:] {
		if later.Contacts[label].verified() != (kt.Hash{}) || holder == nil && later.History == Open {
			holder = later
		}
	}
	if holder == nil {
		return
	}
	switch known := holder.Contacts[label]; {
	case holder == l && !known.Moved() && shown.Versions > known.Versions:
		known.Versions, known.Value, known.Copy = shown.Versions, shown.Value, shown.Copy
		s.SetContact(holder, label, known)
	case known.Versions > 0 && !known.Moved(), known.Value == shown.Value:
	default:
		if known.Value != (kt.Hash{}) {
			shown.Value, shown.Copy = unkept, kt.Hash{}
		}
		known.Value, known.Copy = shown.Value, shown.Copy
		s.SetContact(holder, label, known)
	}
}

// ForgetContacts drops all that is known of a closed log's contacts, apart from their values.
func (s *State) ForgetContacts(l *Log) {
	later := s.Logs[l.Index+1:]
	if open := slices.IndexFunc(later, func(l *Log) bool { return l.History == Open }); open >= 0 {
		s.carryValues(l, later[open])
	}
	for label := range l.Contacts {
		s.SetContact(l, label, Contact{})
	}
	l.Contacts = nil
}

// carryValues keeps with a later log the values that the device last verified in one that it is leaving.
// A recovery could yet take any of them back.
func (s *State) carryValues(from, to *Log) {
	for label, known := range from.Contacts {
		if value := known.verified(); value != (kt.Hash{}) && !chain.IsReserved([]byte(label)) && !s.VerifiedAfter(from, label) {
			carried := to.Contacts[label]
			carried.Value, carried.Copy = value, known.Copy
			s.SetContact(to, label, carried)
		}
	}
}

// VerifiedAfter reports whether the device has a value for a label in some log after this one.
func (s *State) VerifiedAfter(l *Log, label string) bool {
	return slices.ContainsFunc(s.Logs[slices.Index(s.Logs, l)+1:], func(later *Log) bool {
		return later.Contacts[label].verified() != kt.Hash{}
	})
}

// DigestOf returns what a contact keeps of a content, which is zero unless it is a value or an erasure.
func DigestOf(c update.Content) kt.Hash {
	if c.Kind != update.Value && c.Kind != update.Erased {
		return kt.Hash{}
	}
	return c.Digest
}

// LastVerified returns the digest of the last value that the device verified of an owned label in its first logs,
// as its owner or by a lookup. If it cannot tell which of two came last, the digest matches neither.
func (s *State) LastVerified(a *Account, logs int) kt.Hash {
	latest := a.Writes.Latest
	owned := DigestOf(latest.Content)
	if latest.Kind == update.Unknown { // it was erased before the ownership read it, but a search may have shown it to the app
		owned = unkept
	}
	for i, l := range slices.Backward(s.Logs[:min(logs+1, len(s.Logs))]) {
		known := l.Contacts[string(a.Label)]
		looked, unread := known.verified(), latest.Versions == 0 && a.Writes.Unseen.Set
		switch {
		case looked == kt.Hash{}, i == logs && known.Versions > 0:
			continue
		case latest.After(update.Place{Log: i, Versions: known.Versions}) && !unread, looked == owned:
			return owned
		case owned == kt.Hash{}, known.Versions > 0 && !known.Moved() && !unread:
			return looked
		default:
			return unkept
		}
	}
	return owned
}
