package consensus

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Heartbeats are small, and keep a leader in office even if its entries are slow or get nowhere, as on a link that loses
// full packets. It cannot hand over, since no follower can be brought up to date. So it stands down, and keeps out of the
// election. But it still grants leases, so it does that only once the others have shown that they would do better.

const (
	// A leader asks each time that it has spent stuckTicks on rounds of slowTicks or more. It then keeps out for abstainTicks.
	slowTicks, stuckTicks, abstainTicks = 10, 30, 50
	// trialLimit is the longest that a follower gets. It has half the time that the leader has had, so that a lead
	// does not go round a group whose links are all slow.
	trialLimit = stuckTicks * tick / 2
	// A follower must pass trialsInARow, which span as long as a slow round.
	trialsInARow, trialPause = 3, slowTicks * tick / 2
	// leastTrial fills a few packets.
	leastTrial = 4 << 10
	// slowWrite is a write so long that the disk, and not the link, may be what makes a round slow.
	slowWrite = slowTicks * tick / 4
)

// ballast is taken by a node whose disk keeps up.
var ballast = rpc.Method[envelope, rpc.None]{Name: "raft-ballast", Callers: sequencers}

// lag times a leader's commits. A round is the entries that were waiting at some tick.
type lag struct {
	commit       uint64 // at the last tick
	end          uint64 // the round's last index, or zero if nothing waited
	bytes, ticks int    // of the round
	slow         int    // the ticks of slow rounds since the last trial, less one for each quick round
	outdone      int    // the ticks for which a follower's passed trial still counts
}

// yieldIfStuck is called at each tick. The caller holds mu.
func (n *Node[Result]) yieldIfStuck() {
	n.abstaining = max(n.abstaining-1, 0)
	r := n.reign
	if r == nil || len(n.peers) < 2 {
		return
	}
	r.lag.outdone = max(r.lag.outdone-1, 0)
	if n.timeRound(&r.lag); r.lag.ticks < slowTicks {
		return
	}
	if r.lag.outdone > 0 { // it waits for a slow round, since its link may have recovered during the trial
		n.env.Logger.Warn("standing down, since its entries are slow to reach the other sequencers, and theirs reach each other")
		n.abstaining, r.lag.outdone = abstainTicks, 0
	}
	if r.lag.slow < stuckTicks {
		return
	}
	r.lag.slow = 0
	// A follower has one peer fewer to send to, and makes up for that.
	trial := &envelope{
		trial:  uint32(leastTrial + r.lag.bytes*len(n.peers)/(len(n.peers)-1)),
		within: uint32(min(time.Duration(r.lag.ticks)*tick/2, trialLimit).Milliseconds()),
	}
	n.env.Host.Go(func() {
		if len(n.fitFollowers(trial)) > 0 {
			n.drive(func() { r.lag.outdone = abstainTicks })
		}
	})
}

// fitFollowers returns the followers that pass a trial several times, since a link that keeps stalling is quick between its stalls.
func (n *Node[Result]) fitFollowers(trial *envelope) []*peer {
	ctx := context.Background()
	return n.peersThat(func(p *peer) bool {
		for passed := 1; ; passed++ {
			if answer, err := control.Call(ctx, n.env.Net, p.name, trial, trialLimit+callLimit); err != nil || !answer.fit {
				return false
			}
			if passed == trialsInARow || host.Sleep(ctx, n.env.Host, trialPause) != nil {
				return passed == trialsInARow
			}
		}
	})
}

// timeRound adds a tick to the round, or starts the next. The caller holds mu.
func (n *Node[Result]) timeRound(l *lag) {
	commit := n.raft.BasicStatus().GetCommit()
	if commit < l.end {
		l.ticks, l.slow = l.ticks+1, l.slow+1
		return
	}
	if commit > l.commit && l.ticks < slowTicks { // most begin and end between two ticks
		// A link that loses packets is quick between its stalls, so one quick round does not make up for them.
		l.slow = max(l.slow-l.ticks-1, 0)
	}
	l.commit, l.end, l.bytes, l.ticks = commit, 0, 0, 0
	if last, _ := n.storage.LastIndex(); last > commit { // which never fails in memory
		entries, _ := n.storage.Entries(commit+1, last+1, inflightBytes/2) // only what is applied is ever trimmed
		for _, e := range entries {
			l.end, l.bytes = e.GetIndex(), l.bytes+len(e.GetData())
		}
	}
}

// abstainsFrom reports whether a message would keep this node in office, or put it back. The caller holds mu.
func (n *Node[Result]) abstainsFrom(m *pb.Message) bool {
	return n.abstaining > 0 && (m.GetType() == pb.MsgHeartbeatResp || m.GetType() == pb.MsgAppResp || m.GetType() == pb.MsgPreVoteResp)
}

// couldCommit reports whether this node can get a trial's bytes in time to a majority that leaves the leader out.
func (n *Node[Result]) couldCommit(ctx context.Context, trial *envelope, leader string) bool {
	load, limit := &envelope{messages: make([]byte, min(trial.trial, inflightBytes))}, time.Duration(trial.within)*time.Millisecond
	if _, err := n.takeBallast(ctx, load); err != nil {
		return false
	}
	takers := n.peersThat(func(p *peer) bool {
		if p.name == leader {
			return false
		}
		_, err := ballast.Call(ctx, n.env.Net, p.name, load, limit)
		return err == nil
	})
	return 2*(1+len(takers)) > n.size
}

func (n *Node[Result]) takeBallast(context.Context, *envelope) (*rpc.None, error) {
	if n.Status().Recovering || n.diskIsSlow() {
		return nil, api.Errorf(api.Unavailable, "%s is recovering, or its disk is slow", n.env.Self.Name)
	}
	return &rpc.None{}, nil
}

// diskIsSlow reports whether the present write, or a recent one, has been slow.
func (n *Node[Result]) diskIsSlow() bool {
	last := n.wroteSlowly.Load()
	return n.hasWrittenFor(slowWrite) || last != nil && n.env.Host.Uptime()-*last < stuckTicks*tick
}

// hasWrittenFor reports whether the disk has been at one write for so long.
func (n *Node[Result]) hasWrittenFor(d time.Duration) bool {
	since := n.writing.Load()
	return since != nil && n.env.Host.Uptime()-*since >= d
}

// peersThat makes a call for every peer at once, and returns the peers for which it succeeds.
func (n *Node[Result]) peersThat(call func(*peer) bool) []*peer {
	passed := make([]*peer, len(n.peers))
	_ = host.Each(n.env.Host, len(n.peers), len(n.peers), func(i int) error { // passed has the result
		if call(n.peers[i]) {
			passed[i] = n.peers[i]
		}
		return nil
	})
	return slices.DeleteFunc(passed, func(p *peer) bool { return p == nil })
}

// StandDown ends the reign, and keeps its node out of the election.
func (r *Reign[Result]) StandDown() {
	n := r.node
	n.drive(func() {
		if n.reign == r && n.abstaining == 0 {
			n.env.Logger.Warn("standing down, since it cannot reach a sequencer that is fit to lead")
			n.abstaining = abstainTicks
		}
	})
}
