package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"keyferry.example/keyferry/internal/sequencer/wal"
)

// silence counts the ticks since a follower last heard from the leader of a term.
// It is zero on a node that has followed nobody since it started, or since it led.
type silence struct {
	leader, term uint64
	ticks        int
}

// A leader is missed after missedTicks, and the election of the next should be over after successionTicks.
const missedTicks, successionTicks = 3, 2 * electionTicks

// standIfDue has the followers of a silent leader stand one tick after another, and again at each tick.
// By Raft's own timer the first may wait almost twice as long. And if it stands just before
// the others have missed the leader, they ignore it, and it waits all over again.
// A candidate first asks whether it would win, so standing in vain disturbs nobody. The caller holds mu.
func (n *Node[Result]) standIfDue() {
	s := &n.silence
	s.ticks++
	turn := electionTicks + (int(n.id)+n.size-int(s.leader))%n.size
	if s.leader != raft.None && s.ticks >= turn && s.ticks < successionTicks && n.raft.BasicStatus().GetTerm() == s.term {
		_ = n.raft.Campaign() // only a proposal or a stranger's message can fail
	}
}

// rivalTicks outlasts the longest round trip between sequencers.
const rivalTicks = 4

// giveWayTo breaks the tie between nodes that stand at once, as they do when a message takes longer than a tick.
// Each would win its pre-vote, and they would then split the vote. So a node ignores the answers to its
// own pre-vote for a while, if a rival with a lower ID has as good a log. The caller holds mu.
func (n *Node[Result]) giveWayTo(m *pb.Message) {
	if m.GetType() != pb.MsgPreVote || m.GetFrom() > n.id {
		return
	}
	index, _ := n.storage.LastIndex() // neither fails in memory
	term, _ := n.storage.Term(index)
	status, rivals := n.raft.BasicStatus(), wal.ID{Term: m.GetLogTerm(), Index: m.GetIndex()}
	if status.RaftState == raft.StatePreCandidate && m.GetTerm() > status.GetTerm() && rivals.Compare(wal.ID{Term: term, Index: index}) >= 0 {
		n.abstaining = max(n.abstaining, rivalTicks)
	}
}

// maxBackoff is the most times that an election's timeout is doubled, which makes it 5 to 10 s.
const maxBackoff = 3

// vacancy counts the elections since a node last knew a leader.
type vacancy struct {
	term             uint64 // at the last tick
	elections, ticks int
}

// tickRaft advances Raft's timer, half as fast for each election in a row that has failed. A vote waits for the syncs
// that save its term, so with a fixed timeout slow disks would elect nobody. The caller holds mu.
func (n *Node[Result]) tickRaft() {
	v, status := &n.vacancy, n.raft.BasicStatus()
	if status.Lead != raft.None || v.term == 0 {
		v.elections = 0
	} else if status.GetTerm() != v.term {
		v.elections++
	}
	v.term, v.ticks = status.GetTerm(), v.ticks+1
	if failed := max(v.elections-1, 0); v.ticks%(1<<min(failed, maxBackoff)) == 0 {
		n.raft.Tick()
	}
}

// Electing reports whether the node has just lost its leader, and should soon know the next.
func (n *Node[Result]) Electing() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.silence.leader != raft.None && n.silence.ticks >= missedTicks && n.silence.ticks < successionTicks
}
