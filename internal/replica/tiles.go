package replica

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// serveLeaves returns what the tiles of a retired log's archive are made from.
func (r *Replica) serveLeaves(ctx context.Context, span *protocol.Span) (*protocol.Blob, error) {
	first := kt.Size(span.First)
	if span.End <= first || span.End-first > protocol.MaxLeaves {
		return nil, api.Errorf(api.Invalid, "a span has between 1 and %d leaves", protocol.MaxLeaves)
	}
	v, err := r.follower.Await(ctx, span.End, follow.LagLimit)
	if err != nil {
		return nil, err
	}
	log, leaves := v.Store.Log(), make(protocol.Blob, 0, int(span.End-first)*len(kt.Hash{}))
	for i := first; i < span.End; i++ {
		leaf := log.Subtree(0, uint64(i))
		leaves = append(leaves, leaf[:]...)
	}
	return &leaves, v.Store.Err()
}
