package update

import (
	"slices"

	"keyferry.example/keyferry/kt"
)

// Attempt is a value for which the app may not have been given an outcome. Until it has, a call with
// that value is a repeat, and writes over nothing that the first call would not have.
type Attempt struct {
	Digest kt.Hash
	// Sent says that it may have reached a log.
	Sent bool
	// Missed says that its slot was seen to hold something else.
	Missed bool
	// Overtaken says that the label has had a later version since, or may have had one in a log that is gone.
	Overtaken bool
	// Ending is the outcome that a call has stored. The process may have died before that call returned.
	Ending Ending
}

// Ending is how the last call of an attempt ended.
type Ending uint8

// The endings. Their numbers are stored.
const (
	notEnded Ending = iota
	endedSaved
	endedInConflict
)

func (s *State) attempt(value Content) (a Attempt) {
	if i := s.indexOf(value); i >= 0 {
		a = s.Attempts[i]
	}
	return a
}

func (s *State) indexOf(value Content) int {
	return slices.IndexFunc(s.Attempts, func(a Attempt) bool { return a.Digest == value.Digest })
}

// note makes an attempt the latest.
func (s *State) note(latest Attempt) {
	others := slices.DeleteFunc(slices.Clone(s.Attempts), func(a Attempt) bool { return a.Digest == latest.Digest })
	s.Attempts = append(others[max(len(others)+1-mostSent, 0):], latest)
}

// release ends some attempts, so that their values are new updates again.
func (s *State) release(which func(Attempt) bool) {
	s.Attempts = slices.DeleteFunc(slices.Clone(s.Attempts), func(a Attempt) bool {
		if which(a) && s.Landed.Digest == a.Digest {
			s.Landed = Version{}
		}
		return which(a)
	})
}

// overtake marks the first n attempts.
func (s *State) overtake(n int) {
	s.Attempts = slices.Clone(s.Attempts)
	for i := range n {
		s.Attempts[i].Overtaken = true
	}
}

// fill ends the intent, for a slot that is seen to hold some content.
func (s *State) fill(with Content) {
	s.Attempts = slices.Clone(s.Attempts)
	for i, a := range s.Attempts {
		if slices.Contains(s.Sent, a.Digest) && with.differs(Content{Value, a.Digest}) && !s.Unseen.Set {
			s.Attempts[i].Missed = true
		}
	}
	s.Sent = nil
}

// Own notes that the app has asked for the current version and been given it. That says all that a conflict
// would have of a value which was never sent.
func (s *State) Own(at Place) {
	s.Tell(at)
	s.release(func(a Attempt) bool { return !a.Sent })
}

// InferAttempts fills in the attempts of a state from a release that kept none.
func (s *State) InferAttempts() {
	if s.Landed.Kind == Value {
		s.note(Attempt{Digest: s.Landed.Digest, Sent: true, Overtaken: s.Latest.Content != s.Landed.Content || s.overwritten(s.Landed)})
	}
	for _, digest := range s.Sent {
		s.note(Attempt{Digest: digest, Sent: true})
	}
}
