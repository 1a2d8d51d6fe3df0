package state

import (
	"bytes"
	"slices"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// A proof covers a version's commitment and not its bytes, so anything on the way can show an owner a version without its value.
// The device calls such a version erased only once it has verified a later mark of erasure. Until then the version is withheld.

// mostWithheld bounds the withheld versions of one label that a device asks for again. It keeps the latest.
const mostWithheld = 64

// VersionID names a version of a label. It has the log's ID, since a recovery changes the logs' indexes.
type VersionID struct {
	Log     kt.Hash
	Version kt.Version
}

// Withheld is a version that the owner has been told of without its value.
type Withheld struct {
	VersionID
	Commitment kt.Hash
}

// Erasures is what an owner knows of the values that it was not shown.
type Erasures struct {
	Mark     VersionID  // the latest mark of erasure that the device has verified, or zero
	Withheld []Withheld // the versions that no mark follows, in the order in which they were met
}

// Withhold notes a version whose value is to be asked for again.
func (e *Erasures) Withhold(w Withheld) {
	if !slices.Contains(e.Withheld, w) {
		e.Withheld = append(slices.Clip(e.Withheld[max(len(e.Withheld)+1-mostWithheld, 0):]), w)
	}
}

// precedes reports whether one version of a label is earlier than another. It is false if either log has left the chain.
func precedes(s *State, a, b VersionID) bool {
	first, second := s.Find(a.Log), s.Find(b.Log)
	return first != nil && second != nil && (first.Index < second.Index || first == second && a.Version < b.Version)
}

// SettleErasures takes some marks that have just been verified, for an account that is being edited.
// Each withheld version that the latest mark follows is erased from then on, also in the notices that the app has yet to acknowledge.
func SettleErasures(s *State, a *Account, marks ...VersionID) {
	e := &a.Erasures
	for _, mark := range marks {
		if !precedes(s, mark, e.Mark) {
			e.Mark = mark
		}
	}
	if e.Mark == (VersionID{}) {
		return
	}
	e.Withheld = slices.DeleteFunc(slices.Clone(e.Withheld), func(w Withheld) bool { return precedes(s, w.VersionID, e.Mark) })
	for i := range s.Notices {
		if n := &s.Notices[i]; n.Withheld && bytes.Equal(n.Label, a.Label) && precedes(s, VersionID{n.Log.ID, n.Version}, e.Mark) {
			n.Withheld, n.Erased = false, true
			s.touch(kindNotice, n.Serial, "")
		}
	}
}

// Reveal takes the verified content of a withheld version, and tells the app of that version again.
// The notice is a new one, since the app may be about to acknowledge the first.
func Reveal(s *State, w Withheld, n Notice) {
	a := s.Accounts[string(n.Label)]
	if a == nil || !slices.Contains(a.Erasures.Withheld, w) { // another call has settled it
		return
	}
	a = a.Clone()
	a.Erasures.Withheld = slices.DeleteFunc(slices.Clone(a.Erasures.Withheld), func(other Withheld) bool { return other == w })
	RetractErasure(s, w.Log, n.Label, w.Version)
	if s.Notify(n); n.Erased {
		SettleErasures(s, a, w.VersionID)
	}
	s.SetAccount(a)
}

func (e *Erasures) isZero() bool { return e.Mark == VersionID{} && len(e.Withheld) == 0 }

func (e *Erasures) code(c *wire.Codec) {
	e.Mark.code(c)
	wire.Slice(c, &e.Withheld, func(w *Withheld, c *wire.Codec) {
		w.code(c)
		c.Fixed(w.Commitment[:])
	})
}

func (v *VersionID) code(c *wire.Codec) {
	c.Fixed(v.Log[:])
	wire.Uint(c, &v.Version)
}
