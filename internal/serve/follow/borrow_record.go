package follow

import (
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A replica's store may lack an epoch that it has voted on with borrowed states. So it records that epoch, and until
// the store has caught up it tells other replicas of it, and does not count as Voting.

var borrowedFile = durable.File{Name: "borrowed-vote", Magic: "keyferry borrowed vote 1\n"}

// borrowed is what a replica knows of its votes with borrowed states.
type borrowed struct {
	offered atomic.Bool // some replica has lent it states

	filing *host.Slots      // held to change the file or last; taken before Follower.mu
	stored protocol.EpochID // what the file is known to hold

	// Follower.mu guards these.
	last        protocol.EpochID                  // that it may have voted on, or zero
	countsUntil [1 << epoch.MaxBits]time.Duration // an uptime for each partition; see isBorrowing
}

// loadBorrowedVote comes before the store is opened. A damaged file is like an old disk, which is why a vote must be earned.
func (f *Follower) loadBorrowedVote() error {
	var last protocol.EpochID
	err := borrowedFile.Load(f.env.Disk, &last)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return nil
	}
	f.update(func(*protocol.ReplicaState) { f.borrowed.last = last })
	return err
}

// votedAhead reports whether the replica may have voted on an epoch that its store lacks. The caller holds mu.
func (f *Follower) votedAhead() bool {
	return f.borrowed.last.Size > f.state.Cursor.Heads && f.borrowed.last.Chain != f.state.Chain
}

// stateFor is State for a caller. A replica, which may be earning its vote, is told of an epoch that this one has voted on ahead
// of its store. Nobody else is, since the operator's commands take a replica's last epoch to be one that it could supply.
func (f *Follower) stateFor(caller layout.Role) protocol.ReplicaState {
	f.mu.Lock()
	defer f.mu.Unlock()
	state := f.state
	if f.votedAhead() {
		if state.Voting = false; caller == layout.Replica {
			state.Cursor.Epochs, state.Chain = f.borrowed.last.Size, f.borrowed.last.Chain
		}
	}
	return state
}

var errOtherEpoch = errors.New("the replica has another epoch at that position, or a later one")

// recordVote must succeed before a ballot with borrowed states is cast.
func (f *Follower) recordVote(ctx context.Context, next protocol.EpochID) error {
	b := &f.borrowed
	if err := b.filing.Take(ctx, host.Forever); err != nil {
		return err
	}
	defer b.filing.Release()
	err := errOtherEpoch
	f.update(func(s *protocol.ReplicaState) {
		if mayBorrow(s) && s.Within(next.Size-1, next.Chain) && (b.last.Size < next.Size || b.last == next) && !f.isRetracted(next.Chain) {
			b.last, err = next, nil
		}
	})
	if err != nil || b.stored == next {
		return err
	}
	if err := borrowedFile.Save(f.env.Disk, &next); err != nil {
		return err
	}
	b.stored = next
	return nil
}

// forgetSettledVote removes the record once the store has a head for its epoch.
func (f *Follower) forgetSettledVote(ctx context.Context) {
	heads := f.State().Cursor.Heads
	_ = f.forgetVote(ctx, func(last protocol.EpochID) bool { return last.Size <= heads }) // such a record does no harm
}

// withdrawVote implements protocol.WithdrawVote. A vote on a later epoch shows that the replicas have gone back, so it stays.
func (f *Follower) withdrawVote(ctx context.Context, epochs *kt.Size) (*rpc.None, error) {
	return &rpc.None{}, f.forgetVote(ctx, func(last protocol.EpochID) bool { return last.Size == *epochs+1 })
}

// forgetVote removes the record, if there is one and it passes a test.
func (f *Follower) forgetVote(ctx context.Context, test func(protocol.EpochID) bool) error {
	b := &f.borrowed
	if err := b.filing.Take(ctx, host.Forever); err != nil {
		return err
	}
	defer b.filing.Release()
	if b.last.Size == 0 || !test(b.last) {
		return nil
	}
	b.stored = protocol.EpochID{}
	if err := f.env.Disk.Remove(borrowedFile.Name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := f.env.Disk.Sync(); err != nil {
		return err
	}
	f.update(func(*protocol.ReplicaState) { b.last = protocol.EpochID{} })
	return nil
}
