package kt_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

func newCloser(t testing.TB, log *kttest.Log) *user {
	u := newOwner(t, log)
	u.recaps, u.closes = true, true
	return u
}

func TestClosingTakesPagesEvenWithinOneWindow(t *testing.T) {
	for name, gap := range map[string]time.Duration{"one window": 0, "every entry distinguished": window, "between": time.Second} {
		t.Run(name, func(t *testing.T) {
			log := newLog()
			log.Advance(4, window)
			owner := newCloser(t, log)
			var written [][]byte
			for i := range 300 {
				values := list(fmt.Sprint(i), "and", "more")[:1+i%50/49*2]
				log.Put(alice, values...)
				log.Advance(1+i%3, gap)
				written = append(written, values...)
			}
			owner.seal()
			if pages := must(owner.close()); pages < 2 || !slices.EqualFunc(owner.learnt, written, bytes.Equal) {
				t.Fatalf("%d pages told of %d versions, and %d were written", pages, len(owner.learnt), len(written))
			}
		})
	}
}

func TestClosingShowsErasedVersionsAsSuch(t *testing.T) {
	log := newLog()
	log.Commit(0)
	owner := newCloser(t, log)
	for _, value := range list("erased", "kept") {
		log.Put(alice, value)
		log.Advance(3, time.Second)
	}
	log.Erase(alice, 1)
	log.Commit(0)
	owner.seal()
	if must(owner.close()); len(owner.learnt) != 2 || owner.learnt[0] != nil || string(owner.learnt[1]) != "kept" {
		t.Fatalf("the owner learnt %q", owner.learnt)
	}
}

func TestOwnerCloseNeedsTheFinalHead(t *testing.T) {
	log := growingLog(9)
	owner := newCloser(t, log)
	q := owner.owner.CloseRequest(owner.view)
	_, _, err := log.Answer("owner-close", q.Encode(), false)
	wantError(t, err, kt.ErrInvalidRequest)

	response, _, err := log.Answer("owner-close", q.Encode(), true)
	check(t, err)
	log.Commit(0)
	owner.seal()
	_, err = owner.OwnerClose(owner.basis(), owner.owner, response)
	wantError(t, err, kt.ErrStale)
}

// laundering is one way to show a contact a forged value that no distinguished entry holds. The true
// version 2 is added in one entry, and version 3 in the same or a later one. In between, or afterwards, a
// run of entries holds another value for version 2.
type laundering struct {
	added, covered       kt.Position
	forgedFrom, forgedTo kt.Position
}

const launderingWindow = 8 // entries, from the end of the owner's last distinguished one

func launderings() (all []laundering) {
	const first, end = launderingWindow, 2 * launderingWindow
	for added := kt.Position(first); added < end; added++ {
		for covered := added; covered < end; covered++ {
			for from := added; from < end; from++ {
				for to := from; to < end; to++ {
					all = append(all, laundering{added, covered, from, to})
				}
			}
		}
	}
	return all
}

// play returns the owner, and counts the contacts that accepted the forgery and then finished monitoring. There is
// one for each head and each kind of search. Each also looks up the greatest version at every later head.
func (l laundering) play(t *testing.T, base *kttest.Log) (owner *user, deceived int) {
	log := base.Fork()
	owner = newCloser(t, log)
	check(t, owner.monitor())
	var contacts []*user
	for p := kt.Position(launderingWindow); p < 2*launderingWindow; p++ {
		l.write(log, p)
		for _, version := range []kt.Optional[kt.Version]{{}, kt.Some[kt.Version](2)} {
			u := newUser(log)
			if found, err := u.search(version); err == nil && string(found.Value) == "forged" {
				contacts = append(contacts, u)
			}
		}
		contacts = slices.DeleteFunc(contacts, func(u *user) bool {
			_, err := u.lookUp()
			return err != nil || u.watch() != nil
		})
	}
	for _, u := range contacts {
		if u.seal(); u.watch() == nil {
			deceived++
		}
	}
	owner.seal()
	return owner, deceived
}

func (l laundering) write(log *kttest.Log, p kt.Position) {
	if p == l.added {
		log.Put(alice, []byte("true"))
	}
	if p == l.covered {
		log.Put(alice, []byte("cover"))
	}
	switch p {
	case l.forgedFrom:
		log.Replace(alice, 2, []byte("forged"))
	case l.forgedTo + 1:
		log.Replace(alice, 2, []byte("true"))
	}
	log.Commit(0)
}

// Checking each version only in the next distinguished entry would miss these.
func TestClosingCatchesEveryLaunderedValue(t *testing.T) {
	base := newLog()
	base.Put(alice, list("first", "second")...)
	base.Advance(launderingWindow, 0)
	caught := 0
	for _, l := range launderings() {
		owner, deceived := l.play(t, base)
		if deceived == 0 {
			continue
		}
		_, err := owner.close()
		if err == nil && !slices.ContainsFunc(owner.learnt, func(v []byte) bool { return string(v) == "forged" }) {
			t.Errorf("%+v deceived %d contacts, and the owner closed", l, deceived)
		} else if errors.Is(err, kt.ErrProof) {
			caught++
		}
	}
	if t.Logf("the owner rejected %d", caught); caught == 0 {
		t.Fatal("no forgery got as far as the owner")
	}
}

// The owner saves a version in one entry, and a run of later entries lacks it.
func TestClosingCatchesEverySavedVersionThatWasLeftOut(t *testing.T) {
	const first, end = 16, 32
	for saved := kt.Position(first); saved < end; saved++ {
		for from := saved + 1; from < end; from++ {
			for to := from; to < end; to++ {
				log := newLog()
				log.Put(alice, []byte("revoked"))
				log.Advance(int(saved), 0)
				owner := newCloser(t, log)
				must(owner.update(nil))
				check(t, owner.monitor())
				must(owner.update(list("saved")))

				log.Remove(alice, 1)
				if from > saved+1 {
					log.Put(alice, []byte("saved"))
					log.Restore(alice, 1, saved.Size())
					log.Advance(int(from-saved-1), 0)
					log.Remove(alice, 1)
				}
				deceived := false
				for range to - from + 1 {
					log.Commit(0)
					found, err := newUser(log).lookUp()
					deceived = deceived || err == nil && string(found.Value) == "revoked"
				}
				log.Put(alice, []byte("saved"))
				log.Restore(alice, 1, saved.Size())
				log.Advance(int(2*end-to), 0)

				owner.seal()
				if _, err := owner.close(); deceived != errors.Is(err, kt.ErrProof) {
					t.Errorf("saved in %d and left out of %d to %d: a contact deceived: %v; the owner got %v", saved, from, to, deceived, err)
				}
			}
		}
	}
}
