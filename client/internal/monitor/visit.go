package monitor

import (
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// backlogPages lets a round monitor as many versions as it can learn of.
const backlogPages = 12

// visit is an Owner during one round. It changes copies of the task and of the account.
type visit struct {
	Owner
	draft
	learned   bool   // some version was new
	exhausted bool   // the log said that there are no more
	stalled   bool   // monitoring met a version that the owner has yet to learn of
	closed    bool   // monitoring reached the end of a sealed log
	shown     uint64 // how many versions of a record a search in an earlier round has proven
}

// visit returns one whose copies replace the originals when the round commits. That does not happen
// if another round got there first, or if the log would not start a new ownership.
func (o *Owner) visit(r *Round, a *state.Account) *visit {
	v, base := &visit{Owner: *o, draft: draft{Account: a.Clone(), r: r}}, r.State.Accounts[string(a.Label)]
	if v.here().Copy == state.CopyPossible && a.Last.Kind == update.Value {
		v.recoveredBy = r.State.Recovery.FilledBy(r.Log.ID)
	}
	r.reviews = append(r.reviews, v.review)
	r.Stage(func() {
		if t := v.here(); r.State.Accounts[string(a.Label)] != base || base == nil && t != nil && t.Owner == nil {
			return
		}
		r.State.SetAccount(v.Account)
		for _, n := range v.notices {
			tellOwner(r.State, v.Account, n)
		}
		*o = v.Owner
	})
	return v
}

func (v *visit) askSearch() {
	r, known := v.r, v.here().Versions()
	if known == 0 && v.LivesIn(r.Log.Index) {
		r.AskSeal() // an absence means that the label lives here only if there is no seal
	}
	r.Search(v.Label, Greatest, func(s Sighting) error {
		if s.Versions() < known {
			return lied(r.Log, state.LieRewritten, v.Label, "its greatest version is lower than the owner's")
		}
		v.search = s
		return nil
	})
}

func (v *visit) askInit(start kt.Optional[kt.Position]) {
	r := v.r
	request := kt.OwnerInitRequest{Last: r.Basis.View.Size(), Label: v.Label, Start: start}
	r.Ask(Question{
		Request: api.Request{Op: api.OpOwnerInit, Body: request.Encode()}, Label: request.Label,
		Check: func(reply *api.Reply) (view *kt.View, err error) {
			view, v.here().Owner, err = r.Log.Verifier.OwnerInit(r.Basis, request, reply.Body)
			return view, err
		},
	})
}

func (v *visit) askMonitor(owner *kt.Owner) {
	r := v.r
	request := api.Request{Op: api.OpOwnerMonitor, Body: owner.MonitorRequest(r.Basis.View).Encode(), Closing: r.Basis.Closing}
	r.Ask(Question{Request: request, Label: owner.Label(), Refused: disowned(r.Log, owner.Label()), Check: func(reply *api.Reply) (*kt.View, error) {
		page, err := r.Log.Verifier.OwnerMonitor(r.Basis, owner, reply.Body)
		if err != nil {
			return nil, err
		}
		t := v.here()
		t.Owner = page.Owner
		if t.Owner.Verified().Set && t.Owner.Verified().Value.Size() >= t.Unproven {
			t.Unproven = 0
		}
		v.monitored, v.stalled = page.Complete, page.Stalled
		v.closed = page.Complete && request.Closing
		return page.View, nil
	}})
	v.askClimbs(owner.Backlog(r.Basis.View, backlogPages))
}

// askClimbs monitors pages of the owner's map as a contact would.
func (v *visit) askClimbs(pages []*kt.Contact) {
	for _, page := range pages {
		v.r.watch(page, func(result *kt.Watched) (err error) {
			v.here().Owner, err = v.here().Owner.Followed(page, result)
			return err
		})
	}
}

// canClose reports whether one request can do all that is left in a sealed log.
func (v *visit) canClose() bool {
	t := v.here()
	return v.r.Basis.Closing && t.Owner != nil && !v.needsPosition() && t.Owner.CanClose(v.r.Basis.Final.Size)
}

// askClose asks for a page of closing, which both tells of new versions and monitors them.
func (v *visit) askClose(owner *kt.Owner) {
	r := v.r
	// The log's own records are closed in full, since it matters which entries held them.
	if auditor := r.Log.ClosingAuditor; auditor != nil && !v.noReplay && !v.Reserved() {
		v.askReplayedClose(owner, auditor)
		return
	}
	v.askClimbs(owner.Pages(r.Basis.View, backlogPages))
	request := api.Request{Op: api.OpOwnerClose, Body: owner.CloseRequest(r.Basis.View).Encode(), Closing: true}
	r.Ask(Question{Request: request, Label: owner.Label(), Refused: disowned(r.Log, owner.Label()), Check: func(reply *api.Reply) (*kt.View, error) {
		page, err := r.Log.Verifier.OwnerClose(r.Basis, v.here().Owner, reply.Body)
		if err != nil {
			return nil, err
		}
		return page.View, v.takeClosing(page)
	}})
}

// askReplayedClose asks for all of closing in one proof. If the log has no auditor's word to give, the next round closes without.
func (v *visit) askReplayedClose(owner *kt.Owner, auditor []byte) {
	r, body := v.r, owner.CloseRequest(v.r.Basis.View)
	body.Replayed = true
	r.Ask(Question{
		Request: api.Request{Op: api.OpOwnerClose, Body: body.Encode(), Closing: true}, Label: owner.Label(),
		Refused: func(*api.Error) error {
			v.noReplay = true
			return nil
		},
		Check: func(reply *api.Reply) (*kt.View, error) {
			page, err := r.Log.Verifier.ReplayedClose(r.Basis, owner, auditor, reply.Body)
			if errors.Is(err, kt.ErrNoReplay) {
				v.noReplay = true
				return nil, nil
			}
			if err != nil {
				return nil, err
			}
			r.Stage(func() { r.Log.Cache.Replayed = true })
			return page.View, v.takeClosing(page)
		},
	})
}

// leadsToReplay reports whether a question asks for the closing auditor's word, or starts an ownership that then will.
func (r *Round) leadsToReplay(q Question) bool {
	if q.Request.Op == api.OpOwnerClose {
		body, err := kt.ParseOwnerCloseRequest(q.Request.Body)
		return err == nil && body.Replayed
	}
	return q.Request.Op == api.OpOwnerInit && r.Basis.Closing && r.Log.ClosingAuditor != nil
}

func (v *visit) takeClosing(page *kt.Updated) error {
	last := page.Position == page.View.Size().Last()
	closed := page.Owner.Closed(page.View.Size())
	v.monitored, v.exhausted, v.closed = closed, last, closed
	// Only another page can follow this one, so until the last, every call has to monitor.
	v.here().Unproven = page.View.Size()
	if last {
		v.here().Unproven = 0
	}
	return v.learn(page)
}

// askVersions asks what follows each of some numbers of versions. Only the answers that turn out to
// follow on from what the device knows are checked: the others are about the middle of an entry.
func (v *visit) askVersions(known, ahead uint64) {
	r, op := v.r, v.versionsOp()
	if topic, about := chain.ParseLabel(v.Label); topic == chain.TopicFinal && r.Log.Index > 0 {
		if before := r.State.Logs[r.Log.Index-1]; before.ID == about && before.RecordedBy > 0 {
			v.shown, r.MinSize = 1, max(r.MinSize, before.RecordedBy)
		}
	}
	for versions := known; versions < known+ahead; versions++ {
		request := kt.UpdateRequest{Last: r.Basis.View.Size(), Label: v.Label}
		if versions > 0 {
			request.Greatest = kt.Some(kt.Version(versions - 1))
		}
		follows := func() bool { return v.here().Owner != nil && v.here().Versions() == versions }
		r.Ask(Question{
			Request: api.Request{Op: op, Body: request.Encode(), Closing: r.Basis.Closing}, Label: request.Label,
			Check: func(reply *api.Reply) (*kt.View, error) {
				if !follows() {
					return nil, nil
				}
				return v.checkVersions(op, reply)
			},
			Refused: func(refusal *api.Error) error {
				if follows() && refusal.Code != api.NotFound {
					return disowned(r.Log, request.Label)(refusal)
				}
				v.exhausted = v.exhausted || follows()
				return nil
			},
		})
	}
}

// versionsOp chooses a recap only where monitoring follows anyway, so that an update need not wait for
// that, or where an earlier recap has left no choice.
func (v *visit) versionsOp() api.Op {
	switch t := v.here(); {
	case v.needsPosition():
		return api.OpUpdate
	case v.thorough, t.Unproven > 0, v.r.Basis.Closing && t.Owner != nil && v.pastDistinguished(t.Owner):
		return api.OpOwnerRecap
	}
	return api.OpUpdate
}

// needsPosition reports whether the device must learn which entry added the next version, and not only
// an upper bound. A copy has to be there by the size that its tombstone or a notice names, and before the
// record of the final head.
func (v *visit) needsPosition() bool {
	topic, _ := chain.ParseLabel(v.Label)
	return v.here().Copy == state.CopyDue || v.recoveredBy > 0 || topic == chain.TopicFinal && v.here().Versions() == 0
}

// pastDistinguished reports whether an owner has verified an entry that only closing distinguishes.
func (v *visit) pastDistinguished(owner *kt.Owner) bool {
	return owner.Verified().Value > v.r.Log.Verifier.RightmostDistinguished(v.r.Basis.View).Value
}

func (v *visit) checkVersions(op api.Op, reply *api.Reply) (_ *kt.View, err error) {
	var updated *kt.Updated
	if verifier, owner := v.r.Log.Verifier, v.here().Owner; op == api.OpOwnerRecap {
		updated, err = verifier.Recap(v.r.Basis, owner, reply.Body)
	} else {
		updated, err = verifier.Update(v.r.Basis, owner, nil, reply.Body)
	}
	if err != nil {
		return nil, err
	}
	v.learned = true
	return updated.View, v.learn(updated)
}

// review decides, once every answer is checked, what is left to do.
func (v *visit) review() error {
	t := v.here()
	if t.Owner == nil {
		return nil
	}
	withheld := v.exhausted && (v.stalled || v.shown > t.Versions() || v.search.Found != nil && v.search.Versions() > t.Versions())
	v.stalls++
	if !withheld || v.learned {
		v.stalls = 0
	}
	// One round could be a race between a refusal and a newer head. The next asks at that head.
	if v.stalls == 2 {
		return lied(v.r.Log, state.LieHiddenVersion, v.Label, "it has an entry that it will not explain to the owner")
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

// finished reports that a sealed log is monitored to its end, with every version known before the round.
func (v *visit) finished() bool { return v.closed && v.current && !v.learned }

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
		r.noteAnnounced()
	}
}

func (v *visit) conclude(t *state.Track) error {
	if v.learned && v.r.Basis.Final != nil {
		v.monitored = false
	}
	if v.search.Found != nil && v.search.Versions() < t.Versions() {
		v.search.Found = nil
	}
	switch {
	case v.stalled && !v.learned, v.shown > t.Versions():
		v.current = false
	case v.search.Found != nil && v.search.Versions() == t.Versions():
		v.current = true
		return v.agree(v.search)
	default:
		v.current = !needsSearch(v.Account, t) && (v.current || v.exhausted && v.search.Found == nil)
	}
	return nil
}
