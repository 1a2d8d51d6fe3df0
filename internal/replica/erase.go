package replica

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/purge"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// keepErasures holds the directory's records of erasures, so that every backup of this replica has them.
func (r *Replica) keepErasures(ctx context.Context) error {
	return erasures.Keep(ctx, r.env, r.follower.Ready)
}

// erasureKeeper returns the job that keeps the record of erasures. It first marks a store that is older than
// that record, and so must be called before the follower can make a new one.
func (r *Replica) erasureKeeper() (func(context.Context) error, error) {
	if empty, err := store.IsEmpty(r.env.Disk); empty || err != nil {
		return r.keepErasures, err
	}
	if marked, err := erasures.MarkInherited(r.env.Disk); !marked || err != nil {
		return r.keepErasures, err
	}
	unmark := func(ctx context.Context) error { return erasures.UnmarkOnce(ctx, r.env.Host, r.env.Disk, r.leased) }
	return func(ctx context.Context) error { return host.All(ctx, r.env.Host, r.keepErasures, unmark) }, nil
}

// leased reports whether a lease shows the store to be current. Ready is weaker: it also holds in a sealed log, and in one with no leader.
func (r *Replica) leased() bool {
	state := r.follower.State()
	return state.Phase == protocol.Serving && !state.Sealed && r.follower.Leases.Current(state.Cursor.Heads)
}

// readErasures brings a sealed log's store up to date with the erasures that later logs record.
func (r *Replica) readErasures(ctx context.Context) error {
	v, err := r.follower.Await(ctx, 0, 0)
	if err != nil {
		return err
	}
	return r.holdings.erasures.Renew(ctx, v.Disk())
}

// checkErasures implements follow.Options.CheckErasures.
func (r *Replica) checkErasures(ctx context.Context) error {
	v, err := r.follower.Await(ctx, 0, 0)
	if err != nil {
		return err
	}
	return r.holdings.erasures.Check(ctx, v.Disk())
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
	if err != nil {
		return nil, err
	}
	if err := v.Disk().CheckErasable(); err != nil {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	if v.Head.Final {
		err = r.holdings.erasures.Sync(ctx, v.Disk())
	}
	return &rpc.None{}, err
}

// servePurge implements purge.Call.
func (r *Replica) servePurge(ctx context.Context, q *purge.Request) (*purge.State, error) {
	v, err := r.follower.Await(ctx, q.Size, follow.LagLimit)
	if err != nil {
		return nil, err
	}
	state, err := r.holdings.erasures.Purge(ctx, v.Disk(), q)
	if obstacle := v.Disk().CheckErasable(); obstacle != nil { // a copy may have been left unattached just as the purge began
		return nil, api.Errorf(api.Unavailable, "%v", obstacle)
	}
	return state, err
}

// serveHashLabels implements protocol.HashLabels.
func (r *Replica) serveHashLabels(_ context.Context, labels *protocol.Labels) (*protocol.Erasures, error) {
	hashes := make(protocol.Erasures, len(labels.Each))
	for i, label := range labels.Each {
		hashes[i] = r.preparer.Placement.Hash(label)
	}
	return &hashes, nil
}
