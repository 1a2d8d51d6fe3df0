package state

import (
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// legacyAccount is an account's record in formats 1 and 2, whose updates went through the ownership.
type legacyAccount struct {
	*Account
	foreign   update.Place   // the latest version that the device had not written
	confirmed kt.Timestamp   // no longer needed
	pending   []kt.Hash      // sent to follow the ownership's latest version
	landed    update.Version // one of those, seen in the log but not reported saved
	leaps     []update.Duty  // sent by a device that was far behind
	joined    update.Place
}

func parseAccount(value []byte, a *Account, legacy bool) error {
	if !legacy {
		return wire.Parse(value, a)
	}
	old := &legacyAccount{Account: a}
	err := wire.Parse(value, old)
	old.migrate()
	a.Writes.InferAttempts()
	return err
}

func (l *legacyAccount) Code(c *wire.Codec) {
	codePlace := func(p *update.Place) {
		wire.Uint(c, &p.Log)
		wire.Uint(c, &p.Versions)
	}
	l.codeOwnership(c, (*Track).codeLegacy)
	codePlace(&l.foreign)
	wire.Uint(c, &l.confirmed)
	wire.Slice(c, &l.pending, func(value *kt.Hash, c *wire.Codec) { c.Fixed(value[:]) })
	c.Fixed(l.landed.Digest[:])
	codePlace(&l.landed.Place)
	if ends(c) {
		return
	}
	wire.Slice(c, &l.leaps, func(leap *update.Duty, c *wire.Codec) {
		codePlace(&leap.Place)
		c.Fixed(leap.Digest[:])
		wire.Uint(c, &leap.Size)
		leap.Kind, leap.Author = update.Value, update.ThisDevice
		c.Require(leap.Versions > 0)
	})
	codePlace(&l.joined)
}

// migrate gives the account the state of its updates.
func (l *legacyAccount) migrate() {
	if l.Reserved() || len(l.Tracks) == 0 {
		l.Writes = update.New(0)
		return
	}
	home, s := l.Home(), &l.Writes
	*s = update.New(home.Log)
	s.Latest.Versions, s.Arrival = home.Versions(), home.Arrival
	if !l.Settled {
		return
	}
	s.Join(l.joined)
	s.Latest.Content, s.Sent, s.Foreign = l.Last, l.pending, l.foreign
	if l.landed.Digest != (kt.Hash{}) {
		s.Landed, s.Landed.Kind = l.landed, update.Value
	}
	l.skipTo(update.Version{Place: l.foreign})
	for _, leap := range l.leaps {
		if leap.Size > 0 {
			l.skipTo(leap.Version)
		} else {
			l.skipTo(update.Version{Place: update.Place{Log: leap.Log, Versions: leap.Versions - 1}})
		}
	}
	for _, leap := range l.leaps {
		if leap.Size == 0 && leap.Place == s.Latest.Next() {
			s.Sent = append(s.Sent, leap.Digest)
		} else {
			s.Duties = append(s.Duties, leap)
		}
	}
}

// skipTo takes a version that a search had shown ahead of the ownership. Monitoring will still know a pending value in its slot.
func (l *legacyAccount) skipTo(v update.Version) {
	s := &l.Writes
	if v.Place == s.Latest.Place && v.Kind != update.Unknown {
		s.Latest = v
	}
	if !v.After(s.Latest.Place) {
		return
	}
	for _, digest := range s.Sent {
		sent := update.Version{Place: s.Latest.Next(), Content: update.Content{Kind: update.Value, Digest: digest}}
		s.Duties = append(s.Duties, update.Duty{Version: sent, Author: update.ThisDevice})
	}
	s.Latest, s.Sent = v, nil
}

// keepOwnedTombstones gives the contacts of earlier formats the commitments that their owners have. Monitoring gives
// the others theirs, but does not search for an owned label's tombstone until that is disowned.
func keepOwnedTombstones(s *State) {
	for label, a := range s.Accounts {
		for _, t := range a.Tracks {
			if t.Log >= len(s.Logs) || t.Owner == nil {
				continue
			}
			l := s.Logs[t.Log]
			if known := l.Contacts[label]; known.Moved() && known.Seen == (kt.Hash{}) && known.Versions == t.Versions() {
				known.Seen = t.Owner.Commitment()
				s.SetContact(l, label, known)
			}
		}
	}
}
