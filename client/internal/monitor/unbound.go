package monitor

import (
	"bytes"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
)

// binder has the log prove the commitments that a watch holds unproven. See [kt.Contact.Unbound].
// It is the set of those that one call has asked about.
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
		if b[labelVersion{string(label), version}] {
			continue
		}
		waits = true
		if r.State.Accounts[string(label)] == nil || bytes.Equal(r.Owner, label) || r.claimToken(label) {
			r.ask(&bindingSearch{exactly(label, version), b})
		}
	}
	return waits
}

// bindingSearch starts no watch of its own, since the app is not shown its version.
type bindingSearch struct {
	search
	by binder
}

// refused lets monitoring go on with the commitment that was sent, since the version may be erased, or closed to this token.
func (q *bindingSearch) refused(r *Round, _ *api.Error) error {
	r.find(q)
	return nil
}

func (q *bindingSearch) apply(s *state.State, l *state.Log) {
	q.by[labelVersion{string(q.label), q.version.Value}] = true
	if known := l.Contacts[string(q.label)]; q.found.Found != nil {
		known.Watch = known.Watch.Bind(q.found.Found)
		s.SetContact(l, string(q.label), known)
	}
}
