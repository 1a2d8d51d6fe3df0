package follow

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/protocol"
)

const (
	callLimit = 500 * time.Millisecond
	// revote is how soon a ballot is sent again, in case the leader that had it is gone.
	revote = 200 * time.Millisecond
)

// vote reports the state after each epoch, once the replica has earned its vote back. It does
// that before there is an epoch to vote on, since after a cold start the leader waits for it.
func (l *life) vote(ctx context.Context) error {
	for !l.Place().Votes() || l.State().Sealed { // nothing signals a change of layout
		if err := host.Sleep(ctx, l.env.Host, time.Second); err != nil {
			return err
		}
	}
	if err := l.until(ctx, host.Forever, l.admitted.Load); err != nil {
		return err
	}
	if err := l.earnVote(ctx); err != nil {
		return err
	}
	l.update(func(s *protocol.ReplicaState) { s.Voting = s.Phase != protocol.Forked })
	for {
		pending, err := l.awaitBallot(ctx)
		if err != nil {
			return err
		}
		ballot := *pending
		ballot.Cell = l.Place().Own().Name
		if own := l.roster.Stamp(); own.Joined {
			ballot.Incarnation = own.ID
		}
		if _, err := ToLeader(ctx, l.Follower, protocol.Vote, &ballot, callLimit); err != nil {
			l.env.Logger.Debug("vote not delivered", "error", err)
		}
		_ = l.until(ctx, revote, func() bool { return l.pendingBallot() != pending }) // either way, look again
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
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
	if l.state.Phase == protocol.Forked || !l.Place().Votes() {
		return nil
	}
	return l.ballot
}
