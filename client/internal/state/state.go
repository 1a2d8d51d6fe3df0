// Package state is what a device stores: its logs, the labels that it owns or has looked up, what it has yet to
// check, and what it has yet to tell the app. It also has the records' formats, and their migrations.
//
// It has no I/O, locks or clock. Every change goes through a method that notes which records storage now lacks.
package state

import (
	"bytes"
	"maps"
	"slices"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// State holds everything that one device has verified.
type State struct {
	Trust    *Trust
	Logs     []*Log              // the chain as far as it is known; during a call it only grows
	Accounts map[string]*Account // by label
	Notices  []Notice            // oldest first
	Reverted Reverted            // an index of those
	Recovery Recovery
	// Unowned has, by label, the notes that [GuardUnsent] reads. Only their attempts mean anything.
	Unowned map[string]*Account
	// Distrusted has the labels that a recovery may have taken back, and that the user has not checked.
	Distrusted map[string]Distrust
	// Addresses is the signed list of addresses. It can be fetched again, so an export leaves it out.
	Addresses []byte

	lastNotice uint64
	unsaved    map[string]struct{} // keys of the records that storage lacks; nil if there is no storage
}

// New returns the state of a new device. Only a stored one notes its changes.
func New(trust *Trust, stored bool) State {
	s := State{Trust: trust, Logs: []*Log{{Identity: trust.First}}}
	if stored {
		s.unsaved = map[string]struct{}{}
	}
	return s
}

// Clone returns a state that is not stored, and that shares nothing with s that either changes.
func (s *State) Clone() State {
	clone := State{
		Trust: s.Trust, Accounts: maps.Clone(s.Accounts), Notices: slices.Clone(s.Notices), Recovery: s.Recovery, lastNotice: s.lastNotice,
	}
	clone.Reverted, clone.Distrusted, clone.Unowned = revertedIn(s.Notices), maps.Clone(s.Distrusted), maps.Clone(s.Unowned)
	clone.Recovery.Heads, clone.Recovery.Marks = slices.Clone(s.Recovery.Heads), maps.Clone(s.Recovery.Marks)
	for _, log := range s.Logs {
		copied := *log
		copied.Contacts, copied.Cache.recent = maps.Clone(log.Contacts), nil
		clone.Logs = append(clone.Logs, &copied)
	}
	return clone
}

// Find returns the log with this name, or nil.
func (s *State) Find(id kt.Hash) *Log {
	if i := slices.IndexFunc(s.Logs, func(l *Log) bool { return l.ID == id }); i >= 0 {
		return s.Logs[i]
	}
	return nil
}

// put stores into a map that is made on first use, since many clients never need it.
func put[V any](m *map[string]V, key string, value V) {
	if *m == nil {
		*m = map[string]V{}
	}
	(*m)[key] = value
}

// Notice is something that the app is told of until it acknowledges it. client.Change describes the fields.
type Notice struct {
	Serial   uint64
	Log      Name
	Label    []byte
	Version  kt.Version
	Value    []byte
	Erased   bool
	Withheld bool
	Lie      Lie
	Caveat   Caveat
	Evidence []byte
	Detail   string // of an alarm; it may be empty
}

// OfLog reports whether the notice is an alarm about a whole log, and about no user's label.
func (n *Notice) OfLog() bool {
	return n.Lie == LieFork || n.Lie == LieFinalHead || n.Lie == LieSuccessor || n.Lie != "" && (len(n.Label) == 0 || chain.IsReserved(n.Label))
}

// Lie names a way in which a log can misbehave.
type Lie string

// The lies. Their text is stored.
const (
	LieProof          Lie = "an answer that does not verify"
	LieFork           Lie = "two heads that are not consistent"
	LieHiddenVersion  Lie = "a version kept from its owner"
	LieRewritten      Lie = "a version that changed or vanished"
	LieCopy           Lie = "a copy that is not the old value"
	LieNoTombstone    Lie = "a value left without a tombstone in a sealed log"
	LieAfterTombstone Lie = "a version after a tombstone"
	LieSuccessor      Lie = "no single successor"
	LieFinalHead      Lie = "no single final head"
	LieMalformed      Lie = "a malformed value or record"
	LieUnpublished    Lie = "an expected value that was not written in time"
)

// Caveat names something that a device has had to take on the operator's word.
type Caveat string

// The caveats, which package client explains. Their text is stored.
const (
	CaveatSeal      Caveat = "the move to the next log is unconfirmed"
	CaveatReceipt   Caveat = "the log is gone without a retirement receipt"
	CaveatOrder     Caveat = "the log runs on although the next one is sealed"
	CaveatSkipped   Caveat = "the app left the log before this device had checked it"
	CaveatUnread    Caveat = "versions that this device did not write can no longer be read"
	CaveatOverdue   Caveat = "an expected value is overdue, unless it is in a version that was withheld"
	CaveatFlooded   Caveat = "a label has had more changes than a report can hold, so only the latest are listed"
	CaveatRecovered Caveat = "the directory was recovered into this log"
	CaveatStolen    Caveat = "the directory was recovered into this log, because a signing key was stolen"
	CaveatLost      Caveat = "entries that this device had seen were lost"
	CaveatUnproven  Caveat = "entries that this device had seen may have been lost"
	CaveatRefilled  Caveat = "the log was lost whole, so any key may be one that was replaced in it"
	CaveatReverted  Caveat = "the recovered value is not the last one that this device verified"
)

// Notify adds a notice, and gives it its serial.
func (s *State) Notify(n Notice) {
	s.lastNotice++
	n.Serial, n.Label = s.lastNotice, bytes.Clone(n.Label) // which may be the app's
	s.Notices = append(s.Notices, n)
	s.Reverted.add(n)
	s.touch(kindNotice, n.Serial, "")
	s.touch(kindFormat, 0, serialLabel)
}

// Acknowledge drops the notices up to a serial, and ends the marks that waited only for those.
func (s *State) Acknowledge(through uint64) {
	if len(s.Notices) == 0 || s.Notices[0].Serial > through {
		return
	}
	s.Notices = slices.DeleteFunc(s.Notices, func(n Notice) bool {
		if n.Serial <= through {
			s.touch(kindNotice, n.Serial, "")
		}
		return n.Serial <= through
	})
	told := s.Reverted
	s.Reverted = revertedIn(s.Notices)
	for label := range told.values {
		if m, marked := s.Recovery.Marks[label]; marked {
			setMark(s, label, m)
		}
	}
}

// RetractErasure drops the report that a version is erased or withheld, once the device has read that version.
func RetractErasure(s *State, log kt.Hash, label []byte, version kt.Version) {
	retract(s, func(n Notice) bool {
		return (n.Erased || n.Withheld) && n.Lie == "" && n.Caveat == "" && n.Log.ID == log && n.Version == version && bytes.Equal(n.Label, label)
	})
}

// RetractUnproven drops each CaveatUnproven about a log whose heads have all been proven since.
func RetractUnproven(s *State) {
	retract(s, func(n Notice) bool {
		return n.Caveat == CaveatUnproven && !slices.ContainsFunc(s.Recovery.Heads, func(left LeftHead) bool { return left.End.Log == n.Log.ID })
	})
}

func retract(s *State, isWrong func(Notice) bool) {
	s.Notices = slices.DeleteFunc(s.Notices, func(n Notice) bool {
		wrong := isWrong(n)
		if wrong {
			s.touch(kindNotice, n.Serial, "")
		}
		return wrong
	})
}

// SetAddresses takes the latest list of addresses.
func (s *State) SetAddresses(file []byte) {
	if !bytes.Equal(file, s.Addresses) {
		s.Addresses = file
		s.touch(kindAddresses, 0, "")
	}
}
