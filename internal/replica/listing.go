package replica

import (
	"context"

	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// serveListLabels implements protocol.ListLabels.
func (r *Replica) serveListLabels(ctx context.Context, scan *protocol.Scan) (*protocol.Page, error) {
	v, err := r.follower.Await(ctx, scan.MinSize, follow.LagLimit)
	if err != nil {
		return nil, err
	}
	if !v.Held().Covers(scan.Range) {
		return nil, errNotHeld
	}
	page := pager{labelsOnly: true}
	for p := scan.Range.First; p < scan.Range.End && !page.More && err == nil; p++ {
		err = v.Disk().ScanLive(p, scan.From, scan.To, v.Size(), page.add)
	}
	return &page.Page, err
}
