package consensus

import "time"

// A leader applies an entry only once its own disk has it, even if the followers have committed it. So one
// slow disk would slow the whole log, while the leader's heartbeats kept it in office.

const (
	// A leader hands over if one write takes stallLimit. Past hangLimit it does so whatever the budget says.
	stallLimit, hangLimit = 1500 * time.Millisecond, 6 * time.Second
	// It looks for an heir once committed entries have waited for slow writes in diskLagTicks of diskWindow ticks.
	diskLagTicks, diskWindow = 15, 100
)

// diskLag counts the ticks in a window, and those at which a leader's slow write held up committed entries.
type diskLag struct{ ticks, lagging int }

// yieldIfDiskIsSlow is called at each tick. The caller holds mu.
func (n *Node[Result]) yieldIfDiskIsSlow() {
	r := n.reign
	if r == nil || len(n.peers) == 0 {
		return
	}
	if r.diskLag.ticks++; r.diskLag.ticks > diskWindow {
		r.diskLag = diskLag{}
	}
	if !n.hasWrittenFor(tick) || !n.diskIsSlow() {
		return
	}
	status, heir := n.raft.Status(), n.bestFollower(n.peers)
	own := status.Progress[n.id].Match
	if own < status.GetCommit() {
		r.diskLag.lagging++
	}
	stalled := n.hasWrittenFor(hangLimit) || n.hasWrittenFor(stallLimit) && n.tenure.served()
	switch {
	case stalled && status.Progress[heir.id].Match > own:
		n.raft.TransferLeader(heir.id)
	case r.diskLag.lagging >= diskLagTicks && n.tenure.served():
		r.diskLag = diskLag{}
		n.env.Host.Go(func() { n.yieldToQuickerDisks(r) })
	}
}

// yieldToQuickerDisks hands over to a follower that can commit with no slow disk in its majority, if there is one.
func (n *Node[Result]) yieldToQuickerDisks(r *Reign[Result]) {
	fit := n.fitFollowers(&envelope{trial: leastTrial, within: uint32(trialLimit.Milliseconds())})
	n.drive(func() {
		if len(fit) > 0 && n.reign == r {
			n.env.Logger.Warn("handing over, since this machine's disk is slow")
			n.raft.TransferLeader(n.bestFollower(fit).id)
		}
	})
}
