package follow

import (
	"context"
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// An epoch is committed before any replica gets it, so a replica passes it on before applying it.
// All tiers then apply it at once, and a head is not later by an epoch's work at each.

// passOn offers the cells below an epoch that continues the store.
func (l *life) passOn(next *epoch.Pulled) {
	if next.Previous == l.store.Chain() {
		l.incoming.Store(next)
		l.changed.Fire()
	}
}

// incomingAfter returns the last epoch to arrive if it is what follows a cursor, or else nil.
func (f *Follower) incomingAfter(after epoch.Cursor) *epoch.Pulled {
	if e := f.incoming.Load(); e != nil && after.Epochs == after.Heads && e.Position.Size() == after.Epochs+1 {
		return e
	}
	return nil
}

// relayFeed answers a Pull.
func (f *Follower) relayFeed(ctx context.Context, q *protocol.PullRequest) (*epoch.Feed, func(), error) {
	feed, release, err := f.awaitFeed(ctx, q)
	if err == nil {
		q.Select(feed)
	}
	return feed, release, err
}

// awaitFeed reads this replica's journal, unless the last epoch will do.
func (f *Follower) awaitFeed(ctx context.Context, q *protocol.PullRequest) (_ *epoch.Feed, release func(), err error) {
	waited := f.until(ctx, protocol.PullWait, func() bool {
		have := f.State().Cursor
		return have.Epochs > q.After.Epochs || have.Heads > q.After.Heads || f.incomingAfter(q.After) != nil
	})
	st, next := f.open.Load(), f.incomingAfter(q.After)
	switch {
	case st == nil || f.State().Phase == protocol.Forked || !st.Range().Covers(q.Range):
		return nil, nil, api.Errorf(api.Unavailable, "this replica has no feed for those partitions")
	case waited != nil:
		return &epoch.Feed{}, nil, nil
	case next != nil && next.Range.Covers(q.Range):
		return &epoch.Feed{Epochs: []epoch.Epoch{next.Within(q.Range)}}, nil, nil
	}
	if release, err = st.BeginFeed(ctx); err != nil {
		return nil, nil, err
	}
	feed, err := st.ReadFeed(q.After, q.Range)
	if errors.Is(err, store.ErrTrimmed) {
		return nil, release, api.Errorf(api.NotFound, "epoch %d is no longer in this replica's journal", q.After.Epochs)
	}
	return &feed, release, err
}
