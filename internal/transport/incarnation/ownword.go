package incarnation

import (
	"context"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A sequencer's own word for its address is the very word in doubt. But without it, one cut link or one peer's old files would
// stop a cold start. So it counts, unless a peer knows of a replacement: by later files, or by hearing that process.

// listing is where one revision of the deployment has a node.
type listing struct {
	Address  string `json:"address"`
	Revision uint64 `json:"revision"`
}

// askListing returns the caller's listing in a sequencer's files. It dials nobody, so a replacement that is paused cannot delay it.
var askListing = rpc.Method[rpc.None, listing]{Name: "listing", Callers: []layout.Role{layout.Sequencer}}

func (r *Roster) answerListing(_ context.Context, caller layout.Identity, _ *rpc.None) (*listing, error) {
	return r.listingOf(caller.Name)
}

func (r *Roster) listingOf(name string) (*listing, error) {
	revision := r.env.Revision() // read first, so that no former address passes for a later one's
	address, err := r.addressOf(name)
	return &listing{address, revision}, err
}

// hasOwnWord reports whether a recent inquiry found no replacement. That runs in the background, so no attempt to join waits for it.
func (r *Roster) hasOwnWord(ctx context.Context) bool {
	if r.inquiring.CompareAndSwap(false, true) {
		r.env.Host.Go(func() {
			defer r.inquiring.Store(false)
			if r.successorIsGone(ctx) && !r.hasMoved(ctx) {
				r.ownWordUntil.Store(int64(r.env.Host.Uptime() + sightingMemory))
			}
		})
	}
	return r.env.Host.Uptime() < time.Duration(r.ownWordUntil.Load())
}

// hasMoved reports whether any sequencer answers that later files have this node at another address.
func (r *Roster) hasMoved(ctx context.Context) bool {
	own, err := r.listingOf(r.env.Self.Name)
	if err != nil {
		return true
	}
	var moved atomic.Bool
	sequencers := r.env.Log().Sequencers
	_ = host.Each(r.env.Host, len(sequencers), len(sequencers), func(i int) error { // a silent one may be the cut link
		listed, err := askListing.Call(ctx, r.env.Net, sequencers[i].Name, &rpc.None{}, callLimit)
		if err == nil && listed.Revision > own.Revision && listed.Address != own.Address {
			moved.Store(true)
		}
		return err
	})
	return moved.Load()
}
