package sequencer

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// pullPage is protocol.Pull as a sequencer answers it.
var pullPage = rpc.Method[protocol.PullRequest, page](protocol.Pull)

func (s *sequencer) pull(ctx context.Context, q *protocol.PullRequest) (answer *page, err error) {
	if q.After.Epochs-q.After.Heads > 1 || !s.env.Log().PartitionBits.All().Covers(q.Range) {
		return nil, api.Errorf(api.Invalid, "the log has no such cursor or partitions")
	}
	if s.node.Status().Recovering {
		return nil, api.Errorf(api.Unavailable, "%s is recovering", s.env.Self.Name)
	}
	if s.leading.Load() == nil && s.node.Outpaced() { // the caller turns to the next sequencer, and probes this one
		return nil, api.Errorf(api.Unavailable, "%s is short of processor time", s.env.Self.Name)
	}
	waited := s.machine.feed.grown.Until(ctx, s.env.Host, protocol.PullWait, func() bool {
		answer, err = s.machine.feed.read(q, s.env.Host.Yield)
		return err != nil || !answer.empty()
	})
	if waited != nil && s.node.Status().Leader == "" && !s.node.Electing() {
		return nil, api.Errorf(api.Unavailable, "%s is in touch with no leader", s.env.Self.Name)
	}
	return answer, err
}
