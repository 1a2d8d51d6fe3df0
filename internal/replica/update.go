package replica

import (
	"bytes"
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/write"
	"keyferry.example/keyferry/kt"
)

// update is a user's attempt to add values after the version that it takes for the greatest.
type update struct {
	next   uint64
	values [][]byte

	own bool  // the label's version next came from this attempt
	err error // why it has no such version, and will get none
}

// update returns once a signed head shows the version that follows the client's greatest,
// whoever wrote it. That is how the loser of a race is told, and how a retry changes nothing.
func (r *Replica) update(ctx context.Context, q *query, out []byte) (api.Reply, error) {
	// A write may outlive the request's memory in a shared call.
	u := &update{next: q.update.Next()}
	for _, value := range q.update.Values {
		u.values = append(u.values, bytes.Clone(value))
	}
	c := &change{label: bytes.Clone(q.label), hash: q.hash, rule: u.rule}
	v, err := r.drive(ctx, []*change{c}, q.least)
	switch {
	case err != nil:
		return api.Reply{}, doubtful(err)
	case c.notMoved:
		return api.Reply{}, api.Errorf(api.NotMoved, "that label still lives in the previous log")
	case u.err != nil:
		return api.Reply{}, u.err
	}
	reply, err := r.prove(ctx, q, v, v.Head.Signed().TreeHead, u.own, out)
	if err != nil {
		return api.Reply{}, doubtful(err)
	}
	return reply, nil
}

// doubtful is the refusal that tells a client that its update may have been applied.
func doubtful(cause error) error {
	return api.Errorf(api.Unavailable, "the update was not confirmed: %s", api.AsError(cause).Message)
}

func (u *update) rule(s *standing) *write.Draft {
	switch count := uint64(s.Count()); {
	case count > u.next:
		opening, _, _ := s.Value(kt.Version(u.next))
		u.own = s.prepared != nil && s.prepared.Kind == epoch.Value && s.prepared.Values[0].Opening == opening
	case count < u.next:
		u.err = api.Errorf(api.Invalid, "the label has no such greatest version at size %d", s.head.Size())
	case s.Buried() || s.head.Final:
		u.err = api.Errorf(api.Moved, "that label lives in the next log")
	default:
		return s.add(u.values...)
	}
	return s.settle()
}
