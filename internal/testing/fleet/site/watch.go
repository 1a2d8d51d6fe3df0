package site

import (
	"context"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const watchPeriod = 200 * time.Millisecond

// Watch follows the first log through one replica at a time, so that any number of generators
// cost the sequencers nothing.
type Watch struct {
	latest  atomic.Pointer[protocol.ReplicaState]
	changed host.Signal
}

// Run polls until ctx ends. It moves on from a replica that has nothing new.
func (w *Watch) Run(ctx context.Context, s *Site) {
	for i := s.access.Index; host.Sleep(ctx, host.OS{}, watchPeriod) == nil; {
		replicas := s.Layout().Logs[0].Replicas()
		state, err := protocol.ReplicaStatus.Call(ctx, s.Net(), replicas[i%len(replicas)].Name, &rpc.None{}, askLimit)
		if err == nil && state.Head.Size > w.State().Head.Size {
			w.latest.Store(state)
			w.changed.Fire()
		} else if err != nil || !Live(state) {
			i++
		}
	}
}

// Live reports whether a replica's head is recent, or final.
func Live(state *protocol.ReplicaState) bool {
	return state.Sealed || time.Since(time.UnixMilli(int64(state.Timestamp))) < 3*time.Second
}

// State returns the latest state seen, which is empty at first.
func (w *Watch) State() *protocol.ReplicaState {
	if state := w.latest.Load(); state != nil {
		return state
	}
	return new(protocol.ReplicaState)
}

// Marks returns those of the latest head seen.
func (w *Watch) Marks() epoch.Marks { return w.State().Marks }

// Until waits for a state that satisfies reached. It returns host.ErrTimeout after limit.
func (w *Watch) Until(ctx context.Context, limit time.Duration, reached func(*protocol.ReplicaState) bool) error {
	return w.changed.Until(ctx, host.OS{}, limit, func() bool { return reached(w.State()) })
}
