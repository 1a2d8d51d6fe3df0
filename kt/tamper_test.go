package kt_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

// sample is one honest response, with the means to take it apart and to check it.
type sample struct {
	name     string
	response []byte
	fields   func(*dissector) // those between the head and the CombinedTreeProof
	user     user
	// verify returns everything that the user learns.
	verify func(u user, response []byte) (any, error)
	// unproved names a field that the draft sends whether or not any proof covers it.
	unproved string
}

// samples returns every kind of response: for a new user, a returning one and one that is up to date.
func samples(t testing.TB, suite kt.Suite) (all []sample) {
	log := kttest.New(suite, 1, window)
	log.Put([]byte("bob"), nil)
	log.Advance(5, time.Second)
	owner := newOwner(t, log)
	must(owner.update(list("a", "b", "c")))
	log.Advance(14, time.Second)
	check(t, owner.monitor())
	must(owner.update(list("d")))
	must(owner.lookUp())
	log.Advance(11, time.Second)
	log.Put(alice, list("e", "f", "g")...)
	log.Advance(3, time.Second)
	earlier, current := owner.view, must(newUser(log).lookUp()).View
	for i, view := range []*kt.View{nil, earlier, current} {
		owner.view = view
		for _, s := range samplesFor(*owner, earlier.Head()) {
			s.name += []string{"/first", "/later", "/same"}[i]
			all = append(all, s)
		}
	}
	return all
}

func samplesFor(u user, earlier kt.SignedRoot) (all []sample) {
	add := func(name string, u user, q interface{ Encode() []byte }, fields func(*dissector), verify func(user, []byte) (any, error)) {
		op, _, _ := strings.Cut(name, " ")
		response, _, err := u.ask(op, q)
		all = append(all, sample{name: name, response: must(response, err), fields: fields, user: u, verify: verify})
	}
	search := func(name string, q kt.SearchRequest, fields func(*dissector)) {
		add(name, u, q, fields, func(u user, r []byte) (any, error) { return u.Search(u.basis(), q, r, string(q.Label) == "nobody") })
	}
	last, none := u.view.Size(), func(*dissector) {}
	search("search greatest", kt.SearchRequest{Last: last, Label: alice}, func(d *dissector) { d.fixed("version", 4); d.found() })
	search("search absent", kt.SearchRequest{Last: last, Label: []byte("nobody")}, (*dissector).vrfProof)
	for _, v := range []kt.Version{1, 3} {
		search(fmt.Sprint("search fixed ", v), kt.SearchRequest{Last: last, Label: alice, Version: kt.Some(v)}, (*dissector).found)
		all[len(all)-1].unproved = "ladder commitment"
	}
	init := kt.OwnerInitRequest{Last: last, Label: alice, Start: kt.Some[kt.Position](23)}
	add("owner-init", u, init, (*dissector).ownerInit, func(u user, r []byte) (any, error) {
		return both(u.OwnerInit(u.basis(), init, r))
	})
	heads := kt.DistinguishedRequest{Last: last}
	add("distinguished", u, heads, none, func(u user, r []byte) (any, error) { return both(u.Distinguished(u.basis(), heads, r)) })
	add("head", u, kt.HeadRequest{Last: last}, none, func(u user, r []byte) (any, error) { return u.Head(u.basis(), r) })
	add("consistency", u, kt.ConsistencyRequest{Size: earlier.Size}, func(d *dissector) { d.hashes("subtree", 1) },
		func(u user, r []byte) (any, error) { return u.Consistency(u.basis(), earlier, r) })
	updated := func(u user, values [][]byte) func(user, []byte) (any, error) {
		return func(_ user, r []byte) (any, error) { return u.Update(u.basis(), u.owner, values, r) }
	}
	add("update without values", u, u.owner.UpdateRequest(u.view, nil), (*dissector).update, updated(u, nil))
	add("update that is stale", u, u.owner.UpdateRequest(u.view, list("x")), (*dissector).update, updated(u, list("x")))

	add("owner-recap of several", u, u.owner.UpdateRequest(u.view, nil), (*dissector).update, recapped)

	writer := u
	writer.log = u.log.Fork()
	must(writer.update(nil))
	writer.view = u.view
	closer := writer
	writer.log = u.log.Fork()
	add("update", writer, writer.owner.UpdateRequest(u.view, list("x", "y")), (*dissector).update, updated(writer, list("x", "y")))
	sleeper := closer
	sleeper.log = u.log.Fork()
	sleeper.log.Put(alice, []byte("lone"))
	sleeper.log.Advance(40, time.Second)
	add("owner-recap of one", sleeper, sleeper.owner.UpdateRequest(u.view, nil), (*dissector).update, recapped)
	behind := sleeper
	behind.owner = must(newUser(u.log).lookUp()).Owner()
	for i, u := range []user{u, sleeper, behind} {
		add(fmt.Sprint("owner-close descent ", i), u, u.owner.DescentRequest(u.view, kt.Optional[kt.Version]{}),
			func(d *dissector) { d.fixed("end's flag", 1); d.ownerClose() },
			func(u user, r []byte) (any, error) { return u.Descend(u.basis(), u.owner, r) })
	}
	closer.seal()
	sleeper.seal()
	sleeper.owner = must(newUser(u.log).lookUp()).Owner()
	add("owner-close", sleeper, sleeper.owner.CloseRequest(u.view), (*dissector).ownerClose, func(u user, r []byte) (any, error) {
		return u.OwnerClose(u.basis(), u.owner, r)
	})
	for i, u := range []user{u, closer} {
		name := []string{"-monitor", "-monitor closing"}[i]
		add("contact"+name, u, u.contact.Request(u.view), none, func(u user, r []byte) (any, error) {
			return u.ContactMonitor(u.basis(), u.contact, r)
		})
		add("owner"+name, u, u.owner.MonitorRequest(u.view), none, func(u user, r []byte) (any, error) {
			return u.OwnerMonitor(u.basis(), u.owner, r)
		})
	}
	return all
}

