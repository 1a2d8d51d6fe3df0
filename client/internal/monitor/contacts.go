package monitor

import (
	"cmp"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// contactPage is how many contacts one round of monitoring asks about.
const contactPage = 100

// note adds what a search showed, with its duties, to whatever is known by the time the round commits.
func (r *Round) note(label []byte, shown state.Contact) {
	// The auditor sees to it that the version stays. The logs' own records, and tombstones, are watched all the same.
	if r.Log.Audited && !chain.IsReserved(label) && !shown.Moved() {
		shown.Watch = nil
	}
	if shown != (state.Contact{}) {
		r.find(&noted{label: label, shown: shown})
	}
}

// noted is the claim that a search has shown something of a label.
type noted struct {
	label []byte
	shown state.Contact

	before, merged state.Contact // as admit found them
}

func (f *noted) admit(_ *state.State, l *state.Log) (err error) {
	f.before = l.Contacts[string(f.label)]
	if f.merged, err = f.before.Merge(f.shown); err != nil {
		return lied(l, state.LieRewritten, f.label, err.Error())
	}
	return nil
}

func (f *noted) apply(s *state.State, l *state.Log) {
	if now := l.Contacts[string(f.label)]; now != f.before { // an earlier answer of this round was about it too
		if both, err := now.Merge(f.shown); err == nil {
			f.merged = both
		}
	}
	if l.History == state.Open {
		s.SetContact(l, string(f.label), f.merged)
	}
}

// contacts checks every contact in a log once in a pass or, in a sealed log, until none is left.
type contacts struct {
	pass      uint64
	inParts   bool
	advanced  bool // see Pass.Advanced
	rechecked bool // see Pass.Rechecked

	queue   []string        // those that may still be due, in order
	aside   map[string]bool // see Pass.SetAside
	watched map[string]bool // those of the queue that the pass has watched, whatever lookups have added since

	switches  map[string]int        // see right
	forbidden map[string]*api.Error // those that the token may not monitor
	binder    binder
}

// begin takes the number of a new pass or, in parts, of the one that is paused.
func (c *contacts) begin(l *state.Log) {
	if c.pass = l.LatestPass + 1; c.inParts && l.PausedPass > 0 {
		c.pass = l.PausedPass
	}
}

// due reports whether the pass has yet to search for a contact's tombstone, and whether it has yet to watch the contact.
// It notes one that was forbidden to an earlier call of the pass, which must still end in that error.
func (c *contacts) due(s *state.State, l *state.Log, label string, known state.Contact) (search, watch bool) {
	if known.Moved() && (known.Checked.SearchedIn < c.pass || l.Final != nil && known.Checked.SearchedAt < l.Final.Size) {
		a := s.Accounts[label]
		search = a == nil || !a.ByTombstone(l.Index+1) // an owner learns of any later version
	}
	watch = known.Watch != nil && (l.Final != nil || known.Checked.WatchedIn < c.pass && !c.watched[label])
	if (search || watch) && known.Checked.ForbiddenIn == c.pass && c.forbidden[label] == nil {
		c.forbidden[label] = errForbiddenEarlier
	}
	open := !c.aside[label] && c.forbidden[label] == nil
	return search && open, watch && open
}

// plan asks about the first page of the queue, and drops the contacts before it, so that a round costs the same however many there are.
func (c *contacts) plan(r *Round) {
	var page []string
	seen, awaitsWord := 0, r.leadsToReplay()
	for ; seen < len(c.queue) && len(page) < contactPage; seen++ {
		if label := c.queue[seen]; c.planOne(r, label, awaitsWord) {
			page = append(page, label)
		} else {
			delete(c.watched, label)
		}
	}
	c.queue = c.queue[seen-len(page):]
	copy(c.queue, page)
}

// planOne reports whether a contact is still due. awaitsWord says that the next round will have the closing auditor's.
func (c *contacts) planOne(r *Round, label string, awaitsWord bool) bool {
	known, users := r.Log.Contacts[label], !chain.IsReserved([]byte(label))
	switch search, watch := c.due(r.State, r.Log, label, known); {
	case search && r.outdates(known.Checked.SearchedAt): // first, since it may add to what there is to watch
		if r.Basis.Final != nil {
			r.MinSize = max(r.MinSize, r.Basis.Final.Size)
		}
		seen := cmp.Or(known.Seen, known.Watch.Seen(r.Basis.View)) // an earlier format has it only while it watches the tombstone
		r.ask(&tombstoneSearch{greatest([]byte(label)), c, known, c.rightTo(label, seen, known.Ticket)})
	case !watch:
		return false
	case users && r.Log.Cache.Replayed: // so the version is still there for its owner to find
		known.Watch = nil
		r.State.SetContact(r.Log, label, known)
		return false
	case c.binder.plan(r, known.Watch.Label()):
	case !users || !awaitsWord:
		r.ask(&contactWatch{watching(known.Watch), c, c.rightTo(label, known.Watch.Seen(r.Basis.View), known.Ticket)})
	}
	return true
}

// outdates reports whether a search for a tombstone at some size, or at none, has to be repeated. An owner that a later
// version keeps at home requires that version in the next distinguished entry and in all after it, so a search once that
// entry has come is sure to meet it. If the view is old, such an entry may have come unseen.
func (r *Round) outdates(searched kt.Size) bool {
	last := r.Log.Verifier.RightmostDistinguished(r.Basis.View)
	if r.Basis.Closing || !last.Set || last.Value.Size() > searched {
		return true
	}
	_, next := r.Log.Verifier.NextDistinguished(r.Basis.View)
	return r.Basis.Now.UnixMilli() >= int64(next)
}

// checked stores a contact that the pass has checked, and with the first of them the pass itself.
func (c *contacts) checked(s *state.State, l *state.Log, label []byte, known state.Contact) {
	before := l.Contacts[string(label)].Checked
	if last := max(before.WatchedIn, before.SearchedIn, before.ForbiddenIn); last > 0 && last < c.pass {
		c.rechecked = true
	}
	if c.pass > l.LatestPass || c.inParts && l.PausedPass == 0 {
		if l.LatestPass = max(l.LatestPass, c.pass); c.inParts {
			l.PausedPass = c.pass
		}
		s.TouchLog(l)
	}
	s.SetContact(l, string(label), known)
}

// tombstoneSearch checks that a tombstone is still its label's greatest version. Watching it would not
// show a later one, with which the log could keep the owner at home while contacts follow the tombstone.
type tombstoneSearch struct {
	search
	by    *contacts
	known state.Contact
	right right
}

func (q *tombstoneSearch) request(r *Round) api.Request {
	body := q.body(r)
	body.Seen, body.Ticket = q.right.shown()
	return api.Request{Op: api.OpSearch, Body: body.Encode()}
}

func (q *tombstoneSearch) refused(r *Round, refusal *api.Error) error {
	return q.right.refused(r, refusal, &q.search)
}

func (q *tombstoneSearch) judge(r *Round) error {
	switch s := q.found; {
	case s.Versions() > q.known.Versions:
		return lied(r.Log, state.LieAfterTombstone, q.label, "a label that this device followed to the next log has a later version here")
	case s.Versions() < q.known.Versions || s.Opened.Tombstone != q.known.Tombstone:
		return lied(r.Log, state.LieRewritten, q.label, "a tombstone that it showed before is gone")
	}
	r.note(q.label, state.Contact{Watch: q.found.Watch, Ticket: q.found.Ticket, Seen: q.found.Commitment})
	return nil
}

func (q *tombstoneSearch) apply(s *state.State, l *state.Log) {
	known := l.Contacts[string(q.label)]
	known.Checked.SearchedIn = max(known.Checked.SearchedIn, q.by.pass)
	known.Checked.SearchedAt = max(known.Checked.SearchedAt, q.found.View.Size())
	q.by.advanced = true
	q.by.checked(s, l, q.label, known)
}

// watch asks for a page of contact monitoring. Other questions embed it, and judge the page.
type watch struct {
	proven
	contact *kt.Contact
	page    *kt.Watched
}

func watching(contact *kt.Contact) watch {
	return watch{proven: proven{about{contact.Label()}}, contact: contact}
}

func (q *watch) request(r *Round) api.Request { return q.requestWith(r, right{}) }

func (q *watch) requestWith(r *Round, g right) api.Request {
	body := q.contact.Request(r.Basis.View)
	body.Seen, body.Ticket = g.shown()
	return api.Request{Op: api.OpContactMonitor, Body: body.Encode(), Closing: r.Basis.Closing}
}

func (q *watch) verify(r *Round, reply *api.Reply) (_ *kt.View, err error) {
	if q.page, err = r.Log.Verifier.ContactMonitor(r.Basis, q.contact, reply.Body); err != nil {
		return nil, err
	}
	return q.page.View, nil
}

// contactWatch follows a version that a lookup returned towards a distinguished entry.
type contactWatch struct {
	watch
	by    *contacts
	right right
}

func (q *contactWatch) request(r *Round) api.Request { return q.requestWith(r, q.right) }

func (q *contactWatch) refused(r *Round, refusal *api.Error) error {
	return q.right.refused(r, refusal, &q.watch)
}

func (q *contactWatch) apply(s *state.State, l *state.Log) {
	known := l.Contacts[string(q.label)]
	watch, grown, err := known.Watch.Followed(q.contact, q.page)
	if err == nil { // or the next request states both of the things that the log has said
		known.Watch = watch
	}
	if q.page.Complete {
		q.by.advanced, q.by.watched[string(q.label)] = true, true
	}
	if q.page.Complete && !grown {
		known.Checked.WatchedIn = max(known.Checked.WatchedIn, q.by.pass)
	}
	q.by.checked(s, l, q.label, known)
}
