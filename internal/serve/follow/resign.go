package follow

import (
	"context"
	"errors"
	"sync/atomic"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Resign gives up this process's lease for good, and tells the leader, so that no move waits for a server that was stopped.
// It waits out an election.
func (f *Follower) Resign(ctx context.Context) error {
	if f.State().Sealed {
		return nil
	}
	resignation, deadline := f.Leases.Resign(), f.env.Host.Uptime()+api.ElectionLimit
	for {
		_, err := ToLeader(ctx, f, protocol.Resign, resignation, callLimit)
		if err == nil || api.Is(err, api.Halted) || f.env.Host.Uptime() > deadline || !f.mayElect(ctx, resignation) || host.Sleep(ctx, f.env.Host, pause) != nil {
			return err
		}
	}
}

// mayElect reports whether most sequencers answer a resignation, if only to refuse it. No server waits for a cluster that is stopping too.
func (f *Follower) mayElect(ctx context.Context, resignation *protocol.Resignation) bool {
	var answers atomic.Int64
	sequencers := f.Place().Log.Sequencers
	_ = host.Each(f.env.Host, len(sequencers), len(sequencers), func(i int) error { // answers has the result
		if _, err := protocol.Resign.Call(ctx, f.env.Net, sequencers[i].Name, resignation, max(callLimit, f.Leases.LeaderLimit())); err == nil || rpc.Answered(err) {
			answers.Add(1)
		}
		return nil
	})
	return 2*int(answers.Load()) > len(sequencers)
}

// resignAtEnd resigns once the server is stopped, even if its disk hangs. One that has failed does not, since it will be started again.
// One that is superseded may have been the last to enrol. It releases nobody, and only lets its replacement enrol in its place.
func (f *Follower) resignAtEnd(ctx context.Context) error {
	_ = f.env.Host.Wait(ctx, nil, host.Forever) // only ctx ends this
	switch cause, lasting := context.Cause(ctx), context.WithoutCancel(ctx); {
	case errors.Is(cause, context.Canceled):
		f.Leave(lasting)
	case errors.Is(cause, incarnation.ErrSuperseded) && !f.State().Sealed:
		f.Leases.Resign()
		last := &protocol.Renewal{Leaseholders: []protocol.Leaseholder{f.Leases.Leaseholder()}}
		_, _ = ToLeader(lasting, f, protocol.Renew, last, callLimit) // a failure can only make a move wait
	}
	return nil
}

// Leave resigns unless the process has already tried to, and logs a failure.
func (f *Follower) Leave(ctx context.Context) {
	if f.Leases.Leaseholder().Resigned {
		return
	}
	if err := f.Resign(ctx); err != nil {
		f.env.Logger.Warn("a move will wait for this server until it returns or is declared off, since no leader heard that it stops", "error", err)
	}
}
