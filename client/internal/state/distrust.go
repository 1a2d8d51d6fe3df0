package state

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// mostDigests bounds each list of a Distrust, which keeps the latest.
const mostDigests = 32

// Distrust says that a label has had a value with a CaveatReverted. Any later value may be an edit that keeps a revoked key,
// so each is flagged. A [Mark] ends with its caveats, which every app acknowledges as a matter of routine. A Distrust is lifted only
// when the user has checked an answer, or the label is seen to have a sound value. Replace a list to change it.
type Distrust struct {
	// Sound has the digests of the last value that the device verified before the loss, and of those that it has chosen since.
	Sound []kt.Hash
	// Expected has those that only Expect has made sound, and that Unexpect can therefore take back.
	Expected []kt.Hash
	// Revived has those of the values that recoveries brought back. They stay flagged once the distrust is lifted, unless they are sound.
	Revived []kt.Hash
	// LiftedBy is the sound digest or the [CheckID] that has lifted the distrust, or zero.
	LiftedBy kt.Hash
}

// Code implements wire.Message.
func (d *Distrust) Code(c *wire.Codec) {
	if codeHashes(c, &d.Sound); !ends(c) {
		codeHashes(c, &d.Expected)
		codeHashes(c, &d.Revived)
		c.Fixed(d.LiftedBy[:])
	}
}

func (d Distrust) lifted() bool { return d.LiftedBy != kt.Hash{} }

func digestOfValue(value []byte) kt.Hash {
	return sha256.Sum256(chain.Value{Kind: chain.KindUser, Bytes: value}.Encode())
}

func without(digests []kt.Hash, digest kt.Hash) []kt.Hash {
	return slices.DeleteFunc(slices.Clone(digests), func(other kt.Hash) bool { return other == digest })
}

func with(digests []kt.Hash, digest kt.Hash) []kt.Hash {
	digests = append(without(digests, digest), digest)
	return digests[max(len(digests)-mostDigests, 0):]
}

// distrust takes a CaveatReverted. A label that is distrusted already gains no sound value from its mark, since the last
// value that a later notice marks may be one that the device has only seen flagged.
func distrust(s *State, n Notice) {
	d, already := s.Distrusted[string(n.Label)]
	m, digest := s.Recovery.Marks[string(n.Label)], digestOfValue(n.Value)
	if !already || d.lifted() {
		if d.Sound = m.Trusted; m.Uncompared() {
			d.Sound = append(slices.Clip(d.Sound), m.Last)
		}
	}
	if len(n.Value) > 0 && (n.Version == 0 || m.Uncompared()) { // the copy, or the first value that the device meets in its place
		d.Revived = with(d.Revived, digest)
	}
	d.Sound, d.LiftedBy = without(d.Sound, digest), kt.Hash{}
	setDistrust(s, n.Label, d)
}

// setDistrust puts a distrust in place, or deletes one that nothing can bring back.
func setDistrust(s *State, label []byte, d Distrust) {
	if d.lifted() && len(d.Revived) == 0 && !slices.Contains(d.Expected, d.LiftedBy) {
		delete(s.Distrusted, string(label))
	} else {
		put(&s.Distrusted, string(label), d)
	}
	s.touch(kindDistrusted, 0, string(label))
}

// lift lifts a label's distrust, if it has any. A value that the user or the device has vouched for is no longer a revived one.
func lift(s *State, label []byte, by, vouched kt.Hash) {
	if d, distrusted := s.Distrusted[string(label)]; distrusted {
		d.LiftedBy, d.Revived, d.Expected = by, without(d.Revived, vouched), without(d.Expected, vouched)
		setDistrust(s, label, d)
	}
}

// Distrusts reports whether a label's distrust flags a value, given its digest. An absence has a zero digest.
func Distrusts(s *State, label []byte, digest kt.Hash) bool {
	d, distrusted := s.Distrusted[string(label)]
	return distrusted && !slices.Contains(d.Sound, digest) && (!d.lifted() || slices.Contains(d.Revived, digest))
}

