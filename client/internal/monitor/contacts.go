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

// Note adds what a search showed, with its duties, to whatever is known by the time the round commits.
func (r *Round) Note(label []byte, shown state.Contact) {
	// The auditor sees to it that the version stays. The logs' own records, and tombstones, are watched all the same.
	if r.Log.Audited && !chain.IsReserved(label) && !shown.Moved() {
		shown.Watch = nil
	}
	if shown == (state.Contact{}) {
		return
	}
	var before, merged state.Contact
	r.changes = append(r.changes, change{
		allow: func() (err error) {
			before = r.Log.Contacts[string(label)]
			if merged, err = before.Merge(shown); err != nil {
				return lied(r.Log, state.LieRewritten, label, err.Error())
			}
			return nil
		},
		apply: func() {
			if now := r.Log.Contacts[string(label)]; now != before { // an earlier answer of this round was about it too
				if both, err := now.Merge(shown); err == nil {
					merged = both
				}
			}
			if r.Log.History == state.Open {
				r.State.SetContact(r.Log, string(label), merged)
			}
		},
	})
}

// contacts checks every contact in a log once in a pass or, in a sealed log, until none is left.
type contacts struct {
	pass    uint64
	inParts bool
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
		c.askTombstone(r, label, r.Log.Contacts[label])
	}
	if len(searches) > 0 {
		return // the searches may add to what there is to watch
	}
	asked, awaitsWord := 0, slices.ContainsFunc(r.Questions, r.leadsToReplay)
	for _, label := range watches {
		switch known, users := r.Log.Contacts[label], !chain.IsReserved([]byte(label)); {
		case users && r.Log.Cache.Replayed: // so the version is still there for its owner to find
			known.Watch = nil
			r.State.SetContact(r.Log, label, known)
		case users && awaitsWord: // the next round will know
		case asked < contactPage:
			c.askWatch(r, label, known.Watch)
			asked++
		}
	}
}

// askTombstone checks that a tombstone is still its label's greatest version. Watching it would not
// show a later one, with which the log could keep the owner at home while contacts follow the tombstone.
func (c *contacts) askTombstone(r *Round, label string, known state.Contact) {
	if r.Basis.Final != nil {
		r.MinSize = max(r.MinSize, r.Basis.Final.Size)
	}
	r.Search([]byte(label), Greatest, func(s Sighting) error {
		switch {
		case s.Versions() > known.Versions:
			return lied(r.Log, state.LieAfterTombstone, s.Label, "a label that this device followed to the next log has a later version here")
		case s.Versions() < known.Versions || s.Opened.Tombstone != known.Tombstone:
			return lied(r.Log, state.LieRewritten, s.Label, "a tombstone that it showed before is gone")
		}
		r.Note(s.Label, state.Contact{Watch: s.Watch})
		r.Stage(func() {
			now := r.Log.Contacts[label]
			now.Checked.SearchedIn, now.Checked.SearchedAt = max(now.Checked.SearchedIn, c.pass), max(now.Checked.SearchedAt, s.View.Size())
			c.checked(r, label, now)
		})
		return nil
	})
}

func (c *contacts) askWatch(r *Round, label string, watch *kt.Contact) {
	r.watch(watch, func(page *kt.Watched) error {
		r.Stage(func() {
			// A lookup may have added to the contact meanwhile. It is then asked about again.
			if known := r.Log.Contacts[label]; known.Watch == watch {
				if known.Watch = page.Contact; page.Complete {
					known.Checked.WatchedIn = max(known.Checked.WatchedIn, c.pass)
				}
				c.checked(r, label, known)
			}
		})
		return nil
	})
}

// checked stores a contact that the pass has checked, and with the first of them the pass itself.
func (c *contacts) checked(r *Round, label string, known state.Contact) {
	if l := r.Log; c.pass > l.LatestPass || c.inParts && l.PausedPass == 0 {
		if l.LatestPass = max(l.LatestPass, c.pass); c.inParts {
			l.PausedPass = c.pass
		}
		r.State.TouchLog(l)
	}
	r.State.SetContact(r.Log, label, known)
}

// watch asks for a page of contact monitoring.
func (r *Round) watch(watch *kt.Contact, use func(*kt.Watched) error) {
	request := api.Request{Op: api.OpContactMonitor, Body: watch.Request(r.Basis.View).Encode(), Closing: r.Basis.Closing}
	r.Ask(Question{Request: request, Label: watch.Label(), Refused: disowned(r.Log, watch.Label()), Check: func(reply *api.Reply) (*kt.View, error) {
		page, err := r.Log.Verifier.ContactMonitor(r.Basis, watch, reply.Body)
		if err != nil {
			return nil, err
		}
		return page.View, use(page)
	}})
}
