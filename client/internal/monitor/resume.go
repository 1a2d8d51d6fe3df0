package monitor

import "keyferry.example/keyferry/client/internal/state"

// A busy log may put a call off until its time is up. The next call then keeps what that one has checked of each
// ownership, for as long as no later entry is distinguished. It still searches afresh for each label:
// at once where a label lives, and as its last step for the logs' own records and for labels that have left.

// Resume has a new pass go on from one of the same log whose call has ended.
func (p *Pass) Resume(earlier *Pass) {
	p.surveyed = earlier.surveyed || earlier.survey.committed()
	for label, o := range earlier.owners {
		if o.monitored {
			kept := progress{monitored: true, resumed: true, waits: true, due: o.due}
			p.owners[label] = &Owner{label: o.label, goal: checkEntries, progress: kept}
		}
	}
}

// Renew has a resumed pass make the searches that it has left for last, and reports whether there are any.
func (p *Pass) Renew() (needed bool) {
	for _, o := range p.owners {
		needed, o.waits = needed || o.waits && !o.current, false
	}
	p.queued = p.queued && !needed
	return needed
}

// outdated reports whether an earlier call's progress no longer holds. The pass's first round brings the view up to date.
func (o *Owner) outdated(r *Round, t *state.Track) bool {
	return o.resumed && (r.Basis.Final != nil || t.Owner == nil || t.Owner.Verified() != o.due ||
		o.due != r.Log.Verifier.RightmostDistinguished(r.Basis.View))
}

// sparesSurvey reports whether an earlier call has asked for the seal, and this one will search for an owned value in the log.
// That search brings a current head too, and in a sealed log it would find a tombstone.
func (p *Pass) sparesSurvey(r *Round) bool {
	return p.surveyed && r.State.AnyAccount(func(a *state.Account) bool {
		return a.LivesIn(r.Log.Index) && a.Home().Versions() > 0 && !p.contacts.aside[string(a.Label)]
	})
}
