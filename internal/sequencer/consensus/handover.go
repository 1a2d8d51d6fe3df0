package consensus

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/transport/rpc"
)

// HandOver has a leader pass the lead to a follower, and returns once that one leads. A node that is
// about to stop asks this of itself, since an election would leave the log without a leader for up to a second.
var HandOver = rpc.Method[rpc.None, rpc.None]{Name: "raft-hand-over"}

// HandOverLimit has room for a distant heir's election and its first heartbeat.
const HandOverLimit = 2 * time.Second

// LeadersMethods are those by which a leader calls its followers.
var LeadersMethods = []string{control.Name, replicate.Name}

func (n *Node[Result]) handOver(ctx context.Context, _ *rpc.None) (*rpc.None, error) {
	return &rpc.None{}, n.handOverAmong(ctx, n.peers)
}

// HandOverTo is HandOver to the best of some followers.
func (n *Node[Result]) HandOverTo(ctx context.Context, names []string) error {
	return n.handOverAmong(ctx, slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool { return !slices.Contains(names, p.name) }))
}

// HandOverInTurn is HandOverTo the one that comes next in the layout, of those heard lately, after passing over some.
func (n *Node[Result]) HandOverInTurn(ctx context.Context, names []string, passOver int) error {
	n.mu.Lock()
	heard := slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool {
		_, lately := n.clockOf(p)
		return !lately || !slices.Contains(names, p.name)
	})
	n.mu.Unlock()
	if len(heard) == 0 {
		return nil
	}
	next := max(slices.IndexFunc(heard, func(p *peer) bool { return p.id > n.id }), 0)
	heir := heard[(next+passOver)%len(heard)]
	n.env.Logger.Warn("handing over, since the log makes no progress under this leader", "peer", heir.name)
	return n.handOverAmong(ctx, []*peer{heir})
}

func (n *Node[Result]) handOverAmong(ctx context.Context, peers []*peer) error {
	var heir *peer
	n.drive(func() {
		if n.reign != nil && len(peers) > 0 {
			heir = n.bestFollower(peers)
			n.raft.TransferLeader(heir.id)
		}
	})
	if heir == nil {
		return nil
	}
	leads := func() bool { return n.Status().Leader == heir.name }
	// Raft gives a transfer up after one election timeout, unless the heir has deposed this node by then.
	if err := n.changed.Until(ctx, n.env.Host, electionTicks*tick, leads); err == nil || n.Status().Leader != "" {
		return err
	}
	return n.changed.Until(ctx, n.env.Host, HandOverLimit-electionTicks*tick, leads)
}

// bestFollower returns the one with the longest log. Of equals it takes the one heard from last,
// since another may just have stopped. The caller holds mu.
func (n *Node[Result]) bestFollower(among []*peer) *peer {
	progress := n.raft.Status().Progress
	return slices.MaxFunc(among, func(a, b *peer) int {
		return cmp.Or(cmp.Compare(progress[a.id].Match, progress[b.id].Match), cmp.Compare(a.heard, b.heard))
	})
}
