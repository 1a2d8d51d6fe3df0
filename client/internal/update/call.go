package update

import (
	"slices"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Action is a kind of Step.
type Action uint8

// The actions.
const (
	// Search asks for the greatest version in the step's log, for [Call.Found].
	Search Action = iota
	// Read asks for the version at the step's place, for [Call.Fetched].
	Read
	// Send offers the value for the step's place, by way of [Call.Offer].
	Send
	// Audit says that the label has not arrived as its tombstone promised. Monitoring must catch up and judge that first.
	Audit
	// Saved is an outcome: a search by this call has shown the value at the step's place.
	Saved
	// Conflict is an outcome: another device has written, and the latest version is at the step's place.
	Conflict
	// Undecided ends a call that would conflict, but has offered its value for a slot that it cannot see. Its repeat conflicts.
	Undecided
	// Contradicted says that a search has shown other bytes at the step's place than the log showed before.
	Contradicted
)

// Step is what a call has to do next.
type Step struct {
	Action Action
	At     Place
}

// Call is one call to Replace. It holds only its arguments and what it has been shown,
// so losing it loses nothing.
type Call struct {
	value     Content
	base      Version
	began     kt.Optional[Attempt] // of its value, as the app called
	warned    bool                 // the app was given the base with the flag of a recovery
	overruled bool                 // the call must not write, although no other device may have: see [Call.Overrule]

	tip    kt.Optional[Sight] // the last search for the greatest version
	sights []Sight            // of every search
	slot   kt.Optional[Place] // the last that it has seen empty, and offered its value for
	write  WriteID            // what its value has for an ID in that slot, or zero
	first  bool               // no earlier call had offered the value for that slot
	fresh  bool               // nor for any other, as far as an attempt remembers
}

// NewCall must be made as the app calls, since an outcome that another call returns while this one waits for its turn
// came too late for it. The call needs [Call.Follow] before its first step.
func NewCall(s *State, value Content) Call {
	return Call{value: value, began: s.Attempts.repeatedBy(value)}
}

// Follow gives the call its base. flagged says that the app's answer had the flag of a recovery.
func (c *Call) Follow(previous Version, flagged bool) { c.base, c.warned = previous, flagged }

// Unwarned returns the version 0 that a step would write over, unless the app was given the call's base with the flag of a
// recovery. A recovery can list a copy in a log that goes on, and so one that the app has read before the notice.
func (c *Call) Unwarned(step Step) (copied Place, ok bool) {
	return Place{step.At.Log, 1}, step.Action == Send && step.At.Versions == 2 && !c.warned
}

// Overrule makes the call conflict instead of sending its value.
func (c *Call) Overrule() { c.overruled = true }

// Forget is State.Forget for a call that a recovery has interrupted. What the call was shown is void. Its base
// stands, whatever monitoring has told the app since, and a value that it offered may be among the copies.
func (c *Call) Forget(logs int) {
	c.base.forget(logs)
	c.slot.Value, c.first, c.tip, c.sights = nowhere, false, kt.Optional[Sight]{}, nil
}

// Found takes the answer to a Search.
func (c *Call) Found(greatest Sight) {
	c.Fetched(greatest)
	c.tip = kt.Some(greatest)
}

// Fetched takes the answer to a Read. Its content is Unknown if the version is erased, or its log is gone.
func (c *Call) Fetched(sight Sight) { c.sights = append(slices.Clip(c.sights), sight) }

func (c *Call) sight(at Place) (Sight, bool) {
	for _, sight := range slices.Backward(c.sights) {
		if sight.Place == at {
			return sight, true
		}
	}
	return Sight{}, false
}

// Next brings the state up to what the call has been shown, and returns the next step. Monitoring may
// change the state between any two steps.
func (c *Call) Next(s *State) Step {
	for {
		if step, ok := c.landing(s); ok {
			return step
		}
		tip := c.tip.Value
		if !c.tip.Set || tip.Log != s.Latest.Log || s.Latest.After(tip.Place) {
			return Step{Search, Place{Log: s.Latest.Log}}
		}
		next, unseen := c.towards(s, tip)
		switch {
		case unseen:
			return Step{Read, next.Place}
		case s.suspects(next.Version):
			return Step{Audit, next.Place}
		case s.lacks(next.Version):
			s.take(next)
		case tip.differs(s.Latest.Content):
			return Step{Contradicted, tip.Place}
		case tip.Kind == Tombstone: // which release 0.6.0 could take for an erased value
			s.take(tip)
		case tip.Sealed:
			s.leave(chain.Tombstone{})
		default:
			s.Latest = tip.Version
			return c.decide(s)
		}
	}
}

// landing ends a call that saw the slot empty as soon as it sees its value there, whatever has followed. So it does a repeat
// that has the same base as the first call. Any other call may be meant to put the value back, and must not pass for saved.
func (c *Call) landing(s *State) (_ Step, ok bool) {
	first := s.Attempts.repeatedBy(c.value)
	repeat := first.Set && first.Value.Replaced == c.base.Place
	if !c.slot.Set && !repeat || s.Landed.Content != c.value || s.Landed.Log < 0 {
		return Step{}, false
	}
	sight, seen := c.sight(s.Landed.Place)
	if !seen { // monitoring met it, and may have only the log's claim
		return Step{Read, s.Landed.Place}, true
	}
	return Step{Saved, sight.Place}, sight.Content == c.value
}

// towards returns the next version to take on the way to the tip. It skips all but the slot, if a value
// may be in it, and the version that a tombstone follows, since that is what gets copied.
func (c *Call) towards(s *State, tip Sight) (next Sight, unseen bool) {
	at := tip.Place
	switch slot := s.Latest.Next(); {
	case !tip.After(slot):
		return tip, false
	case len(s.Sent) > 0:
		at = slot
	case tip.Kind == Tombstone && s.Joined.Set:
		at.Versions--
	}
	next, seen := c.sight(at)
	next.Place = at
	return next, !seen
}

// suspects reports whether a tombstone led to a log that does not begin with the value before it.
func (s *State) suspects(v Version) bool {
	if v.Kind == Absent && s.Arrival.CopiedBy > 0 && s.lacks(v) { // which even a new device can tell
		return true
	}
	promised := s.Latest.Kind == Value || s.Latest.Kind == Absent && s.Arrival.CopiedBy > 0
	return s.Arrival != chain.Tombstone{} && s.Latest.Versions == 0 && v.Versions <= 1 && s.Joined.Set &&
		promised && v.differs(s.Latest.Content) && v.Kind != Erased
}

// take moves the state on to a version that a search has shown, and leaves monitoring the duty to meet it.
func (s *State) take(sight Sight) {
	duty := Duty{Version: sight.Version, Commitment: sight.Commitment, Size: sight.Size}
	if sight.Kind == Unknown && sight.Place == s.Latest.Next() { // monitoring may be holding it from before it was erased
		s.oweSent()
	}
	if sight.Kind == Tombstone {
		s.leave(sight.Tombstone)
	} else {
		duty.Author = s.advance(sight.Version)
	}
	if sight.Kind == Tombstone || sight.Kind != Absent && s.Joined.Set {
		s.owe(duty)
	}
}

// decide returns the call's next step, once the call has seen that the state's latest version is the current one.
func (c *Call) decide(s *State) Step {
	s.Join(s.Latest.Place)
	switch overtaken := s.overwritten(c.base) || c.outdated(s) || c.barred(s); {
	case c.repeats(s):
		if sight, seen := c.sight(s.Landed.Place); seen && sight.Content == c.value {
			return Step{Saved, sight.Place}
		}
		return Step{Saved, s.Latest.Place}
	case overtaken && c.mayHaveLanded():
		return Step{Undecided, s.Latest.Place}
	case overtaken:
		return Step{Conflict, s.Latest.Place}
	}
	if step, ok := c.lookBack(s); ok {
		return step
	}
	return Step{Send, s.Latest.Next()}
}

// lookBack checks a base from a log that the label had left when the device joined. The base's value is the latest, but it
// may have been written or erased again, so the call conflicts unless it can read that a tombstone follows it.
func (c *Call) lookBack(s *State) (_ Step, ok bool) {
	for at := c.base.Place; (c.base.Kind != Absent || at.Log < 0) && at.Log < s.Joined.Value.Log; at = (Place{at.Log + 1, 1}) {
		switch next, seen := c.sight(at.Next()); {
		case !seen && at.Log >= 0:
			return Step{Read, at.Next()}, true
		case next.Kind != Tombstone:
			return Step{Conflict, s.Latest.Place}, true
		}
	}
	return Step{}, false
}

// repeats reports whether an earlier call saved the value, which is still the latest.
func (c *Call) repeats(s *State) bool {
	if s.unreturned().Content != c.value || s.Latest.Content != c.value || s.overwritten(s.Landed) {
		return false
	}
	return !s.overwritten(c.base)
}

// outdated reports whether anything but a copy follows the call's base, or may, in a log that is gone. This device's own
// version counts too, since the value was not made from it.
func (c *Call) outdated(s *State) bool {
	unread := slices.ContainsFunc(s.Seams, func(seam Seam) bool { return seam.After(later(c.base.Place, s.Joined.Value)) })
	copied := s.Latest.Log > c.base.Log && s.Latest.Versions <= 1 && s.Latest.Same(c.base.Content) && !unread && !s.Own.After(c.base.Place)
	return s.Latest.After(c.base.Place) && !copied
}

// RestsOn returns the copy, or its absence, on which a step rests, if it goes back to a log that
// the device has forgotten, as it does in a recovery.
func (c *Call) RestsOn(s *State, step Step) (copied Place, ok bool) {
	if copied = step.At; step.Action == Send {
		copied.Versions--
	}
	return copied, (step.Action == Send || step.Action == Saved) && copied.Versions <= 1 && c.origin(s, step).Log < 0
}

// origin returns the last version that a step is known to follow. That is the call's base, but a repeat that
// finds its value saved goes back to the first call, however far the base has moved since.
func (c *Call) origin(s *State, step Step) Place {
	first := s.Landed.Place
	if i := slices.IndexFunc(s.Seams, func(seam Seam) bool { return seam.Version == s.Landed }); i >= 0 {
		first = s.Seams[i].Since
	}
	if step.Action == Saved && c.base.After(first) {
		return first
	}
	return c.base.Place
}

// HeedLoss overtakes the call if that copy had been replaced, as the caller or [State.Lose] knows. The copy then
// no longer counts as this device's own version, even if it has a value that was sent.
func (c *Call) HeedLoss(s *State, step Step, replaced bool) {
	if noted := s.Foreign.Versions == 0 && s.Foreign.After(c.origin(s, step)); !replaced && !noted {
		return
	}
	if s.Lose(0); s.Landed.Versions == 1 {
		s.Landed = Version{}
		s.Attempts = s.Attempts.overtake(anyAttempt)
	}
}

// barred reports whether the call repeats one that a later version has overtaken, whatever its base has become since.
func (c *Call) barred(s *State) bool {
	a := s.Attempts.repeatedBy(c.value)
	disowned := c.slot.Set && !a.Set // since the call's own offer, and owned again
	return disowned || c.overruled || a.Value.Overtaken || c.began.Value.Overtaken
}

// Nonce returns the nonce to offer the value with: the one that it already has for this slot, or else a fresh one.
func (c *Call) Nonce(s *State, fresh kt.Hash) kt.Hash {
	if slices.Contains(s.Sent, c.value.Digest) {
		return s.Attempts.of(c.value).Value.Nonce
	}
	return fresh
}

// Offer adds the value to the intent, which must be stored before the value is sent. It takes the result of
// [Call.Nonce] and the ID that follows from it, or zeros for a request with no nonce.
func (c *Call) Offer(s *State, nonce kt.Hash, write WriteID) {
	slot, sent := kt.Some(s.Latest.Next()), slices.Contains(s.Sent, c.value.Digest)
	earlier, replaced := s.Attempts.repeatedBy(c.value), c.base.Place
	if earlier.Set {
		replaced = earlier.Value.Replaced
	}
	c.fresh = !earlier.Set || c.fresh && c.slot == slot
	c.slot, c.first, c.tip = slot, !sent || c.first && c.slot == slot, kt.Optional[Sight]{}
	s.dropLanded(c.value)
	// The intent drops its oldest value no later than the attempts do, so each of its values has an attempt.
	others := slices.DeleteFunc(slices.Clone(s.Sent), func(digest kt.Hash) bool { return digest == c.value.Digest })
	s.Sent, c.write = append(others[max(len(others)+1-mostSent, 0):], c.value.Digest), write
	s.Attempts = s.Attempts.with(Attempt{Digest: c.value.Digest, Slot: slot.Value, Write: write, Nonce: nonce, Replaced: replaced, Outbid: earlier.Value.Outbid})
}

// Withdraw ends a call's offer, if none of its requests for the slot can have been carried out. It takes the value out
// of the intent, unless an earlier call put it there.
func (c *Call) Withdraw(s *State) {
	if c.first {
		c.slot = kt.Optional[Place]{}
		s.Sent = slices.DeleteFunc(slices.Clone(s.Sent), func(digest kt.Hash) bool { return digest == c.value.Digest })
		if c.fresh {
			s.release(c.value)
		}
	}
}

// IsRepeat reports whether an earlier call may have sent the value, and has had no outcome.
func (c *Call) IsRepeat() bool { return c.began.Set }

// MaybeSaved reports whether a call that conflicts repeats one which has saved the value, or may have.
func (c *Call) MaybeSaved(s *State) bool {
	if c.fresh && c.slot.Set && !c.began.Set && !c.mayHaveLanded() { // it made the only offer, and has seen that lose
		return false
	}
	a := s.Attempts.repeatedBy(c.value)
	if !a.Set { // a call beside this one has ended it
		a = c.began
	}
	return a.Set && !a.Value.Missed
}

// Return notes that the app is being given an outcome at some place. For the rest of the process, the value
// is a new update. A later process knows so only after [State.Acknowledge].
func (c *Call) Return(s *State, at Place) {
	// While the value may yet land, this call's conflict has not said how an earlier one ends.
	s.Attempts = s.Attempts.edited(func(a *Attempt) {
		if a.Digest == c.value.Digest && !a.Slot.After(at) {
			a.Stage = Returned
		}
	})
}

// InDoubt reports whether a call that ends with no outcome may have its value saved.
func (c *Call) InDoubt(s *State) bool {
	return c.mayHaveLanded() || slices.Contains(s.Sent, c.value.Digest) || c.repeats(s)
}

// mayHaveLanded reports whether the call has offered its value, and has not itself seen something else in the slot.
// The intent cannot say, since it also ends when the slot is erased or its log is gone.
func (c *Call) mayHaveLanded() bool {
	slot := c.slot.Value
	return c.slot.Set && !slices.ContainsFunc(c.sights, func(sight Sight) bool {
		return sight.Place == slot && !sight.mayBe(c.value, c.write) || sight.Sealed && sight.Next() == slot
	})
}
