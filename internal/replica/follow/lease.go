package follow

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const (
	// readIndexLimit lets a client hear of a cut-off replica's refusal within a second.
	readIndexLimit = 700 * time.Millisecond
	// renewals is how many times a lease is renewed in its own duration.
	renewals = 6
	// renewalGap is how long a renewal that is under way holds up the next.
	renewalGap = 6 * time.Millisecond
)

// leases is the replica's knowledge of which labels cannot have been tombstoned behind its back.
type leases struct {
	renewals questions[protocol.Promise]
	adding   sync.Mutex
	held     atomic.Pointer[[]lease]
	size     atomic.Uint64 // of the log, as the leader last gave it
	// duration is that of the latest lease.
	duration atomic.Int64
	hasten   host.Signal // wakes the task that renews
	// failing says that the last renewal failed, and outage that the cells above can get none either.
	failing, outage atomic.Bool
	// unseconded says that the last question for the fence went unanswered, and that no lease has come since.
	unseconded atomic.Bool
	// halted says that the log was found to have halted, and that no lease has come since.
	halted  atomic.Bool
	contact contact
}

type lease struct {
	announced epoch.Rank
	expires   instant
	// ends is by the log's timestamps. A phone's time is held to it, since this machine's may have been fast when it asked.
	ends time.Time
}

// instant is a time by both of a machine's clocks. The uptime stands still while a virtual machine
// is frozen, and the wall clock can be set back, so a lease lasts only while both say that it does.
// The leader waits leases out by its uptime alone, since a clock that stops only makes it wait longer.
type instant struct {
	uptime time.Duration
	wall   time.Time
}

func readClocks(h host.Host) instant { return instant{h.Uptime(), h.Now()} }

func (i instant) add(d time.Duration) instant { return instant{i.uptime + d, i.wall.Add(d)} }

func (i instant) before(other instant) bool {
	return i.uptime < other.uptime && i.wall.Before(other.wall)
}

// add keeps the earlier leases that cover more ranks, until they end. During a move, those are
// most of the ranks that the latest one leaves out. One that the fence has passed is over, whatever the clocks say.
func (l *leases) add(latest lease, now instant, fenced epoch.Rank) {
	l.adding.Lock()
	defer l.adding.Unlock()
	kept := append(slices.DeleteFunc(slices.Clone(l.all()), func(old lease) bool {
		return !now.before(old.expires) || old.announced < fenced ||
			old.announced >= latest.announced && old.expires.uptime <= latest.expires.uptime
	}), latest)
	l.held.Store(&kept)
}

func (l *leases) all() []lease {
	if held := l.held.Load(); held != nil {
		return *held
	}
	return nil
}

// cover takes the zero time for a phone that is not to be heeded.
func (l *leases) cover(rank epoch.Rank, now instant, phone time.Time) bool {
	return slices.ContainsFunc(l.all(), func(held lease) bool {
		return rank >= held.announced && now.before(held.expires) && phone.Before(held.expires.wall) && phone.Before(held.ends)
	})
}

// SeemsLeased reports whether a lease covers a rank by this machine's clocks, which may both have stood still.
func (f *Follower) SeemsLeased(rank epoch.Rank) bool {
	return f.leases.cover(rank, readClocks(f.env.Host), time.Time{})
}

// Leased reports whether no label of this rank had a tombstone in any head when a phone sent its request, by
// that phone's clock too. Its time is in whole seconds, or zero if it gave none.
func (f *Follower) Leased(rank epoch.Rank, sent time.Time) bool {
	return !sent.IsZero() && f.leases.cover(rank, readClocks(f.env.Host), sent.Add(time.Second))
}

// TimeNonce returns the api.TimeNonce of this instant.
func (f *Follower) TimeNonce() string { return api.TimeNonce(f.env.Host.Now()) }

// ReadIndex returns the log's state as of some instant during the call.
func (f *Follower) ReadIndex(ctx context.Context) (protocol.Promise, error) {
	promise, err := f.leases.renewals.ask(ctx, readIndexLimit)
	if err != nil {
		return promise, errCannotTell(err)
	}
	return promise, nil
}

func errCannotTell(cause error) error {
	return api.Errorf(api.Unavailable, "this replica cannot tell whether it is up to date: %v", cause)
}

