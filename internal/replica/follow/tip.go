package follow

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/kt"
)

// serveTip implements protocol.ReadTip.
func (f *Follower) serveTip(context.Context, *rpc.None) (*protocol.Tip, error) {
	st, state := f.open.Load(), f.State()
	if st == nil || !following(&state) || state.Cursor.Heads == 0 {
		return nil, api.Errorf(api.Unavailable, "it is %s, at size %d", state.Phase, state.Cursor.Heads)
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

// following reports whether a replica has a store that it has no reason to doubt.
func following(state *protocol.ReplicaState) bool {
	return state.Phase == protocol.Serving || state.Phase == protocol.CatchingUp
}
