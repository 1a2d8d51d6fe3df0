package kt_test

import (
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

// window is short, so that logs of a few dozen entries have several distinguished ones.
const window = 10 * time.Second

var (
	alice = []byte("alice")
	memo  = kt.NewMemo(1 << 14)

	errWithheld = errors.New("the log shows neither the next distinguished entry nor a new version")
)

func newLog() *kttest.Log { return kttest.New(kt.Ed25519, 1, window) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func list(values ...string) (out [][]byte) {
	for _, v := range values {
		out = append(out, []byte(v))
	}
	return out
}

// user is the least client: it watches or owns one label, and stores its state after every step.
type user struct {
	*kt.Verifier
	log     *kttest.Log
	records kt.Size // see kttest.Log.AnswerAs
	final   *kt.SignedRoot
	recaps  bool // monitoring learns of versions by recaps, and not by updates
	closes  bool // it closes a sealed log by owner-close, where it can
	// descends says whether the next monitoring is by a descent. It may be nil.
	descends func() bool
	record   func(op string, request, response []byte) // if set, it is shown each exchange

	view    *kt.View
	contact *kt.Contact
	owner   *kt.Owner
	learnt  [][]byte // the values that the owner was told of
}

func newUser(log *kttest.Log) *user {
	return &user{Verifier: must(kt.NewVerifier(log.Config, memo)), log: log}
}

func (u *user) basis() kt.Basis {
	return kt.Basis{View: u.view, Now: u.log.Now(), Final: u.final, Closing: u.final != nil}
}

func (u *user) ask(op string, q interface{ Encode() []byte }) ([]byte, bool, error) {
	response, absent, err := u.log.AnswerAs(u.records, op, q.Encode(), u.final != nil)
	if u.record != nil {
		u.record(op, q.Encode(), response)
	}
	return response, absent, err
}

func (u *user) keep(view *kt.View, contact *kt.Contact, owner *kt.Owner) {
	u.view, u.contact = must(kt.ParseView(view.Encode())), nil
	if contact != nil {
		u.contact = must(kt.ParseContact(contact.Encode()))
	}
	if owner != nil {
		u.owner = must(kt.ParseOwner(owner.Encode()))
	}
}

func (u *user) search(version kt.Optional[kt.Version]) (*kt.Found, error) {
	q := kt.SearchRequest{Last: u.view.Size(), Label: alice, Version: version}
	response, absent, err := u.ask("search", q)
	if err != nil {
		return nil, err
	}
	found, err := u.Search(u.basis(), q, response, absent)
	if err != nil {
		return nil, err
	}
	contact, err := u.contact.Merge(found.Watch)
	if err == nil {
		u.keep(found.View, contact, nil)
	}
	return found, err
}

func (u *user) lookUp() (*kt.Found, error) { return u.search(kt.Optional[kt.Version]{}) }

func (u *user) watch() error {
	for complete := false; u.contact != nil && !complete; {
		response, _, err := u.ask("contact-monitor", u.contact.Request(u.view))
		if err != nil {
			return err
		}
		page, err := u.ContactMonitor(u.basis(), u.contact, response)
		if err != nil {
			return err
		}
		u.keep(page.View, page.Contact, nil)
		complete = page.Complete
	}
	return nil
}

func (u *user) own(start kt.Optional[kt.Position]) error {
	q := kt.OwnerInitRequest{Last: u.view.Size(), Label: alice, Start: start}
	response, _, err := u.ask("owner-init", q)
	if err != nil {
		return err
	}
	view, owner, err := u.OwnerInit(u.basis(), q, response)
	if err == nil {
		u.keep(view, u.contact, owner)
	}
	return err
}

func newOwner(t testing.TB, log *kttest.Log) *user {
	u := newUser(log)
	check(t, u.own(kt.Optional[kt.Position]{}))
	return u
}

func (u *user) update(values [][]byte) (*kt.Updated, error) {
	response, _, err := u.ask("update", u.owner.UpdateRequest(u.view, values))
	if err != nil {
		return nil, err
	}
	return u.learn(u.Update(u.basis(), u.owner, values, response))
}

func (u *user) recap() (*kt.Updated, error) {
	response, _, err := u.ask("owner-recap", u.owner.UpdateRequest(u.view, nil))
	if err != nil {
		return nil, err
	}
	return u.learn(u.Recap(u.basis(), u.owner, response))
}

func (u *user) nextVersions() (*kt.Updated, error) {
	if u.recaps {
		return u.recap()
	}
	return u.update(nil)
}

func (u *user) learn(updated *kt.Updated, err error) (*kt.Updated, error) {
	if err == nil {
		u.keep(updated.View, u.contact, updated.Owner)
		u.learnt = append(u.learnt, updated.Values...)
	}
	return updated, err
}

func (u *user) monitorPage() (*kt.Monitored, error) {
	response, _, err := u.ask("owner-monitor", u.owner.MonitorRequest(u.view))
	if err != nil {
		return nil, err
	}
	page, err := u.OwnerMonitor(u.basis(), u.owner, response)
	if err == nil {
		u.keep(page.View, u.contact, page.Owner)
	}
	return page, err
}

// monitor checks every distinguished entry, learning of new versions only as it must.
func (u *user) monitor() error {
	for {
		if u.closes && u.final != nil && u.owner.CanClose(u.final.Size) {
			_, err := u.close()
			return err
		}
		if u.descends != nil && u.descends() {
			_, err := u.descend()
			return err
		}
		page, err := u.monitorPage()
		if err != nil || page.Complete {
			return err
		}
		if page.Stalled {
			if _, err = u.nextVersions(); errors.Is(err, kt.ErrNotFound) {
				return errWithheld
			} else if err != nil {
				return err
			}
		}
	}
}

// close asks for pages of closing up to the last, and counts them. Then it climbs the owner's map.
func (u *user) close() (pages int, err error) {
	for ; err == nil && u.owner.Verified() != kt.Some(u.final.Size.Last()); pages++ {
		var response []byte
		if response, _, err = u.ask("owner-close", u.owner.CloseRequest(u.view)); err == nil {
			_, err = u.learn(u.OwnerClose(u.basis(), u.owner, response))
		}
	}
	for err == nil && !u.owner.Closed(u.final.Size) {
		err = u.climb(u.owner.Pages(u.view, 1)[0])
	}
	return pages, err
}

func (u *user) climb(page *kt.Contact) error {
	response, _, err := u.ask("contact-monitor", page.Request(u.view))
	if err != nil {
		return err
	}
	result, err := u.ContactMonitor(u.basis(), page, response)
	if err != nil {
		return err
	}
	owner, err := u.owner.Followed(page, result)
	if err == nil {
		u.keep(result.View, u.contact, owner)
	}
	return err
}

// seal makes the user close the history from now on.
func (u *user) seal() { u.final = new(u.log.Head()) }
