package lookup

import (
	"context"

	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/store/purge"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// mayShowEarlier reports whether an answer may show values before the label's last. In a sealed log that takes a lease,
// and the erasures that were recorded before the lease was asked for. The caller must read the values afterwards.
func (h *holdings) mayShowEarlier(ctx context.Context, q *query.Query, store *paged.Store) (bool, error) {
	if !store.Head().Final { // the store is asked, since a view may be a head behind
		return true, nil
	}
	if !showsEarlier(store, q) {
		return false, nil
	}
	if !h.follower.Leases.SealedLeaseRuns() {
		q.Turn.End()
	}
	err := h.follower.Leases.AwaitSealedLease(ctx, q.TokenKey)
	return h.withholding.Load() == store, err
}

// readErasures implements follow.Options.ReadErasures. A failure leaves the earlier values to the replicas, and does
// not end the lease: a later log's replicas of 0.5.0 tell its erasures to them, and not to lookup servers.
func (h *holdings) readErasures(ctx context.Context) error {
	store := h.serving()
	if store != nil && h.erasures.Renew(ctx, store) != nil {
		store = nil
	}
	h.withholding.Store(store)
	return nil
}

// serveConfirmErasures implements protocol.ConfirmErasures. A server with no open store does not confirm, since it
// keeps its files meanwhile.
func (h *holdings) serveConfirmErasures(ctx context.Context, size *kt.Size) (*rpc.None, error) {
	v, err := h.follower.Await(ctx, *size, follow.LagLimit)
	if err == nil && v.Head.Final {
		err = h.erasures.Sync(ctx, storeOf(v))
	}
	return &rpc.None{}, err
}

// servePurge implements purge.Call.
func (h *holdings) servePurge(ctx context.Context, q *purge.Request) (*purge.State, error) {
	v, err := h.follower.Await(ctx, q.Size, follow.LagLimit)
	if err != nil {
		return nil, err
	}
	return h.erasures.Purge(ctx, storeOf(v), q)
}
