package route

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/replica/query"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// answerReport takes a signed head that a phone could not extend. If every node and witness of the
// log went back together, phones hold the only proof of it. The leader hears of a head only if the
// signature is good and this replica lacks it, so nobody can halt or burden a sound log this way.
func (r *Router) answerReport(ctx context.Context, body, out []byte) (api.Reply, error) {
	head, err := api.ParseReport(body)
	if err != nil {
		return api.Reply{}, err
	}
	if head.Size == 0 || r.Configuration.VerifyHead(head) != nil {
		return api.Reply{}, api.Errorf(api.Invalid, "this log did not sign that head")
	}
	v, lacking := r.Follower.Await(ctx, head.Size, follow.LagLimit)
	if lacking != nil || kt.LogRoot(v.Store.Log(), head.Size) != head.Root {
		if lacking == nil && r.env.Self.Role == layout.Lookup { // it has only the end of the log, so it cannot tell
			q := query.Query{Request: &api.Request{Op: api.OpReport, Body: body}, Least: head.Size, ToReplica: true}
			if reply, err := r.forward(ctx, v, &q, protocol.Question{Request: *q.Request}, out); err == nil {
				return reply, nil
			}
		}
		verdict := r.Follower.ShowLeader(ctx, head)
		if lacking != nil && api.Is(verdict, api.Halted) {
			return api.Reply{}, verdict
		}
	}
	if lacking != nil {
		return api.Reply{}, lacking
	}
	// Even a halted log gives the proof, which is then the phone's evidence of the fork.
	request := api.Request{Op: api.OpConsistency, Body: kt.ConsistencyRequest{Size: head.Size}.Encode()}
	return r.answer(ctx, &protocol.Question{Request: request}, nil, out)
}
