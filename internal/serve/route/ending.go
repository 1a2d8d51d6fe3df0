package route

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

// ProveEnding implements protocol.ProveEnding.
func (r *Router) ProveEnding(ctx context.Context, topic *chain.Topic) (*protocol.Answer, error) {
	if *topic != chain.TopicSealed && *topic != chain.TopicSuccessor {
		return nil, api.Errorf(api.Forbidden, "that record is not about the log's end")
	}
	return r.ServeAsk(ctx, r.env.Self, &protocol.Question{Request: api.Request{Op: api.OpSearch, Body: topic.Request(r.env.Log().ID()).Encode()}})
}
