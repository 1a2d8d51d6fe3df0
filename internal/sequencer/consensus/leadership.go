package consensus

import (
	"context"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
)

// followLeadership starts and ends reigns as Raft's state changes. The caller holds mu.
func (n *Node[Result]) followLeadership() {
	status := n.raft.BasicStatus()
	leads := status.RaftState == raft.StateLeader
	if n.reign != nil && (!leads || n.reign.term != status.GetTerm()) {
		n.endReign()
	}
	if leads && n.reign == nil {
		r := &Reign[Result]{node: n, term: status.GetTerm(), waiters: map[uint64]*waiter[Result]{}, cancel: func() {}}
		r.reads = host.NewRounds(n.env.Host, r.readIndex)
		rest := readRest(n.env.Log())
		r.reads.Rest = func(time.Duration) time.Duration { return rest }
		n.reign, n.silence, n.abstaining = r, silence{}, 0
	}
}

func (n *Node[Result]) endReign() {
	r := n.reign
	n.reign = nil
	n.changed.Fire()
	r.cancel()
	n.resign(r.term)
	for _, serial := range slices.Sorted(maps.Keys(r.waiters)) {
		r.refuse(serial)
	}
}

// resign tells the followers not to wait out their patience with this leader. That matters most
// when it can send but not hear, since its heartbeats have kept them from standing until now.
func (n *Node[Result]) resign(term uint64) {
	for _, p := range n.peers {
		p.entries.take() // if they arrived later, they would pass for a sign of life
		n.send([]*pb.Message{{Type: pb.MsgForgetLeader.Enum(), From: new(n.id), To: new(p.id), Term: new(term)}})
	}
}

// step gives Raft a peer's message. The caller holds mu.
func (n *Node[Result]) step(m *pb.Message) {
	if n.abstainsFrom(m) {
		return
	}
	// A heartbeat commits only what this node has stored. One that goes further was sent before
	// the whole group was restored from a backup, and Raft would panic at it.
	last, _ := n.storage.LastIndex() // never fails in memory
	if m.GetType() == pb.MsgHeartbeat && m.GetCommit() > last {
		return
	}
	// A leap from this node's term must outrun every candidate that it has helped. If the candidate is needed,
	// this node learns its term when its own campaign is refused.
	if m.GetType() == pb.MsgPreVote && m.GetTerm() > n.saved.Load()+termLeap/2 {
		return
	}
	if m.GetType() == pb.MsgForgetLeader {
		if status := n.raft.BasicStatus(); status.Lead != m.GetFrom() || status.GetTerm() != m.GetTerm() {
			return
		}
		n.silence.ticks = electionTicks
	}
	n.giveWayTo(m)
	_ = n.raft.Step(m) // a message that Raft refuses is as good as lost
	if status := n.raft.BasicStatus(); status.Lead == m.GetFrom() {
		n.silence = silence{leader: status.Lead, term: status.GetTerm()}
	}
}

// keepLeading calls lead once in each reign, when all that earlier leaders committed is applied.
func (n *Node[Result]) keepLeading(ctx context.Context, lead func(context.Context, *Reign[Result])) error {
	defer n.drive(n.stop)
	for ctx.Err() == nil {
		var reign *Reign[Result]
		during, cancel := context.WithCancel(ctx)
		if n.changed.Until(ctx, n.env.Host, host.Forever, func() bool { reign = n.claimReign(cancel); return reign != nil }) == nil {
			n.env.Logger.Info("leading", "term", reign.term)
			lead(during, reign)
			_ = n.env.Host.Wait(during, nil, host.Forever) // ends with the reign
			n.env.Logger.Info("no longer leading", "term", reign.term)
		}
		cancel()
	}
	return ctx.Err()
}

func (n *Node[Result]) claimReign(cancel context.CancelFunc) *Reign[Result] {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.reign == nil || n.reign.applied == 0 {
		return nil
	}
	n.reign.cancel = cancel
	return n.reign
}

// stop releases whoever waits for a node that is shutting down.
func (n *Node[Result]) stop() {
	n.stopped = true
	if n.reign != nil {
		n.endReign()
	}
	n.changed.Fire()
}

// NotLeader returns the refusal that points a caller to the leader.
func (n *Node[Result]) NotLeader() error {
	return &api.Error{Code: api.NotLeader, Message: n.env.Self.Name + " does not lead", Leader: n.Status().Leader}
}