// renew is one request for a lease, shared by all who asked since the last one was sent.
func (f *Follower) renew() (protocol.Promise, error) {
	began := f.env.Host.Uptime()
	promise, err := f.renewLease()
	f.leases.contact.note(began, f.env.Host.Uptime(), err)
	f.leases.failing.Store(err != nil)
	if err == nil || api.Is(err, api.Halted) {
		f.leases.halted.Store(err != nil)
	}
	return promise, err
}

func (f *Follower) renewLease() (protocol.Promise, error) {
	// The clocks are read first: the promise runs from some instant after this one, and after the head that is held now.
	asked, held := readClocks(f.env.Host), f.State()
	promise, err := f.askUpstream()
	if err != nil {
		return protocol.Promise{}, err
	}
	if promise.Size < held.Cursor.Heads {
		return protocol.Promise{}, api.Errorf(api.Halted, "the sequencers lack a head that this replica holds")
	}
	f.leases.unseconded.Store(false)
	f.leases.size.Store(uint64(promise.Size))
	f.dues.add(promise, asked.uptime, f.Place().Log.Period)
	ends := time.UnixMilli(int64(held.Timestamp)).Add(promise.Duration)
	f.leases.add(lease{promise.Announced, asked.add(promise.Duration), ends}, asked, promise.Fenced)
	if f.leases.duration.Swap(int64(promise.Duration)) > int64(promise.Duration) {
		f.leases.hasten.Fire()
	}
	return *promise, nil
}

// askUpstream outlives any one caller's context, since they share it. Its limits end it.
func (f *Follower) askUpstream() (*protocol.Promise, error) {
	ctx, place := context.Background(), f.Place()
	if tier, _ := f.above(); tier >= directTiers {
		return toRelay(ctx, f, protocol.Lease, &rpc.None{})
	}
	const upstreamLimit = callLimit / 2 // which a distant server would only wait out
	if place.Own().Upstream != "" && time.Duration(f.leases.contact.took.Load()) < upstreamLimit {
		relay := place.Log.Cell(place.Own().Upstream).Holder(place.Self.Partitions.First)
		if promise, err := protocol.Lease.Call(ctx, f.env.Net, relay.Name, &rpc.None{}, upstreamLimit); err == nil {
			return promise, nil
		}
	}
	return ToLeader(ctx, f, protocol.Lease, &rpc.None{}, callLimit)
}

func (f *Follower) relayLease(ctx context.Context, _ *rpc.None) (*protocol.Promise, error) {
	promise, err := f.leases.renewals.ask(ctx, readIndexLimit)
	if err != nil && !api.Is(err, api.Halted) {
		err = errCannotTell(err)
	}
	return &promise, err
}

// keepLease renews the lease long before it ends. A sealed log needs none.
func (l *life) keepLease(ctx context.Context) error {
	return host.All(ctx, l.env.Host, l.keepRenewing, l.watchOutage)
}

func (l *life) keepRenewing(ctx context.Context) error {
	for !l.State().Sealed {
		promise, _ := l.ReadIndex(ctx) // a failure has no duration, and is soon retried
		// A lookup may bring a shorter lease meanwhile, and a late renewal of that would cost the time to catch up.
		// Or it may find nobody to second this one, and no other comes to a server that is not ready.
		due := func() bool {
			return promise.Duration > 0 && (time.Duration(l.leases.duration.Load()) < promise.Duration || l.leases.unseconded.Load())
		}
		if _ = l.leases.hasten.Until(ctx, l.env.Host, max(promise.Duration/renewals, pause), due); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// Freshest returns a view of a head that was the log's latest at some instant during the call.
func (f *Follower) Freshest(ctx context.Context) (*View, error) {
	v, err := f.Await(ctx, 0, 0)
	if err != nil || v.Head.Final {
		return v, err
	}
	promise, err := f.ReadIndex(ctx)
	if err != nil {
		return nil, err
	}
	return f.Await(ctx, promise.Size, LagLimit)
}

// FreshFor returns v or a later view. It shows every tombstone of the given rank, and the seal, if
// any head had them before the call. Only a frozen rank needs the latest head to have come this far.
// If the leader is lost or slow, it calls instead, which may be nil, and returns v if that succeeds within its limit.
func (f *Follower) FreshFor(ctx context.Context, v *View, rank epoch.Rank, instead func(limit time.Duration) bool) (*View, error) {
	if v.Head.Final {
		return v, nil
	}
	promise, err := f.readIndexForPhone(ctx, instead)
	if promise == nil || rank >= promise.Fenced {
		return v, err
	}
	return f.Await(ctx, promise.Size, LagLimit)
}
