package read

import (
	"context"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/replica/query"
)

// freshFor asks the leader about a label that has no lease. If others answer in its place, the query is seconded.
// A batch's queries wait for a lost leader only once between them, and their router then calls StandIn for all.
func (r *Path) freshFor(ctx context.Context, q *query.Query, v *follow.View) (*follow.View, error) {
	rank := r.bits.Rank(q.Hash)
	if q.Leaderless == nil {
		return r.follower.FreshFor(ctx, v, rank, func(limit time.Duration) bool {
			r.StandIn(ctx, limit, q)
			return q.Seconded
		})
	}
	if refusal := q.Leaderless.Load(); refusal != nil {
		return nil, refusal
	}
	v, err := r.follower.FreshFor(ctx, v, rank, nil)
	if api.Is(err, api.Unavailable) {
		q.Leaderless.CompareAndSwap(nil, api.AsError(err))
	}
	return v, err
}

// StandIn seconds those of the server's own queries whose labels can be shown not to have left, without the leader.
func (r *Path) StandIn(ctx context.Context, limit time.Duration, queries ...*query.Query) {
	defer r.contain(new(error)) // the rest are refused
	labels, hashes := make([][]byte, len(queries)), make([]epoch.LabelHash, len(queries))
	for i, q := range queries {
		labels[i], hashes[i] = q.Label, q.Hash
	}
	v, untouched := r.follower.Untouched(ctx, labels, hashes, limit)
	for i, q := range queries {
		if v != nil && untouched[i] {
			left, err := r.holdings.HasLeft(v, q.Hash, v.Size())
			q.Seconded = !left && err == nil
		}
	}
}
