package follow

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// lendWait is how long a lender waits for a new epoch. After that it lends the same states again, in case the leader that had them is gone.
const lendWait = 500 * time.Millisecond

var errNothingToLend = api.Errorf(api.NotFound, "this replica holds no partition that the caller lacks")

// lendStates implements protocol.BorrowStates.
func (f *Follower) lendStates(ctx context.Context, caller layout.Identity, q *protocol.BorrowRequest) (*protocol.LentStates, error) {
	st, cell := f.open.Load(), f.Place().Own().Replicas
	i := slices.IndexFunc(cell, func(n *layout.Node) bool { return n.Identity == caller })
	if st == nil || i < 0 {
		return nil, errNothingToLend
	}
	part := withoutEndsIn(st.Range().Intersect(cell[i].Partitions), q.Held)
	if part.Len() == 0 {
		return nil, errNothingToLend
	}
	var lent protocol.LentStates
	_ = f.until(ctx, lendWait, func() bool { // either way, lent is the answer
		lent = f.pendingStates(part)
		return lent.Range.Len() > 0 && lent.Epoch.Chain != q.Chain
	})
	if lent.Range.Len() > 0 && !st.LendStates(lent.Range, lent.Epoch.Size) {
		return &protocol.LentStates{}, nil
	}
	return &lent, nil
}

// pendingStates returns what the replica's ballot has of some partitions.
func (f *Follower) pendingStates(part epoch.Range) protocol.LentStates {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ballot == nil || !following(&f.state) {
		return protocol.LentStates{}
	}
	ballot := within(f.ballot, part)
	return protocol.LentStates{Epoch: protocol.EpochID{Size: f.state.Cursor.Epochs, Chain: ballot.Chain}, Range: ballot.Range, States: ballot.States}
}

// withoutEndsIn shortens a range until neither of its ends is in another.
func withoutEndsIn(r, other epoch.Range) epoch.Range {
	for r.Len() > 0 && other.Contains(r.First) {
		r.First++
	}
	for r.Len() > 0 && other.Contains(r.End-1) {
		r.End--
	}
	return r
}
