package kt_test

// A response may carry commitments that none of its proofs covers. No user may come to depend on one.

import (
	"bytes"
	"iter"
	"reflect"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

// smallHistories yields each log in which four entries each add none, one or three versions, with the commitments to those.
func smallHistories(yield func(*kttest.Log, []kt.Hash) bool) {
	for history := 1; history < 3*3*3*3; history++ {
		log := kttest.New(kt.Ed25519, 1, window)
		log.Advance(16, time.Second)
		for entry, rest := 0, history; entry < 4; entry, rest = entry+1, rest/3 {
			for range []int{0, 1, 3}[rest%3] {
				log.Put(alice, []byte("key"))
			}
			log.Advance(1+entry%2, time.Millisecond)
		}
		var commitments []kt.Hash
		for v := range kt.Version(log.Count(alice)) {
			commitments = append(commitments, must(searchFor(log, v, nil)).Commitment)
		}
		if !yield(log, commitments) {
			return
		}
	}
}

func searchFor(log *kttest.Log, v kt.Version, response []byte) (*kt.Found, error) {
	u, q := newUser(log), kt.SearchRequest{Label: alice, Version: kt.Some(v)}
	if response == nil {
		response, _, _ = u.ask("search", q)
	}
	return u.Search(u.basis(), q, response, false)
}

// withEachAltered yields a response once for each of the commitments that it holds, with one bit of that flipped.
func withEachAltered(response []byte, commitments []kt.Hash) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, commitment := range commitments {
			altered := commitment
			if altered[0] ^= 1; bytes.Contains(response, commitment[:]) && !yield(bytes.ReplaceAll(response, commitment[:], altered[:])) {
				return
			}
		}
	}
}

func TestAnAlteredPageIsRejectedOrLeavesTheSameOwner(t *testing.T) {
	accepted := 0
	for log, commitments := range smallHistories {
		log.Advance(8, time.Millisecond) // so that the root has every version, and a page ends below it
		u, owner := newUser(log), must(searchFor(log, 0, nil)).Owner()
		for wanted := range kt.Version(len(commitments)) {
			response, _, err := u.ask("owner-close", owner.DescentRequest(nil, kt.Some(wanted)))
			honest := must(u.Descend(u.basis(), owner, must(response, err)))
			for altered := range withEachAltered(response, commitments) {
				got, err := u.Descend(u.basis(), owner, altered)
				if err != nil {
					continue
				}
				if accepted++; !reflect.DeepEqual(got, honest) {
					t.Fatalf("a page up to version %d of %d leaves another owner", wanted, len(commitments))
				}
			}
		}
	}
	if accepted == 0 {
		t.Error("no page had an unbound commitment")
	}
}

func TestASearchNamesEachCommitmentThatItLeavesUnbound(t *testing.T) {
	differed := 0
	for log, commitments := range smallHistories {
		for v := range kt.Version(len(commitments)) {
			response, _, err := newUser(log).ask("search", kt.SearchRequest{Label: alice, Version: kt.Some(v)})
			honest := must(searchFor(log, v, must(response, err))).Watch
			for altered := range withEachAltered(response, commitments) {
				got, err := searchFor(log, v, altered)
				if err != nil || reflect.DeepEqual(got.Watch, honest) {
					continue
				}
				differed++
				watches := []*kt.Contact{must(kt.ParseContact(got.Watch.Encode())), honest, must(got.Watch.Merge(honest)), must(honest.Merge(got.Watch))}
				for i := range watches {
					for _, unbound := range watches[i].Unbound() {
						watches[i] = watches[i].Bind(must(searchFor(log, unbound, nil)))
					}
				}
				if slices.ContainsFunc(watches, func(w *kt.Contact) bool { return !bytes.Equal(w.Encode(), watches[0].Encode()) }) {
					t.Fatalf("a search for version %d of %d leaves another watch", v, len(commitments))
				}
			}
		}
	}
	if differed == 0 {
		t.Error("no search had an unbound commitment")
	}
}

func TestAStoredOwnerLosesTheCommitmentsPastItsGreatestVersion(t *testing.T) {
	log := kttest.New(kt.Ed25519, 1, window)
	log.Advance(1, time.Second)
	u := newOwner(t, log)
	must(u.update(list("a")))
	sound := u.owner.Encode()
	spoiled := slices.Concat(sound[:len(sound)-1], bytes.Repeat([]byte{1}, 1+len(kt.Hash{}))) // as 0.6.0 could store version 1
	if !bytes.Equal(must(kt.ParseOwner(spoiled)).Encode(), sound) {
		t.Error("it keeps one")
	}
}
