package replica

import (
	"context"

	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/store"
)

// serveExport implements store.ExportCall. A sealed log's replica first reads the erasures that later logs record,
// since it may have been out of the cluster file when one was confirmed.
func (r *Replica) serveExport(ctx context.Context, q *store.ExportRequest) (*store.ExportPage, error) {
	v, err := r.follower.Await(ctx, q.Size, follow.LagLimit)
	if err == nil && v.Store.Head().Final {
		err = r.holdings.erasures.Refresh(ctx, v.Disk())
	}
	if err != nil {
		return nil, err
	}
	return v.Disk().Export(q)
}

func (r *Replica) serveExportAsHeld(ctx context.Context, q *store.ExportRequest) (*store.ExportPage, error) {
	v, err := r.follower.Await(ctx, q.Size, follow.LagLimit)
	if err != nil {
		return nil, err
	}
	return v.Disk().Export(q)
}
