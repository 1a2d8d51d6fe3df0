package update

import (
	"slices"

	"keyferry.example/keyferry/kt"
)

// Begun is a call to Update that has sent nothing, and whose outcome the app has not acknowledged. It is stored before the
// call's first request, so that a repeat follows the same base whatever the app has been told since. Once the value is
// offered, an [Attempt] takes its place.
type Begun struct {
	Digest kt.Hash
	Base   Place
	// Warned says that the app had been given that base with the flag of a recovery.
	Warned bool
	// Own is [State.Own] as the app called.
	Own Place

	returned bool // this process has given the app a conflict, so the value is a new update; it is not stored
}

// Begin notes the call, unless it repeats one that has offered its value. Replace needs no note, since it is given its base.
func (c *Call) Begin(s *State) {
	if !c.replaces && !c.began.Set {
		dropBegun(s, c.value)
		s.Begun = append(s.Begun[max(len(s.Begun)+1-mostSent, 0):], Begun{Digest: c.value.Digest, Base: c.base.Place, Warned: c.warned, Own: c.own})
	}
}

// resume makes the call a repeat of the one that began with its value, if there is one.
func (c *Call) resume(s *State) {
	for _, b := range s.Begun {
		if b.Digest == c.value.Digest && !b.returned {
			c.base.Place, c.warned, c.own, c.resumed = b.Base, b.Warned, b.Own, true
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
