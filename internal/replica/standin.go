package replica

import (
	"context"
	"slices"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/loan"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// One label may have more lookups than all its holders can answer. Any replica of a lookup cell has the top and can cache the
// label's trails, so it lacks only the record. It borrows that, once at each head, for a label that it is asked about again and again.

// ladderCall asks a replica for one label's ladder. Release 0.6.1 does not know it.
var ladderCall = rpc.Method[paged.BorrowRequest, ladder]{Name: "borrow-ladder", Callers: []layout.Role{layout.Replica}}

// standIn is a replica's means of answering for labels that it does not hold.
type standIn struct {
	*loan.Borrower[ladder]
	recent route.RecentLabels // of the lookups for such labels
}

// lenders names a label's holders in the lookup cells. Neighbours in a cell prefer different ones.
func (h *holdings) lenders(hash epoch.LabelHash) []string {
	place := h.cell.Place()
	var names []string
	for _, c := range place.Log.Cells {
		if name := c.Holder(h.bits.OfLabel(hash)).Name; c.Lookups && name != place.Self.Name {
			names = append(names, name)
		}
	}
	return route.AppendPreferred(nil, names, h.bits, &hash, uint32(slices.Index(place.Own().Replicas, place.Self)))
}

// borrowsFor implements route.Options.BorrowsFor. A sealed log lends no value.
func (h *holdings) borrowsFor(v *follow.View, q *query.Query) bool {
	return h.cell.Place().Own().Lookups && h.cell.TopSize() > 0 && !v.Head.Final &&
		h.standIn.recent.Repeats(&q.Hash, 1) && h.standIn.HasLender(q.Hash)
}

// borrowLadder returns the ladder of a query's label at a size that v has reached. It ends the query's turn if it must wait.
// The lender must have the store's latest head, so it has made every erasure that this replica has.
func (h *holdings) borrowLadder(ctx context.Context, v *follow.View, q *query.Query, size kt.Size) (*ladder, error) {
	return h.standIn.Borrow(ctx, q, size, v.Store.Head().Size())
}

// borrowedLabel is a kt.LabelReader for a search for the greatest version.
type borrowedLabel struct {
	*ladder
	query *query.Query
	vrf   *kt.VRFKey
}

func (l *borrowedLabel) Step(v kt.Version) kt.Step {
	if step := l.rung(v).step; len(step.Proof) > 0 {
		return step
	}
	return l.query.Step(l.vrf, v)
}
