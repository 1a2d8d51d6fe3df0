package client

import (
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// visit is a labelTask during one round.
type visit struct {
	labelTask
	*draft
	learned   bool // some version was new
	exhausted bool // the log said that there are no more
	stalled   bool
	shown     uint64 // how many versions a search in an earlier round has proven, if it is of a record
	closed    bool   // monitoring reached the end of a sealed log
}

func (v *visit) askSearch() {
	r, known := v.r, v.here().versions()
	if known == 0 && v.livesIn(r.log.Index) {
		r.askSeal() // an absence means that the label lives here only if there is no seal
	}
	r.search(v.account.label, greatest, func(found *kt.Found) (err error) {
		if versionsIn(found) < known {
			return r.log.lied(LieRewritten, v.account.label, "its greatest version is lower than the owner's")
		}
		v.found = found
		v.answer, _, err = r.answer(v.account.label, found)
		return err
	})
}

func (v *visit) askInit(start kt.Optional[kt.Position]) {
	r := v.r
	request := kt.OwnerInitRequest{Last: r.last(), Label: v.account.label, Start: start}
	r.ask(question{
		request: api.Request{Op: api.OpOwnerInit, Body: request.Encode()}, label: request.Label,
		check: func(reply *api.Reply) (view *kt.View, err error) {
			view, v.here().owner, err = r.log.verifier.OwnerInit(r.basis, request, reply.Body)
			return view, err
		},
	})
}

func (v *visit) askMonitor(owner *kt.Owner) {
	r := v.r
	request := api.Request{Op: api.OpOwnerMonitor, Body: owner.MonitorRequest(r.basis.View).Encode(), Closing: r.basis.Closing}
	r.ask(question{request: request, label: owner.Label(), refused: r.disowned(owner.Label()), check: func(reply *api.Reply) (*kt.View, error) {
		page, err := r.log.verifier.OwnerMonitor(r.basis, owner, reply.Body)
		if err != nil {
			return nil, err
		}
		t := v.here()
		t.owner = page.Owner
		if t.owner.Verified().Set && t.owner.Verified().Value.Size() >= t.unproven {
			t.unproven = 0
		}
		v.monitored, v.stalled = page.Complete, page.Stalled
		v.closed = page.Complete && request.Closing
		return page.View, nil
	}})
	v.askClimbs(owner.Backlog(r.basis.View, backlogPages))
}

// askClimbs monitors pages of the owner's map as a contact would.
func (v *visit) askClimbs(pages []*kt.Contact) {
	for _, page := range pages {
		v.r.watch(page, func(result *kt.Watched) (err error) {
			v.here().owner, err = v.here().owner.Followed(page, result)
			return err
		})
	}
}

// canClose reports whether one request can do all that is left in a sealed log.
func (v *visit) canClose() bool {
	t := v.here()
	return v.r.basis.Closing && t.owner != nil && !v.needsPosition() && t.owner.CanClose(v.r.basis.Final.Size)
}

// askClose asks for a page of closing, which both tells of new versions and monitors them.
func (v *visit) askClose(owner *kt.Owner) {
	r := v.r
	// The log's own records are closed in full, since it matters which entries held them.
	if auditor := r.c.options.ClosingAuditors[r.log.ID]; auditor != nil && !v.noReplay && !v.reserved() {
		v.askReplayedClose(owner, auditor)
		return
	}
	v.askClimbs(owner.Pages(r.basis.View, backlogPages))
	request := api.Request{Op: api.OpOwnerClose, Body: owner.CloseRequest(r.basis.View).Encode(), Closing: true}
	r.ask(question{request: request, label: owner.Label(), refused: r.disowned(owner.Label()), check: func(reply *api.Reply) (*kt.View, error) {
		page, err := r.log.verifier.OwnerClose(r.basis, v.here().owner, reply.Body)
		if err != nil {
			return nil, err
		}
		return page.View, v.takeClosing(page)
	}})
}

// askReplayedClose asks for all of closing in one proof. If the log has no auditor's word to give, the next round closes without.
func (v *visit) askReplayedClose(owner *kt.Owner, auditor []byte) {
	r, body := v.r, owner.CloseRequest(v.r.basis.View)
	body.Replayed = true
	r.ask(question{
		request: api.Request{Op: api.OpOwnerClose, Body: body.Encode(), Closing: true}, label: owner.Label(),
		refused: func(*api.Error) error {
			v.noReplay = true
			return nil
		},
		check: func(reply *api.Reply) (*kt.View, error) {
			page, err := r.log.verifier.ReplayedClose(r.basis, owner, auditor, reply.Body)
			if errors.Is(err, kt.ErrNoReplay) {
				v.noReplay = true
				return nil, nil
			}
			if err != nil {
				return nil, err
			}
			r.stage(func() { r.log.replayed = true })
			return page.View, v.takeClosing(page)
		},
	})
}

func asksReplay(q question) bool {
	body, err := kt.ParseOwnerCloseRequest(q.request.Body)
	return q.request.Op == api.OpOwnerClose && err == nil && body.Replayed
}

func (v *visit) takeClosing(page *kt.Updated) error {
	last := page.Position == page.View.Size().Last()
	closed := page.Owner.Closed(page.View.Size())
	v.monitored, v.exhausted, v.closed = closed, last, closed
	// Only another page can follow this one, so until the last, every call has to monitor.
	v.here().unproven = page.View.Size()
	if last {
		v.here().unproven = 0
	}
	return v.learn(page)
}

// askVersions asks what follows each of some numbers of versions. Only the answers that turn out to
// follow on from what the device knows are checked: the others are about the middle of an entry.
func (v *visit) askVersions(known, ahead uint64) {
	r, op := v.r, v.versionsOp()
	if topic, about := chain.ParseLabel(v.account.label); topic == chain.TopicFinal && r.log.Index > 0 {
		if before := r.c.logs[r.log.Index-1]; before.ID == about && before.recordedBy > 0 {
			v.shown, r.minSize = 1, max(r.minSize, before.recordedBy)
		}
	}
	for versions := known; versions < known+ahead; versions++ {
		request := kt.UpdateRequest{Last: r.last(), Label: v.account.label}
		if versions > 0 {
			request.Greatest = kt.Some(kt.Version(versions - 1))
		}
		follows := func() bool { return v.here().owner != nil && v.here().versions() == versions }
		r.ask(question{
			request: api.Request{Op: op, Body: request.Encode(), Closing: r.basis.Closing}, label: request.Label,
			check: func(reply *api.Reply) (*kt.View, error) {
				if !follows() {
					return nil, nil
				}
				return v.checkVersions(op, reply)
			},
			refused: func(refusal *api.Error) error {
				if follows() && refusal.Code != api.NotFound {
					return r.disowned(request.Label)(refusal)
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
	case v.monitor, !t.proven(), v.r.basis.Closing && t.owner != nil && v.pastDistinguished(t.owner):
		return api.OpOwnerRecap
	}
	return api.OpUpdate
}

// needsPosition reports whether the device must learn which entry added the next version, and not only
// an upper bound. A copy has to be there by the size that its tombstone names, and before the record of
// the final head.
func (v *visit) needsPosition() bool {
	topic, _ := chain.ParseLabel(v.account.label)
	return v.here().copy == copyDue || topic == chain.TopicFinal && v.here().versions() == 0
}

// pastDistinguished reports whether an owner has verified an entry that only closing distinguishes.
func (v *visit) pastDistinguished(owner *kt.Owner) bool {
	return owner.Verified().Value > v.r.log.verifier.RightmostDistinguished(v.r.basis.View).Value
}

func (v *visit) checkVersions(op api.Op, reply *api.Reply) (_ *kt.View, err error) {
	var updated *kt.Updated
	if verifier, owner := v.r.log.verifier, v.here().owner; op == api.OpOwnerRecap {
		updated, err = verifier.Recap(v.r.basis, owner, reply.Body)
	} else {
		updated, err = verifier.Update(v.r.basis, owner, nil, reply.Body)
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
	if t.owner == nil {
		return nil
	}
	withheld := v.exhausted && (v.stalled || v.shown > t.versions() || v.found != nil && versionsIn(v.found) > t.versions())
	v.stalls++
	if !withheld || v.learned {
		v.stalls = 0
	}
	// One round could be a race between a refusal and a newer head. The next asks at that head.
	if v.stalls == 2 {
		return v.r.log.lied(LieHiddenVersion, v.account.label, "it has an entry that it will not explain to the owner")
	}
	if err := v.conclude(t); err != nil {
		return err
	}
	if log := v.r.log.Index; !v.livesIn(log) && (v.closed && v.current && !v.learned || !v.settled && !v.reserved() && v.answer.Sealed) {
		v.judgeAnnouncement(t)
		v.drop(log)
	}
	return nil
}

// judgeAnnouncement looks, once the successor record is monitored to the end of the log, at whether the
// last distinguished entry holds it. The closing rule does not count, since only those who are shown
// the seal apply it.
func (v *visit) judgeAnnouncement(t *track) {
	r := v.r
	if !r.log.isSuccessorLabel(v.account.label) || r.view == nil {
		return
	}
	if last := r.log.verifier.RightmostDistinguished(r.view); last.Set && t.owner.ExistedAt(last.Value) {
		r.noteAnnounced()
	}
}

func (v *visit) conclude(t *track) error {
	if v.learned && v.r.basis.Final != nil {
		v.monitored = false
	}
	if v.found != nil && versionsIn(v.found) < t.versions() {
		v.found = nil
	}
	switch {
	case v.stalled && !v.learned, v.shown > t.versions():
		v.current = false
	case v.found != nil && versionsIn(v.found) == t.versions():
		v.current = true
		return v.agree(v.found, v.answer.Sealed)
	default:
		v.current = !v.needsSearch(t) && (v.current || v.exhausted && v.found == nil)
	}
	return nil
}
