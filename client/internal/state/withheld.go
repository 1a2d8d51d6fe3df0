package state

import (
	"bytes"
	"slices"

	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// A proof covers a version's commitment and not its bytes, so anything on the way can show an owner a version without its value.
// The device calls such a version erased only once it has verified a later mark of erasure. Until then the version is withheld,
// and each check that needs its value waits as a [Suspense].

// mostWithheld bounds the withheld versions of one label that a device asks for again. It keeps the latest, and those of copies.
const mostWithheld = 64

// VersionID names a version of a label. It has the log's ID, since a recovery changes the logs' indexes.
type VersionID struct {
	Log     kt.Hash
	Version kt.Version
}

// Withheld is a version that the owner has met without its value.
type Withheld struct {
	VersionID
	Commitment kt.Hash
}

// Erasures is what an owner knows of the values that it was not shown. Copies share its slices, so they are never changed in place.
type Erasures struct {
	Mark     VersionID  // the latest mark of erasure that the device has verified, or zero
	Withheld []Withheld // the versions that no mark follows, in the order in which they were met
	// Last names the version that Account.Last stands for, if that version came without its value. It is otherwise zero.
	Last      VersionID
	Suspended []Suspense // each of whose versions is among Withheld
}

// Withhold notes a version whose value is to be asked for again. It returns the version that it has given up to make room, or zero.
func (e *Erasures) Withhold(w Withheld) (dropped Withheld) {
	if slices.Contains(e.Withheld, w) {
		return dropped
	}
	if len(e.Withheld) >= mostWithheld {
		dropped = e.Withheld[max(slices.IndexFunc(e.Withheld, func(w Withheld) bool { return !e.awaitsCopy(w.VersionID) }), 0)]
		e.forget(dropped.VersionID)
		e.Suspended = slices.DeleteFunc(slices.Clone(e.Suspended), func(c Suspense) bool { return c.needs(dropped.VersionID) })
	}
	e.Withheld = append(slices.Clip(e.Withheld), w)
	return dropped
}

// Lacks reports whether a version is withheld.
func (e *Erasures) Lacks(id VersionID) bool {
	return slices.ContainsFunc(e.Withheld, func(w Withheld) bool { return w.VersionID == id })
}

func (e *Erasures) forget(id VersionID) {
	e.Withheld = slices.DeleteFunc(slices.Clone(e.Withheld), func(w Withheld) bool { return w.VersionID == id })
}

// precedes reports whether one version of a label is earlier than another. It is false if either log has left the chain.
func precedes(s *State, a, b VersionID) bool {
	first, second := s.Find(a.Log), s.Find(b.Log)
	return first != nil && second != nil && (first.Index < second.Index || first == second && a.Version < b.Version)
}

// placeOf returns where a version is, unless its log has left the chain.
func placeOf(s *State, id VersionID) (update.Place, bool) {
	if l := s.Find(id.Log); l != nil {
		return update.Place{Log: l.Index, Versions: uint64(id.Version) + 1}, true
	}
	return update.Place{}, false
}

// SettleErasures takes some marks that have just been verified, for an account that is being edited.
// Each withheld version that the latest mark follows is erased from then on, also in the notices that the app has yet to acknowledge.
// The app is then told of each expected value that is overdue, and that only a withheld version can still account for.
func SettleErasures(s *State, a *Account, marks ...VersionID) {
	e := &a.Erasures
	for _, mark := range marks {
		if !precedes(s, mark, e.Mark) {
			e.Mark = mark
		}
	}
	defer tellOverdue(s, a)
	if e.Mark == (VersionID{}) {
		return
	}
	for _, w := range e.Withheld {
		if precedes(s, w.VersionID, e.Mark) {
			e.forget(w.VersionID)
			resume(s, a, w.VersionID, update.Content{})
		}
	}
	for i := range s.Notices {
		if n := &s.Notices[i]; n.Withheld && bytes.Equal(n.Label, a.Label) && precedes(s, VersionID{n.Log.ID, n.Version}, e.Mark) {
			n.Withheld, n.Erased = false, true
			s.touch(kindNotice, n.Serial, "")
		}
	}
}

// Reveal takes the verified content of a withheld version, makes the checks that have waited for it, and tells the app of
// that version again. The notice is a new one, since the app may be about to acknowledge the first.
func Reveal(s *State, w Withheld, content update.Content, n Notice) {
	a := s.Accounts[string(n.Label)]
	if a == nil || !slices.Contains(a.Erasures.Withheld, w) { // another call has settled it
		return
	}
	a = a.Clone()
	a.Erasures.forget(w.VersionID)
	// A true copy is no change, so it needs no notice unless the app has acknowledged that it was withheld.
	// Nor is a version from before the device joined.
	before := len(s.Notices)
	RetractErasure(s, w.Log, n.Label, w.Version)
	place, placed := placeOf(s, w.VersionID)
	retracted, early := len(s.Notices) < before, placed && a.Writes.Joined.Set && !place.After(a.Writes.Joined.Value)
	if retracted && !a.Erasures.isTrueCopy(w.VersionID, content) || !retracted && !early {
		s.Notify(n)
	}
	if placed {
		a.Expected.Reveal(update.Version{Place: place, Content: content})
	}
	if a.Erasures.Last == w.VersionID && a.Last.Kind == update.Unknown {
		a.Last, a.Erasures.Last = content, VersionID{}
	} else {
		a.Expected.Revoke(content)
	}
	if resume(s, a, w.VersionID, content); n.Erased {
		SettleErasures(s, a, w.VersionID)
	}
	s.SetAccount(a)
}

func (e *Erasures) isZero() bool {
	return e.Mark == VersionID{} && len(e.Withheld) == 0 && e.Last == VersionID{}
}

func (e *Erasures) code(c *wire.Codec) {
	e.Mark.code(c)
	wire.Slice(c, &e.Withheld, func(w *Withheld, c *wire.Codec) {
		w.code(c)
		c.Fixed(w.Commitment[:])
	})
	if !ends(c) { // since format 12
		e.Last.code(c)
		wire.Slice(c, &e.Suspended, (*Suspense).code)
	}
}

func (v *VersionID) code(c *wire.Codec) {
	c.Fixed(v.Log[:])
	wire.Uint(c, &v.Version)
}
