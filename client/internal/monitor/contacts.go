package monitor

import (
	"maps"
	"slices"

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
	rechecked bool // see Pass.Rechecked
}

// begin takes the number of a new pass or, in parts, of the one that is paused.
func (c *contacts) begin(l *state.Log) {
	if c.pass = l.LatestPass + 1; c.inParts && l.PausedPass > 0 {
		c.pass = l.PausedPass
	}
}

// due returns, in order, the tombstones that the pass has yet to search for, and the contacts that it has yet to watch.
func (c *contacts) due(s *state.State, l *state.Log) (searches, watches []string) {
	for _, label := range slices.Sorted(maps.Keys(l.Contacts)) {
		known, a := l.Contacts[label], s.Accounts[label]
		followed := known.Moved() && (a == nil || !a.ByTombstone(l.Index+1)) // an owner learns of any later version
		if followed && (known.Checked.SearchedIn < c.pass || l.Final != nil && known.Checked.SearchedAt < l.Final.Size) {
			searches = append(searches, label)
		}
		if known.Watch != nil && (known.Checked.WatchedIn < c.pass || l.Final != nil) {
			watches = append(watches, label)
		}
	}
	return searches, watches
}

func (c *contacts) plan(r *Round) {
	searches, watches := c.due(r.State, r.Log)
	for _, label := range searches[:min(len(searches), contactPage)] {
		if r.Basis.Final != nil {
			r.MinSize = max(r.MinSize, r.Basis.Final.Size)
		}
		r.ask(&tombstoneSearch{greatest([]byte(label)), c, r.Log.Contacts[label]})
	}
	if len(searches) > 0 {
		return // the searches may add to what there is to watch
	}
	asked, awaitsWord := 0, r.leadsToReplay()
	for _, label := range watches {
		switch known, users := r.Log.Contacts[label], !chain.IsReserved([]byte(label)); {
		case users && r.Log.Cache.Replayed: // so the version is still there for its owner to find
			known.Watch = nil
			r.State.SetContact(r.Log, label, known)
		case users && awaitsWord: // the next round will know
		case asked < contactPage:
			r.ask(&contactWatch{watching(known.Watch), c})
			asked++
		}
	}
}

// checked stores a contact that the pass has checked, and with the first of them the pass itself.
func (c *contacts) checked(s *state.State, l *state.Log, label []byte, known state.Contact) {
	before := l.Contacts[string(label)].Checked
	if last := max(before.WatchedIn, before.SearchedIn); last > 0 && last < c.pass {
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
}

func (q *tombstoneSearch) judge(r *Round) error {
	switch s := q.found; {
	case s.Versions() > q.known.Versions:
		return lied(r.Log, state.LieAfterTombstone, q.label, "a label that this device followed to the next log has a later version here")
	case s.Versions() < q.known.Versions || s.Opened.Tombstone != q.known.Tombstone:
		return lied(r.Log, state.LieRewritten, q.label, "a tombstone that it showed before is gone")
	}
	r.note(q.label, state.Contact{Watch: q.found.Watch})
	return nil
}

func (q *tombstoneSearch) apply(s *state.State, l *state.Log) {
	known := l.Contacts[string(q.label)]
	known.Checked.SearchedIn = max(known.Checked.SearchedIn, q.by.pass)
	known.Checked.SearchedAt = max(known.Checked.SearchedAt, q.found.View.Size())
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

func (q *watch) request(r *Round) api.Request {
	return api.Request{Op: api.OpContactMonitor, Body: q.contact.Request(r.Basis.View).Encode(), Closing: r.Basis.Closing}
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
	by *contacts
}

func (q *contactWatch) apply(s *state.State, l *state.Log) {
	known := l.Contacts[string(q.label)]
	if known.Watch != q.contact { // a lookup has added to it meanwhile, so it is asked about again
		return
	}
	if known.Watch = q.page.Contact; q.page.Complete {
		known.Checked.WatchedIn = max(known.Checked.WatchedIn, q.by.pass)
	}
	q.by.checked(s, l, q.label, known)
}
