// Package expect decides what becomes of the values that an owner expects its account service to write to one label.
// It has no I/O, locks or clock.
//
// An expectation does two things, which end separately. It awaits its value: that duty ends only when the label is seen
// to have the value or one that was expected later, when a signed entry after the deadline lacks it, or when the app
// withdraws it. It also excuses the version that meets it from being reported, but any doubt takes the excuse away.
// journal/expected-values.md has the argument.
package expect

import (
	"encoding/binary"
	"math"
	"slices"

	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

const (
	// MostAwaited bounds the expectations that have yet to end. As many that have ended are kept, to recognise repeats.
	MostAwaited = 16
	// mostRevoked bounds the replaced values that a device remembers.
	mostRevoked = 64
)

// Expectation is one call to Expect.
type Expectation struct {
	Digest   kt.Hash // of the value
	Deadline kt.Timestamp
	// After is the latest version that the device knew of at the call. Only later versions affect the expectation.
	After update.Place
	// Overtaken says that some other version has come since, or may have, so that the value may have been revoked.
	Overtaken bool
	// Made is the time of the call. No head that the device held then is later.
	Made kt.Timestamp
	// Obscured says that a later version than After was withheld, and that the device will never read it.
	Obscured bool
}

// State is all that a device stores about its expectations of a label. A copy shares nothing that either changes.
type State struct {
	all   []Expectation // in the order of the calls
	ended int           // how many of those are no longer awaited; they end in order
	// revoked has fingerprints of the latest values that the device has seen replaced. A collision only costs an excuse.
	revoked []uint32
}

func fingerprint(digest kt.Hash) uint32 { return binary.BigEndian.Uint32(digest[:]) }

// Awaited returns the expectations that have yet to end. The caller must not change them.
func (s *State) Awaited() []Expectation { return s.all[s.ended:] }

// Has reports whether a call to Expect repeats an earlier one.
func (s *State) Has(digest kt.Hash, deadline kt.Timestamp) bool {
	return slices.ContainsFunc(s.all, func(e Expectation) bool { return e.Digest == digest && e.Deadline == deadline })
}

// Overdue reports whether some awaited value was due before a time.
func (s *State) Overdue(at kt.Timestamp) bool {
	return slices.ContainsFunc(s.Awaited(), func(e Expectation) bool { return e.Deadline < at })
}

// Add awaits a value. Asking again for one that was overtaken does not restore its excuse.
func (s *State) Add(digest kt.Hash, made, deadline kt.Timestamp, after update.Place) {
	overtaken := slices.ContainsFunc(s.all, func(e Expectation) bool { return e.Digest == digest && e.Overtaken })
	forgotten := max(s.ended-MostAwaited, 0)
	s.all, s.ended = append(slices.Clip(s.all[forgotten:]), Expectation{digest, deadline, after, overtaken, made, false}), s.ended-forgotten
}

// Withdraw stops awaiting a value.
func (s *State) Withdraw(digest kt.Hash) {
	kept := slices.Clone(s.all[:s.ended])
	for _, e := range s.Awaited() {
		if e.Digest != digest {
			kept = append(kept, e)
		}
	}
	s.all = kept
}

// Meet takes the label's next version, other than a copy, and the content that it replaces. It reports whether the version is excused.
func (s *State) Meet(replaced update.Content, v update.Version) (excused bool) {
	s.Revoke(replaced)
	meets := func(e Expectation) bool { return e.Digest == v.Digest && v.After(e.After) }
	if i := s.ended + slices.IndexFunc(s.Awaited(), meets); i >= s.ended {
		excused = !s.all[i].Overtaken && !slices.Contains(s.revoked, fingerprint(v.Digest))
		for i+1 < len(s.all) && meets(s.all[i+1]) { // a retry with a later deadline
			i++
		}
		s.endThrough(i)
		s.all[i].Overtaken = true // by its own version, so that it is never excused again
	}
	if !excused {
		s.Overtake(v.Place)
	}
	return excused
}

// Reveal takes the content of a version that Meet was given as Unknown. That has taken the excuses, but may end the wait.
func (s *State) Reveal(v update.Version) { s.Meet(update.Content{}, v) }

// Revoke notes that a content has been replaced.
func (s *State) Revoke(replaced update.Content) {
	if f := fingerprint(replaced.Digest); replaced.Kind == update.Value && !slices.Contains(s.revoked, f) {
		s.revoked = append(slices.Clip(s.revoked[max(len(s.revoked)+1-mostRevoked, 0):]), f)
	}
}

// Overtake takes the excuse from each expectation that was made before an unexpected version, or before a gap that could hide one.
func (s *State) Overtake(by update.Place) {
	s.all = slices.Clone(s.all)
	for i, e := range s.all {
		s.all[i].Overtaken = e.Overtaken || by.After(e.After)
	}
}

// Obscure takes the place of a withheld version that the device has had to give up. It may have held any value that was awaited before it.
func (s *State) Obscure(lost update.Place) {
	s.all = slices.Clone(s.all)
	for i, e := range s.Awaited() {
		s.all[s.ended+i].Obscured = e.Obscured || lost.After(e.After)
	}
}

// IsObscured reports whether some awaited value is.
func (s *State) IsObscured() bool {
	return slices.ContainsFunc(s.Awaited(), func(e Expectation) bool { return e.Obscured })
}

// Miss is an expectation whose deadline has passed, and which no version that the device has read accounts for.
type Miss struct {
	After    update.Place // as in the expectation
	Obscured bool         // likewise
	Digests  []kt.Hash    // of its value, and of those that were expected later
}

// Expire takes the label's content in a signed entry, and that entry's time. It ends each expectation that was due before
// then, and returns the last of those if it was missed. One is not missed if that content is its value or a later expected one,
// since publishing an unchanged value adds no version.
func (s *State) Expire(current update.Content, at kt.Timestamp) (miss Miss, missed bool) {
	due := -1
	for i, e := range s.Awaited() {
		if e.Deadline < at {
			due, miss = i, Miss{After: e.After, Obscured: e.Obscured}
		}
		miss.Digests = append(miss.Digests, e.Digest)
	}
	if due < 0 {
		return Miss{}, false
	}
	s.endThrough(s.ended + due)
	return miss, !slices.Contains(miss.Digests, current.Digest)
}

// Confirm takes the label's content in a signed entry, and that entry's time. It ends the first expectations if they are for
// that content and were made before then, since publishing an unchanged value adds no version. One that follows an
// expectation of another value goes on, because it has to revoke that value if the service still writes it.
func (s *State) Confirm(current update.Content, at kt.Timestamp) {
	for _, e := range s.Awaited() {
		if current.Kind != update.Value || e.Digest != current.Digest || at <= e.Made {
			return
		}
		s.endThrough(s.ended)
	}
}

// Lose takes every expectation's excuse away after a recovery, which may have lost an expected version and its revocation too.
func (s *State) Lose() { s.Overtake(update.Place{Log: math.MaxInt}) }

// endThrough ends the expectation at an index and those before it, and takes the excuse from the other values among them.
// It leaves s.all unshared.
func (s *State) endThrough(last int) {
	s.all, s.ended = slices.Clone(s.all), last+1
	for i, e := range s.all[:last] {
		s.all[i].Overtaken = e.Overtaken || e.Digest != s.all[last].Digest
	}
}

// Forget renumbers the places once the device has forgotten its first logs.
func (s *State) Forget(logs int) {
	s.all = slices.Clone(s.all)
	for i := range s.all {
		if after := &s.all[i].After; after.Log < logs {
			*after = update.Place{}
		} else {
			after.Log -= logs
		}
	}
}

// Code implements wire.Message.
func (s *State) Code(c *wire.Codec) {
	wire.Slice(c, &s.all, func(e *Expectation, c *wire.Codec) {
		c.Fixed(e.Digest[:])
		wire.Uint(c, &e.Deadline)
		wire.Uint(c, &e.After.Log)
		wire.Uint(c, &e.After.Versions)
		if c.Bool(&e.Overtaken); c.Reading() {
			e.Made = e.Deadline // the safe guess, for formats before 9
		}
	})
	wire.Uint(c, &s.ended)
	c.Require(s.ended <= len(s.all))
	wire.Slice(c, &s.revoked, func(f *uint32, c *wire.Codec) { wire.Uint(c, f) })
}

// CodeFormat12 codes the field that format 12 added.
func (s *State) CodeFormat12(c *wire.Codec) {
	for i := range s.all {
		c.Bool(&s.all[i].Obscured)
	}
}

// CodeFormat9 codes the field that format 9 added.
func (s *State) CodeFormat9(c *wire.Codec) {
	for i := range s.all {
		wire.Uint(c, &s.all[i].Made)
	}
}
