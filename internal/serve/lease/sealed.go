package lease

import (
	"cmp"
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A sealed log never changes, but its values can still be erased, and a token key can still be dropped. The running log
// knows of both. So a sealed log's server shows the values before a tombstone only under a lease from the running log.
// Tombstones and monitoring need only that it has had one since it started, and heads and the log's own records need
// nothing. So phones can finish with a sealed log while every later one is down.

const (
	// sealedPoll is how soon a sealed log's replica learns of an erasure that the operator could not tell it of.
	sealedPoll  = 5 * time.Second
	sealedRetry = 500 * time.Millisecond
	// sealedWait is how long a request waits for a renewal.
	sealedWait = time.Second
	// runningLimit is how long each of the running log's replicas has to pass a lease on.
	runningLimit = 1500 * time.Millisecond
)

var errNoRunningLog = errors.New("its config/ names no later log that is running")

// KeepSealed renews the lease of a sealed log's server until ctx ends. A renewal also needs readErasures, unless
// that is nil, to succeed. It must withhold every value whose erasure was recorded before it was called.
func (k *Keeper) KeepSealed(ctx context.Context, readErasures func(context.Context) error) error {
	for {
		// The clocks are read first, so that the lease runs from before all that it vouches for.
		asked, duration := readClocks(k.env.Host), k.server.Place().Log.IdleLease
		var err error
		if readErasures != nil {
			err = readErasures(ctx)
		}
		err = cmp.Or(err, k.askRunningLog(ctx))
		pause := sealedRetry
		k.update(func(s *state) {
			if s.sealedFailure = err; err == nil {
				s.sealedUntil, pause = asked.add(duration), min(duration/renewals, sealedPoll)
			}
		})
		k.changed.Fire()
		if err := host.Sleep(ctx, k.env.Host, pause); err != nil {
			return err
		}
	}
}

// askRunningLog takes a lease, and so the token keys, from the first later log that has a leader and still takes users' writes.
func (k *Keeper) askRunningLog(ctx context.Context) error {
	place, failure := k.server.Place(), errNoRunningLog
	for _, later := range place.Cluster.After(k.env.Self.Log) {
		if len(later.Cells) == 0 {
			continue
		}
		promise, err := protocol.SealedLease.CallBest(ctx, k.env.Net, &k.successors, place.Counterparts(later), &rpc.None{}, runningLimit)
		if err != nil {
			failure = err
		} else if k.learnTokenKeys(promise); promise.Fenced < epoch.EndRank {
			return nil
		}
	}
	return failure
}

// SealedLeaseRuns reports whether a sealed log's server may show the values before a tombstone.
func (k *Keeper) SealedLeaseRuns() bool {
	return readClocks(k.env.Host).before(k.state.Load().sealedUntil)
}

// AwaitSealedLease returns nil once that lease runs. It checks a request's token key again, since the lease may have dropped it.
func (k *Keeper) AwaitSealedLease(ctx context.Context, key tokenkey.Use) error {
	if err := k.changed.Until(ctx, k.env.Host, sealedWait, k.SealedLeaseRuns); err != nil {
		return api.Errorf(api.Unavailable, "this server shows no past value of its sealed log until it has heard from the running log: %v", cmp.Or(k.state.Load().sealedFailure, err))
	}
	return k.CheckTokenKey(ctx, key)
}
