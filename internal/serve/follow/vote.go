package follow

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/transport/protocol"
)

const (
	callLimit = 500 * time.Millisecond
	// revote is how soon a ballot is sent again, in case the leader that had it is gone.
	revote = 200 * time.Millisecond
)

// keepVoteEarned earns the replica's vote after it has started, again once it has gained partitions, on which others have
// voted for its cell, and again after any time as a follower. It does that before there is an epoch to vote on, since after
// a cold start the leader waits for it.
func (l *life) keepVoteEarned(ctx context.Context) error {
	for !l.Place().Votes() || l.State().Sealed { // nothing signals a change of layout
		if err := host.Sleep(ctx, l.env.Host, time.Second); err != nil {
			return err
		}
	}
	for ctx.Err() == nil {
		var kept epoch.Range
		var place *cell.Place
		if l.until(ctx, time.Second, func() bool {
			l.mu.Lock()
			defer l.mu.Unlock()
			if kept, place = l.files.Keeps(), l.Place(); !l.holdsVote(place) {
				l.earned, l.state.Voting = epoch.Range{}, false
			}
			return place.Votes() && l.roster.Stamp().Joined && kept.Len() > 0 && !l.earned.Covers(kept)
		}) != nil {
			continue
		}
		if err := l.earnVote(ctx, kept); err != nil {
			return err
		}
		l.update(func(s *protocol.ReplicaState) { l.earned, s.VotesSince = kept, place.Self.VotesSince; l.limitVote(s) })
	}
	return ctx.Err()
}

// holdsVote reports whether a layout still gives the replica the vote that it last earned. The caller holds Follower.mu.
func (f *Follower) holdsVote(place *cell.Place) bool {
	return place.Votes() && place.Self.VotesSince == f.state.VotesSince
}

// limitVote forgets the vote on partitions that the store no longer keeps. Other nodes take a replica that is
// Voting to speak for all that the layout gives it. The caller holds Follower.mu.
func (l *life) limitVote(s *protocol.ReplicaState) {
	l.earned = l.earned.Intersect(l.files.Keeps())
	s.Voting = s.Phase != protocol.Forked && l.earned.Covers(l.Place().Self.Partitions)
}

// vote reports the state after each epoch, of the partitions for which the replica has earned its vote.
func (l *life) vote(ctx context.Context) error {
	for l.files != nil {
		pending, err := l.awaitBallot(ctx)
		if err != nil {
			return err
		}
		ballot := l.cut(pending)
		ballot.Cell, ballot.Incarnation = l.Place().Own().Name, l.roster.Stamp().ID
		if _, err := ToLeader(ctx, l.Follower, protocol.Vote, &ballot, callLimit); err != nil {
			l.env.Logger.Debug("vote not delivered", "error", err)
			l.undelivered.Add(1)
		} else {
			l.undelivered.Store(0)
		}
		_ = l.until(ctx, revote, func() bool { return l.pendingBallot() != pending }) // either way, look again
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// cut returns the part of a ballot that the replica may cast. It asks what the store keeps after the ballot was made, so no
// vote on a partition is for a later epoch than the store had when it stopped keeping that.
func (l *life) cut(whole *protocol.Ballot) protocol.Ballot {
	l.mu.Lock()
	defer l.mu.Unlock()
	return within(whole, l.earned.Intersect(l.files.Keeps()))
}

// within returns what a ballot says of some partitions.
func within(whole *protocol.Ballot, r epoch.Range) protocol.Ballot {
	part := protocol.Ballot{Chain: whole.Chain, Range: whole.Range.Intersect(r)}
	if part.Range.Len() > 0 {
		part.States = whole.States[part.Range.First-whole.Range.First:][:part.Range.Len()]
	}
	return part
}

// awaitBallot also looks now and then. Nothing signals the change of layout that gives this cell a
// vote, and the next change of state may be the head that waits for that vote.
func (l *life) awaitBallot(ctx context.Context) (pending *protocol.Ballot, err error) {
	for pending == nil && ctx.Err() == nil {
		_ = l.until(ctx, time.Second, func() bool { pending = l.pendingBallot(); return pending != nil })
	}
	return pending, ctx.Err()
}

func (l *life) pendingBallot() *protocol.Ballot {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.state.Phase == protocol.Forked || !l.holdsVote(l.Place()) || l.earned.Len() == 0 || l.votedAhead() {
		return nil
	}
	return l.ballot
}
