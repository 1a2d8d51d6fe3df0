package consensus

import "go.etcd.io/raft/v3"

// A change of leader costs the log time, and cures nothing if every sequencer has the same trouble. So a leader
// that is merely slow hands over only after a time in office, which doubles with each recent change of leader.
const (
	// The first freeChanges need no such time. After that it goes from leastTenure to mostTenure ticks.
	freeChanges, leastTenure, mostTenure = 2, 40, 640
	// One change is forgotten for each forgiveTicks without another.
	forgiveTicks = 2 * mostTenure
)

// tenure is a node's record of how often the lead has changed hands. Followers keep it too, so the budget is the group's.
type tenure struct {
	leader  uint64 // the last that the node knew
	ticks   int    // since that leader took office
	changes int    // recent ones, counting the first leader that the node knew
}

func (t *tenure) tick(leader uint64) {
	t.ticks++
	switch {
	case leader != raft.None && leader != t.leader:
		if t.leader, t.ticks = leader, 0; t.required() < mostTenure {
			t.changes++
		}
	case t.ticks%forgiveTicks == 0:
		t.changes = max(t.changes-1, 0)
	}
}

// required returns for how many ticks the present leader must stay.
func (t *tenure) required() int {
	if t.changes <= freeChanges {
		return 0
	}
	return leastTenure << (t.changes - freeChanges - 1)
}

func (t *tenure) served() bool { return t.ticks >= t.required() }

// ample reports whether one more change would leave the next leader bound for only a few seconds.
func (t *tenure) ample() bool { return t.changes <= freeChanges+1 }

// MayHandOver reports whether the budget allows a change of leader that is meant to cure slowness.
func (n *Node[Result]) MayHandOver() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.tenure.served()
}
