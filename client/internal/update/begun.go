package update

import (
	"crypto/sha256"
	"slices"

	"keyferry.example/keyferry/kt"
)

// Begun is a call to Update that has sent nothing, and whose outcome the app has not acknowledged. It is stored before the
// call's first request, so that a repeat follows the same base whatever the app has been told since. Once the value is
// offered, an [Attempt] takes its place.
type Begun struct {
	Digest kt.Hash
	Base   Place
	// Seen is what the device saw at that base, if it had yet to join the label. It is otherwise Unknown.
	// It comes from [SeenAs].
	Seen Content
	// Warned says that the app had been given that base with the flag of a recovery.
	Warned bool
	// Own is [State.Own] as the app called.
	Own Place

	returned bool // this process has given the app a conflict, so the value is a new update; it is not stored
}

// SeenAs returns what a [Begun] keeps of a version with some [Sight.Copy]. The bytes alone would not do, since a revocation
// usually puts earlier ones back. The digest is zero, and matches no version, if the copy is not known.
func SeenAs(content Content, copied kt.Hash) Content {
	if copied == (kt.Hash{}) {
		return Content{Kind: content.Kind}
	}
	return Content{content.Kind, sha256.Sum256(append(content.Digest[:], copied[:]...))}
}

// Begin notes the call, unless it repeats one that has offered its value. Replace needs no note, since it is given its base.
// If the device has yet to join, a repeat follows the last version or the absence that a lookup showed, since the value may rest on that.
// The content of lookedUp is as in [Begun.Seen].
func (c *Call) Begin(s *State, lookedUp kt.Optional[Version]) {
	if c.replaces || c.began.Set {
		return
	}
	note := Begun{Digest: c.value.Digest, Base: c.base.Place, Seen: c.seen, Warned: c.warned, Own: c.own}
	switch {
	case note.Base != nowhere || !lookedUp.Set:
	case !c.resumed:
		note.Base, note.Seen = lookedUp.Value.Place, lookedUp.Value.Content
	case lookedUp.Value.Kind == Absent:
		c.base.Place, c.seen = lookedUp.Value.Place, lookedUp.Value.Content
		note.Base, note.Seen = c.base.Place, c.seen
	default: // that lookup came after the first call, and so may its version have
		c.Overrule()
	}
	dropBegun(s, c.value)
	s.Begun = append(s.Begun[max(len(s.Begun)+1-mostSent, 0):], note)
}

// TakeCalls gives a new state the notes of the one that it replaces, and the forgotten logs by which their calls number places.
func TakeCalls(s, from *State) { s.Begun, s.Forgotten = from.Begun, from.Forgotten }

// join has a new device's Update follow its first sight of the label. The device knows nothing of the versions before that
// sight, so a repeat is overruled if any of them may have come since the first call. A repeat with no base that makes
// the first sight itself is not, since it does only what the first call would have done by waiting longer.
func (c *Call) join(s *State) {
	joined := s.Joined.Set
	s.Join(s.Latest.Place)
	first := Version{Place: s.Joined.Value}
	if c.replaces || !first.After(c.base.Place) {
		return
	}
	if s.Latest.Place == first.Place {
		first.Content = SeenAs(s.Latest.Content, c.tip.Value.Copy)
	}
	var unchanged bool
	switch {
	case c.base.Place == nowhere:
		unchanged = !joined || first.Versions == 0
	case c.seen.Kind == Absent:
		unchanged = first.Versions == 0
	default: // it has only moved; a contact does not keep whether its version is a value or an erasure
		unchanged = first.Versions == 1 && first.Digest != kt.Hash{} && first.Digest == c.seen.Digest && c.base.Log >= 0
	}
	if c.resumed && !unchanged {
		c.Overrule()
		return
	}
	c.base.Place, c.seen = first.Place, first.Content
	c.Begin(s, kt.Optional[Version]{})
}

// resume makes the call a repeat of the one that began with its value, if there is one.
func (c *Call) resume(s *State) {
	for _, b := range s.Begun {
		if b.Digest == c.value.Digest && !b.returned {
			c.base.Place, c.seen, c.warned, c.own, c.resumed = b.Base, b.Seen, b.Warned, b.Own, true
		}
	}
}

// dropBegun leaves s.Begun unshared.
func dropBegun(s *State, value Content) {
	s.Begun = slices.DeleteFunc(slices.Clone(s.Begun), func(b Begun) bool { return b.Digest == value.Digest })
}

func (s *State) editBegun(edit func(*Begun)) {
	s.Begun = slices.Clone(s.Begun)
	for i := range s.Begun {
		edit(&s.Begun[i])
	}
}
