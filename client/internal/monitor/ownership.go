package monitor

import (
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
)

// The questions of a visit. They are checked in order, each against the ownership as the one before has left it.

// owned begins those that follow on from an ownership.
type owned struct {
	proven
	v *visit
}

func (v *visit) owned() owned { return owned{proven{about{v.Label}}, v} }

// ownerSearch asks for the label as anyone would.
type ownerSearch struct {
	search
	v      *visit
	known  uint64 // how many versions the owner knows of
	begins bool   // it stands in for an ownerInit with no start
}

func (q *ownerSearch) judge(r *Round) error {
	if q.found.Versions() < q.known {
		alarm := lied(r.Log, state.LieRewritten, q.label, "its greatest version is lower than the owner's")
		if t := q.v.here(); t.Holds() && q.found.Versions() >= uint64(t.Held.Versions[0].First) {
			return Suspicion{alarm}
		}
		return alarm
	}
	if q.v.search = q.found; q.begins {
		q.v.here().Owner = q.found.Owner()
	}
	return nil
}

// ownerInit begins an ownership.
type ownerInit struct {
	about
	v     *visit
	start kt.Optional[kt.Position]
	owner *kt.Owner
}

func (q *ownerInit) body(r *Round) kt.OwnerInitRequest {
	return kt.OwnerInitRequest{Last: r.Basis.View.Size(), Label: q.label, Start: q.start}
}

func (q *ownerInit) request(r *Round) api.Request {
	return api.Request{Op: api.OpOwnerInit, Body: q.body(r).Encode()}
}

func (q *ownerInit) verify(r *Round, reply *api.Reply) (view *kt.View, err error) {
	view, q.owner, err = r.Log.Verifier.OwnerInit(r.Basis, q.body(r), reply.Body)
	return view, err
}

func (q *ownerInit) judge(*Round) error {
	q.v.here().Owner = q.owner
	return nil
}

// ownerMonitor asks for a page of the distinguished entries that the owner has yet to check.
type ownerMonitor struct {
	owned
	owner *kt.Owner
	page  *kt.Monitored
}

func (q *ownerMonitor) request(r *Round) api.Request {
	return api.Request{Op: api.OpOwnerMonitor, Body: q.owner.MonitorRequest(r.Basis.View).Encode(), Closing: r.Basis.Closing}
}

func (q *ownerMonitor) verify(r *Round, reply *api.Reply) (_ *kt.View, err error) {
	if q.page, err = r.Log.Verifier.OwnerMonitor(r.Basis, q.owner, reply.Body); err != nil {
		return nil, err
	}
	return q.page.View, nil
}

func (q *ownerMonitor) judge(r *Round) error {
	v, t := q.v, q.v.here()
	t.Owner, v.monitored = q.page.Owner, q.page.Complete
	t.ProveThrough(t.Owner.Verified())
	if !v.due.Set {
		v.due = r.Log.Verifier.RightmostDistinguished(q.page.View)
	}
	switch verified := t.Owner.Verified(); {
	case q.page.Stalled && r.Basis.Final == nil && v.due.Set && verified.Set && verified.Value >= v.due.Value && !t.Claimed():
		v.monitored = true // that entry came during the call, and the next call must get past it
	case q.page.Stalled:
		v.reach = atUnknownVersion
	case q.page.Complete && r.Basis.Closing:
		v.reach = atEnd
	}
	v.heedEntries(q.page)
	return v.release()
}

// climb monitors a page of the owner's map as a contact would.
type climb struct {
	watch
	v *visit
}

func (q *climb) judge(*Round) (err error) {
	t := q.v.here()
	q.v.unclimbed--
	t.Owner, err = t.Owner.Followed(q.contact, q.page)
	return err
}

// ownerClose asks for a page of closing, which both tells of new versions and monitors them.
type ownerClose struct {
	owned
	owner *kt.Owner
	page  *kt.Updated
}

func (q *ownerClose) request(r *Round) api.Request {
	return api.Request{Op: api.OpOwnerClose, Body: q.owner.CloseRequest(r.Basis.View).Encode(), Closing: true}
}

