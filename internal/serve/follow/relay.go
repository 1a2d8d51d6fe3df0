package follow

import (
	"context"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/lease"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A follower depends on a few cells above it. When the log stalls, it stalls for all followers at
// once, so none of them may turn to a node that all the others would turn to as well.

const (
	// directTiers is how many tiers call the sequencers. The rest go through the cells above.
	directTiers = 2
	// orphanAfter is how long all of a follower's upstreams must be silent before it turns to
	// the voting cells.
	orphanAfter = 30 * time.Second
	// standInFor is how long a follower stays with a stand-in. Going back to an upstream that is
	// still cut off delays a head for all the cells below, so it is not tried often.
	standInFor = time.Minute
	// relayLimit is longer than lease.AskLimit, which tells a silent relay from a silent leader.
	relayLimit = lease.AskLimit + 200*time.Millisecond
)

// tree is what a replica knows of the cells above it.
type tree struct {
	mu        sync.Mutex
	place     *cell.Place // that tier and upstreams were worked out for
	tier      int
	upstreams []*layout.Cell

	heard time.Duration // the uptime at which one of the upstreams last answered

	relay           int           // which of them carries calls for the leader
	chosen, relayed time.Duration // the uptimes at which it was chosen, and last succeeded
}

// above returns the replica's tier, and the cells that it may follow, best first.
func (f *Follower) above() (tier int, cells []*layout.Cell) {
	t, place, now := &f.tree, f.Place(), f.env.Host.Uptime()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.place != place {
		t.place, t.heard = place, now
		t.tier, t.upstreams = upstreamsOf(place)
	}
	if t.tier == 0 || now-t.heard > orphanAfter {
		return t.tier, append(slices.Clone(t.upstreams), otherVoters(place, t.upstreams)...)
	}
	return t.tier, t.upstreams
}

// upstreamsOf puts a lookup server one tier below the cell that it follows.
func upstreamsOf(place *cell.Place) (tier int, cells []*layout.Cell) {
	tier, cells = place.Log.Upstreams(place.Own())
	if place.Self.Role != layout.Lookup {
		return tier, cells
	}
	if tier == 0 {
		cells = otherVoters(place, nil)
	}
	return tier + 1, append([]*layout.Cell{place.Own()}, cells...)
}

func otherVoters(place *cell.Place, known []*layout.Cell) []*layout.Cell {
	return slices.DeleteFunc(slices.Clone(place.Cells[1:]), func(c *layout.Cell) bool {
		return c.Upstream != "" || slices.Contains(known, c)
	})
}

// hear takes note of the result of a call to a cell.
func (f *Follower) hear(from *layout.Cell, err error) {
	t, now := &f.tree, f.env.Host.Uptime()
	t.mu.Lock()
	defer t.mu.Unlock()
	if rpc.Answered(err) && slices.Contains(t.upstreams, from) {
		t.heard = now
	}
}

// patience is how long a source that answers may bring nothing. It grows with the tier, so that
// only the cells next to a break go round it.
func (f *Follower) patience() time.Duration {
	tier, _ := f.above()
	period := f.Place().Log.Period
	return period*3/2 + time.Duration(max(tier-1, 0))*2*period
}

// Submit hands a few writes to the leader, through the cells above if there are many such cells.
func (f *Follower) Submit(ctx context.Context, updates *protocol.Submission, limit time.Duration) (*protocol.Verdicts, error) {
	if tier, _ := f.above(); tier >= directTiers {
		return toRelay(ctx, f, protocol.SubmitUpdates, updates)
	}
	return ToLeader(ctx, f, protocol.SubmitUpdates, updates, limit)
}

func (f *Follower) relaySubmit(ctx context.Context, updates *protocol.Submission) (*protocol.Verdicts, error) {
	return f.Submit(ctx, updates, callLimit)
}

// toRelay has a cell above make a call on the leader. If that cell is silent, it tries one more.
func toRelay[Q, A any](ctx context.Context, f *Follower, m rpc.Method[Q, A], q *Q) (a *A, err error) {
	for range 2 {
		_, cells := f.above()
		if len(cells) == 0 {
			return nil, api.Errorf(api.Unavailable, "the layout has just changed")
		}
		choice := f.tree.choose(f.env.Host.Uptime())
		relay := cells[choice%len(cells)].Holder(f.Place().Anchor())
		a, err = m.Call(ctx, f.env.Net, relay.Name, q, relayLimit)
		if ctx.Err() != nil {
			break
		}
		f.tree.judge(choice, err, f.env.Host.Uptime(), f.patience())
		if rpc.Answered(err) {
			break
		}
	}
	return a, err
}

func (t *tree) choose(now time.Duration) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.relay != 0 && now-t.chosen > standInFor {
		t.relay, t.chosen = 0, now
	}
	return t.relay
}

// judge moves on from a relay that is silent, or that has done nothing but refuse for a while.
func (t *tree) judge(choice int, err error, now, patience time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case choice != t.relay:
	case err == nil:
		t.relayed = now
	case !rpc.Answered(err) || now-max(t.relayed, t.chosen) > patience:
		t.relay, t.chosen = choice+1, now
	}
}
