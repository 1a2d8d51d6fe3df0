package kt_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

var scale = flag.Uint64("stories", 1, "tell this many times the usual number of seeded stories")

// story is a seeded history of one label, with several devices that own it and several contacts.
type story struct {
	*testing.T
	*rand.Rand
	log              *kttest.Log
	owners, contacts []*user
}

func tell(t *testing.T, seeds uint64, plot func(*story)) {
	base := newLog()
	for seed := range seeds * *scale {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &story{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), log: base.Fork()}
			if s.IntN(4) == 0 {
				s.log.Put(alice, s.values()...)
			}
			s.log.Commit(0)
			for range 4 {
				s.owners, s.contacts = append(s.owners, newOwner(t, s.log)), append(s.contacts, newUser(s.log))
			}
			s.owners[1].recaps = true
			s.owners[2].recaps, s.owners[2].closes = true, true
			s.owners[3].recaps, s.owners[3].closes = s.IntN(2) == 0, s.IntN(2) == 0
			s.owners[3].descends = func() bool { return s.IntN(4) > 0 }
			plot(s)
		})
	}
}

func (s *story) values() (values [][]byte) {
	for range []int{1, 1, 1, 2, 5}[s.IntN(5)] {
		values = append(values, fmt.Append(nil, s.Uint64()))
	}
	return values
}

// wait adds entries: at once, in a burst, or far apart.
func (s *story) wait() {
	s.log.Put(fmt.Append(nil, s.IntN(4)), nil)
	s.log.Advance(1+s.IntN(6), []time.Duration{0, 100 * time.Millisecond, time.Second, window / 2, window}[s.IntN(5)])
}

// live plays honest events, and fails on any alarm or wrong answer.
func (s *story) live(events int) {
	for range events {
		owner, contact := s.owners[s.IntN(len(s.owners))], s.contacts[s.IntN(len(s.contacts))]
		switch s.IntN(8) {
		case 0, 1:
			s.wait()
		case 2, 3:
			_, err := owner.update(s.values())
			check(s, err)
		case 4:
			check(s, owner.monitor())
		case 5:
			check(s, contact.watch())
		case 6:
			s.search(contact, kt.Optional[kt.Version]{})
		case 7:
			s.search(contact, kt.Some(kt.Version(s.IntN(max(s.log.Count(alice), 1)))))
		}
	}
}

func (s *story) search(u *user, version kt.Optional[kt.Version]) {
	found, err := u.search(version)
	check(s, err)
	count := s.log.Count(alice)
	if !version.Set {
		version.Value = kt.Version(count - 1)
	}
	if found.Absent != (count == 0) || count > 0 && (found.Version != version.Value || !bytes.Equal(found.Value, s.log.Value(alice, version.Value))) {
		s.Fatalf("found %+v in a label of %d versions", found, count)
	}
}

// join adds a device that owns the label from the latest distinguished entry.
func (s *story) join() *user {
	u := newUser(s.log)
	s.search(u, kt.Optional[kt.Version]{})
	check(s, u.own(u.RightmostDistinguished(u.view)))
	s.owners = append(s.owners, u)
	return u
}

func TestHonestLogRaisesNoAlarm(t *testing.T) {
	tell(t, 80, func(s *story) {
		s.live(s.IntN(40))
		late := s.join()
		late.closes = s.IntN(2) == 0
		s.live(s.IntN(40))
		for _, u := range slices.Concat(s.owners, s.contacts) {
			u.seal()
			if check(s, u.watch()); u.contact != nil {
				s.Fatalf("closing left %v to monitor", u.contact.Entries())
			}
		}
		for _, u := range s.owners {
			check(s, u.monitor())
			if u.owner.Verified() != kt.Some(s.log.Size().Last()) || len(u.owner.MonitorRequest(u.view).Entries) > 0 {
				s.Fatalf("closing stopped at %v of %d", u.owner.Verified(), s.log.Size())
			}
			first := s.log.Count(alice) - len(u.learnt)
			for i, value := range u.learnt {
				if u != late && first != 0 || !bytes.Equal(value, s.log.Value(alice, kt.Version(first+i))) {
					s.Fatalf("an owner learnt %q", u.learnt)
				}
			}
		}
	})
}

