package follow

import (
	"context"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// LagLimit is how long a request waits for a head that its sender has already seen.
const LagLimit = 300 * time.Millisecond

// View is a store as of a signed head that it has confirmed.
type View struct {
	Store Store
	Head  *epoch.Head

	since    time.Duration // the uptime at which the head arrived
	previous *View         // the chain has mostPrevious views at most
}

// Disk returns the store of a replica's view.
func (v *View) Disk() *store.Store { return v.Store.(*store.Store) }

// Held returns the partitions that the store holds now. One that it gains can be read at every earlier head.
func (v *View) Held() epoch.Range { return v.Store.Range() }

// Size returns the size of the view's head.
func (v *View) Size() kt.Size { return v.Head.Size() }

// Signature returns that of the view's head or of one just before, given its size. For any other size it returns nil.
func (v *View) Signature(size kt.Size) []byte {
	for ; v != nil; v = v.previous {
		if v.Size() == size {
			return v.Head.Signature
		}
	}
	return nil
}

// SealedAt reports whether the head of a size that v has reached is the log's last.
func (v *View) SealedAt(size kt.Size) bool { return v.Head.Final && size == v.Size() }

// Loading reports whether there is no view yet, so that Await refuses at once.
func (f *Follower) Loading() bool { return f.view.Load() == nil }

// Await returns the latest view once it has the given size. It refuses at once while the
// replica is catching up, and after limit otherwise.
func (f *Follower) Await(ctx context.Context, size kt.Size, limit time.Duration) (*View, error) {
	v := f.view.Load()
	if v != nil && v.Size() < size {
		_ = f.until(ctx, limit, func() bool { // v says how the wait ended
			v = f.view.Load()
			return v == nil || v.Size() >= size || v.Head.Final
		})
	}
	switch {
	case v == nil:
		return nil, api.Errorf(api.Unavailable, "this replica is catching up")
	case v.Size() < size:
		return nil, api.Errorf(api.Behind, "this replica has reached size %d, not %d", v.Size(), size)
	}
	return v, nil
}

// spread is how long a new head may take to reach a replica's peers.
const spread = 200 * time.Millisecond

// mostPrevious is by how many heads an answer may be behind its server. An edge passes over a server whose answers lack more.
const mostPrevious = 2

// Settled returns the view at which to answer a client that holds a head of some size. That is an earlier view than v if the top
// has reached only that, or if v is so new that a proof at it might have to wait for a peer.
// A client with no head yet may have just learnt of an update elsewhere, so it gets v unless the top is slow to reach that.
func (f *Follower) Settled(v *View, size kt.Size) *View {
	if whole := v.Held().Len() == len(v.Head.States); whole {
		return v // without the clock, which is a system call
	}
	wanted, age := v.Size(), f.env.Host.Uptime()-v.since
	if size == 0 && age < cell.TopPatience {
		return v
	}
	if size > 0 && age < spread {
		wanted--
	}
	if f.options.TopSize != nil && age < mostPrevious*f.Place().Log.Period { // or a top that is stuck would hide the log's last head
		if top := f.options.TopSize(); top > 0 && top+mostPrevious >= v.Size() {
			wanted = min(wanted, top)
		}
	}
	for v.previous != nil && v.Size() > max(wanted, size) {
		v = v.previous
	}
	return v
}

// recalled returns a copy of v for a later view's chain, which is so many views long at most.
func (v *View) recalled(views int) *View {
	if v == nil || views == 0 {
		return nil
	}
	return &View{Store: v.Store, Head: v.Head, previous: v.previous.recalled(views - 1)}
}

// advance returns the view of the store's latest head, which is nil if it has none.
func (l *life) advance() *View {
	head, before := l.store.Head(), l.latest.Load()
	if head == nil || before != nil && before.Size() == head.Size() {
		return before
	}
	v := &View{Store: l.store, Head: head, since: l.env.Host.Uptime()}
	if before != nil && before.Size()+1 == v.Size() {
		v.previous = before.recalled(mostPrevious)
	}
	l.latest.Store(v)
	return v
}
