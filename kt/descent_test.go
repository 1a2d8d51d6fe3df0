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

// descendPage asks for one page of a descent, which may end at the wanted version.
func (u *user) descendPage(wanted kt.Optional[kt.Version]) (*kt.Updated, error) {
	response, _, err := u.ask("owner-close", u.owner.DescentRequest(u.view, wanted))
	if err != nil {
		return nil, err
	}
	return u.learn(u.Descend(u.basis(), u.owner, response))
}

// descend climbs the owner's map and asks for a page, until a page brings nothing. It counts those that did.
func (u *user) descend() (pages int, _ error) {
	for ; ; pages++ {
		for _, page := range u.owner.Pages(u.view, 100) {
			if err := u.climb(page); err != nil {
				return pages, err
			}
		}
		before := u.owner.Verified()
		if page, err := u.descendPage(kt.Optional[kt.Version]{}); err != nil || len(page.Values) == 0 && u.owner.Verified() == before {
			return pages, err
		}
	}
}

func TestDescentTakesPagesWhileTheLogGrows(t *testing.T) {
	for name, gap := range map[string]time.Duration{"one window": 0, "every entry distinguished": window, "between": time.Second} {
		t.Run(name, func(t *testing.T) {
			log := newLog()
			log.Advance(4, window)
			owner := newOwner(t, log)
			var written [][]byte
			write := func(entries int) {
				for i := range entries {
					values := list(fmt.Sprint(len(written)), "and", "more")[:1+i%50/49*2]
					log.Put(alice, values...)
					log.Advance(1+i%3, gap)
					written = append(written, values...)
				}
			}
			write(300)
			for pages := 1; len(must(owner.descendPage(kt.Optional[kt.Version]{})).Values) > 0 && len(owner.learnt) < len(written); pages++ {
				if write(3); pages > 20 {
					t.Fatal("the owner does not catch up")
				}
			}
			if len(written) == 312 || !slices.EqualFunc(owner.learnt, written, bytes.Equal) {
				t.Fatalf("the owner was told of %d versions, and %d were written", len(owner.learnt), len(written))
			}
			if must(owner.descend()); owner.owner.Verified() != owner.RightmostDistinguished(owner.view) {
				t.Fatalf("it has verified %v", owner.owner.Verified())
			}
		})
	}
}

// The draft's update omits a ladder by where the version before was added, which a descent does not tell.
func TestTheDraftsQuestionsCanFollowAnyPage(t *testing.T) {
	for added := range 16 {
		for later := range 6 {
			log := newLog()
			log.Advance(16+added, 0)
			owner := newOwner(t, log)
			for _, value := range list("wanted", "later") {
				log.Put(alice, value)
				log.Advance(1+later, 0)
			}
			page := must(owner.descendPage(kt.Some[kt.Version](0)))
			if log.Size() < 32 && len(page.Values) != 1 {
				t.Errorf("the page went on to %q", page.Values)
			}
			must(owner.update(list("own")))
			log.Advance(40, time.Second)
			check(t, owner.monitor())
		}
	}
}

// watchedLog is a log in which every owner and contact that is still content monitors at chosen heads.
type watchedLog struct {
	*kttest.Log
	owners, contacts []*user
}

// newWatchedLog returns a log of some size, whose last entry is distinguished, with an owner who has checked it.
func newWatchedLog(t *testing.T, size int) watchedLog {
	log := newLog()
	log.Put(alice, list("first", "second")...)
	log.Advance(size, 0)
	owner := newOwner(t, log)
	must(owner.descend())
	return watchedLog{log, []*user{owner}, nil}
}

func (w watchedLog) fork() *watchedLog {
	owner := *w.owners[0]
	owner.log = w.Fork()
	return &watchedLog{owner.log, []*user{&owner}, nil}
}

