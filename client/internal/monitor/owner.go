package monitor

import (
	"slices"

	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Without a descent, a log tells an owner of one entry's versions at a time. To save round trips, a round asks what
// follows the next few versions too, before it knows that they exist.
const (
	guessAhead = 4
	mostAhead  = 64
)

// Owner brings one owned label up to date in one log. All lasting progress is in the account.
type Owner struct {
	label []byte
	goal  goal
	progress
	failures int // of its rounds, while it held versions back
	// alwaysSearches asks a search even beside closing. It is set once a round has ended in a version that the log calls erased,
	// and in a hurried call, which has no time to repeat that round.
	alwaysSearches bool
}

// goal is how far an Owner has to get.
type goal uint8

const (
	learnVersions goal = iota // know of every version
	beginOwning               // the same, but first own the label if the device does not
	checkEntries              // also check every distinguished entry, and close a sealed log
)

// progress is what an Owner has learned during its call. The facts are independent of each other.
type progress struct {
	search    Sighting                 // the latest; it has no Found once the device has learned of more versions
	refreshed bool                     // the view is recent enough to start an ownership from
	current   bool                     // the device knows of every version
	monitored bool                     // it has checked every distinguished entry, or in a running log those up to due
	resumed   bool                     // an earlier call learned that: see Pass.Resume
	waits     bool                     // unless the label lives in the log, its search waits for Pass.Renew
	noReplay  bool                     // the log would not close the label on an auditor's word
	descended bool                     // it has answered a descent
	noDescent bool                     // it has called the request for a descent malformed
	due       kt.Optional[kt.Position] // the last distinguished entry at the first head with which it was monitored
	stalls    int                      // rounds in a row in which the log held something back
	scouted   bool                     // it has answered a search that travelled without any versions: see narrow.go
	light     int                      // rounds in a row whose new versions were small
}

// CatchUp returns the task of learning every version of a label in a log. With create, it first owns the label.
func CatchUp(label []byte, create bool) *Owner {
	if create {
		return &Owner{label: label, goal: beginOwning}
	}
	return &Owner{label: label, goal: learnVersions}
}

func monitoring(label []byte) *Owner { return &Owner{label: label, goal: checkEntries} }

// creates reports whether the task owns a label that the device does not. Monitoring does, for the records that link logs.
func (o *Owner) creates() bool {
	return o.goal == beginOwning || o.goal == checkEntries && chain.IsReserved(o.label)
}

// NextLog returns the first log that has to be asked before an owner has caught up.
func NextLog(s *state.State, a *state.Account) int {
	for _, t := range a.Tracks {
		if t.Claimed() && !s.Logs[t.Log].Retired {
			return t.Log
		}
	}
	return a.Home().Log
}

// awaitsSeal reports whether only a seal has sent the account to a log, and that seal does not stand yet.
func awaitsSeal(s *state.State, a *state.Account, log int) bool {
	return log > 0 && !a.Reserved() && !a.ByTombstone(log) && !s.Logs[log-1].Stands()
}

// Current returns the label's current value, if the task has shown that it lives in the log.
// Another call may have replaced the account since, so the one that is there now must have read that value too.
func (o *Owner) Current(s *state.State, log int) (Sighting, bool) {
	a := s.Accounts[string(o.label)]
	if a == nil || !a.LivesIn(log) || !o.current || o.search.Found == nil {
		return Sighting{}, false
	}
	return o.search, a.Home().Owner != nil && a.Home().Versions() >= o.search.Versions()
}

// Plan is the owner's Task.
func (o *Owner) Plan(r *Round) error {
	log, a := r.Log.Index, r.State.Accounts[string(o.label)]
	if a == nil && o.creates() {
		a = state.NewAccount(o.label, log)
		if r.Log.Retired && !a.Reserved() {
			r.State.SetAccount(a) // which takes it to the next log
			return nil
		}
	}
	if a == nil || a.Track(log) == nil || awaitsSeal(r.State, a, log) {
		return nil
	}
	if o.outdated(r, a.Track(log)) {
		o.progress = progress{}
	}
	// Only a search at the final head can show that a label was left without a tombstone.
	if r.Basis.Final != nil && a.LivesIn(log) && (o.current || !o.search.Sealed) {
		o.search.Found, o.current = nil, false
	}
	if err := r.requireArrival(o.label, a.Track(log).Arrival); err != nil {
		return err
	}
	if learn, monitor := o.mustLearn(r, a), o.mustMonitor(r, a); learn || monitor {
		o.ask(r, a, learn, monitor)
	}
	return nil
}

// mustLearn reports whether the owner has to ask for new versions. In a log that the label has left, only
// monitoring does, or an owner who holds claims.
func (o *Owner) mustLearn(r *Round, a *state.Account) bool {
	if t := a.Track(r.Log.Index); t.Holds() && o.search.Found != nil && o.search.Versions() == t.Versions() {
		return false // it has them all, and lacks only their proof
	}
	return !o.current && (o.goal == checkEntries && !o.waits || a.LivesIn(r.Log.Index) || a.Track(r.Log.Index).Claimed())
}

// mustMonitor reports whether the owner has to ask about entries. In a sealed log that lasts until the track is dropped.
func (o *Owner) mustMonitor(r *Round, a *state.Account) bool {
	return a.Track(r.Log.Index).Claimed() || o.goal == checkEntries && (!o.monitored || r.Basis.Closing)
}

func (o *Owner) ask(r *Round, a *state.Account, learn, monitor bool) {
	t := a.Track(r.Log.Index)
	start, known := o.start(r, a)
	if !known {
		r.indivisible = true
		r.ask(&freshHead{owner: o})
		return
	}
	if !a.Reserved() && !r.claimToken(a.Label) {
		return
	}
	v := o.visit(r, a)
	if o.resumed && !monitor && o.search.Found == nil { // a busy log does not put a lone search off, and it seldom shows news
		v.askSearch(false)
		return
	}
	searches := learn && o.search.Found == nil && needsSearch(a, t)
	if monitor && v.canClose() {
		if searches && o.alwaysSearches {
			v.askSearch(false)
		}
		v.askClose(t.Owner)
		return
	}
	if searches && v.scouts() {
		v.scouted = true
		v.askSearch(false)
		return
	}
	// A search holds all that an ownership from the first entry begins with.
	begins := searches && t.Owner == nil && !start.Set && !r.Basis.Closing
	if searches {
		v.askSearch(begins)
	}
	if v.canDescend() {
		v.askDescent(t.Owner, monitor)
		return
	}
	if t.Owner == nil && !begins {
		r.ask(&ownerInit{about: about{v.Label}, v: v, start: start})
	} else if t.Owner != nil && monitor {
		v.askMonitor(t.Owner)
	}
	// A new owner of a user's label does not know what to ask for until it has been initialised.
	if learn && (t.Owner != nil || !start.Set || a.Reserved()) {
		v.askVersions(t.Versions(), v.narrowed(o.ahead(r, a, t)))
		if t.Owner == nil && monitor {
			v.askFirstMonitor(start)
		}
	}
}

// freshHead asks for a view from which an ownership can start.
type freshHead struct {
	latestHead
	owner *Owner
}

func (q *freshHead) apply(*state.State, *state.Log) { q.owner.refreshed = true }

// needsSearch reports whether the device has to see a label as others do before it is up to date in a
// log. That holds where the label lives, in a log that has come back and has yet to show its tombstone,
// and for a record from before the device began to monitor it.
func needsSearch(a *state.Account, t *state.Track) bool {
	return a.LivesIn(t.Log) || (t.Copy == state.CopySkipped || a.Reserved() && !a.Settled) && t.Versions() > 0
}

// start returns where a new ownership begins. It reports false if that needs a newer view.
func (o *Owner) start(r *Round, a *state.Account) (start kt.Optional[kt.Position], known bool) {
	t, view := a.Track(r.Log.Index), r.Basis.View
	// A record that was taken back before the device came may have sent others on, so it is looked for from the first entry.
	lived := slices.ContainsFunc(r.State.Logs[:t.Log+1], func(l *state.Log) bool { return l.Lived })
	switch {
	case t.Owner != nil, t.FromZero, a.Reserved() && lived:
		return start, true
	case t.Start.Set:
		return t.Start, true
	case a.Settled && !a.Reserved(): // a later start would skip the versions since the device's first sight
		return start, true
	case view == nil:
		return start, false
	case a.Reserved():
		return r.Log.Since, true
	}
	recent := o.refreshed || r.Basis.Final != nil || r.age() < r.Log.Config.Window
	return r.Log.Verifier.RightmostDistinguished(view), recent
}

// ahead returns how many updates to ask for.
func (o *Owner) ahead(r *Round, a *state.Account, t *state.Track) uint64 {
	switch {
	// One more would need another search, and so on for as long as a thief keeps writing. It can wait for the next call.
	case o.search.Found != nil && o.search.Versions() > t.Versions() && r.Basis.Final == nil && !a.Reserved():
		return min(o.search.Versions()-t.Versions(), mostAhead)
	case o.search.Found != nil:
		return min(max(o.search.Versions(), t.Versions())-t.Versions()+1, mostAhead)
	case a.LivesIn(t.Log) && t.Owner == nil && o.goal == checkEntries:
		return 1 // the copy, which few labels are past; monitoring takes another round in any case
	case a.LivesIn(t.Log):
		return guessAhead
	}
	return 2 // a record or an intruder, and whether anything follows
}