// The log shows a forged version to one contact, hides it again, and carries on or seals. It then
// answers each user from whichever records suit it. The owner must hear of the forgery, or one of the
// two must be refused.
func TestForgedVersionIsAlwaysCaught(t *testing.T) {
	t.Run("updates", func(t *testing.T) { forgeVersions(t, 0) })
	t.Run("recaps", func(t *testing.T) { forgeVersions(t, 1) })
	t.Run("closing", func(t *testing.T) { forgeVersions(t, 2) })
	t.Run("descents", func(t *testing.T) { forgeVersions(t, 3) })
}

func forgeVersions(t *testing.T, device int) {
	outcomes := map[string]int{}
	tell(t, 200, func(s *story) {
		s.live(s.IntN(20))
		owner, victim, honest := s.owners[device], s.contacts[0], s.log.Count(alice)
		s.log.Put(alice, []byte("forged"))
		s.log.Advance(1+s.IntN(3), time.Second)
		s.search(victim, kt.Optional[kt.Version]{})
		s.log.Advance(s.IntN(4), time.Second)
		forged := s.log.Size()
		if s.log.Remove(alice, honest); s.IntN(2) == 0 {
			s.log.Put(alice, []byte("swapped"))
		}
		if s.log.Advance(1+s.IntN(6), time.Second); s.IntN(2) == 0 {
			owner.seal()
			victim.seal()
		} else {
			s.log.Advance(2*int(s.log.Size()), window)
		}
		switch {
		case !fooled(victim, forged, func(u *user) bool { return u.watch() == nil && u.contact == nil }):
			outcomes["contact"]++
		case !fooled(owner, forged, overlooksForgery):
			outcomes["owner"]++
		default:
			s.Fatal("neither the contact nor the owner noticed")
		}
	})
	if t.Logf("caught by: %v", outcomes); outcomes["contact"] == 0 || outcomes["owner"] == 0 {
		t.Fatalf("the stories are too alike: %v", outcomes)
	}
}

// A contact that has seen a later version stops following the forged one, so the log can swap its
// value before any distinguished entry holds it. That is why only a lone version has a short recap.
func TestForgedValueCannotBeLaunderedByALaterVersion(t *testing.T) {
	passedOn := 0
	tell(t, 200, func(s *story) {
		s.live(s.IntN(20))
		owner, victim, honest := s.owners[1], s.contacts[0], s.log.Count(alice)
		s.log.Put(alice, []byte("forged"))
		s.log.Advance(1+s.IntN(3), 0)
		s.search(victim, kt.Optional[kt.Version]{})
		s.log.Put(alice, []byte("cover"))
		s.log.Advance(1+s.IntN(3), 0)
		s.search(victim, kt.Optional[kt.Version]{})
		s.log.Advance(s.IntN(16), 0)
		check(s, victim.watch())
		forged := s.log.Size()
		s.log.Swap(alice, kt.Version(honest), []byte("swapped"))
		s.log.Advance(s.IntN(64), 0)
		s.log.Advance(2*int(s.log.Size()), window)
		if fooled(victim, forged, func(u *user) bool { return u.watch() == nil && u.contact == nil }) {
			if passedOn++; fooled(owner, forged, overlooksForgery) {
				s.Fatal("neither the contact nor the owner noticed")
			}
		}
	})
	if passedOn == 0 {
		t.Fatal("the contact noticed in every story")
	}
}

func overlooksForgery(u *user) bool {
	return u.monitor() == nil && !u.wasToldOfForgery()
}

// fooled reports whether a user is content with the answers from either version of the records.
func fooled(u *user, forged kt.Size, content func(*user) bool) bool {
	return slices.ContainsFunc([]kt.Size{0, forged}, func(records kt.Size) bool {
		trial := *u
		trial.records, trial.learnt = records, slices.Clip(u.learnt)
		return content(&trial)
	})
}
