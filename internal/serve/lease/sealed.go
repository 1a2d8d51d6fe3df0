package lease

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A sealed log never changes, but its values can still be erased, and a token key can still be dropped. The running log
// knows of both, so the rounds for past values go there. Tombstones and monitoring need only that the server has heard
// from it since it started, and heads and the log's own records need nothing. So phones can finish with a sealed log
// while every later one is down.

const (
	// sealedPoll is how soon an idle server of a sealed log learns of an erasure that the operator could not tell it of.
	sealedPoll  = 5 * time.Second
	sealedRetry = 500 * time.Millisecond
	// runningLimit is how long each of the running log's replicas has to pass a lease on.
	runningLimit = 1500 * time.Millisecond
)

var errNoRunningLog = errors.New("its config/ names no later log that is running")

// runningLog is what a server has heard of the log that takes users' writes.
type runningLog struct {
	name   atomic.Pointer[string] // of the last log to have answered as that
	polled atomic.Pointer[error]  // the outcome of KeepSealed's last poll
}

// KeepSealed polls the running log until ctx ends, and calls readErasures each time. That lets a server remove erased
// values and refuse dropped keys although no phone asks for a past value.
func (k *Keeper) KeepSealed(ctx context.Context, readErasures func(context.Context) error) error {
	for {
		err, pause := cmp.Or(readErasures(ctx), k.askRunningLog(ctx)), sealedRetry
		if k.running.polled.Store(&err); err == nil {
			pause = min(k.server.Place().Log.IdleLease/renewals, sealedPoll)
		}
		if err := host.Sleep(ctx, k.env.Host, pause); err != nil {
			return err
		}
	}
}

// RunningLogFailure returns nil if the log is sealed, and the last poll of the running log succeeded.
func (k *Keeper) RunningLogFailure() error {
	if err := k.running.polled.Load(); err != nil {
		return *err
	}
	return errors.New("it has had no answer yet")
}

// askRunningLog takes a lease, and so the token keys, from the first later log that has a leader and still takes users' writes.
// It starts with the one that last did so, since a dead log before that may stay in the cluster file for a while.
func (k *Keeper) askRunningLog(ctx context.Context) error {
	place, failure := k.server.Place(), errNoRunningLog
	logs := place.Cluster.After(k.env.Self.Log)
	if last := k.running.name.Load(); last != nil {
		i := max(slices.IndexFunc(logs, func(l *layout.Log) bool { return l.Name == *last }), 0)
		logs = slices.Concat(logs[i:], logs[:i])
	}
	for _, later := range logs {
		if len(later.Cells) == 0 {
			continue
		}
		promise, err := protocol.SealedLease.CallBest(ctx, k.env.Net, &k.successors, place.Counterparts(later), &rpc.None{}, runningLimit)
		if err != nil {
			failure = err
		} else if k.learnTokenKeys(promise); promise.Fenced < epoch.EndRank {
			k.running.name.Store(&later.Name)
			return nil
		}
	}
	return failure
}
