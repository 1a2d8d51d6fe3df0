package update

import (
	"slices"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// Code implements wire.Message.
func (s *State) Code(c *wire.Codec) {
	codeHash := func(hash *kt.Hash, c *wire.Codec) { c.Fixed(hash[:]) }
	s.Latest.code(c)
	codeHash(&s.Arrival.Successor, c)
	wire.Uint(c, &s.Arrival.CopiedBy)
	wire.Slice(c, &s.Sent, codeHash)
	s.Landed.code(c)
	codeUnusedPlace(c)
	s.Foreign.code(c)
	wire.Slice(c, &s.Seams, func(seam *Seam, c *wire.Codec) {
		seam.code(c)
		seam.Since.code(c)
	})
	c.Bool(&s.Unseen.Set)
	s.Unseen.Value.code(c)
	c.Bool(&s.Joined.Set)
	s.Joined.Value.code(c)
	wire.Slice(c, &s.Duties, func(d *Duty, c *wire.Codec) {
		d.code(c)
		wire.Uint(c, &d.Author)
		codeHash(&d.Commitment, c)
		wire.Uint(c, &d.Size)
	})
	wire.Slice(c, &s.Forgotten, codeHash)
	c.Require(s.Latest.Log >= 0)
	if c.Reading() {
		s.Own = nowhere
	}
	if c.Reading() && c.Unread() == 0 { // from release 0.4.0
		s.InferAttempts()
		return
	}
	wire.Slice(c, (*[]Attempt)(&s.Attempts), func(a *Attempt, c *wire.Codec) {
		sent := true // the first builds of 0.5.0 also stored calls that had sent nothing
		returned := min(a.Stage, Returned)
		codeHash(&a.Digest, c)
		c.Bool(&sent)
		c.Bool(&a.Missed)
		c.Bool(&a.Overtaken)
		wire.Uint(c, &returned)
		if c.Reading() && returned != Pending {
			a.Stage = ReturnedEarlier
		}
		if !sent {
			a.Missed = true
		}
	})
	if c.Reading() {
		inferPlaces(s)
	}
}

// CodeFormat7 codes the fields that format 7 added. They come at the end of the account's record.
func (s *State) CodeFormat7(c *wire.Codec) {
	s.Own.code(c)
	c.Fixed(s.Latest.Write[:])
	c.Fixed(s.Landed.Write[:])
	for i := range s.Seams {
		c.Fixed(s.Seams[i].Write[:])
	}
	for i := range s.Duties {
		c.Fixed(s.Duties[i].Write[:])
	}
	for i := range s.Attempts {
		a := &s.Attempts[i]
		a.Slot.code(c)
		a.Replaced.code(c)
		c.Fixed(a.Write[:])
		open := a.Nonce != kt.Hash{}
		if c.Bool(&open); open {
			c.Fixed(a.Nonce[:])
		}
	}
}

// CodeFormat9 codes the fields that format 9 added.
func (s *State) CodeFormat9(c *wire.Codec) {
	var unsent []unsentUpdate
	codeUnusedPlace(c)
	wire.Slice(c, &unsent, (*unsentUpdate).code)
	for i := range s.Attempts {
		c.Bool(&s.Attempts[i].Outbid)
	}
	for _, u := range unsent {
		// As an attempt, the value conflicts once if any version has followed its base, whichever base the app now gives it.
		if !s.Attempts.of(Content{Value, u.digest}).Set {
			guard := Attempt{Digest: u.digest, Slot: nowhere, Replaced: nowhere, Missed: true, Outbid: true}
			guard.Overtaken = s.Own.After(u.own) || s.Joined.Set && s.Joined.Value.After(u.base.Place) || s.overwritten(u.base)
			s.Attempts = slices.Insert(s.Attempts, 0, guard)
		}
	}
}

// unsentUpdate is what releases up to 0.6.1 stored of a call to Update that had sent nothing. No later release writes one.
type unsentUpdate struct {
	digest kt.Hash
	base   Version
	own    Place // State.Own as the app called
}

func (u *unsentUpdate) code(c *wire.Codec) {
	c.Fixed(u.digest[:])
	u.base.code(c)
	c.Bool(new(bool))
	u.own.code(c)
}

// codeUnusedPlace skips a field that only the Update of releases up to 0.6.1 needed.
func codeUnusedPlace(c *wire.Codec) {
	unused := nowhere
	unused.code(c)
}

func (v *Version) code(c *wire.Codec) {
	v.Place.code(c)
	wire.Uint(c, &v.Kind)
	c.Require(v.Kind <= Tombstone)
	if v.Kind == Value || v.Kind == Erased {
		c.Fixed(v.Digest[:])
	}
}

func (p *Place) code(c *wire.Codec) {
	log := uint32(int32(p.Log))
	wire.Uint(c, &log)
	wire.Uint(c, &p.Versions)
	if c.Reading() {
		p.Log = int(int32(log))
	}
}