// visit plays one head. A new contact makes each kind of search for a version, and stays if it is shown the forgery.
// Each owner becomes several: one sleeps, one catches up, and others stop after each version that they lack.
func (w *watchedLog) visit(forged kt.Version) {
	for _, version := range []kt.Optional[kt.Version]{{}, kt.Some(forged)} {
		u := newUser(w.Log)
		if found, err := u.search(version); err == nil && string(found.Value) == "forged" {
			w.contacts = append(w.contacts, u)
		}
	}
	w.contacts = slices.DeleteFunc(w.contacts, func(u *user) bool {
		_, err := u.lookUp()
		return err != nil || u.watch() != nil
	})
	states := map[string]*user{}
	for _, sleeper := range w.owners {
		states[string(sleeper.owner.Encode())] = sleeper
		for wanted := int(sleeper.owner.Greatest().Value); wanted < w.Count(alice); wanted++ {
			u := *sleeper
			if u.learnt = nil; u.isContentWithPage(kt.Version(wanted)) {
				states[string(u.owner.Encode())] = &u
			}
		}
	}
	w.owners = w.owners[:0]
	for _, u := range states {
		w.owners = append(w.owners, u)
	}
}

func (u *user) isContentWithPage(wanted kt.Version) bool {
	_, err := u.descendPage(kt.Some(wanted))
	return err == nil && !u.wasToldOfForgery()
}

func (u *user) wasToldOfForgery() bool {
	return slices.ContainsFunc(u.learnt, func(v []byte) bool { return string(v) == "forged" })
}

// An owner may take pages at any heads in the window, and puts its climbs off until the end.
func TestDescentsCatchEveryLaunderedValueAtAnyHeads(t *testing.T) {
	t.Parallel()
	base, caught := newWatchedLog(t, launderingWindow), 0
	for _, l := range launderings() {
		w := base.fork()
		for p := kt.Position(launderingWindow); p < 2*launderingWindow; p++ {
			l.write(w.Log, p)
			w.visit(2)
		}
		if len(w.contacts) == 0 {
			continue
		}
		for _, owner := range w.owners {
			owner.learnt = nil
			if _, err := owner.descend(); err == nil && !owner.wasToldOfForgery() {
				t.Errorf("%+v deceived %d contacts, and an owner is content", l, len(w.contacts))
			} else if errors.Is(err, kt.ErrProof) {
				caught++
			}
		}
	}
	if t.Logf("%d owners rejected a proof only at the end", caught); caught == 0 {
		t.Fatal("no forgery got as far as the owner")
	}
}

// The owner knows of version 1 from entry 16. Entry 19 has the true version 2 and lacks version 1, so a contact's search
// would pass it, and could be shown another version 2 in entry 20, where the owner never looks.
func TestAPageShowsTheEarlierStepsAgainInEachAncestorOfItsStart(t *testing.T) {
	log := newLog()
	log.Put(alice, []byte("first"))
	log.Advance(16, 0)
	log.Put(alice, []byte("second"))
	log.Commit(0)
	owner := newOwner(t, log)
	must(owner.descend())
	log.Advance(2, 0)
	log.Put(alice, []byte("third"))
	log.LeaveOut(alice, 1)
	log.Commit(0)
	_, err := owner.descendPage(kt.Optional[kt.Version]{})
	wantError(t, err, kt.ErrProof)
}

func TestADescentProvesAnUpdateInADistinguishedEntry(t *testing.T) {
	for claimed, want := range map[string]error{"saved": nil, "other": kt.ErrProof} {
		log := newLog()
		log.Advance(3, time.Second)
		u := newOwner(t, log)
		response, _, err := u.ask("update", u.owner.UpdateRequest(u.view, list("saved")))
		if must(u.learn(u.Update(u.basis(), u.owner, list(claimed), must(response, err)))).Proven {
			t.Fatal("the entry is not distinguished")
		}
		_, err = u.descend()
		wantError(t, err, want)
	}
}

func TestADescentRefusesAnOwnerThatCannotHaveReadSoFar(t *testing.T) {
	w := newWatchedLog(t, 8)
	for name, spoil := range map[string]func(*kt.OwnerCloseRequest){
		"past the head":            func(q *kt.OwnerCloseRequest) { q.Read.Value = 8 },
		"before what it verified":  func(q *kt.OwnerCloseRequest) { q.Read.Value = 6 },
		"a version too many":       func(q *kt.OwnerCloseRequest) { q.Greatest.Value = 2 },
		"a version too few":        func(q *kt.OwnerCloseRequest) { q.Greatest.Value = 0 },
		"a version before entry 0": func(q *kt.OwnerCloseRequest) { q.Start.Set, q.Read.Set = false, false },
	} {
		q := w.owners[0].owner.DescentRequest(nil, kt.Optional[kt.Version]{})
		spoil(&q)
		if _, _, err := w.Answer("owner-close", q.Encode(), false); !errors.Is(err, kt.ErrInvalidRequest) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
