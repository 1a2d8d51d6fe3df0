package replica

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// The limits on one attempt to reach the leader. Users' updates soon try elsewhere.
const (
	updateSubmitLimit = 600 * time.Millisecond
	bulkSubmitLimit   = 2 * time.Second
)

// submitsPerEpoch bounds a replica's calls with users' updates.
const submitsPerEpoch = 12

// submit sends the writes that are due, and returns the size at which to look again.
func (w *writer) submit(ctx context.Context, v *follow.View, changes []*change) (kt.Size, error) {
	var writes []epoch.Write
	for _, c := range changes {
		if c.due {
			writes = append(writes, *c.prepared)
		}
	}
	switch len(writes) {
	case 0:
		return v.Size() + 1, nil
	case 1: // shares a call with the other updates of the moment
		size, _, err := w.updates.Join(ctx, writes[0], protocol.WriteLimit)
		return size, err
	default:
		return submitAll(writes, func(chunk *protocol.Writes) (*protocol.Verdicts, error) {
			return follow.ToLeader(ctx, w.follower, protocol.Submit, chunk, bulkSubmitLimit)
		})
	}
}

// submitRound outlives any one update's context, since they share it. Its limits end it.
func (w *writer) submitRound(writes []epoch.Write) (kt.Size, error) {
	return submitAll(writes, func(chunk *protocol.Writes) (*protocol.Verdicts, error) {
		return w.follower.Submit(context.Background(), chunk, updateSubmitLimit)
	})
}

// submitAll returns the size of the first head that shows the fate of every write.
func submitAll(writes protocol.Writes, send func(*protocol.Writes) (*protocol.Verdicts, error)) (size kt.Size, err error) {
	for len(writes) > 0 {
		chunk := writes[:fitting(writes)]
		verdicts, err := send(&chunk)
		if err != nil {
			return 0, err
		}
		size, writes = max(size, verdicts.Position.Size()), writes[len(chunk):]
	}
	return size, nil
}

// fitting returns how many of the writes go in the next call, at least one.
func fitting(writes []epoch.Write) int {
	const countBytes = 8
	var scratch []byte
	total := countBytes
	for i := range writes {
		scratch = wire.Append(scratch[:0], &writes[i])
		total += len(scratch)
		if total > protocol.MaxSubmit && i > 0 {
			return i
		}
	}
	return len(writes)
}
