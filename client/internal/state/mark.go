package state

import (
	"bytes"
	"slices"

	"keyferry.example/keyferry/kt"
)

// Mark says that a recovery may have taken a label back. It is made in the save that adopts the notice, and ends once
// the label has been compared and none of its CaveatReverted is unacknowledged. A comparison that finds a loss stores
// that caveat in the same save. So only a proof or the app's acknowledgement ends a mark, and never another call.
type Mark struct {
	// Last is the digest of the last value that the device verified, until the recovered label is compared with it.
	Last kt.Hash
	// Trusted has the digests of the values that cannot be edits of a revived one: Last, once it is compared, and those
	// that the device has sent since the notice. Replace it to change it.
	Trusted []kt.Hash
	// Met says that Last was the latest version that the device's updates knew. They can then tell by themselves whether
	// the copy is older, or is a value that they sent to follow it.
	Met bool
	// Copy is the [CopyPrint] of Last, if a lookup verified that value.
	Copy kt.Hash
}

// Uncompared reports whether the device has yet to compare the recovered label with Last.
func (m Mark) Uncompared() bool { return m.Last != kt.Hash{} }

// Suspects reports whether a label is marked, and a value's digest is none that the mark trusts. An absence has a zero digest.
func (r *Recovery) Suspects(label []byte, digest kt.Hash) bool {
	m, marked := r.Marks[string(label)]
	return marked && (digest == kt.Hash{} || digest != m.Last && !slices.Contains(m.Trusted, digest))
}

// Mark marks a label, given the digest of its last verified value. It does nothing for a zero digest. No copy can clear
// the mark if an earlier notice has left the label uncompared with another value, or if that notice's mark suspects this one.
func (s *State) Mark(label string, last kt.Hash, met bool) {
	if last == (kt.Hash{}) {
		return
	}
	if earlier := s.Recovery.Marks[label]; earlier.Uncompared() && earlier.Last != last || s.Recovery.Suspects([]byte(label), last) {
		last, met = unkept, false
	}
	setMark(s, label, Mark{Last: last, Met: met, Copy: printOf(last, s.Logs[0].Contacts[label], s.Accounts[label])})
}

// Compared ends the duty to compare a label. The caller must first have raised the caveat, if there was a loss.
func (s *State) Compared(label string) {
	if m := s.Recovery.Marks[label]; m.Uncompared() {
		setMark(s, label, Mark{Trusted: append(slices.Clip(m.Trusted), m.Last), Met: m.Met})
	}
}

// TrustSent notes a value that the device is about to send for a label, if that is marked or distrusted.
func (s *State) TrustSent(label, value []byte) {
	digest := digestOfValue(value)
	choose(s, label, digest, false)
	trustInMark(s, label, digest)
}

// TrustExpected is TrustSent for the digest of a value that the account service is to write. Expect makes no request, so it cannot
// compare the label first. Until the device has done that, the value may be the revived one, and is not trusted.
func TrustExpected(s *State, label []byte, digest kt.Hash) {
	if !s.Recovery.Marks[string(label)].Uncompared() {
		choose(s, label, digest, true)
		trustInMark(s, label, digest)
	}
}

// withdrawExpected undoes TrustExpected, for a value that will not be written after all. Its expectation may have ended
// already, if the label had that value before.
func withdrawExpected(s *State, label []byte, digest kt.Hash, awaited bool) {
	if m, marked := s.Recovery.Marks[string(label)]; marked && (awaited || slices.Contains(s.Distrusted[string(label)].Expected, digest)) {
		m.Trusted = without(m.Trusted, digest)
		setMark(s, string(label), m)
	}
	unchoose(s, label, digest)
}

func trustInMark(s *State, label []byte, digest kt.Hash) {
	if m := s.Recovery.Marks[string(label)]; s.Recovery.Suspects(label, digest) {
		setMark(s, string(label), Mark{m.Last, append(slices.Clip(m.Trusted), digest), m.Met, m.Copy})
	}
}

// setMark puts a mark in place, or deletes one that has ended.
func setMark(s *State, label string, m Mark) {
	if m.Uncompared() || len(s.Reverted.values[label]) > 0 {
		put(&s.Recovery.Marks, label, m)
	} else {
		delete(s.Recovery.Marks, label)
	}
	s.touch(kindMark, 0, label)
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

// Has reports whether a label's value is among them.
func (r *Reverted) Has(label, value []byte) bool {
	return slices.ContainsFunc(r.values[string(label)], func(told revived) bool { return bytes.Equal(told.value, value) })
}

func (r *Reverted) hasDigest(label string, digest kt.Hash) bool {
	return slices.ContainsFunc(r.values[label], func(told revived) bool { return digestOfValue(told.value) == digest })
}

// TellReverted raises a CaveatReverted for a version and distrusts its label, unless its value has had one since the last notice.
// One from before does not count, since the app may be about to acknowledge it, and that must not end the new mark.
func TellReverted(s *State, n Notice) {
	since := func(told revived) bool { return bytes.Equal(told.value, n.Value) && s.Find(told.log) != nil }
	if !slices.ContainsFunc(s.Reverted.values[string(n.Label)], since) {
		n.Lie, n.Caveat = "", CaveatReverted
		s.Notify(n)
		distrust(s, n)
	}
}

// TellOwner is Notify for what an ownership has read. What it first finds in place of a marked label's last value is a
// loss. The operator has admitted to that, so it is no alarm.
func (s *State) TellOwner(a *Account, n Notice) {
	m := s.Recovery.Marks[string(n.Label)]
	if !m.Uncompared() || n.Version > 0 || n.Lie != "" && n.Lie != LieCopy || !s.unreadBefore(a, n.Log.Index) {
		s.Notify(n)
		return
	}
	if n.Lie != "" || n.Erased || m.Last != digestOfValue(n.Value) {
		TellReverted(s, n)
	} else { // a lookup has shown the device that value, so it is another device's change
		s.Notify(n)
	}
	s.Compared(string(n.Label))
}
