package client

import (
	"maps"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// contactPage is how many contacts one round of monitoring asks about.
const contactPage = 100

// contact is what a client keeps of a label that it has looked up in one log.
type contact struct {
	watch     *kt.Contact // versions that the owner may not have had to see yet
	versions  uint64      // how many the label is known to have
	tombstone chain.Tombstone
	// value is the digest of the last value that the device verified, or zero if it keeps none. With no
	// versions, that was in an earlier log.
	value  kt.Hash
	checks checks
}

func (c contact) moved() bool { return c.tombstone != chain.Tombstone{} }

// unkept stands for a value whose digest the device did not keep. It differs from every digest.
var unkept = kt.Hash{1}

// verified returns the digest of the last value that the device verified, or zero if it has verified none.
func (c contact) verified() kt.Hash {
	if c.value == (kt.Hash{}) && c.versions > 0 && !c.moved() {
		return unkept
	}
	return c.value
}

func (c contact) merge(other contact) (_ contact, err error) {
	switch {
	case other.moved():
		c.value = c.verified()
	case other.versions >= max(c.versions, 1):
		c.value = other.value
	}
	if other.watch != nil && (c.watch == nil || other.versions == 0 || other.versions > c.versions) {
		c.checks.watchedIn = 0 // there is more to watch than was checked
	}
	c.versions = max(c.versions, other.versions)
	if !c.moved() {
		c.tombstone = other.tombstone
	}
	c.watch, err = c.watch.Merge(other.watch)
	return c, err
}

// noteContact adds what a search showed to whatever is known by the time the round commits.
func (r *round) noteContact(label []byte, shown contact) {
	// The auditor sees to it that the version stays. The logs' own records, and tombstones, are watched all the same.
	if r.log.audited && !chain.IsReserved(label) && !shown.moved() {
		shown.watch = nil
	}
	if shown == (contact{}) {
		return
	}
	var merged contact
	r.changes = append(r.changes, change{
		allow: func() (err error) {
			merged, err = r.log.contacts[string(label)].merge(shown)
			if err != nil {
				return r.log.lied(LieRewritten, label, err.Error())
			}
			return nil
		},
		apply: func() {
			if r.log.history == HistoryOpen {
				r.c.setContact(r.log, string(label), merged)
			}
		},
	})
}

func (c *Client) setContact(l *logState, label string, known contact) {
	if known.watch == nil {
		known.checks.watchedIn = 0
	}
	if known == (contact{}) {
		delete(l.contacts, label)
	} else {
		put(&l.contacts, label, known)
	}
	c.touch(func() string { return contactKey(l.Index, label) })
}

// forgetContacts drops all that is known of a closed log's contacts, apart from their values.
func (c *Client) forgetContacts(l *logState) {
	later := c.logs[l.Index+1:]
	if open := slices.IndexFunc(later, func(l *logState) bool { return l.history == HistoryOpen }); open >= 0 {
		c.carryValues(l, later[open])
	}
	for label := range l.contacts {
		c.setContact(l, label, contact{})
	}
	l.contacts = nil
}

// carryValues keeps with a later log the values that the device last verified in one that it is leaving.
// A recovery could yet take any of them back.
func (c *Client) carryValues(from, to *logState) {
	for label, known := range from.contacts {
		if value := known.verified(); value != (kt.Hash{}) && !chain.IsReserved([]byte(label)) && !c.verifiedAfter(from, label) {
			carried := to.contacts[label]
			carried.value = value
			c.setContact(to, label, carried)
		}
	}
}

// verifiedAfter reports whether the device has a value for a label in some log after this one.
func (c *Client) verifiedAfter(l *logState, label string) bool {
	return slices.ContainsFunc(c.logs[slices.Index(c.logs, l)+1:], func(later *logState) bool {
		return later.contacts[label].verified() != kt.Hash{}
	})
}

// watched returns the contacts that have something to monitor, in order.
func (l *logState) watched() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.contacts)), func(label string) bool {
		return l.contacts[label].watch == nil
	})
}

// followed returns, in order, the labels whose tombstones in a log the device relies on. It leaves out
// those that it met as the owner, who learns of any later version.
func (c *Client) followed(l *logState) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.contacts)), func(label string) bool {
		a := c.accounts[label]
		return !l.contacts[label].moved() || a != nil && a.byTombstone(l.Index+1)
	})
}

