package replica

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// requireAnnounced refuses a seal that phones would find unconfirmed, by the check that they make. The command of this
// release pads the log first, but that of 0.5.0 may not. An entry stays distinguished, so the check holds at any later head.
func (r *Replica) requireAnnounced(ctx context.Context) error {
	log := r.cell.Place().Log
	verifier, err := kt.NewVerifier(log.Config(), nil)
	if err != nil {
		return err
	}
	v, err := r.follower.Freshest(ctx)
	if err != nil || v.Head.Final { // a repeat changes nothing
		return err
	}
	request := api.Request{Op: api.OpSearch, Body: chain.TopicSuccessor.Request(log.ID()).Encode(), MinSize: v.Size()}
	answer, err := r.router.ServeAsk(ctx, r.env.Self, &protocol.Question{Request: request})
	if err != nil {
		return err
	}
	if !answer.Absent {
		_, found, err := chain.TopicSuccessor.ReadKept(verifier, log.ID(), answer.Body)
		if err != nil || found.Watch == nil {
			return err
		}
	}
	return api.Errorf(api.Unfinished, "%v", operator.ErrUnannounced)
}
