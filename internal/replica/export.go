package replica

import (
	"context"

	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/store"
)

// serveExport implements store.ExportCall. A sealed log's replica that has restarted first reads the erasures that later logs record.
func (r *Replica) serveExport(ctx context.Context, q *store.ExportRequest) (*store.ExportPage, error) {
	v, err := r.follower.Await(ctx, q.Size, follow.LagLimit)
	if err == nil && v.Store.Head().Final {
		err = r.holdings.erasures.Await(ctx, v.Disk(), func() {})
	}
	if err != nil {
		return nil, err
	}
	return v.Disk().Export(q)
}
