package follow

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// ReadIndex returns the log's state as of some instant during the call.
func (f *Follower) ReadIndex(ctx context.Context) (protocol.Promise, error) {
	return f.Leases.ReadIndex(ctx)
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

// RequestLease implements lease.Server. It outlives any one caller's context, since callers share it.
func (f *Follower) RequestLease(renewal *protocol.Renewal) (*protocol.Promise, error) {
	ctx, place := context.Background(), f.Place()
	if tier, _ := f.above(); tier >= directTiers {
		return toRelay(ctx, f, protocol.Renew, renewal)
	}
	const upstreamLimit = callLimit / 2 // which a distant server would only wait out
	if place.Own().Upstream != "" && f.Leases.RoundTrip() < upstreamLimit {
		relay := place.Log.Cell(place.Own().Upstream).Holder(place.Anchor())
		if promise, err := protocol.Renew.Call(ctx, f.env.Net, relay.Name, renewal, upstreamLimit); err == nil {
			return promise, nil
		}
	}
	return ToLeader(ctx, f, protocol.Renew, renewal, callLimit)
}

// standByPause is how soon a server connects again to a sequencer that has restarted.
const standByPause = 5 * time.Second

// standBy keeps a connection for leases to every sequencer, until ctx ends. Otherwise all of a log's servers would
// shake hands with the survivors just as those hold an election, which takes seconds longer among a thousand.
func (f *Follower) standBy(ctx context.Context) error {
	for host.Sleep(ctx, f.env.Host, standByPause) == nil {
		if tier, _ := f.above(); tier < directTiers && !f.State().Sealed {
			for _, n := range f.Place().Log.Sequencers {
				f.env.Connect(n.Name, protocol.Renew.Name)
			}
		}
	}
	return ctx.Err()
}

// Incarnation implements lease.Server.
func (f *Follower) Incarnation() incarnation.ID {
	if stamp := f.roster.Stamp(); stamp.Joined {
		return stamp.ID
	}
	return incarnation.ID{}
}

// Incoming implements lease.Server.
func (f *Follower) Incoming() *epoch.Pulled { return f.incoming.Load() }

// CatchUpWith implements lease.Server. The pending epoch may have a head that has not come this far.
func (f *Follower) CatchUpWith(ctx context.Context, voters []*protocol.ReplicaState, limit time.Duration) (size kt.Size, pending *epoch.Pulled) {
	var v *View
	if f.until(ctx, limit, func() bool {
		if v = f.view.Load(); v == nil {
			return true
		}
		chain := v.Head.Chain()
		if pending = f.incomingAfter(epoch.Cursor{Epochs: v.Size(), Heads: v.Size()}); pending != nil {
			chain = pending.Chain()
		}
		return !slices.ContainsFunc(voters, func(s *protocol.ReplicaState) bool { return !s.Within(v.Size(), chain) })
	}) != nil || v == nil {
		return 0, nil
	}
	return v.Size(), pending
}

// CheckErasures implements lease.Server.
func (f *Follower) CheckErasures(ctx context.Context) error { return f.options.CheckErasures(ctx) }

// keepSealedLease takes over from the log's own leases once that is sealed.
func (l *life) keepSealedLease(ctx context.Context) error {
	if err := l.until(ctx, host.Forever, func() bool { return l.State().Sealed }); err != nil {
		return err
	}
	return l.Leases.KeepSealed(ctx, l.options.ReadErasures)
}
