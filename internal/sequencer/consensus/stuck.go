package consensus

import (
	"context"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Heartbeats are small, and keep a leader in office even if its entries get nowhere, as on a link that loses full
// packets. It cannot hand over, since no follower can be brought up to date. So it stands down, and keeps out of the
// election. But it still grants leases, so it does that only once the others have shown that they would do better.

const (
	// stuckTicks is how long a leader commits nothing before it asks, and abstainTicks how long it then keeps out.
	stuckTicks, abstainTicks = 30, 50
	// trialLimit is half of the first, so that a lead does not go round a group whose links are all slow.
	trialLimit = stuckTicks * tick / 2
	// leastTrial fills a few packets.
	leastTrial = 4 << 10
)

// ballast is taken by a node whose disk does not hang.
var ballast = rpc.Method[envelope, rpc.None]{Name: "raft-ballast", Callers: sequencers}

// standstill is for how many ticks a leader has had entries after a commit index, and has not got beyond it.
type standstill struct {
	commit uint64
	ticks  int
}

// yieldIfStuck is called at each tick. The caller holds mu.
func (n *Node[Result]) yieldIfStuck() {
	n.abstaining = max(n.abstaining-1, 0)
	r := n.reign
	if r == nil {
		return
	}
	commit := n.raft.BasicStatus().GetCommit()
	last, _ := n.storage.LastIndex() // never fails in memory
	if commit != r.standstill.commit || last <= commit {
		r.standstill = standstill{commit: commit}
		return
	}
	if r.standstill.ticks++; r.standstill.ticks%stuckTicks != 0 {
		return
	}
	entries, _ := n.storage.Entries(commit+1, last+1, inflightBytes) // only what is applied is ever trimmed
	bytes := leastTrial
	for _, e := range entries {
		bytes += len(e.GetData())
	}
	n.env.Host.Go(func() {
		fit := n.countPeers(func(p *peer) bool {
			answer, err := control.Call(context.Background(), n.env.Net, p.name, &envelope{trial: uint32(bytes)}, trialLimit+callLimit)
			return err == nil && answer.fit
		})
		n.drive(func() {
			if fit > 0 && n.reign == r && r.standstill.commit == commit {
				n.env.Logger.Warn("standing down, since its entries do not reach the other sequencers, and theirs reach each other")
				n.abstaining = abstainTicks
			}
		})
	})
}

// abstainsFrom reports whether a message would keep this node in office, or put it back. The caller holds mu.
func (n *Node[Result]) abstainsFrom(m *pb.Message) bool {
	return n.abstaining > 0 && (m.GetType() == pb.MsgHeartbeatResp || m.GetType() == pb.MsgAppResp || m.GetType() == pb.MsgPreVoteResp)
}

// couldCommit reports whether this node can get so many bytes to a majority that leaves the leader out.
func (n *Node[Result]) couldCommit(ctx context.Context, bytes uint32, leader string) bool {
	load := &envelope{messages: make([]byte, min(bytes, inflightBytes))}
	if _, err := n.takeBallast(ctx, load); err != nil {
		return false
	}
	takers := n.countPeers(func(p *peer) bool {
		if p.name == leader {
			return false
		}
		_, err := ballast.Call(ctx, n.env.Net, p.name, load, trialLimit)
		return err == nil
	})
	return 2*(1+takers) > n.size
}

func (n *Node[Result]) takeBallast(context.Context, *envelope) (*rpc.None, error) {
	if n.Status().Recovering || n.hasWrittenFor(callLimit) {
		return nil, api.Errorf(api.Unavailable, "%s is recovering, or its disk is slow", n.env.Self.Name)
	}
	return &rpc.None{}, nil
}

// hasWrittenFor reports whether the disk has been at one write for so long.
func (n *Node[Result]) hasWrittenFor(d time.Duration) bool {
	since := n.writing.Load()
	return since != nil && n.env.Host.Uptime()-*since >= d
}

// countPeers returns for how many of them a call succeeds.
func (n *Node[Result]) countPeers(call func(*peer) bool) int {
	var count atomic.Int64
	_ = host.Each(n.env.Host, len(n.peers), len(n.peers), func(i int) error { // count has the result
		if call(n.peers[i]) {
			count.Add(1)
		}
		return nil
	})
	return int(count.Load())
}
