package kt_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
)

// Monitoring takes version 0 from entry 4 to entry 7. A search then finds version 1 at entry 5.
func TestMapWhoseVersionsFallStillCatchesARemoval(t *testing.T) {
	log := newLog()
	log.Advance(4, 0)
	for _, value := range list("a", "b", "c") {
		log.Put(alice, value)
		log.Commit(0)
	}
	_, record := log.Readers(alice)
	u := newUser(log)
	contact := kt.ContactWith(alice, []kt.MapEntry{{Position: 5, Version: 1}, {Position: 7, Version: 0}}, record)
	log.Remove(alice, 1)
	log.Commit(0)

	response, _, err := log.AnswerAs(7, "contact-monitor", contact.Request(nil).Encode(), false)
	check(t, err)
	if _, err := u.ContactMonitor(u.basis(), contact, response); !errors.Is(err, kt.ErrProof) {
		t.Fatalf("got %v, though entry 7 lacks version 1", err)
	}
}

// The log answers exactly the maps that section 13.2 allows, whether or not their versions rise.
func TestEveryMapOfTwoEntries(t *testing.T) {
	added := []kt.Position{0, 4, 5, 5, 6, 9, 12}
	paths := map[kt.Position][]kt.Position{
		0: {0, 1, 3, 7, 15}, 4: {4, 5, 7, 15}, 5: {5, 7, 15}, 6: {6, 7, 15}, 9: {9, 11, 15}, 12: {12, 13, 15},
	}
	var entries []kt.MapEntry
	for p := range kt.Position(18) {
		for v := range kt.Version(len(added) + 1) {
			entries = append(entries, kt.MapEntry{Position: p, Version: v})
		}
	}
	findable := func(e kt.MapEntry) bool {
		return int(e.Version) < len(added) && slices.Contains(paths[added[e.Version]], e.Position)
	}
	for _, every := range []time.Duration{0, window / 3, window} {
		log := newLog()
		for _, p := range added {
			log.Advance(int(p)-int(log.Size()), every)
			log.Put(alice, []byte("key"))
		}
		log.Advance(17-int(log.Size()), every)
		u := newUser(log)
		_, record := log.Readers(alice)
		for _, a := range entries {
			for _, b := range entries {
				pair := []kt.MapEntry{a, b}
				response, _, err := u.ask("contact-monitor", kt.ContactMonitorRequest{Label: alice, Entries: pair})
				_, _, ownerErr := u.ask("owner-monitor", kt.OwnerMonitorRequest{Label: alice, Entries: pair, Greatest: kt.Some[kt.Version](6)})
				var want error
				if !findable(a) || !findable(b) || a.Position >= b.Position || a.Version == b.Version {
					want = kt.ErrInvalidRequest
				} else if err == nil {
					_, err = u.ContactMonitor(u.basis(), kt.ContactWith(alice, pair, record), response)
				}
				if !errors.Is(err, want) || !errors.Is(ownerErr, want) {
					t.Fatalf("%v, with entries %v apart: a contact gets %v and an owner %v, want %v", pair, every, err, ownerErr, want)
				}
			}
		}
	}
}
