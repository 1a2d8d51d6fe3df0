package client

import (
	"slices"

	"keyferry.example/keyferry/kt"
)

// A log tells an owner of one entry's versions at a time. To save round trips, a round asks what
// follows the next few versions too, before it knows that they exist.
const (
	guessAhead = 4
	mostAhead  = 64
)

// backlogPages lets a round monitor as many versions as it can learn of.
const backlogPages = 12

// labelTask brings one owned label up to date in one log. It keeps only what one call has learned.
// All lasting progress is in the account, so any call can take over from one that died.
type labelTask struct {
	label   []byte
	create  bool // start owning the label, if the device does not
	monitor bool // also check every distinguished entry, and close a sealed log

	refreshed bool      // the view is recent enough to start an ownership from
	found     *kt.Found // the latest search, unless the device has since learned of more versions
	answer    Answer    // found, as an answer
	current   bool      // the device knows of every version
	monitored bool
	noReplay  bool // the log would not close the label on an auditor's word
	stalls    int  // rounds in a row in which the log held something back
}

func (e *labelTask) plan(r *round) error {
	a := r.c.accounts[string(e.label)]
	if a == nil && e.create {
		a = newAccount(e.label, r.log.Index)
		if r.log.retired && !a.reserved() {
			r.c.setAccount(a) // which takes it to the next log
			return nil
		}
	}
	if a == nil || a.track(r.log.Index) == nil || r.c.awaitsSeal(a, r.log.Index) {
		return nil
	}
	t := a.track(r.log.Index)
	if r.log.requireHeir(t.arrival.Successor, r.log.ID) != nil {
		return r.c.logs[t.log-1].lied(LieSuccessor, e.label, "a tombstone names another log than the one introduced")
	}
	e.doubtSearch(r, a)
	learn := !e.current && (e.monitor || a.livesIn(t.log) || !t.proven())
	monitor := !t.proven() || e.monitor && (!e.monitored || r.basis.Closing)
	if learn || monitor {
		e.ask(r, a, learn, monitor)
	}
	return nil
}

// doubtSearch forgets a search from before the seal, since only one at the final head can show that
// a label was left without a tombstone.
func (e *labelTask) doubtSearch(r *round, a *account) {
	if r.basis.Final != nil && a.livesIn(r.log.Index) && (e.current || !e.answer.Sealed) {
		e.found, e.current = nil, false
	}
}

func (e *labelTask) ask(r *round, a *account, learn, monitor bool) {
	t := a.track(r.log.Index)
	r.minSize = max(r.minSize, t.arrival.CopiedBy)
	start, known := e.start(r, a)
	if !known {
		r.askHead()
		r.stageIfWhole(func() { e.refreshed = true })
		return
	}
	if !a.reserved() && !r.claim(a.label) {
		return
	}
	v := &visit{labelTask: *e}
	v.draft = r.edit(a, func() { *e = v.labelTask })
	r.reviews = append(r.reviews, v.review)
	if monitor && v.canClose() {
		v.askClose(t.owner)
		return
	}
	if learn && e.found == nil && a.needsSearch(t) {
		v.askSearch()
	}
	if t.owner == nil {
		v.askInit(start)
	} else if monitor {
		v.askMonitor(t.owner)
	}
	// A new owner of a user's label does not know what to ask for until it has been initialised.
	if learn && (t.owner != nil || !start.Set || a.reserved()) {
		v.askVersions(t.versions(), e.ahead(a, t))
	}
}

// start returns where a new ownership begins. It reports false if that needs a newer view.
func (e *labelTask) start(r *round, a *account) (start kt.Optional[kt.Position], known bool) {
	t, view := a.track(r.log.Index), r.basis.View
	switch {
	case t.owner != nil, t.fromZero, a.reserved() && r.c.livedBefore(t.log):
		return start, true
	case t.start.Set:
		return t.start, true
	case view == nil:
		return start, false
	case a.reserved():
		return r.log.since, true
	}
	age := r.c.options.Runtime.Now().Sub(r.log.head().Time())
	return r.log.verifier.RightmostDistinguished(view), e.refreshed || r.basis.Final != nil || age < r.log.config.Window
}

// livedBefore reports whether the device was in use before this log took over.
func (c *Client) livedBefore(log int) bool {
	return log > 0 && (c.logs[log-1].lived || c.livedBefore(log-1))
}

// used reports whether the device has been shown anything in the log, or in forgotten ones before it.
func (l *logState) used() bool { return l.view != nil || l.lived }

// inherit hands to a log what must outlast those before it, which are about to be forgotten: that the
// device is no new install, so it monitors the log's records from the first entry, and its contacts' values.
func (c *Client) inherit(log int) {
	if heir := c.logs[log]; slices.ContainsFunc(c.logs[:log], (*logState).used) {
		heir.lived, heir.since = true, kt.Optional[kt.Position]{}
	}
	for _, l := range slices.Backward(c.logs[:log]) {
		c.carryValues(l, c.logs[log])
	}
}

// ahead returns how many updates to ask for.
func (e *labelTask) ahead(a *account, t *track) uint64 {
	switch {
	case e.found != nil:
		return min(max(versionsIn(e.found), t.versions())-t.versions()+1, mostAhead)
	case a.livesIn(t.log):
		return guessAhead
	}
	return 2 // a record or an intruder, and whether anything follows
}
