package replica

import (
	"bytes"
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/replica/cell"
	"keyferry.example/keyferry/kt"
)

// What movers read: frozen labels from the old log, and proofs of their copies from the new one.

// pageBytes is the size at which a page of frozen labels ends.
const pageBytes = 1 << 20

// serveFrozen implements protocol.Frozen.
func (r *Replica) serveFrozen(ctx context.Context, scan *protocol.Scan) (*protocol.Page, error) {
	v, err := r.holding(ctx, scan.Range, scan.MinSize)
	if err != nil {
		return nil, err
	}
	if scan.To > v.Head.Marks.Fenced {
		return nil, api.Errorf(api.Behind, "the fence has not reached that rank here")
	}
	page, size := &protocol.Page{}, 0
	for p := scan.Range.First; p < scan.Range.End && !page.More; p++ {
		err := v.Store.ScanLive(p, scan.From, scan.To, v.Size(), func(label, value []byte) bool {
			// A frozen value is erased only after its tombstone, so one that is gone needs no mover.
			if page.More = size > pageBytes || len(page.Items) == protocol.MaxPuts; !page.More && value != nil {
				page.Items = append(page.Items, protocol.Item{Label: bytes.Clone(label), Value: bytes.Clone(value)})
				size += len(label) + len(value)
			}
			return !page.More
		})
		if err != nil {
			return nil, err
		}
	}
	return page, nil
}

// serveInclude implements protocol.Include.
func (r *Replica) serveInclude(ctx context.Context, keys *protocol.Keys) (*protocol.Inclusion, error) {
	v, err := r.follower.Await(ctx, keys.MinSize, lagLimit)
	if err != nil {
		return nil, err
	}
	queries, paths := make([]kt.PathQuery, len(keys.Keys)), make([]kt.Path, len(keys.Keys))
	searches := make([]kt.KeyPath, len(keys.Keys))
	for i, key := range keys.Keys {
		queries[i], searches[i] = kt.PathQuery{Key: key, Entry: v.Head.Position}, kt.KeyPath{Key: key, Path: &paths[i]}
	}
	var reader cell.Reader
	log := v.Store.Log()
	reader.Reset(ctx, r.cell, log, v.Store, cell.Bulk)
	if err := reader.ReadPaths(queries, paths); err != nil {
		return nil, err
	}
	return &protocol.Inclusion{
		Head: v.Head.Signed().TreeHead, Before: kt.ReadLogFrontier(log, v.Size()-1).Heads,
		Timestamp: v.Head.Timestamp, Proof: kt.ProvePrefix(nil, searches),
	}, v.Store.Err()
}
