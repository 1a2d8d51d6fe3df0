package kt_test

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

func TestAnOnlookerAcceptsEveryOwnersClosingAndNoDamagedOne(t *testing.T) {
	log := newLog()
	var requests []kt.OwnerCloseRequest
	for entry := range 24 {
		if entry == 7 || entry == 19 {
			log.Put(alice, []byte("record"))
		}
		log.Commit(time.Second)
		owner := newOwner(t, log)
		if entry > 0 {
			check(t, owner.monitor())
		}
		requests = append(requests, owner.owner.CloseRequest(owner.view))
	}
	log.Commit(time.Second)
	const signature = "unchecked"
	log.ShowReplay([]byte(signature))
	search, _, err := log.Answer("search", kt.SearchRequest{Label: alice}.Encode(), false)
	check(t, err)
	verifier := must(kt.NewVerifier(log.Config, nil))
	if _, err := verifier.NewOnlooker(log.Size()+1, alice, search); err == nil {
		t.Error("a search at another head was accepted")
	}
	onlooker := must(verifier.NewOnlooker(log.Size(), alice, search))
	for n, q := range requests {
		q.Last = log.Size()
		for _, q.Replayed = range []bool{false, true} {
			page, _, err := log.Answer("owner-close", q.Encode(), true)
			check(t, err)
			if err := onlooker.OwnerClose(q, page); err != nil {
				t.Fatalf("%+v: %v", q, err)
			}
			first := n // so that between them the requests try every offset
			if q.Replayed {
				first += 2 + len(signature)
			}
			for i := first; i < len(page); i += len(requests) {
				damaged := slices.Clone(page)
				if damaged[i] ^= 1; onlooker.OwnerClose(q, damaged) == nil {
					t.Fatalf("%+v: damage to byte %d of %d was accepted", q, i, len(page))
				}
			}
		}
	}
}

// No signature covers an erasure, so any server can show one. Phones reject it in a record, whatever the proof says.
func TestAnOnlookerRejectsAClosingThatShowsAValueAsErased(t *testing.T) {
	for erased := range 2 {
		log := newLog()
		log.Put(alice, []byte("first"), []byte("second"))
		log.Commit(time.Second)
		log.Erase(alice, erased)
		log.Advance(4, time.Second)
		search, _, err := log.Answer("search", kt.SearchRequest{Label: alice}.Encode(), false)
		check(t, err)
		onlooker := must(must(kt.NewVerifier(log.Config, nil)).NewOnlooker(log.Size(), alice, search))
		q := kt.OwnerCloseRequest{Last: log.Size(), Label: alice}
		page, _, err := log.Answer("owner-close", q.Encode(), true)
		check(t, err)
		if err := onlooker.OwnerClose(q, page); (err != nil) != (erased > 0) {
			t.Errorf("a page with %d erased values got %v", erased, err)
		}
	}
}

func TestAnOnlookerRejectsTheHeadsOfAnotherBranch(t *testing.T) {
	log := newLog()
	log.Put(alice, []byte("record"))
	log.Advance(20, time.Second)
	branch := log.Fork()
	log.Commit(time.Second)
	branch.Commit(2 * time.Second)
	search, _, err := log.Answer("search", kt.SearchRequest{Label: alice}.Encode(), false)
	check(t, err)
	onlooker := must(must(kt.NewVerifier(log.Config, nil)).NewOnlooker(log.Size(), alice, search))
	for shown, accepted := range map[*kttest.Log]bool{log: true, branch: false} {
		heads, _, err := shown.Answer("distinguished", kt.DistinguishedRequest{}.Encode(), false)
		check(t, err)
		if err := onlooker.Distinguished(heads); (err == nil) != accepted {
			t.Errorf("heads that should be accepted (%v) gave %v", accepted, err)
		}
	}
}