// contactsTask monitors every contact in a log once or, in a sealed log, until none is left.
type contactsTask struct {
	pass    uint64
	inParts bool
}

// searchDue reports whether a tombstone has yet to be searched for in this pass, or since the seal.
func (e *contactsTask) searchDue(l *logState, label string) bool {
	done := l.contacts[label].checks
	return done.searchedIn < e.pass || l.final != nil && done.searchedAt < l.final.Size
}

func (e *contactsTask) watchDue(l *logState, label string) bool {
	return l.contacts[label].checks.watchedIn < e.pass || l.final != nil
}

// left counts the checks that the pass has yet to make.
func (e *contactsTask) left(c *Client, l *logState) int {
	searches := slices.DeleteFunc(c.followed(l), func(label string) bool { return !e.searchDue(l, label) })
	watches := slices.DeleteFunc(l.watched(), func(label string) bool { return !e.watchDue(l, label) })
	return len(searches) + len(watches)
}

func (e *contactsTask) plan(r *round) {
	asked := 0
	for _, label := range r.c.followed(r.log) {
		if asked < contactPage && e.searchDue(r.log, label) {
			e.askTombstone(r, label, r.log.contacts[label])
			asked++
		}
	}
	if asked > 0 {
		return // the searches may add to what there is to monitor
	}
	awaitsWord := slices.ContainsFunc(r.questions, func(q question) bool {
		return asksReplay(q) || r.basis.Closing && q.request.Op == api.OpOwnerInit // after which the owner may ask
	})
	for _, label := range r.log.watched() {
		switch known, users := r.log.contacts[label], !chain.IsReserved([]byte(label)); {
		case users && r.log.replayed: // so the version is still there for its owner to find
			known.watch = nil
			r.c.setContact(r.log, label, known)
		case users && awaitsWord: // the next round will know
		case asked < contactPage && e.watchDue(r.log, label):
			e.ask(r, label, known.watch)
			asked++
		}
	}
}

// askTombstone checks that a tombstone is still its label's greatest version. Monitoring it would not
// show a later one, with which the log could keep the owner at home while contacts follow the tombstone.
func (e *contactsTask) askTombstone(r *round, label string, known contact) {
	if r.basis.Final != nil {
		r.minSize = max(r.minSize, r.basis.Final.Size)
	}
	r.search([]byte(label), greatest, func(found *kt.Found) error {
		_, tombstone, err := r.answer([]byte(label), found)
		switch {
		case err != nil:
			return err
		case versionsIn(found) > known.versions:
			return r.log.lied(LieAfterTombstone, []byte(label), "a label that this device followed to the next log has a later version here")
		case versionsIn(found) < known.versions || tombstone != known.tombstone:
			return r.log.lied(LieRewritten, []byte(label), "a tombstone that it showed before is gone")
		}
		r.noteContact([]byte(label), contact{watch: found.Watch})
		r.stage(func() {
			now := r.log.contacts[label]
			now.checks.searchedIn, now.checks.searchedAt = max(now.checks.searchedIn, e.pass), max(now.checks.searchedAt, found.View.Size())
			e.checked(r, label, now)
		})
		return nil
	})
}

func (e *contactsTask) ask(r *round, label string, watch *kt.Contact) {
	r.watch(watch, func(page *kt.Watched) error {
		r.stage(func() {
			// A lookup may have added to the contact meanwhile. It is then asked about again.
			if known := r.log.contacts[label]; known.watch == watch {
				known.watch = page.Contact
				if page.Complete {
					known.checks.watchedIn = max(known.checks.watchedIn, e.pass)
				}
				e.checked(r, label, known)
			}
		})
		return nil
	})
}

// watch asks for a page of contact monitoring.
func (r *round) watch(watch *kt.Contact, use func(*kt.Watched) error) {
	request := api.Request{Op: api.OpContactMonitor, Body: watch.Request(r.basis.View).Encode(), Closing: r.basis.Closing}
	r.ask(question{request: request, label: watch.Label(), refused: r.disowned(watch.Label()), check: func(reply *api.Reply) (*kt.View, error) {
		page, err := r.log.verifier.ContactMonitor(r.basis, watch, reply.Body)
		if err != nil {
			return nil, err
		}
		return page.View, use(page)
	}})
}
