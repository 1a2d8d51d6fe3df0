package update

import (
	"slices"

	"keyferry.example/keyferry/kt"
)

// Attempt is a value that may have reached a log, and for which the app may not have been given an outcome. Until
// it has, a call with that value is a repeat, and writes over nothing that the first call would not have.
type Attempt struct {
	Digest kt.Hash
	// Missed says that its slot was seen to hold something else.
	Missed bool
	// Overtaken says that the label has had a later version since, or may have had one in a log that is gone.
	Overtaken bool
}

func (s *State) attempt(value Content) (a kt.Optional[Attempt]) {
	if i := s.indexOf(value); i >= 0 {
		a = kt.Some(s.Attempts[i])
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

// release ends a value's attempt, so that it is a new update again.
func (s *State) release(value Content) {
	if i := s.indexOf(value); i >= 0 {
		s.Attempts = slices.Delete(slices.Clone(s.Attempts), i, i+1)
		if s.Landed.Digest == value.Digest {
			s.Landed = Version{}
		}
	}
}

// overtake marks the first n attempts.
func (s *State) overtake(n int) {
	s.Attempts = slices.Clone(s.Attempts)
	for i := range n {
		s.Attempts[i].Overtaken = true
	}
}

func (s *State) overtakeAllBut(value Content) {
	s.Attempts = slices.Clone(s.Attempts)
	for i, a := range s.Attempts {
		s.Attempts[i].Overtaken = a.Overtaken || a.Digest != value.Digest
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

// InferAttempts fills in the attempts of a state from a release that kept none.
func (s *State) InferAttempts() {
	if s.Landed.Kind == Value {
		s.note(Attempt{Digest: s.Landed.Digest, Overtaken: s.Latest.Content != s.Landed.Content || s.overwritten(s.Landed)})
	}
	for _, digest := range s.Sent {
		s.note(Attempt{Digest: digest})
	}
}
