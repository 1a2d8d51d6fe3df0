package monitor

import (
	"cmp"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fork"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
)

// askHead asks for nothing but a newer view.
func (r *Round) askHead() {
	r.Ask(Question{
		Request: api.Request{Op: api.OpHead, Body: kt.HeadRequest{Last: r.Basis.View.Size()}.Encode()},
		Check:   func(reply *api.Reply) (*kt.View, error) { return r.Log.Verifier.Head(r.Basis, reply.Body) },
	})
}

// askLink asks for proof that the round's head extends a bare one. Another question ties that head to the device's view.
func (r *Round) askLink(head kt.SignedRoot) {
	if len(r.Questions) == 0 {
		r.askHead()
	}
	r.Ask(Question{
		Request: api.Request{Op: api.OpConsistency, Body: kt.ConsistencyRequest{Size: head.Size}.Encode()},
		Check: func(reply *api.Reply) (*kt.View, error) {
			view, evidence, err := fork.Link(r.Log.Verifier, r.Basis, head, reply.Body)
			return view, cmp.Or(Forked(r.Log, evidence), err)
		},
	})
}

// askLinkOnly is askLink for a round that does not keep its head.
func (r *Round) askLinkOnly(head kt.SignedRoot) {
	r.askLink(head)
	r.reviews = append(r.reviews, func() error { r.View = nil; return nil })
}

// Contradicts reports a signed head that no proof could reconcile with the device's.
func Contradicts(l *state.Log, head kt.SignedRoot) error {
	if l.Final != nil && head.Size > l.Final.Size {
		return lied(l, state.LieFinalHead, nil, "it signed a head after its final one")
	}
	return Forked(l, fork.TwoHeads(l.Head(), head))
}

// Prove has the log prove that its latest head extends both the device's and one that it signed before.
func Prove(head kt.SignedRoot) Task {
	ask := Once(func(r *Round) {
		r.AskSeal()
		r.askLink(head)
	})
	return func(r *Round) error {
		if err := Contradicts(r.Log, head); err != nil {
			return err
		}
		return ask(r)
	}
}

// Link is Prove for a head that a stranger was shown. It does not keep the latest head, which monitoring has not covered.
func Link(head kt.SignedRoot) Task { return Once(func(r *Round) { r.askLinkOnly(head) }) }

// Reconcile proves a round's head consistent with the device's current view, which it puts in linked.
func Reconcile(head kt.SignedRoot, linked **kt.View) Task {
	return Once(func(r *Round) {
		if r.Log.Knows(head) {
			return
		}
		// The head that extends both might need reconciling in its turn. It is not kept, so its age does not matter.
		r.Basis.AnyAge = true
		r.askLinkOnly(head)
		r.Stage(func() {
			if *linked = r.Basis.View; head.Size <= r.Basis.View.Size() {
				r.Log.Remember(head)
			}
		})
	})
}

// Depose asks an open log for its distinguished heads as a client with no view, so that anyone can check the
// response. A second question ties it to this device's view.
func Depose(response *[]byte) Task {
	return Once(func(r *Round) {
		if r.Log.History != state.Open {
			return
		}
		r.askHead()
		r.Ask(Question{
			Request: api.Request{Op: api.OpDistinguished, Body: kt.DistinguishedRequest{}.Encode()},
			Check: func(reply *api.Reply) (*kt.View, error) {
				shown, err := fork.Read(r.Log.Verifier, api.OpDistinguished, reply.Body)
				r.Stage(func() { *response = reply.Body })
				return shown.View, err
			},
		})
	})
}

// NoteComparison records that the view is what a stranger is shown up to some size, or why that is not known. An
// alarm is stored with its evidence, since the log may never show the other branch again.
func NoteComparison(s *state.State, l *state.Log, size kt.Size, failure error, alarm *Alarm) {
	l.Compared, l.Cache.Uncompared = max(l.Compared, size), failure
	s.TouchLog(l)
	if alarm != nil && firstAlarm(s, func(n *state.Notice) bool { return n.Log == l.Name && n.Lie == alarm.Lie }) == nil {
		s.Notify(state.Notice{Log: l.Name, Lie: alarm.Lie, Evidence: alarm.Evidence})
	}
}
