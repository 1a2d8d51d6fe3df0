package state

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// mostSound bounds the values that a Distrust exempts. It keeps the latest.
const mostSound = 32

// Distrust says that a label has had a value with a CaveatReverted, and that nobody has checked the label since. Any later value
// may be an edit that keeps a revoked key, so each is flagged. A [Mark] ends with its caveats, which every app acknowledges as
// a matter of routine. A Distrust ends only when the user has checked an answer, or the label is seen to have a sound value.
type Distrust struct {
	// Sound has the digests of the last value that the device verified before the loss, and of those that it has chosen since.
	// Replace it to change it.
	Sound []kt.Hash
}

// Code implements wire.Message.
func (d *Distrust) Code(c *wire.Codec) { codeHashes(c, &d.Sound) }

func digestOfValue(value []byte) kt.Hash {
	return sha256.Sum256(chain.Value{Kind: chain.KindUser, Bytes: value}.Encode())
}

// distrust takes a CaveatReverted. A label that is distrusted already gains no sound value from its mark, since the last
// value that a later notice marks may be one that the device has only seen flagged.
func distrust(s *State, n Notice) {
	d, already := s.Distrusted[string(n.Label)]
	if m := s.Recovery.Marks[string(n.Label)]; !already {
		if d.Sound = m.Trusted; m.Uncompared() {
			d.Sound = append(slices.Clip(d.Sound), m.Last)
		}
	}
	setDistrust(s, n.Label, d.without(digestOfValue(n.Value)))
}

func (d Distrust) without(digest kt.Hash) Distrust {
	return Distrust{slices.DeleteFunc(slices.Clone(d.Sound), func(sound kt.Hash) bool { return sound == digest })}
}

func setDistrust(s *State, label []byte, d Distrust) {
	put(&s.Distrusted, string(label), d)
	s.touch(kindDistrusted, 0, string(label))
}

func endDistrust(s *State, label []byte) {
	if _, distrusted := s.Distrusted[string(label)]; distrusted {
		delete(s.Distrusted, string(label))
		s.touch(kindDistrusted, 0, string(label))
	}
}

// Distrusts reports whether a label is distrusted, and a value's digest is none of its sound ones. An absence has a zero digest.
func Distrusts(s *State, label []byte, digest kt.Hash) bool {
	d, distrusted := s.Distrusted[string(label)]
	return distrusted && !slices.Contains(d.Sound, digest)
}

// choose takes the digest of a value that the app is having written, which is sound if the label is distrusted.
func choose(s *State, label []byte, digest kt.Hash) {
	if Distrusts(s, label, digest) {
		sound := s.Distrusted[string(label)].Sound
		setDistrust(s, label, Distrust{append(slices.Clip(sound[max(len(sound)+1-mostSound, 0):]), digest)})
	}
}

// SeeCurrent takes the digest of a label's current value, and ends the label's distrust if that value is sound.
// A value that the directory lists as replaced is not sound, and does not become so by being written again.
func SeeCurrent(s *State, label []byte, digest kt.Hash, listed bool) {
	switch d := s.Distrusted[string(label)]; {
	case !slices.Contains(d.Sound, digest):
	case listed:
		setDistrust(s, label, d.without(digest))
	default:
		endDistrust(s, label)
	}
}

// DoubtSound takes every sound value from the distrusted labels, as the device follows a notice. Each may have been revoked
// since it was sound, and be what this recovery has brought back.
func DoubtSound(s *State) {
	for label := range s.Distrusted {
		setDistrust(s, []byte(label), Distrust{})
	}
}

// CheckID names the check of a flagged value that a lookup asks of the user. It changes with each recovery, which may have
// lost the value that the user was checking.
func CheckID(s *State, digest kt.Hash) kt.Hash {
	return sha256.Sum256(binary.BigEndian.AppendUint64(digest[:], s.Recovery.Number()))
}

// Check ends a label's distrust, if id is the [CheckID] of a value's digest.
func Check(s *State, label []byte, digest, id kt.Hash) {
	if id == CheckID(s, digest) {
		if s.Recovery.Marks[string(label)].Uncompared() { // an owner that has yet to read the copy will distrust the label again
			trustChosen(s, label, digest)
		}
		endDistrust(s, label)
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
				choose(s, []byte(label), digest)
			}
		}
		if a := s.Accounts[label]; a != nil && a.Writes.Own.Log >= 0 && a.Writes.Own.Versions > 1 { // the device has saved over the copy
			endDistrust(s, a.Label)
		}
	}
}
