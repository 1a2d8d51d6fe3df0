package follow

import (
	"context"
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// What a replica does for sequencers that start cold, or are rebuilt from it.

// serveTip implements protocol.ReadTip.
func (f *Follower) serveTip(context.Context, *rpc.None) (*protocol.Tip, error) {
	st, state := f.open.Load(), f.State()
	if st == nil || !following(&state) || state.Cursor.Heads == 0 {
		return nil, api.Errorf(api.Unavailable, "it is %s, at size %d", state.Phase, state.Cursor.Heads)
	}
	if st.Range() != f.Place().Self.Partitions { // the caller takes a pending epoch to have the layout's partitions
		return nil, api.Errorf(api.Unavailable, "it is being resharded; if that does not end, take the change back with init")
	}
	head := st.Head()
	if head == nil || st.Cursor() != state.Cursor || head.Size() != state.Cursor.Heads {
		return nil, api.Errorf(api.Unavailable, "it is still applying the feed")
	}
	tip := &protocol.Tip{Head: *head, Frontier: kt.ReadLogFrontier(st.Log(), head.Size())}
	rest, err := st.ReadFeed(epoch.Cursor{Epochs: head.Size(), Heads: head.Size()}, f.Place().Self.Partitions.First.Range())
	if len(rest.Epochs) > 0 {
		tip.Pending = append(tip.Pending, rest.Epochs[0].Header)
	}
	return tip, err
}

// serveExtension implements protocol.Extend.
func (f *Follower) serveExtension(_ context.Context, size *kt.Size) (*protocol.Extension, error) {
	st, state := f.open.Load(), f.State()
	if st == nil || !following(&state) {
		return nil, api.Errorf(api.Unavailable, "it is %s", state.Phase)
	}
	head := st.Head()
	if head == nil || head.Size() < *size {
		return nil, api.Errorf(api.Behind, "it has no head of size %d", *size)
	}
	log := st.Log()
	e := &protocol.Extension{Head: head.Signed(), From: kt.ReadLogFrontier(log, *size).Heads, Proof: kt.ProveLog(nil, log, *size, head.Size(), nil)}
	return e, st.Err()
}

// following reports whether a replica has a store that it has no reason to doubt.
func following(state *protocol.ReplicaState) bool {
	return state.Phase == protocol.Serving || state.Phase == protocol.CatchingUp
}

var errRetracted = errors.New("the last epoch was retracted")

// serveRetract implements protocol.Retract. The task that pulls does the work.
func (f *Follower) serveRetract(_ context.Context, header *epoch.Header) (*rpc.None, error) {
	f.retracted.Store(new(header.Chain()))
	return &rpc.None{}, nil
}

func (f *Follower) isRetracted(chain kt.Hash) bool {
	retracted := f.retracted.Load()
	return retracted != nil && *retracted == chain
}

// holdsRetracted reports whether the epoch that awaits its head is to be dropped.
func (l *life) holdsRetracted() bool {
	cursor := l.store.Cursor()
	return cursor.Epochs > cursor.Heads && l.isRetracted(l.store.Chain())
}

// screen keeps a retracted epoch from coming back from a peer that has yet to drop it. A sequencer
// that answers ends the retraction, which is safe only while none runs.
func (l *life) screen(from source, feed *epoch.Feed) {
	if from.sequencer != nil {
		l.retracted.Store(nil)
	} else if n := len(feed.Epochs); n > 0 && l.isRetracted(feed.Epochs[n-1].Chain()) {
		feed.Epochs = feed.Epochs[:n-1]
	}
}
