package update

import (
	"slices"

	"keyferry.example/keyferry/kt"
)

// Attempt is a value that may have reached a log, and whose outcome the app has not acknowledged. Unless this process
// has returned that outcome, a call with the value is a repeat, and writes over nothing that the first call would not have.
type Attempt struct {
	Digest kt.Hash
	// Slot is the last place for which the value was offered.
	Slot Place
	// Write is the ID that the value has if it was saved there. It is zero once it has been offered there with no nonce.
	Write WriteID
	// Nonce gives the value that ID. It could rebuild an erased opening, so it is dropped as soon as the slot is seen filled.
	Nonce kt.Hash
	// Replaced is the place of the answer that the first call was given. It is nowhere if that call was the Update of a release up to 0.6.1.
	Replaced Place
	// Missed says that its slot was seen to hold something else.
	Missed bool
	// Overtaken says that the label has had a later version since, or may have had one in a log that is gone.
	Overtaken bool
	// Outbid says that the device may have offered another value since the first call. No repeat clears it.
	Outbid bool
	Stage  Stage
}

// Stage says how far the outcome of an attempt has got towards the app.
type Stage uint8

// The stages.
const (
	// Pending says that no call has returned an outcome.
	Pending Stage = iota
	// Returned says that a call in this process has returned one. It is stored as ReturnedEarlier.
	Returned
	// ReturnedEarlier says that a call in an earlier process did, which may have died before the app had recorded the outcome.
	ReturnedEarlier
)

// Attempts are in the order in which they were last offered. Copies of a State share them, so they are never changed in place.
type Attempts []Attempt

// of returns a value's attempt.
func (as Attempts) of(value Content) (a kt.Optional[Attempt]) {
	if i := slices.IndexFunc(as, func(a Attempt) bool { return a.Digest == value.Digest }); i >= 0 {
		a = kt.Some(as[i])
	}
	return a
}

// repeatedBy returns the attempt that a call with the value would repeat.
func (as Attempts) repeatedBy(value Content) kt.Optional[Attempt] {
	if a := as.of(value); a.Value.Stage != Returned {
		return a
	}
	return kt.Optional[Attempt]{}
}

// edited returns a copy in which edit has been given each attempt.
func (as Attempts) edited(edit func(*Attempt)) Attempts {
	as = slices.Clone(as)
	for i := range as {
		edit(&as[i])
	}
	return as
}

// unreturned returns Landed, unless this process has given the app its outcome.
func (s *State) unreturned() Version {
	if s.Attempts.of(s.Landed.Content).Value.Stage == Returned {
		return Version{}
	}
	return s.Landed
}

// with returns a copy that ends in an attempt, which outbids the others. Pending attempts have a bound of their own, so an app that
// never acknowledges an outcome cannot crowd them out.
func (as Attempts) with(latest Attempt) Attempts {
	kept, pending, returned := Attempts{latest}, 1, 0
	for _, a := range slices.Backward(as) {
		count := &returned
		if a.Stage == Pending {
			count = &pending
		}
		if a.Digest != latest.Digest && *count < mostSent {
			a.Outbid = true
			kept, *count = append(kept, a), *count+1
		}
	}
	slices.Reverse(kept)
	return kept
}

// Acknowledge takes the app's word that it has recorded an answer at some place, which was the outcome of a call with
// some value unless the digest is zero. Only this lets an outcome outlast the process that returned it.
func (s *State) Acknowledge(at Place, digest kt.Hash) {
	value := Content{Value, digest}
	if a := s.Attempts.of(value); a.Set && !a.Value.Slot.After(at) { // or a later call has offered the value again
		s.release(value)
	}
}

// AcknowledgeAll is Acknowledge for every answer that this process has returned.
func (s *State) AcknowledgeAll() {
	for _, a := range s.Attempts {
		if a.Stage == Returned {
			s.release(Content{Value, a.Digest})
		}
	}
}

// release ends a value's attempt, so that it is a new update again.
func (s *State) release(value Content) {
	s.Attempts = slices.DeleteFunc(slices.Clone(s.Attempts), func(a Attempt) bool { return a.Digest == value.Digest })
	s.dropLanded(value)
}

// dropLanded forgets that a value has landed.
func (s *State) dropLanded(value Content) {
	if s.Landed.Content == value {
		s.Landed = Version{}
	}
}

// overtake marks the attempts that are as described.
func (as Attempts) overtake(is func(Attempt) bool) Attempts {
	return as.edited(func(a *Attempt) { a.Overtaken = a.Overtaken || is(*a) })
}

func anyAttempt(Attempt) bool { return true }

// fill ends the intent, for a slot that is seen to hold some version.
func (s *State) fill(with Version) {
	s.Attempts = s.Attempts.edited(func(a *Attempt) {
		a.Nonce = kt.Hash{}
		if slices.Contains(s.Sent, a.Digest) && !with.mayBe(Content{Value, a.Digest}, a.Write) && !s.Unseen.Set {
			a.Missed = true
		}
	})
	s.Sent = nil
}

// InferAttempts fills in the attempts of a state from a release that kept none.
func (s *State) InferAttempts() {
	if s.Landed.Kind == Value {
		s.Attempts = s.Attempts.with(Attempt{Digest: s.Landed.Digest, Overtaken: s.Latest.Content != s.Landed.Content || s.overwritten(s.Landed)})
	}
	for _, digest := range s.Sent {
		s.Attempts = s.Attempts.with(Attempt{Digest: digest})
	}
	inferPlaces(s)
}

// InferOrder fills in attempts that a release stored without the order of their calls.
// It assumes that any other value of the device's may have come later.
func InferOrder(s *State) {
	s.Attempts = s.Attempts.edited(func(a *Attempt) {
		a.Outbid = !slices.Equal(s.Sent, []kt.Hash{a.Digest})
		a.Overtaken = a.Overtaken || a.Missed && !a.Slot.After(s.Own)
	})
}

// inferPlaces fills in attempts that a release stored without places. It takes each to have replaced the version before its slot.
func inferPlaces(s *State) {
	for i := range s.Attempts {
		switch a := &s.Attempts[i]; {
		case slices.Contains(s.Sent, a.Digest):
			a.Slot, a.Replaced = s.Latest.Next(), s.Latest.Place
		case s.Landed.Digest == a.Digest:
			a.Slot, a.Replaced = s.Landed.Place, Place{s.Landed.Log, s.Landed.Versions - 1}
		default:
			a.Slot, a.Replaced = nowhere, nowhere
		}
	}
}
