package monitor

import (
	"cmp"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// backlogPages lets a round monitor as many versions as it can learn of.
const backlogPages = 12

// visit is an Owner during one round. The answers change its copies of the task's progress and of the account,
// and it is the finding that puts those in place of the originals. ownership.go has its questions.
type visit struct {
	task *Owner
	base *state.Account // as the round found it; nil if the device did not own the label
	progress
	draft

	reach     reach
	learned   bool   // some version was new
	exhausted bool   // the log said that there are no more
	weight    int    // the bytes of the values that it has had one entry at a time
	unclimbed int    // how many pages of the owner's map have been asked about, and not answered
	shown     uint64 // how many versions of a record a search in an earlier round has proven
}

// reach is where a round's monitoring of an owned label ended.
type reach uint8

const (
	beforeEnd        reach = iota
	atUnknownVersion       // at one that the owner has yet to learn of
	atEnd                  // of a sealed log
)

func (o *Owner) visit(r *Round, a *state.Account) *visit {
	v := &visit{task: o, base: r.State.Accounts[string(a.Label)], progress: o.progress, draft: draft{Account: a.Clone(), r: r}}
	v.searched = &v.search
	for _, l := range r.State.Logs {
		v.logs = append(v.logs, l.ID)
	}
	if v.here().Copy == state.CopyPossible && (a.Last.Kind == update.Value || v.awaitsValue()) {
		v.copiedBy = r.State.Recovery.FilledBy(r.Log.ID)
		if log := r.Log.Index; log > 0 && v.copiedBy == 0 && a.Last.Kind == update.Absent { // so that a first value can be seen to be late
			v.copiedBy = r.State.Logs[log-1].RecordedBy
		}
	}
	r.visits = append(r.visits, v)
	r.find(v)
	return v
}

func (v *visit) apply(s *state.State, l *state.Log) {
	overtaken := s.Accounts[string(v.Label)] != v.base // by another round
	unstarted := v.base == nil && v.here() != nil && v.here().Owner == nil
	if overtaken || unstarted {
		return
	}
	if v.tombstone.Set {
		state.RetractErasure(s, l.ID, v.Label, v.tombstone.Value)
	}
	if l.CutShort {
		state.RetractForetold(s, v.notices)
	}
	for _, n := range v.notices {
		s.TellOwner(v.Account, n)
	}
	state.SettleErasures(s, v.Account, v.marks...)
	if len(v.notices) > 0 {
		state.BoundChanges(s, v.Label)
	}
	if v.scouted && !v.task.scouted {
		v.foretell(s)
	}
	if !v.Same(v.base) { // or it would overtake a round in another log for nothing
		s.SetAccount(v.Account)
	}
	v.task.progress = v.progress
}

// mostRetractions is how often one call reads a label's versions again. After that a failing proof is met as any other is.
const mostRetractions = 2

// retract counts a failed proof about the label, and takes back its unproven claims at every second failure. By then, the damage is
// less likely in those answers than in a claim that they rest on, which came in an earlier one.
func (v *visit) retract(s *state.State) {
	o, log, a := v.task, v.r.Log.Index, s.Accounts[string(v.Label)]
	if a == nil || a.Track(log) == nil || !a.Track(log).Holds() {
		return
	}
	if o.failures++; o.failures%2 == 0 && o.failures <= 2*mostRetractions {
		a = a.Clone()
		a.Track(log).Retract()
		s.SetAccount(a)
		o.progress = progress{refreshed: o.refreshed}
	}
}

func (v *visit) askSearch(begins bool) {
	known := v.here().Versions()
	if known == 0 && v.LivesIn(v.r.Log.Index) {
		v.r.askSeal() // an absence means that the label lives here only if there is no seal
	}
	v.r.ask(&ownerSearch{greatest(v.Label), v, known, begins})
}

func (v *visit) askMonitor(owner *kt.Owner) {
	v.r.ask(&ownerMonitor{owned: v.owned(), owner: owner})
	v.askClimbs(owner.Backlog(v.r.Basis.View, backlogPages))
}

func (v *visit) askClimbs(pages []*kt.Contact) {
	v.unclimbed += len(pages)
	for _, page := range pages {
		v.r.ask(&climb{watching(page), v})
	}
}

// canClose reports whether one request can do all that is left in a sealed log.
func (v *visit) canClose() bool {
	t := v.here()
	return v.r.Basis.Closing && t.Owner != nil && !v.needsPosition() && t.Owner.CanClose(v.r.Basis.Final.Size)
}

func (v *visit) askClose(owner *kt.Owner) {
	r, page := v.r, ownerClose{owned: v.owned(), owner: owner}
	// The log's own records are closed in full, since it matters which entries held them.
	if r.Log.ClosingAuditor != nil && !v.noReplay && !v.Reserved() {
		r.ask(&replayedClose{page})
		return
	}
	v.askClimbs(owner.Pages(r.Basis.View, backlogPages))
	r.ask(&page)
}

// askVersions asks what follows each of some numbers of versions.
func (v *visit) askVersions(known, ahead uint64) {
	r, op := v.r, v.versionsOp()
	if topic, about := chain.ParseLabel(v.Label); topic == chain.TopicFinal && r.Log.Index > 0 {
		if before := r.State.Logs[r.Log.Index-1]; before.ID == about && before.RecordedBy > 0 {
			v.shown, r.MinSize = 1, max(r.MinSize, before.RecordedBy)
		}
	}
	for versions := known; versions < known+ahead; versions++ {
		r.ask(&nextVersions{owned: v.owned(), op: op, after: versions})
	}
}

// versionsOp chooses a recap only where monitoring follows anyway, so that an update need not wait for
// that, or where an earlier recap has left no choice.
func (v *visit) versionsOp() api.Op {
	switch t := v.here(); {
	case v.needsPosition():
		return api.OpUpdate
	case v.task.goal == checkEntries, t.Claimed(), v.r.Basis.Closing && t.Owner != nil && v.pastDistinguished(t.Owner):
		return api.OpOwnerRecap
	}
	return api.OpUpdate
}

// needsPosition reports whether the device must learn which entry added the next version, and not only
// an upper bound. A copy has to be there by the size that its tombstone or a notice names, and before the
// record of the final head. The tombstone may be read only later, if its log has retired and comes back.
// An expected value has to be there by its deadline.
func (v *visit) needsPosition() bool {
	topic, _ := chain.ParseLabel(v.Label)
	return v.awaitsValue() || v.here().Versions() == 0 && (v.promised() || v.copiedBy > 0 || topic == chain.TopicFinal || v.skippedBefore() != nil)
}

// pastDistinguished reports whether an owner has verified an entry that only closing distinguishes.
func (v *visit) pastDistinguished(owner *kt.Owner) bool {
	return owner.Verified().Value > v.r.Log.Verifier.RightmostDistinguished(v.r.Basis.View).Value
}

var errErasedLast = api.Errorf(api.Unavailable, "it calls a version erased, and has shown no later one")

// review decides, once every answer is checked, what is left to do.
func (v *visit) review() error {
	t := v.here()
	if t.Owner == nil {
		return nil
	}
	// It may be the tombstone, unless a search has shown a later version.
	if v.erased.Set && needsSearch(v.Account, t) && (v.search.Found == nil || v.search.Versions() <= uint64(v.erased.Value)) {
		why := v.r.Deferred
		if v.task.alwaysSearches { // the first time, the log may not have been asked for that search
			why = cmp.Or(why, errErasedLast)
		}
		v.task.search.Found, v.task.current, v.task.alwaysSearches = nil, false, true
		v.r.Abandon(why)
		return nil
	}
	if v.exhausted && !v.learned && v.lacksVersions(t) {
		v.stalls++
	} else {
		v.stalls = 0
	}
	// One round could be a race between a refusal and a newer head. The next asks at that head.
	if v.stalls == 2 {
		alarm := lied(v.r.Log, state.LieHiddenVersion, v.Label, "it has an entry that it will not explain to the owner")
		alarm.Unproven = true // a refusal bears no signature
		return alarm
	}
	if err := v.conclude(t); err != nil {
		return err
	}
	if log := v.r.Log.Index; !v.LivesIn(log) && (v.finished() || v.cameAfterSeal()) {
		v.judgeAnnouncement(t)
		v.Drop(log)
	}
	return nil
}

// lacksVersions reports that the log has shown, in some other way, a version that it has not given to the owner.
func (v *visit) lacksVersions(t *state.Track) bool {
	return v.reach == atUnknownVersion || v.shown > t.Versions() || v.search.Found != nil && v.search.Versions() > t.Versions()
}

// finished reports that a sealed log is monitored to its end, with every version known before the round.
func (v *visit) finished() bool { return v.reach == atEnd && v.current && !v.learned }

// cameAfterSeal reports that a new device first saw a user's label at the final head, and so relies on nothing in the log.
func (v *visit) cameAfterSeal() bool { return !v.Settled && !v.Reserved() && v.search.Sealed }

// judgeAnnouncement looks, once the successor record is monitored to the end of the log, at whether the
// last distinguished entry holds it. The closing rule does not count, since only those who are shown
// the seal apply it.
func (v *visit) judgeAnnouncement(t *state.Track) {
	r := v.r
	if !namesSuccessor(r.Log, v.Label) || r.View == nil {
		return
	}
	if last := r.Log.Verifier.RightmostDistinguished(r.View); last.Set && t.Owner.ExistedAt(last.Value) {
		r.find(announced{})
	}
}

func (v *visit) conclude(t *state.Track) error {
	// In a running log new versions can wait for the next call, unless a proof about them has already failed in this one.
	if v.learned && (v.r.Basis.Final != nil || v.task.failures > 0) {
		v.monitored = false
	}
	if v.search.Found != nil && v.search.Versions() < t.Versions() {
		v.search.Found = nil
	}
	switch {
	case v.reach == atUnknownVersion && !v.learned, v.shown > t.Versions(), t.Holds():
		v.current = false
	case v.search.Found != nil && v.search.Versions() == t.Versions():
		v.current = true
		return v.agree(v.search)
	case needsSearch(v.Account, t):
		v.current = false
	case v.exhausted && v.search.Found == nil: // the log's word will do where the label no longer lives
		v.current = true
	}
	return nil
}
