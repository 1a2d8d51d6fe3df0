package route

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// answerReport takes a signed head that a phone could not extend. If every node and witness of the
// log went back together, phones hold the only proof of it. The leader hears of a head only if the
// signature is good and this replica lacks it, so nobody can halt or burden a sound log this way.
func (r *Router) answerReport(ctx context.Context, body []byte, minSize kt.Size, out []byte) (api.Reply, error) {
	head, err := api.ParseReport(body)
	if err != nil {
		return api.Reply{}, err
	}
	if head.Size == 0 || r.Configuration.VerifyHead(head) != nil {
		return api.Reply{}, api.Errorf(api.Invalid, "this log did not sign that head")
	}
	v, lacking := r.Follower.Await(ctx, head.Size, follow.LagLimit)
	if lacking != nil || kt.LogRoot(v.Store.Log(), head.Size) != head.Root {
		if lacking == nil && r.isLookupServer() { // it has only the end of the log, so it cannot tell
			if reply, err := r.reportToReplica(ctx, head.Size, body, out); err == nil {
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
	request := api.Request{Op: api.OpConsistency, Body: kt.ConsistencyRequest{Size: head.Size}.Encode(), MinSize: minSize}
	return r.answer(ctx, &protocol.Question{Request: request}, nil, out)
}

func (r *Router) reportToReplica(ctx context.Context, size kt.Size, body, out []byte) (api.Reply, error) {
	x := &request{Router: r, question: protocol.Question{Request: api.Request{Op: api.OpReport, Body: body}}, out: out}
	x.items = []item{{Query: query.Query{Request: &x.question.Request, Least: size}, obstacle: lacking}}
	x.route(ctx, []int{0})
	return x.items[0].reply, x.items[0].err
}
