package route

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/replica/query"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// answerRecent answers a query that came alone, at a recent head. A phone takes an absence only with
// proof that the log had no seal at that head, so it gets that proof without having to ask.
func (r *Router) answerRecent(ctx context.Context, q *query.Query, latest *follow.View, out []byte) (api.Reply, error) {
	v, err := r.Read.Recent(ctx, q, latest)
	if err != nil {
		return api.Reply{}, err
	}
	reply, err := r.Read.Prove(ctx, q, v, v.Head.Signed().TreeHead, false, out)
	if reply.Absent && reply.Short && !reply.Sealed && q.AsksCurrent() {
		reply.Unsealed = r.proveUnsealed(ctx, v)
	}
	return reply, err
}

// proveUnsealed returns nil if it fails, and the phone then asks. The proof is the same for every
// phone at one head, so its paths come from the cache.
func (r *Router) proveUnsealed(ctx context.Context, v *follow.View) []byte {
	search := kt.SearchRequest{Last: v.Size(), Label: chain.TopicSealed.Label(r.Configuration.Hash())}
	var q query.Query
	if q.Parse(&api.Request{Op: api.OpSearch, Body: search.Encode(), Short: true}, nil, &r.Placement) != nil {
		return nil
	}
	reply, _ := r.Read.Prove(ctx, &q, v, v.Head.Signed().TreeHead, false, nil)
	return reply.Body
}