// recapped goes on to monitor, since until then a short recap is only a claim.
func recapped(u user, response []byte) (any, error) {
	u.recaps, u.learnt = true, nil
	if _, err := u.learn(u.Recap(u.basis(), u.owner, response)); err != nil {
		return nil, err
	}
	return u.learnt, u.monitor()
}

func both[A, B any](a A, b B, err error) (any, error) { return []any{a, b}, err }

func (u *user) state() []byte {
	state := slices.Concat(u.contact.Encode(), u.owner.Encode())
	if u.view != nil {
		state = append(state, u.view.Encode()...)
	}
	return state
}

// harmless reports whether an accepted forgery is one of the two that the draft leaves open. A user
// learns nothing from a field that no proof covers, and an owner can always be sent a shorter page.
func (s *sample) harmless(field string, honest, got any) bool {
	if page, ok := got.(*kt.Monitored); ok {
		return !page.Complete && page.Owner.Verified().Value < honest.(*kt.Monitored).Owner.Verified().Value
	}
	return field == s.unproved && reflect.DeepEqual(got, honest)
}

func TestEveryTamperedFieldIsRejected(t *testing.T) {
	for _, suite := range []kt.Suite{kt.P256, kt.Ed25519} {
		tried, harmless := 0, 0
		for _, s := range samples(t, suite) {
			before := s.user.state()
			honest, err := s.verify(s.user, s.response)
			check(t, err)
			for _, f := range dissect(suite, s) {
				got, err := s.verify(s.user, f.response)
				switch tried++; {
				case err == nil && s.harmless(f.field, honest, got):
					harmless++
				case !errors.Is(err, kt.ErrProof) && !errors.Is(err, kt.ErrMalformed):
					t.Errorf("%v %s: %s %s: got %v", suite, s.name, f.field, f.how, err)
				}
			}
			if again, _ := s.verify(s.user, s.response); !bytes.Equal(s.user.state(), before) || !reflect.DeepEqual(again, honest) {
				t.Errorf("%v %s: a rejected response left a trace", suite, s.name)
			}
		}
		t.Logf("%v: %d forgeries, of which %d were harmless and the rest rejected", suite, tried, harmless)
	}
}

// A distinguished entry's update proves nothing about its values. Monitoring must.
func TestFalseValueInDistinguishedEntryIsCaughtByMonitoring(t *testing.T) {
	log := newLog()
	log.Advance(3, time.Second)
	u := newOwner(t, log)
	response, _, err := u.ask("update", u.owner.UpdateRequest(u.view, list("forged")))
	updated, err := u.Update(u.basis(), u.owner, list("true"), must(response, err))
	if err != nil || updated.Proven {
		t.Fatalf("got %+v, %v", updated, err)
	}
	u.keep(updated.View, nil, updated.Owner)
	wantError(t, u.monitor(), kt.ErrProof)
}

func wantError(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}
