package monitor

import (
	"cmp"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fork"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
)

// latestHead asks for nothing but a newer view.
type latestHead struct{ about }

func (*latestHead) request(r *Round) api.Request {
	return api.Request{Op: api.OpHead, Body: kt.HeadRequest{Last: r.Basis.View.Size()}.Encode()}
}

func (*latestHead) verify(r *Round, reply *api.Reply) (*kt.View, error) {
	return r.Log.Verifier.Head(r.Basis, reply.Body)
}

// Head asks a log for its latest head, which needs no token.
func Head() Task { return once(func(r *Round) { r.ask(new(latestHead)) }) }

// link asks for proof that the round's head extends a bare one. Another question must tie that head to the device's view.
type link struct {
	about
	head kt.SignedRoot
}

func (q *link) request(*Round) api.Request {
	return api.Request{Op: api.OpConsistency, Body: kt.ConsistencyRequest{Size: q.head.Size}.Encode()}
}

func (q *link) verify(r *Round, reply *api.Reply) (*kt.View, error) {
	view, evidence, err := fork.Link(r.Log.Verifier, r.Basis, q.head, reply.Body)
	return view, cmp.Or(Forked(r.Log, evidence), err)
}

// passingLink is a link whose round does not keep its head.
type passingLink struct{ link }

func (r *Round) askPassingLink(head kt.SignedRoot) {
	r.ask(new(latestHead))
	r.ask(&passingLink{link{head: head}})
}

// Contradicts reports a signed head that no proof could reconcile with the device's.
func Contradicts(l *state.Log, head kt.SignedRoot) error {
	if l.Final != nil && head.Size > l.Final.Size {
		return ranOn(l, head)
	}
	return Forked(l, fork.TwoHeads(l.Head(), head))
}

// Prove has the log prove that its latest head extends both the device's and one that it signed before.
func Prove(head kt.SignedRoot) Task {
	ask := once(func(r *Round) {
		if r.askSeal(); r.Empty() {
			r.ask(new(latestHead))
		}
		r.ask(&link{head: head})
	})
	return func(r *Round) error {
		if err := Contradicts(r.Log, head); err != nil {
			return err
		}
		return ask(r)
	}
}

// Link is Prove for a head that a stranger was shown. It does not keep the latest head, which monitoring has not covered.
func Link(head kt.SignedRoot) Task { return once(func(r *Round) { r.askPassingLink(head) }) }

// Reconcile proves a round's head consistent with the device's current view, which it puts in linked.
func Reconcile(head kt.SignedRoot, linked **kt.View) Task {
	return once(func(r *Round) {
		if r.Log.Knows(head) {
			return
		}
		// The head that extends both might need reconciling in its turn. It is not kept, so its age does not matter.
		r.Basis.AnyAge = true
		r.askPassingLink(head)
		r.find(reconciled{head, r.Basis.View, linked})
	})
}

// reconciled is the finding that a head and a view are on one branch.
type reconciled struct {
	head   kt.SignedRoot
	view   *kt.View
	linked **kt.View
}

func (f reconciled) apply(_ *state.State, l *state.Log) {
	if *f.linked = f.view; f.head.Size <= f.view.Size() {
		l.Remember(f.head)
	}
}

// Depose asks an open log for its distinguished heads as a client with no view, so that anyone can check the
// response. A second question ties it to this device's view.
func Depose(response *[]byte) Task {
	return once(func(r *Round) {
		if r.Log.History == state.Open {
			r.ask(new(latestHead))
			r.ask(&deposition{into: response})
		}
	})
}

type deposition struct {
	about
	into     *[]byte
	response []byte
}

func (*deposition) request(*Round) api.Request {
	return api.Request{Op: api.OpDistinguished, Body: kt.DistinguishedRequest{}.Encode()}
}

func (q *deposition) verify(r *Round, reply *api.Reply) (*kt.View, error) {
	shown, err := fork.Read(r.Log.Verifier, api.OpDistinguished, reply.Body)
	q.response = reply.Body
	return shown.View, err
}

func (q *deposition) apply(*state.State, *state.Log) { *q.into = q.response }

// NoteComparison records that the view is what a stranger is shown up to some size, or why that is not known.
func NoteComparison(s *state.State, l *state.Log, size kt.Size, failure error) {
	l.Compared, l.Cache.Uncompared = max(l.Compared, size), failure
	s.TouchLog(l)
}