func (q *ownerClose) verify(r *Round, reply *api.Reply) (_ *kt.View, err error) {
	if q.page, err = r.Log.Verifier.OwnerClose(r.Basis, q.v.here().Owner, reply.Body); err != nil {
		return nil, err
	}
	return q.page.View, nil
}

func (q *ownerClose) judge(*Round) error {
	v, size := q.v, q.page.View.Size()
	if v.monitored = q.page.Owner.Closed(size); v.monitored {
		v.reach = atEnd
	}
	// Only another page can follow this one, so until the last, every call has to monitor.
	v.here().Unproven = size
	if v.exhausted = q.page.Position == size.Last(); v.exhausted {
		v.here().Unproven = 0
	}
	return v.learn(q.page)
}

// replayedClose asks for all of closing in one proof. If the log has no auditor's word to give, the next round closes without.
type replayedClose struct{ ownerClose }

func (q *replayedClose) request(r *Round) api.Request {
	body := q.owner.CloseRequest(r.Basis.View)
	body.Replayed = true
	return api.Request{Op: api.OpOwnerClose, Body: body.Encode(), Closing: true}
}

func (q *replayedClose) verify(r *Round, reply *api.Reply) (_ *kt.View, err error) {
	switch q.page, err = r.Log.Verifier.ReplayedClose(r.Basis, q.owner, r.Log.ClosingAuditor, reply.Body); {
	case errors.Is(err, kt.ErrNoReplay):
		return nil, q.refused(r, nil)
	case err != nil:
		return nil, err
	}
	return q.page.View, nil
}

func (*replayedClose) apply(_ *state.State, l *state.Log) { l.Cache.Replayed = true }

func (q *replayedClose) refused(*Round, *api.Error) error {
	q.v.noReplay = true
	return nil
}

// leadsToReplay reports whether a round asks for the closing auditor's word, or starts an ownership that then will.
func (r *Round) leadsToReplay() bool {
	return asks[*replayedClose](r) || asks[*ownerInit](r) && r.Basis.Closing && r.Log.ClosingAuditor != nil
}

// nextVersions asks for the entry that follows some number of versions.
type nextVersions struct {
	owned
	op      api.Op
	after   uint64
	updated *kt.Updated
}

func (q *nextVersions) request(r *Round) api.Request {
	return api.Request{Op: q.op, Body: updateAfter(r, q.label, q.after).Encode(), Closing: r.Basis.Closing}
}

// updateAfter returns the request of an owner who knows of so many versions.
func updateAfter(r *Round, label []byte, versions uint64) kt.UpdateRequest {
	request := kt.UpdateRequest{Last: r.Basis.View.Size(), Label: label}
	if versions > 0 {
		request.Greatest = kt.Some(kt.Version(versions - 1))
	}
	return request
}

// follows reports whether the question has turned out to follow on from what the device knows. The answer to
// any other is not checked, since it is about the middle of an entry.
func (q *nextVersions) follows() bool {
	t := q.v.here()
	return t.Owner != nil && t.Versions() == q.after
}

func (q *nextVersions) verify(r *Round, reply *api.Reply) (_ *kt.View, err error) {
	switch owner := q.v.here().Owner; {
	case !q.follows():
		return nil, nil
	case q.op == api.OpOwnerRecap:
		q.updated, err = r.Log.Verifier.Recap(r.Basis, owner, reply.Body)
	default:
		q.updated, err = r.Log.Verifier.Update(r.Basis, owner, nil, reply.Body)
	}
	if err != nil {
		return nil, err
	}
	return q.updated.View, nil
}

func (q *nextVersions) judge(*Round) error {
	q.v.learned = true
	q.v.weigh(q.updated.Values)
	return q.v.learn(q.updated)
}

func (q *nextVersions) refused(r *Round, refusal *api.Error) error {
	switch {
	case !q.follows():
	case refusal.Code == api.NotFound:
		q.v.exhausted = true
	default:
		return q.proven.refused(r, refusal)
	}
	return nil
}
