package follow

import (
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

func borrowerOn(t *testing.T, disk host.Disk, state protocol.ReplicaState) *Follower {
	self := layout.Identity{Name: "a-1", Role: layout.Replica, Log: "old"}
	cluster := &layout.Cluster{Logs: []*layout.Log{{Name: "old", Cells: []*layout.Cell{{Name: "a", Replicas: []*layout.Node{{Identity: self}}}}}}}
	env := &role.Env{Self: self, Host: host.OS{}, Disk: disk, Layout: func() *layout.Cluster { return cluster }}
	f := &Follower{Locator: cell.Locate(env), env: env, state: state}
	f.borrowed.filing = host.NewSlots(host.OS{}, 1, 1)
	if err := f.loadBorrowedVote(); err != nil {
		t.Fatal(err)
	}
	return f
}

func TestABorrowerVotesOnOneEpochAtEachPosition(t *testing.T) {
	disk := sim.NewDisk(1)
	held := protocol.ReplicaState{Phase: protocol.Serving, Voting: true, Cursor: epoch.Cursor{Epochs: 5, Heads: 4}, Chain: kt.Hash{'a'}}
	for _, step := range []struct {
		size          kt.Size
		chain         byte
		votes, voting bool
	}{
		{4, 'z', false, true}, {5, 'b', false, true}, {5, 'a', true, true}, {7, 'c', true, false}, {7, 'd', false, false}, {6, 'e', false, false}, {7, 'c', true, false},
	} {
		disk.PowerCut()
		f := borrowerOn(t, disk, held)
		err := f.recordVote(t.Context(), protocol.EpochID{Size: step.size, Chain: kt.Hash{step.chain}})
		if (err == nil) != step.votes || f.State().Voting != step.voting || f.stateFor(layout.Replica).Voting != step.voting {
			t.Errorf("%+v: got %v, and the state %+v", step, err, f.stateFor(layout.Replica))
		}
	}
}

func TestAReseedWithdrawsOnlyAVoteOnTheEpochAfterItsHead(t *testing.T) {
	for head, left := range map[kt.Size]kt.Size{5: 7, 6: 0} {
		disk, state := sim.NewDisk(1), protocol.ReplicaState{Phase: protocol.Copying}
		f := borrowerOn(t, disk, state)
		if err := f.recordVote(t.Context(), protocol.EpochID{Size: 7, Chain: kt.Hash{1}}); err != nil {
			t.Fatal(err)
		}
		if _, err := f.withdrawVote(t.Context(), &head); err != nil {
			t.Fatal(err)
		}
		disk.PowerCut()
		if got := borrowerOn(t, disk, state).stateFor(layout.Replica).Cursor.Epochs; got != left {
			t.Errorf("after a reseed at %d, it tells of epoch %d", head, got)
		}
	}
}

// A vouch passes if a replica holds the last epoch that the operator knows of, since that gets the same head again.
func TestABorrowerTellsTheOperatorOnlyOfEpochsThatItHolds(t *testing.T) {
	f := borrowerOn(t, sim.NewDisk(1), protocol.ReplicaState{Phase: protocol.Copying})
	if err := f.recordVote(t.Context(), protocol.EpochID{Size: 7, Chain: kt.Hash{1}}); err != nil {
		t.Fatal(err)
	}
	if peer, operator := f.stateFor(layout.Replica).Cursor, f.stateFor(layout.Operator).Cursor; peer.Epochs != 7 || operator.Epochs != 0 {
		t.Errorf("a peer is told %+v, and the operator %+v", peer, operator)
	}
}
