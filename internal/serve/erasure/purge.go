package erasure

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/purge"
)

// Store is a server's open store.
type Store interface {
	Target
	Head() *epoch.Head
	Purges() *purge.Tracker
}

// Purge answers purge.Call for a store that has reached the request's size.
func (r *Reader) Purge(ctx context.Context, store Store, q *purge.Request) (*purge.State, error) {
	if store.Head().Final && !store.Purges().Knows(q.Ticket) {
		if err := r.Sync(ctx, store); err != nil {
			return nil, err
		}
	}
	state, err := store.Purges().Answer(ctx, r.env.Host, q)
	if err == nil && state.Done && r.env.CheckFolders != nil {
		if err := r.env.CheckFolders(); err != nil {
			return nil, api.Errorf(api.Unavailable, "%v", err)
		}
	}
	return state, err
}
