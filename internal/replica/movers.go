package replica

import (
	"bytes"
	"context"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// What movers read: frozen labels from the old log, and proofs of their copies from the new one.

const (
	// pageBytes is the size at which a page of frozen labels ends.
	pageBytes = 1 << 20
	// fenceLag is how long a scan waits for its head, which a mover learns of from the leader.
	fenceLag = time.Second
)

// serveFrozen implements protocol.Frozen.
func (r *Replica) serveFrozen(ctx context.Context, scan *protocol.Scan) (*protocol.Page, error) {
	v, err := r.follower.Await(ctx, scan.MinSize, fenceLag)
	switch {
	case err != nil:
		return nil, err
	case !v.Held().Covers(scan.Range):
		return nil, errNotHeld
	case scan.To > v.Head.Marks.Announced, scan.To > v.Head.Marks.Fenced && !scan.Ahead:
		return nil, api.Errorf(api.Behind, "the fence has not reached that rank here")
	}
	page := pager{labelsOnly: scan.Ahead}
	for p := scan.Range.First; p < scan.Range.End && !page.More && err == nil; p++ {
		err = v.Disk().ScanLive(p, scan.From, scan.To, v.Size(), page.add)
	}
	if page.published && !scan.Publications {
		return nil, api.Errorf(api.Unavailable, "this mover would drop the labels' revisions: upgrade it")
	}
	return &page.Page, err
}

type pager struct {
	protocol.Page
	labelsOnly bool
	bytes      int
	published  bool // some item has a publication
}

// add reports whether the page had room. A copy keeps its opening, by which its owner knows it for the same write.
func (p *pager) add(label, value []byte, opening kt.Opening, published epoch.Publication) bool {
	// A frozen value is erased only after its tombstone, so one that is gone needs no mover.
	p.More = p.bytes > pageBytes || len(p.Items) == protocol.MaxPuts
	if p.More || value == nil {
		return !p.More
	}
	if p.labelsOnly {
		value, opening, published = nil, kt.Opening{}, epoch.Publication{}
	}
	p.Items = append(p.Items, protocol.Item{Label: bytes.Clone(label), Value: bytes.Clone(value), Opening: opening, Published: published})
	p.published = p.published || !published.IsZero()
	p.bytes += len(label) + len(value)
	return true
}

// serveInclude implements protocol.Include.
func (r *Replica) serveInclude(ctx context.Context, keys *protocol.Keys) (*protocol.Inclusion, error) {
	v, err := r.follower.Await(ctx, keys.MinSize, follow.LagLimit)
	if err != nil {
		return nil, err
	}
	// No label may leave for a log that phones cannot read.
	if _, err := r.follower.Audits.For(ctx, v, v.Size()); err != nil {
		return nil, err
	}
	queries, paths := make([]kt.PathQuery, len(keys.Keys)), make([]kt.Path, len(keys.Keys))
	searches := make([]kt.KeyPath, len(keys.Keys))
	for i, key := range keys.Keys {
		queries[i], searches[i] = kt.PathQuery{Key: key, Entry: v.Head.Position}, kt.KeyPath{Key: key, Path: &paths[i]}
	}
	// The movers all ask just after a head. In turns, that goes before the VRF, and is not asked again of another cell.
	var reader cell.Reader
	log, turn := v.Store.Log(), r.env.Scheduler.Turn(ctx, admission.Peer)
	defer turn.End()
	if err := turn.Begin(); err != nil {
		return nil, err
	}
	reader.Reset(ctx, r.cell, log, v.Disk(), cell.Owner, &turn)
	if err := reader.ReadPaths(queries, paths); err != nil {
		return nil, err
	}
	return &protocol.Inclusion{
		Head: v.Head.Signed().TreeHead, Before: kt.ReadLogFrontier(log, v.Size()-1).Heads,
		Timestamp: v.Head.Timestamp, Proof: kt.ProvePrefix(nil, searches),
	}, v.Store.Err()
}
