package lookup

import (
	"context"

	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/store/purge"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// mayShowEarlier reports whether a store may show values before a label's last. If not, the replicas answer.
func (h *holdings) mayShowEarlier(store *paged.Store) bool {
	return !store.Head().Final || h.withholding.Load() == store // the store is asked, since a view may be a head behind
}

// readErasures implements follow.Options.ReadErasures. A failure only leaves the earlier values to the replicas.
func (h *holdings) readErasures(ctx context.Context) error {
	store := h.serving()
	h.erasuresUnread.Store(store != nil && h.erasures.Renew(ctx, store) != nil)
	return nil
}

// checkErasures implements follow.Options.CheckErasures, likewise. It does not wait for a reading that is known to fail.
func (h *holdings) checkErasures(ctx context.Context) error {
	store := h.serving()
	if store != nil && (h.erasuresUnread.Load() || h.erasures.Check(ctx, store) != nil) {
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
