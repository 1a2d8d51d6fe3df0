package replica

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/write"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

// update is a user's attempt to add values after the version that it takes for the greatest.
type update struct {
	next   uint64
	values []epoch.OpenedValue
	frozen func(kt.Size) // is told of each head at which it must wait for a mover

	outcome api.Outcome // where the label's version next came from
	err     error       // why it has no such version, and will get none
}

// update returns once a signed head shows the version that follows the client's greatest,
// whoever wrote it. That is how the loser of a race is told, and how a retry changes nothing.
func (w *writer) update(ctx context.Context, q *query.Query, out []byte) (api.Reply, error) {
	if err := w.checkAudited(ctx); err != nil {
		return api.Reply{}, err
	}
	// The values are copied into the write, its call, its epoch and the reply.
	const copies = 4
	if err := admission.TicketOf(ctx).Grow(copies * len(q.Body)); err != nil {
		return api.Reply{}, err
	}
	// An overdrawn token's update queues before anything is written, where a refusal is plain. Its proof then keeps that place.
	if err := q.Turn.Begin(); err != nil {
		return api.Reply{}, err
	}
	q.Turn.End()
	u := &update{next: q.Update.Next(), values: w.open(q), frozen: w.hurrying(q.Hash)}
	c := &change{label: bytes.Clone(q.Label), hash: q.Hash, tokenKey: q.TokenKey, rule: u.rule}
	v, err := w.drive(ctx, []*change{c}, q.Least)
	if api.Is(u.err, api.Invalid) { // another replica may have confirmed that version, at a head which this one lacked
		if v, err = w.follower.Freshest(ctx); err == nil {
			u.err, c.settled = nil, false
			v, err = w.drive(ctx, []*change{c}, v.Size())
		}
	}
	switch {
	case errors.Is(err, errFull):
		return api.Reply{}, err
	case err != nil:
		return api.Reply{}, doubtful(err)
	case c.notMoved:
		return api.Reply{}, api.Errorf(api.NotMoved, "that label still lives in the previous log")
	case u.err != nil:
		return api.Reply{}, u.err
	}
	if q.ThenSearch { // which the server that the phone called does, from memory if it is a lookup server
		return api.Reply{Body: kt.AppendBareHead(out, v.Head.Signed().TreeHead), Outcome: u.outcome}, nil
	}
	reply, err := w.reads.Prove(ctx, q, v, v.Head.Signed().TreeHead, u.outcome == api.OutcomeSaved, out)
	if err != nil {
		return api.Reply{}, doubtful(err)
	}
	reply.Outcome = u.outcome
	return reply, nil
}

// checkAudited refuses a write that could not be proved for want of an auditor's head.
func (w *writer) checkAudited(ctx context.Context) error {
	if w.follower.Audits.Current() {
		return nil
	}
	v, err := w.follower.Await(ctx, 0, 0)
	if err == nil {
		_, err = w.follower.Audits.For(ctx, v, v.Size())
	}
	return err
}

// open copies an update's values, since a write may outlive the request in a shared call, and draws
// their openings. Those are a function of a nonce and the content, so every replica knows a repeat by them.
// No nonce is stored, so an erased opening cannot be drawn again.
func (w *writer) open(q *query.Query) []epoch.OpenedValue {
	if q.Update.Nonce == (kt.Hash{}) {
		return w.openSecretly(q)
	}
	opened, log := make([]epoch.OpenedValue, len(q.Update.Values)), w.cell.Place().Log.ID()
	for i, value := range q.Update.Values {
		opened[i] = epoch.OpenedValue{Opening: q.Update.Opening(log, i), Value: bytes.Clone(value)}
	}
	return opened
}

// openSecretly is open for an update whose only nonce is in a header. A proxy may log that, so the function is keyed.
func (w *writer) openSecretly(q *query.Query) []epoch.OpenedValue {
	nonce, content := cmp.Or(q.Nonce, rand.Text()), q.Update
	content.Last = 0 // a repeat may come with a newer view
	mac := hmac.New(sha256.New, w.openingKey)
	fmt.Fprintf(mac, "%d %s", len(nonce), nonce)
	mac.Write(content.Encode())
	opened := make([]epoch.OpenedValue, len(content.Values))
	for i, value := range content.Values {
		mac.Write([]byte{0})
		opened[i] = epoch.OpenedValue{Opening: kt.Opening(mac.Sum(nil)), Value: bytes.Clone(value)}
	}
	return opened
}

// doubtful is the refusal that tells a client that its update may have been applied.
func doubtful(cause error) error {
	return api.Errorf(api.Unavailable, "the update was not confirmed: %s", api.AsError(cause).Message)
}

// isSaved reports whether the label has every one of the update's values. An earlier request may have had only the first of them.
func (u *update) isSaved(s *labelAtHead) bool {
	if u.next+uint64(len(u.values)) > uint64(s.Count()) {
		return false
	}
	for i, value := range u.values {
		if opening, _, _ := s.Value(kt.Version(u.next) + kt.Version(i)); opening != value.Opening {
			return false
		}
	}
	return true
}

func (u *update) rule(s *labelAtHead) *write.Draft {
	switch count := uint64(s.Count()); {
	case count > u.next:
		switch {
		case s.Tombstoned() && count == u.next+1:
			u.outcome = api.OutcomeMoved
		case !s.opens(kt.Version(u.next)): // it has been erased, so nothing says who wrote it
		case u.isSaved(s):
			u.outcome = api.OutcomeSaved
		default:
			u.outcome = api.OutcomeConflict
		}
	case count < u.next:
		u.err = api.Errorf(api.Invalid, "the label has no such greatest version at size %d", s.head.Size())
	case s.Tombstoned() || s.head.Final:
		u.err = api.Errorf(api.Moved, "that label lives in the next log")
	case s.frozen && count > 0:
		u.frozen(s.head.Size())
		return nil
	case count == 1 && s.endsErased(): // that erasure wiped no version, so only this mark will show it to a mover
		published, _ := s.Published()
		return s.publish(u.values, epoch.Publication{Next: published.Next, Versions: epoch.ErasedSince})
	default:
		return s.add(u.values)
	}
	return s.settle()
}