// choose takes the digest of a value that the app is having written, by the account service if it is expected. That value is sound.
func choose(s *State, label []byte, digest kt.Hash, expected bool) {
	d := s.Distrusted[string(label)]
	// Unexpect may yet undo what has lifted the distrust, and this value must be sound then too.
	doubted := Distrusts(s, label, digest) || slices.Contains(d.Expected, d.LiftedBy) && !slices.Contains(d.Sound, digest)
	switch {
	case doubted && expected:
		d.Sound, d.Expected = with(d.Sound, digest), with(d.Expected, digest)
	case doubted, !expected && slices.Contains(d.Expected, digest):
		d.Sound, d.Expected = with(d.Sound, digest), without(d.Expected, digest)
	default:
		return
	}
	setDistrust(s, label, d)
}

// unchoose takes back a value that only Expect has made sound. If seeing that value has lifted the distrust, that is undone too.
func unchoose(s *State, label []byte, digest kt.Hash) {
	if d := s.Distrusted[string(label)]; slices.Contains(d.Expected, digest) {
		if d.Sound, d.Expected = without(d.Sound, digest), without(d.Expected, digest); d.LiftedBy == digest {
			d.LiftedBy = kt.Hash{}
		}
		setDistrust(s, label, d)
	}
}

// SeeCurrent takes the digest of a label's current value. A sound one lifts the label's distrust, and a revived one brings it back.
// A value that the directory lists as replaced is not sound, and does not become so by being written again.
func SeeCurrent(s *State, label []byte, digest kt.Hash, listed bool) {
	d := s.Distrusted[string(label)]
	switch sound := slices.Contains(d.Sound, digest); {
	case d.lifted() && Distrusts(s, label, digest):
		d.LiftedBy = kt.Hash{}
		setDistrust(s, label, d)
	case !sound:
	case listed:
		d.Sound = without(d.Sound, digest)
		setDistrust(s, label, d)
	case slices.Contains(d.Expected, digest):
		if !d.lifted() {
			lift(s, label, digest, kt.Hash{})
		}
	case d.LiftedBy != digest:
		lift(s, label, digest, digest)
	}
}

// DoubtSound takes every sound value from the distrusted labels, as the device follows a notice. Each may have been revoked
// since it was sound, and be what this recovery has brought back.
func DoubtSound(s *State) {
	for label, d := range s.Distrusted {
		d.Sound = nil
		setDistrust(s, []byte(label), d)
	}
}

// CheckID names the check of a flagged value that a lookup asks of the user. It changes with each recovery, which may have
// lost the value that the user was checking.
func CheckID(s *State, digest kt.Hash) kt.Hash {
	return sha256.Sum256(binary.BigEndian.AppendUint64(digest[:], s.Recovery.Number()))
}

// Check lifts a label's distrust, if id is the [CheckID] of a value's digest.
func Check(s *State, label []byte, digest, id kt.Hash) {
	if id == CheckID(s, digest) {
		if s.Recovery.Marks[string(label)].Uncompared() { // an owner that has yet to read the copy will distrust the label again
			trustInMark(s, label, digest)
		}
		lift(s, label, id, digest)
	}
}

// inferDistrust fills in a state whose format distrusted no more than the bytes of a recovery's copy. Each of those records
// has become a Distrust. hadRecords says that the format kept them, so that a copy with none has been checked.
func inferDistrust(s *State, hadRecords bool) {
	for _, n := range s.Notices {
		checked := hadRecords && n.Version == 0 && len(n.Value) > 0
		if _, marked := s.Recovery.Marks[string(n.Label)]; n.Caveat == CaveatReverted && !checked && (marked || len(n.Value) > 0) {
			distrust(s, n)
		}
	}
	for label := range s.Distrusted {
		for _, digest := range s.Recovery.Marks[label].Trusted {
			if !s.Reverted.hasDigest(label, digest) {
				choose(s, []byte(label), digest, false)
			}
		}
		if a := s.Accounts[label]; a != nil && a.Writes.Own.Log >= 0 && a.Writes.Own.Versions > 1 { // the device has saved over the copy
			lift(s, a.Label, unkept, a.Writes.Latest.Digest)
		}
	}
}
