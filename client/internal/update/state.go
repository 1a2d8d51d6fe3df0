package update

import (
	"slices"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// mostSent bounds the unanswered values that a device can still recognise as its own.
const mostSent = 16

// State is all that a device stores about its updates to a label. A copy shares nothing that either changes.
type State struct {
	// Latest is the latest version that the device knows of, and its log is the one to ask. Once the label has
	// left a log, it has no versions in the next, and keeps the content and the ID that the copy should have.
	Latest Version
	// Arrival is the tombstone that led to that log. It is zero if the log before ended without one.
	Arrival chain.Tombstone
	// Unseen is set until the device has seen how that log begins, if it could not read the one before to its
	// end. It is the last place that it did read.
	Unseen kt.Optional[Place]

	// Sent is the intent: the digest of each value that may have reached the log for the slot after Latest.
	Sent []kt.Hash
	// Landed is the last of those to turn up in its slot, until its attempt ends.
	Landed Version
	// Attempts outlast their slots.
	Attempts Attempts

	// Own is the latest version that this device wrote.
	Own Place
	// Foreign is the latest version that is neither this device's nor a copy, apart from those in Seams. With no
	// versions, it stands for one that was lost before that log began.
	Foreign Place
	Seams   []Seam

	// Joined is the latest version when the device first saw the label. Those up to it are not news.
	Joined kt.Optional[Place]
	// Duties has, in order, the versions that updates have relied on and that monitoring has yet to meet.
	Duties []Duty
	// Forgotten names the logs before log 0, in order.
	Forgotten []kt.Hash
}

// Seam is the beginning of a log, which is version 0 or an absence. The device cannot tell whether it is a copy of
// some version after Since, which the app may have read. To such a base it is a conflict unless its value is the same.
// Since is nowhere if the log does not begin with the last write that the device knew, or with one that it sent.
type Seam struct {
	Version
	Since Place
}

// Duty is a version that monitoring must meet in its place.
type Duty struct {
	Version
	Author     Author
	Commitment kt.Hash
	// Size is the size of a head that held the version. It is zero for a value that was sent with no answer.
	Size kt.Size
}

// New returns the state of a device that has yet to see the label, and will first ask the given log.
func New(log int) State {
	return State{Latest: Version{Place: Place{Log: log}}, Own: nowhere, Foreign: nowhere}
}

// Skip returns the state of a new device whose first sight is of a sealed log, in which it has nothing to rely on.
func (s *State) Skip(last Sight) State {
	next := New(last.Log + 1)
	next.Arrival = last.Tombstone
	TakeCalls(&next, s)
	return next
}

// TakeCalls gives a new state the attempts of the one that it replaces, and the forgotten logs by which calls number places.
func TakeCalls(s, from *State) { s.Attempts, s.Forgotten = from.Attempts, from.Forgotten }

// Equal reports whether two states are the same.
func (s *State) Equal(other *State) bool {
	return s.Latest == other.Latest && s.Arrival == other.Arrival && s.Landed == other.Landed && s.Own == other.Own &&
		s.Foreign == other.Foreign && s.Unseen == other.Unseen && slices.Equal(s.Seams, other.Seams) && s.Joined == other.Joined &&
		slices.Equal(s.Sent, other.Sent) && slices.Equal(s.Attempts, other.Attempts) &&
		slices.Equal(s.Duties, other.Duties) && slices.Equal(s.Forgotten, other.Forgotten)
}

// Join notes a new device's first sight of the current version.
func (s *State) Join(at Place) {
	if !s.Joined.Set {
		s.Joined = kt.Some(at)
	}
}

// Idle reports whether the state holds nothing but a first sight.
func (s *State) Idle() bool {
	return !s.Joined.Set || len(s.Sent) == 0 && s.Latest.Place == s.Joined.Value
}

// Lose notes another device's version that the updates never met, in the logs that a recovery has ended before this one.
func (s *State) Lose(log int) { s.Foreign = later(s.Foreign, Place{Log: log}) }

// overwritten reports whether another device has written since a version.
func (s *State) overwritten(since Version) bool {
	return s.Foreign.After(since.Place) || slices.ContainsFunc(s.Seams, func(seam Seam) bool {
		unread := seam.Since == nowhere || since.After(seam.Since) && since.Log < seam.Log
		copied := seam.Same(since.Content) && seam.mayBe(since.Content, since.Write)
		return unread && seam.After(since.Place) && !copied
	})
}

// Author is who wrote a version.
type Author uint8

// The authors. Their numbers are stored.
const (
	Another Author = iota
	ThisDevice
	Mover // of a copy
)

// advance takes a later version of the log to ask. Any that it skips are another device's, so the
// caller must not skip the slot while a value may be in it.
func (s *State) advance(v Version) (by Author) {
	sent := v.Kind == Value && slices.Contains(s.Sent, v.Digest) && v.mayBe(v.Content, s.Attempts.of(v.Content).Value.Write)
	kept := v.Versions == 1 && v.Same(s.Latest.Content) && v.Write == s.Latest.Write && v.Write != WriteID{}
	if kept && s.Unseen.Value.Log >= 0 {
		// A move copies the last write, so the device has missed nothing. A recovery may have lost later ones.
		s.Unseen = kt.Optional[Place]{}
	}
	switch {
	case v.Place == s.Latest.Next() && sent:
		by, s.Landed, s.Own = ThisDevice, v, v.Place
	case v.Versions > 1:
		s.Foreign = v.Place
	case s.Unseen.Set && !kept && v.Kind != Absent: // even the same bytes may have been written again
		s.Unseen = kt.Some(nowhere)
	case v.Same(s.Latest.Content):
		by = Mover
	default:
		s.Unseen = kt.Some(nowhere) // so it follows no version that the device knows
	}
	traced := s.Unseen.Value.Log >= 0 && s.Attempts.of(v.Content).Value.Write == v.Write // through a move, by its ID
	switch {
	case by == ThisDevice: // a value that arrives late overtakes no call that began after its last offer
		hidden := s.Unseen.Set && !traced // the slot may have held any other, and this one been put back over it
		s.Attempts = s.Attempts.overtake(func(a Attempt) bool { return a.Digest != v.Digest && (a.Outbid || hidden) })
	case by == Another, s.Unseen.Set: // what looks like a copy may have been put back over the value
		s.Attempts = s.Attempts.overtake(anyAttempt)
	}
	if s.Unseen.Set && v.Versions <= 1 {
		s.Seams = append(slices.Clip(s.Seams), Seam{v, s.Unseen.Value})
	}
	s.fill(v)
	s.Latest, s.Unseen = v, kt.Optional[Place]{}
	return by
}

// lacks reports whether a version of the log to ask is news to the state. An absence is, where a copy could have been.
func (s *State) lacks(v Version) bool {
	expected := s.Latest.Kind == Absent && !s.Unseen.Set
	return v.Log == s.Latest.Log && (v.After(s.Latest.Place) || v.Kind == Absent && v.Place == s.Latest.Place && !expected)
}

// leave follows the label out of a log in which the device has seen its last version.
func (s *State) leave(tombstone chain.Tombstone) {
	s.fill(Version{Content: Content{Kind: Tombstone}})
	s.Latest.Place, s.Arrival = Place{Log: s.Latest.Log + 1}, tombstone
}

// Pass takes the label past a log that can no longer be asked. The slot cannot be seen, so version 0 of
// the next live log decides, and may be any of the values sent.
func (s *State) Pass(log int) {
	if s.Latest.Log > log {
		return
	}
	if !s.Unseen.Set {
		s.Unseen = kt.Some(s.Latest.Place)
	}
	s.oweSent() // that log may come back
	s.Latest.Place, s.Arrival = Place{Log: log + 1}, chain.Tombstone{}
}

// Forget drops the first logs, whose names are given, and numbers the rest from zero.
func (s *State) Forget(logs []kt.Hash) {
	s.Pass(len(logs) - 1)
	if s.Latest.Log == len(logs) {
		s.Arrival = chain.Tombstone{} // nothing says any more by when the copy was due
	}
	s.Forgotten, s.Seams = slices.Concat(s.Forgotten, logs), slices.Clone(s.Seams)
	s.Duties = slices.DeleteFunc(slices.Clone(s.Duties), func(d Duty) bool { return d.Log < len(logs) })
	places := []*Place{&s.Latest.Place, &s.Landed.Place, &s.Own, &s.Foreign, &s.Unseen.Value, &s.Joined.Value}
	for i := range s.Seams {
		places = append(places, &s.Seams[i].Place, &s.Seams[i].Since)
	}
	s.Attempts = slices.Clone(s.Attempts)
	for i := range s.Attempts {
		places = append(places, &s.Attempts[i].Slot, &s.Attempts[i].Replaced)
	}
	for i := range s.Duties {
		places = append(places, &s.Duties[i].Place)
	}
	for _, p := range places {
		p.forget(len(logs))
	}
}

// Recall returns the number of a forgotten log. One that the device never knew comes before all others.
func (s *State) Recall(log kt.Hash) int {
	if i := slices.Index(s.Forgotten, log); i >= 0 {
		return i - len(s.Forgotten)
	}
	return nowhere.Log + 1
}
