package monitor

import (
	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

// canDescend reports whether a page of a descent can stand in for owner monitoring and a question about each version.
// A busy log puts a descent off like any monitoring, so a call that only learns versions takes one only for a long backlog.
func (v *visit) canDescend() bool {
	t := v.here()
	if t.Owner == nil || v.noDescent || v.Reserved() || v.needsPosition() || v.narrow() {
		return false
	}
	return v.task.goal == checkEntries || v.descended || v.search.Found != nil && v.search.Versions() > t.Versions()+mostAhead
}

// askDescent asks for the next page. Only with climb can its round finish the label's monitoring.
func (v *visit) askDescent(owner *kt.Owner, climb bool) {
	q := &descent{owned: v.owned(), owner: owner}
	if climb {
		pages := owner.Pages(v.r.Basis.View, backlogPages)
		q.withMap = len(pages) < backlogPages
		v.askClimbs(pages)
	}
	v.r.ask(q)
}

// descent asks for a page that tells of new versions, and checks the distinguished entries among them.
type descent struct {
	owned
	owner   *kt.Owner
	withMap bool // the questions before it climb the owner's whole map
	page    *kt.Updated
}

func (q *descent) request(r *Round) api.Request {
	var wanted kt.Optional[kt.Version]
	if found := q.v.search.Found; found != nil && !found.Absent { // a later version would need another search
		wanted = kt.Some(found.Version)
	}
	return api.Request{Op: api.OpOwnerClose, Body: q.owner.DescentRequest(r.Basis.View, wanted).Encode(), Closing: r.Basis.Closing}
}

func (q *descent) verify(r *Round, reply *api.Reply) (_ *kt.View, err error) {
	if q.page, err = r.Log.Verifier.Descend(r.Basis, q.v.here().Owner, reply.Body); err != nil {
		return nil, err
	}
	return q.page.View, nil
}

func (q *descent) judge(r *Round) error {
	v, t, verified := q.v, q.v.here(), q.page.Owner.Verified()
	if r.Basis.Closing {
		v.due = kt.Some(q.page.View.Size().Last())
	} else if !v.due.Set {
		v.due = r.Log.Verifier.RightmostDistinguished(q.page.View)
	}
	reached := !v.due.Set || verified.Set && verified.Value >= v.due.Value
	told, advanced := len(q.page.Values) > 0, verified != t.Owner.Verified()
	r.gained, v.descended = r.gained || told, true
	v.exhausted = !told && (reached || !advanced) || reached && r.Basis.Closing
	switch {
	case !reached && v.exhausted:
		v.reach = atUnknownVersion
	case reached && q.withMap && v.unclimbed == 0:
		if v.monitored = true; r.Basis.Closing {
			v.reach = atEnd
		}
	}
	t.ProveThrough(verified)
	return v.learn(q.page)
}

// refused has the call go on by the draft's questions, which prove no less, if a server of 0.5.0 calls this one malformed.
func (q *descent) refused(r *Round, refusal *api.Error) error {
	if refusal.Code != api.Invalid {
		return q.proven.refused(r, refusal)
	}
	q.v.noDescent = true
	return nil
}
