package replica

import (
	"bytes"
	"context"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// serveListLabels implements protocol.ListLabels.
func (r *Replica) serveListLabels(ctx context.Context, scan *protocol.Scan) (*protocol.Page, error) {
	return r.list(ctx, scan, func([]byte) bool { return true })
}

// serveListErased implements protocol.ListErased.
func (r *Replica) serveListErased(ctx context.Context, scan *protocol.Scan) (*protocol.Page, error) {
	return r.list(ctx, scan, func(value []byte) bool { return bytes.Equal(value, erasedMark) })
}

// list returns a page of the labels whose last values pass a test.
func (r *Replica) list(ctx context.Context, scan *protocol.Scan, passes func(value []byte) bool) (*protocol.Page, error) {
	v, err := r.follower.Await(ctx, scan.MinSize, follow.LagLimit)
	if err != nil {
		return nil, err
	}
	if !v.Held().Covers(scan.Range) {
		return nil, errNotHeld
	}
	page := pager{labelsOnly: true}
	for p := scan.Range.First; p < scan.Range.End && !page.More && err == nil; p++ {
		err = v.Disk().ScanLive(p, scan.From, scan.To, v.Size(), func(label, value []byte, opening kt.Opening, published epoch.Publication) bool {
			return !passes(value) || page.add(label, value, opening, published)
		})
	}
	return &page.Page, err
}
