package read

import (
	"cmp"
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/lease"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// catchUpLimit is how long a request for a past value waits for the head that its round has named.
const catchUpLimit = time.Second

var (
	// errNeedsRound never leaves the package: the proof is made again after Path.confirm.
	errNeedsRound = errors.New("the answer shows a past value")
	errUnvouched  = api.Errorf(api.Unavailable, "this log has no leader, so it shows a past value only if the next log has that label intact")
)

// pastValues says whose past values a proof may show. It must be decided before the label's record is read,
// so that the record lacks every value which the round withheld.
type pastValues uint8

const (
	ofNoLabel pastValues = iota
	ofMovedLabel
	ofAnyLabel
)

// withhold returns why a query gets no proof, if its label's record alone decides that.
func (r *Path) withhold(q *query.Query, v *follow.View, p *proving, own bool) error {
	label := p.label
	switch {
	case !q.NeedsHolder():
		return nil
	// All other labels get one refusal at one cost, whether they exist, have changed or have not.
	case q.AsksTombstone() && (!kt.ProvesSearch(label, uint64(label.Count()), q.Search.Seen, q.Search.Ticket, chain.IsTombstone) || !isTombstoned(label)):
		return kt.ErrUnseen
	}
	beforeSeal := v.Head.Final && !v.SealedAt(p.source.Head.Size) // the latest value at that head may be a past one
	switch {
	case p.past == ofAnyLabel, !beforeSeal && !showsValue(q, label, own):
		return nil
	// An owner's latest value is no past one, and needs only a lease. Every phone that follows a move reads its copy so.
	case !v.Head.Final && q.Op != api.OpSearch && !q.ShowsEarlier(uint64(label.Count())) && r.isLeased(q, p.source.Head.Size):
		return nil
	case p.past == ofNoLabel:
		return errNeedsRound
	case label.Count() == 0 || !isTombstoned(label):
		return errUnvouched
	}
	return nil
}

// isLeased reports whether a lease lets a head of some size pass for current, by this server's clocks and by the phone's.
func (r *Path) isLeased(q *query.Query, size kt.Size) bool {
	return r.follower.Leases.Current(size) && !r.follower.Leases.Snapshot().Disputed(q.SentAt())
}

// confirmed returns what a query may show with no wait, because another request's round began after it had arrived.
func (r *Path) confirmed(q *query.Query, v *follow.View) pastValues {
	c := r.follower.Leases.LastConfirmation()
	if q.Round == 0 || c.Round < q.Round || c.Err != nil || c.Unvouched || !c.CountsAt(q.SentAt()) || !hasErasures(v, c) || r.follower.Leases.Drops(q.TokenKey) {
		return ofNoLabel
	}
	return ofAnyLabel
}

// hasErasures reports whether the store of a view withholds all that a round has found to be erased.
func hasErasures(v *follow.View, c *lease.Confirmation) bool {
	return c.Sealed || v.Size() >= c.Size && !v.Head.Final
}

// confirm waits for a round that began after the query arrived, and for the store to act on it. It ends the query's turn.
func (r *Path) confirm(ctx context.Context, q *query.Query) (pastValues, error) {
	q.Turn.End()
	q.Remote = true
	leases := r.follower.Leases
	for round := cmp.Or(q.Round, leases.NextRound()); ; round = leases.NextRound() { // again only if the log turns out to be sealed
		c, err := leases.Confirm(ctx, round)
		if err != nil {
			return ofNoLabel, err
		}
		v, err := r.follower.Await(ctx, c.Size, catchUpLimit)
		switch err = cmp.Or(err, leases.CheckTokenKey(ctx, q.TokenKey)); {
		case err != nil:
			return ofNoLabel, err
		case !c.CountsAt(q.SentAt()):
			return ofNoLabel, api.ErrLeaderless
		case !hasErasures(v, c):
		case !c.Unvouched:
			return ofAnyLabel, nil
		case leases.CopyIntact(ctx, q.Label):
			return ofMovedLabel, nil
		default:
			return ofNoLabel, errUnvouched
		}
	}
}

// isTombstoned takes a label that has some version.
func isTombstoned(label kt.LabelReader) bool {
	_, stored, opens := label.Value(kt.Version(label.Count() - 1))
	return opens && chain.IsTombstone(stored)
}

// showsValue reports whether a query names a version from which on the label has more than a tombstone.
// The answer to an own update leaves the values out, if its entry adds no others.
func showsValue(q *query.Query, label kt.LabelReader, own bool) bool {
	first, shows := q.FirstShown()
	count, after := uint64(label.Count()), uint64(first)+uint64(len(q.Update.Values))
	if !shows || uint64(first) >= count || own && (after == count || after < count && label.Position(kt.Version(after)) != label.Position(first)) {
		return false
	}
	return q.ShowsEarlier(count) || !isTombstoned(label)
}
