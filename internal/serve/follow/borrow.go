package follow

import (
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// A replica that is given partitions votes on them before it has copied them, with states that it borrows from their old
// holder in its cell. The ballot is its own, so whoever asks the layout's holders how far the log has come still meets
// every voter. journal/votes-on-a-moving-partition.md has the argument.

// borrowPause is the wait after a replica had nothing to lend, or did not answer.
const borrowPause = time.Second

var errBorrowingEnded = errors.New("the replica has its partitions, or another layout")

// keepBorrowing asks every other replica of the cell for states, whenever this one lacks some of its partitions.
func (f *Follower) keepBorrowing(ctx context.Context) error {
	for host.Sleep(ctx, f.env.Host, layoutPause) == nil {
		place := f.Place()
		if !f.lacksPartitions(place) {
			f.forgetSettledVote(ctx)
			continue
		}
		tasks := []func(context.Context) error{func(ctx context.Context) error {
			for f.Place() == place && f.lacksPartitions(place) && host.Sleep(ctx, f.env.Host, layoutPause) == nil {
				continue
			}
			return errBorrowingEnded
		}}
		for _, lender := range place.Own().Replicas {
			if lender.Name != place.Self.Name {
				tasks = append(tasks, (&borrower{Follower: f, place: place, lender: lender.Name}).run)
			}
		}
		_ = host.All(ctx, f.env.Host, tasks...) // only the first task ends it
	}
	return ctx.Err()
}

func (f *Follower) lacksPartitions(place *cell.Place) bool {
	state := f.State()
	return place.Votes() && !state.Sealed && mayBorrow(&state) && !f.held().Covers(place.Self.Partitions)
}

// mayBorrow reports whether a replica knows how far its own files go, and has no evidence of a fork.
func mayBorrow(state *protocol.ReplicaState) bool {
	return following(state) || state.Phase == protocol.Copying
}

// held returns the partitions of the open store, unless there is none or it has no head yet.
func (f *Follower) held() epoch.Range {
	if st := f.open.Load(); st != nil && st.Head() != nil {
		return st.Range()
	}
	return epoch.Range{}
}

// borrower votes with the states of one lender.
type borrower struct {
	*Follower
	place  *cell.Place
	lender string

	last  protocol.EpochID  // that was lent
	index *protocol.Promise // a read index from after the replica joined
}

func (b *borrower) run(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := b.voteOnce(ctx); err != nil {
			_ = host.Sleep(ctx, b.env.Host, borrowPause) // the loop sees ctx end
		}
	}
	return nil
}

func (b *borrower) voteOnce(ctx context.Context) error {
	q := &protocol.BorrowRequest{Held: b.held(), Chain: b.last.Chain}
	if salvage := b.salvage.Load(); salvage != nil && salvage.Head() != nil { // or the lender could never hand those over, and its room may be needed
		q.Held = salvage.Keeps()
	}
	lent, err := protocol.BorrowStates.Call(ctx, b.env.Net, b.lender, q, lendWait+callLimit)
	if err != nil || lent.Range.Len() == 0 {
		return err
	}
	b.last = lent.Epoch
	ballot := within(&protocol.Ballot{Chain: lent.Epoch.Chain, Range: lent.Range, States: lent.States}, b.place.Self.Partitions)
	if ballot.Range.Len() == 0 { // the lender has another layout
		return errNothingToLend
	}
	if b.index == nil { // earning can take long, so it then asks again
		b.last = protocol.EpochID{}
		return b.earn(ctx)
	} else if lent.Epoch.Size <= b.index.Size {
		return nil
	}
	if err := b.recordVote(ctx, lent.Epoch); err != nil {
		return err
	}
	ballot.Cell, ballot.Incarnation = b.place.Own().Name, b.roster.Stamp().ID
	if _, err = ToLeader(ctx, b.Follower, protocol.Vote, &ballot, callLimit); err == nil {
		b.noteBorrowed(ballot.Range)
	}
	return nil
}

// earn is catchUpWithLeader for borrowed votes. No earlier process of this replica has voted past the epoch after the read index.
func (b *borrower) earn(ctx context.Context) error {
	b.borrowed.offered.Store(true)
	b.changed.Fire()
	if err := b.until(ctx, host.Forever, func() bool { return b.roster.Stamp().Joined }); err != nil {
		return err
	}
	index, err := b.ReadIndex(ctx)
	if err == nil {
		b.index = &index
	}
	return err
}

// noteBorrowed records that the leader has taken a ballot with borrowed states.
func (f *Follower) noteBorrowed(part epoch.Range) {
	lapses := f.env.Host.Uptime() + 2*f.Place().Log.Period + borrowPause
	f.mu.Lock()
	defer f.mu.Unlock()
	for p := part.First; p < part.End; p++ {
		f.borrowed.countsUntil[p] = lapses
	}
}

// isBorrowing reports whether the replica lacks partitions, and has lately voted on each of them.
func (f *Follower) isBorrowing() bool {
	given, held, now := f.Place().Self.Partitions, f.held(), f.env.Host.Uptime()
	f.mu.Lock()
	defer f.mu.Unlock()
	for p := given.First; p < given.End; p++ {
		if !held.Contains(p) && now >= f.borrowed.countsUntil[p] {
			return false
		}
	}
	return !held.Covers(given)
}
