package follow

import (
	"context"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/rpc"
)

const (
	// readIndexLimit lets a client hear of a cut-off replica's refusal within a second.
	readIndexLimit = 700 * time.Millisecond
	// renewals is how many times a lease is renewed in its own duration.
	renewals = 6
)

// leases is the replica's knowledge of which labels cannot have been tombstoned behind its back.
type leases struct {
	rounds *host.Rounds[rpc.None, protocol.Promise]
	held   atomic.Pointer[lease]
}

type lease struct {
	announced epoch.Rank
	expires   time.Duration // an uptime
}

// Leased reports whether, at this instant, no label of this rank has a tombstone in any head.
func (f *Follower) Leased(rank epoch.Rank) bool {
	held := f.leases.held.Load()
	return held != nil && rank >= held.announced && f.env.Host.Uptime() < held.expires
}

// ReadIndex returns the log's state as of some instant during the call.
func (f *Follower) ReadIndex(ctx context.Context) (protocol.Promise, error) {
	promise, _, err := f.leases.rounds.Join(ctx, rpc.None{}, readIndexLimit)
	if err != nil {
		return promise, api.Errorf(api.Unavailable, "this replica cannot tell whether it is up to date: %v", err)
	}
	return promise, nil
}

func (f *Follower) renewLease([]rpc.None) (protocol.Promise, error) {
	// The clock is read first: the promise runs from some instant after this one.
	asked, size := f.env.Host.Uptime(), f.State().Cursor.Heads
	promise, err := f.askUpstream()
	if err != nil {
		return protocol.Promise{}, err
	}
	if promise.Size < size {
		return protocol.Promise{}, api.Errorf(api.Halted, "the sequencers lack a head that this replica holds")
	}
	f.leases.held.Store(&lease{promise.Announced, asked + promise.Duration})
	return *promise, nil
}

// askUpstream outlives any one caller's context, since they share it. Its limits end it.
func (f *Follower) askUpstream() (*protocol.Promise, error) {
	ctx, place := context.Background(), f.Place()
	if !place.Votes() {
		relay := place.Log.Cell(place.Own().Upstream).Holder(place.Self.Partitions.First)
		if promise, err := protocol.Lease.Call(ctx, f.env.Net, relay.Name, &rpc.None{}, callLimit/2); err == nil {
			return promise, nil
		}
	}
	return ToLeader(ctx, f, protocol.Lease, &rpc.None{}, callLimit)
}

func (f *Follower) relayLease(ctx context.Context, _ *rpc.None) (*protocol.Promise, error) {
	promise, err := f.ReadIndex(ctx)
	return &promise, err
}

// keepLease renews the lease long before it ends. A sealed log needs none.
func (l *life) keepLease(ctx context.Context) error {
	for !l.State().Sealed {
		promise, _ := l.ReadIndex(ctx) // a failure has no duration, and is soon retried
		if err := host.Sleep(ctx, l.env.Host, max(promise.Duration/renewals, pause)); err != nil {
			return err
		}
	}
	return nil
}
