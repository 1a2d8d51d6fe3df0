package monitor

import (
	"bytes"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
)

// binder has the log prove the commitments that a watch holds unproven. See [kt.Contact.Unbound].
// It has those that one call has asked about, and says of each whether the log called it erased.
type binder map[labelVersion]bool

type labelVersion struct {
	label   string
	version kt.Version
}

// Bind returns the task of doing so for one label.
func Bind(label []byte) Task {
	asked := binder{}
	return func(r *Round) error {
		asked.plan(r, label)
		return nil
	}
}

// plan reports whether the label's watch has to wait for a later round.
func (b binder) plan(r *Round, label []byte) (waits bool) {
	for _, version := range r.Log.Contacts[string(label)].Watch.Unbound() {
		if _, asked := b[labelVersion{string(label), version}]; asked {
			continue
		}
		waits = true
		if r.State.Accounts[string(label)] == nil || bytes.Equal(r.Owner, label) || r.claimToken(label) {
			r.ask(&bindingSearch{search: exactly(label, version), by: b})
		}
	}
	return waits
}

// bindingSearch starts no watch of its own, since the app is not shown its version.
type bindingSearch struct {
	search
	by     binder
	erased bool
}

// refused lets monitoring go on with the commitment that was sent, since the version may be erased, or closed to this token.
func (q *bindingSearch) refused(r *Round, refusal *api.Error) error {
	q.erased = refusal.Code == api.Erased
	r.find(q)
	return nil
}

func (q *bindingSearch) apply(s *state.State, l *state.Log) {
	q.by[labelVersion{string(q.label), q.version.Value}] = q.erased
	if known := l.Contacts[string(q.label)]; q.found.Found != nil {
		known.Watch = known.Watch.Bind(q.found.Found)
		s.SetContact(l, string(q.label), known)
	}
}

// GiveUp handles a label whose proofs keep failing. If its watch rests on an unproven commitment whose version is now erased,
// nothing can ever mend that. So the duty ends with a caveat. GiveUp reports whether any has.
func (p *Pass) GiveUp(s *state.State, l *state.Log, label []byte) (gaveUp bool) {
	known := l.Contacts[string(label)]
	for _, step := range known.Watch.Unbound() {
		if rest, dropped := known.Watch.Without(step); len(dropped) > 0 && p.contacts.binder[labelVersion{string(label), step}] {
			known.Watch, gaveUp = rest, true
			s.SetContact(l, string(label), known)
			s.Notify(state.Notice{Log: l.Name, Label: label, Version: dropped[0].Version, Caveat: state.CaveatUnread})
		}
	}
	return gaveUp
}
