package consensus

import (
	"cmp"
	"context"
	"slices"

	"keyferry.example/keyferry/internal/transport/rpc"
)

// HandOver has a leader pass the lead to a follower, and returns once that one leads. A node that is
// about to stop asks this of itself, since an election would leave the log without a leader for up to a second.
var HandOver = rpc.Method[rpc.None, rpc.None]{Name: "raft-hand-over"}

func (n *Node[Result]) handOver(ctx context.Context, _ *rpc.None) (*rpc.None, error) {
	var heir *peer
	n.drive(func() {
		if n.reign != nil && len(n.peers) > 0 {
			heir = n.bestFollower()
			n.raft.TransferLeader(heir.id)
		}
	})
	if heir == nil {
		return &rpc.None{}, nil
	}
	// Raft gives a transfer up after one election timeout.
	return &rpc.None{}, n.changed.Until(ctx, n.env.Host, electionTicks*tick, func() bool { return n.Status().Leader == heir.name })
}

// bestFollower returns the one with the longest log. Of equals it takes the one heard from last,
// since another may just have stopped. The caller holds mu.
func (n *Node[Result]) bestFollower() *peer {
	progress := n.raft.Status().Progress
	return slices.MaxFunc(n.peers, func(a, b *peer) int {
		return cmp.Or(cmp.Compare(progress[a.id].Match, progress[b.id].Match), cmp.Compare(a.heard, b.heard))
	})
}
