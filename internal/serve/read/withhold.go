package read

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/lease"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

var errOutOfTouch = api.Errorf(api.Unavailable, "this server has had no lease for too long to know of erasures and dropped token keys, so it shows no value")

// withhold returns why a query gets no proof, if its label's record alone decides that.
func (r *Path) withhold(q *query.Query, v *follow.View, label kt.LabelReader, copyIntact bool) error {
	switch {
	case !q.NeedsHolder():
	case q.AsksTombstone():
		// All other labels get one refusal at one cost, whether they exist, have changed or have not.
		if !kt.ProvesSearch(label, uint64(label.Count()), q.Search.Seen, q.Search.Ticket, chain.IsTombstone) || !isTombstoned(label) {
			return kt.ErrUnseen
		}
	// A sealed log's holdings check the lease that they have from the running log.
	case !v.Head.Final && showsValue(q, label):
		if touch := r.follower.Leases.Touch(); touch == lease.OutOfTouch || touch == lease.ByOnlyVoter && (!copyIntact || !isTombstoned(label)) {
			return errOutOfTouch
		}
	}
	return nil
}

// askAboutCopy gets the next log's word for withhold, if that may need it.
func (r *Path) askAboutCopy(ctx context.Context, q *query.Query, v *follow.View) (intact bool) {
	if _, shows := q.FirstShown(); !shows || !q.NeedsHolder() || v.Head.Final || r.follower.Leases.Touch() != lease.ByOnlyVoter {
		return false
	}
	q.Turn.End()
	return r.follower.Leases.CopyIntact(ctx, q.Label)
}

// isTombstoned takes a label that has some version.
func isTombstoned(label kt.LabelReader) bool {
	_, stored, opens := label.Value(kt.Version(label.Count() - 1))
	return opens && chain.IsTombstone(stored)
}

// showsValue reports whether a query names a version from which on the label has more than a tombstone.
func showsValue(q *query.Query, label kt.LabelReader) bool {
	first, shows := q.FirstShown()
	return shows && uint64(first) < uint64(label.Count()) && (q.ShowsEarlier(uint64(label.Count())) || !isTombstoned(label))
}
