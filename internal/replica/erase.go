package replica

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/replica/query"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// keepErasures holds the directory's records of erasures, so that every backup of this replica has them.
func (r *Replica) keepErasures(ctx context.Context) error { return erasures.Keep(ctx, r.env, r.Ready) }

// readErasures brings a sealed log's store up to date with the erasures that later logs record.
func (r *Replica) readErasures(ctx context.Context) error {
	v, err := r.follower.Await(ctx, 0, 0)
	if err != nil {
		return err
	}
	return r.holdings.erasures.Renew(ctx, v.Disk())
}

// awaitErasures holds back a query that could show an erased value of a sealed log. Every user's
// label ends in its tombstone there, so a lookup at the final head shows no such value, and
// monitoring shows none at all. The store is asked about the seal, since v may be a head behind.
func (h *holdings) awaitErasures(ctx context.Context, q *query.Query, v *follow.View, size kt.Size) error {
	switch {
	case !v.Store.Head().Final, !q.NeedsHolder(), q.Op == api.OpOwnerMonitor, q.Op == api.OpContactMonitor:
		return nil
	case q.AsksCurrent() && v.SealedAt(size):
		return nil
	}
	return h.erasures.Await(ctx, v.Disk(), q.Turn.End)
}

// serveConfirmErasures implements protocol.ConfirmErasures. A replica with no open store does not confirm,
// since it keeps its files for as long as it waits to be repaired.
func (r *Replica) serveConfirmErasures(ctx context.Context, size *kt.Size) (*rpc.None, error) {
	v, err := r.follower.Await(ctx, *size, follow.LagLimit)
	if err == nil && v.Head.Final {
		err = r.holdings.erasures.Sync(ctx, v.Disk())
	}
	return &rpc.None{}, err
}

// serveHashLabels implements protocol.HashLabels.
func (r *Replica) serveHashLabels(_ context.Context, labels *protocol.Labels) (*protocol.Erasures, error) {
	hashes := make(protocol.Erasures, len(labels.Each))
	for i, label := range labels.Each {
		hashes[i] = r.preparer.Placement.Hash(label)
	}
	return &hashes, nil
}
