package kt_test

import (
	"bytes"
	"cmp"
	"errors"
	"testing"

	"keyferry.example/keyferry/kt"
)

// roundTrip requires that whatever parses is the only encoding of its value.
func roundTrip[T interface{ Encode() []byte }](t *testing.T, in []byte, parse func([]byte) (T, error)) {
	if v, err := parse(in); err == nil && !bytes.Equal(v.Encode(), in) {
		t.Fatalf("%T: %x is encoded as %x", v, in, v.Encode())
	}
}

// FuzzRequests also proves whatever parses, which must end in a response or a refusal.
func FuzzRequests(f *testing.F) {
	u := samples(f, kt.Ed25519)[0].user
	f.Add(kt.SearchRequest{Last: 3, Label: alice, Version: kt.Some[kt.Version](1)}.Encode(), false)
	f.Add(kt.OwnerInitRequest{Label: alice, Start: kt.Some[kt.Position](7)}.Encode(), false)
	f.Add(kt.DistinguishedRequest{Last: 9}.Encode(), false)
	f.Add(kt.ConsistencyRequest{Size: 9}.Encode(), false)
	f.Add(u.contact.Request(nil).Encode(), true)
	f.Add(u.owner.MonitorRequest(nil).Encode(), true)
	f.Add(u.owner.UpdateRequest(nil, list("a", "")).Encode(), false)
	f.Fuzz(func(t *testing.T, in []byte, closing bool) {
		roundTrip(t, in, kt.ParseSearchRequest)
		roundTrip(t, in, kt.ParseContactMonitorRequest)
		roundTrip(t, in, kt.ParseOwnerInitRequest)
		roundTrip(t, in, kt.ParseOwnerMonitorRequest)
		roundTrip(t, in, kt.ParseUpdateRequest)
		roundTrip(t, in, kt.ParseDistinguishedRequest)
		roundTrip(t, in, kt.ParseHeadRequest)
		roundTrip(t, in, kt.ParseConsistencyRequest)
		for _, op := range []string{"search", "contact-monitor", "owner-init", "owner-monitor", "update", "distinguished", "head", "consistency"} {
			if response, _, err := u.log.Fork().Answer(op, in, closing); errors.Is(err, kt.ErrInconsistent) || (err == nil) != (len(response) > 0) {
				t.Fatalf("%s: %d bytes and %v", op, len(response), err)
			}
		}
	})
}

// FuzzResponses requires that no bytes but the honest ones are believed. A response of the other
// head type is only tried, since a log may honestly answer at the head that the user already has.
func FuzzResponses(f *testing.F) {
	all := samples(f, kt.Ed25519)
	for i, s := range all {
		f.Add(uint8(i), s.response)
	}
	f.Fuzz(func(t *testing.T, i uint8, in []byte) {
		s := all[int(i)%len(all)]
		got, err := s.verify(s.user, in)
		if err == nil && in[0] == s.response[0] && !bytes.Equal(in, s.response) && !s.harmless(s.unproved, must(s.verify(s.user, s.response)), got) {
			t.Fatalf("%s: accepted %+v", s.name, got)
		}
	})
}

// FuzzStoredState also uses whatever parses, since a damaged file must not crash a client.
func FuzzStoredState(f *testing.F) {
	all := samples(f, kt.Ed25519)
	all = all[len(all)*2/3:]
	u := all[0].user
	for _, seed := range [][]byte{u.view.Encode(), u.contact.Encode(), u.owner.Encode(), u.log.Config.Encode()} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, in []byte) {
		roundTrip(t, in, kt.ParseView)
		roundTrip(t, in, kt.ParseContact)
		roundTrip(t, in, kt.ParseOwner)
		roundTrip(t, in, kt.ParseConfiguration)
		view, _ := kt.ParseView(in)
		contact, _ := kt.ParseContact(in)
		owner, _ := kt.ParseOwner(in)
		for _, s := range all {
			s.user.view, s.user.contact, s.user.owner = cmp.Or(view, u.view), cmp.Or(contact, u.contact), cmp.Or(owner, u.owner)
			_, _ = s.verify(s.user, s.response)
		}
	})
}
