package sequencer

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// pullEncoded is protocol.Pull with its answer already encoded. An answer can be tens of
// megabytes, and growing a buffer to that size costs several times as much as filling it.
var pullEncoded = rpc.Method[protocol.PullRequest, encodedFeed](protocol.Pull)

type encodedFeed []byte

func (e *encodedFeed) Code(c *wire.Codec) { c.Fixed(*e) }

func (s *sequencer) pull(ctx context.Context, q *protocol.PullRequest) (_ *encodedFeed, err error) {
	if q.After.Epochs-q.After.Heads > 1 || !s.env.Log().PartitionBits.All().Covers(q.Range) {
		return nil, api.Errorf(api.Invalid, "the log has no such cursor or partitions")
	}
	if s.node.Status().Recovering {
		return nil, api.Errorf(api.Unavailable, "%s is recovering", s.env.Self.Name)
	}
	var (
		feed  = &s.machine.feed
		page  *epoch.Feed
		bytes int
	)
	_ = feed.grown.Until(ctx, s.env.Host, protocol.PullWait, func() bool { // if nothing comes, the page is empty
		page, bytes, err = feed.read(q.After, q.Range)
		return err != nil || len(page.Epochs)+len(page.Heads) > 0
	})
	if err != nil {
		return nil, err
	}
	q.Select(page)
	// The feed has each leaf twice, once with its write and once in the leaf's own partition.
	return new(encodedFeed(wire.Append(make([]byte, 0, bytes+bytes/3), page))), nil
}
