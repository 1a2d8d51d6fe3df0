package route

import (
	"context"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/replica/query"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// Phones know only a log's lookup servers, and those may all be loading at once. So one that has no head to
// answer at still checks each request against its token, and relays it to a server that chooses the head.

// mostRelayed is how many requests may be on their way. The replicas that it loads from could not bear its whole load.
const mostRelayed = 64

// startRelay reports whether to relay a request. If so, the caller must release r.relays.
func (r *Router) startRelay(ctx context.Context, question *protocol.Question) bool {
	return r.env.Self.Role == layout.Lookup && !question.Here && (r.Follower.Loading() || !r.Follower.Audits.Current()) &&
		r.relays.Take(ctx, 0) == nil
}

// relay has one replica answer the whole batch, so that it is at one head. A lookup server might relay it back.
func (b *batch) relay(ctx context.Context, grant *query.Grant, out []byte) (reply api.Reply, err error) {
	b.pin.Request.Short, b.pin.Request.Tops = false, nil
	valid, err := b.parseAll(&b.pin.Request, grant)
	if err != nil {
		return api.Reply{}, err
	}
	if len(valid) > 0 {
		// A query with no label may go to any replica, which its Least chooses.
		whole := query.Query{Request: &b.pin.Request, Least: kt.Size(b.env.Host.Uptime().Milliseconds()), ToReplica: true}
		err = b.scatter(ctx, nil, []*query.Query{&whole}, []int{0}, b.patience(), nil, func(s *share, limit time.Duration) (err error) {
			reply.Sealed, err = b.delegate(ctx, &share{s.holder, valid}, false, limit)
			return err
		})
	}
	if err != nil {
		return api.Reply{}, err
	}
	b.screenUnlisted()
	reply.Body = api.AppendBatchResults(out, b.results)
	return reply, nil
}
