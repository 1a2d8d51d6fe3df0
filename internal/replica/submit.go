package replica

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/serve/follow"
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
func (w *writer) submit(ctx context.Context, v *follow.View, changes []*change, deadline time.Duration) (kt.Size, error) {
	var due []*proposal
	for _, c := range changes {
		if w.env.TokenKeys.Drops(c.tokenKey) {
			return 0, tokenkey.ErrDropped
		}
		if c.due {
			c.proposal.checked, c.proposal.tokenKey = v.Size(), c.tokenKey
			due = append(due, c.proposal)
		}
	}
	switch len(due) {
	case 0:
		return v.Size() + 1, nil
	case 1: // shares a call with the other updates of the moment, which may outlive this one and so gets a copy
		size, _, err := w.updates.Join(ctx, new(*due[0]), protocol.WriteLimit)
		return size, err
	default:
		return submitAll(due, func(chunk *protocol.Writes) (*protocol.Verdicts, error) {
			return w.submitBatch(ctx, &protocol.Submission{Writes: *chunk, Class: changes[0].class}, deadline)
		})
	}
}

func (w *writer) submitBatch(ctx context.Context, batch *protocol.Submission, deadline time.Duration) (verdicts *protocol.Verdicts, err error) {
	send := func() (err error) {
		verdicts, err = follow.ToLeader(ctx, w.follower, protocol.SubmitUpdates, batch, bulkSubmitLimit)
		return err
	}
	if batch.Class == protocol.BulkWrites {
		err = w.bulk.do(ctx, deadline, send)
	} else {
		err = send()
	}
	return verdicts, err
}

// submitRound outlives any one update's context, since they share it. Its limits end it.
func (w *writer) submitRound(due []*proposal) (kt.Size, error) {
	chunks := slices.Collect(slices.Chunk(due, labelsPerTurn))
	_ = host.Each(w.env.Host, len(chunks), w.env.Scheduler.Cores(), func(i int) error { w.prepare(chunks[i], nil); return nil })
	var keys []tokenkey.Use
	for _, p := range due {
		if p.tokenKey.Key != "" && !slices.Contains(keys, p.tokenKey) {
			keys = append(keys, p.tokenKey)
		}
	}
	return submitAll(due, func(chunk *protocol.Writes) (*protocol.Verdicts, error) {
		verdicts, err := w.follower.Submit(context.Background(), &protocol.Submission{Writes: *chunk, TokenKeys: keys, Class: protocol.UserUpdates}, updateSubmitLimit)
		if api.Is(err, api.Unauthenticated) { // a new lease says which key was dropped, so that the other updates pass in the next round
			_, _ = w.follower.ReadIndex(context.Background())
		}
		// While a log is padded for its seal, one rest can outlast all the epochs for which a check holds.
		if err == nil && slices.Contains(verdicts.Each, protocol.Stale) {
			w.hurriedUntil.Store(int64(w.env.Host.Uptime() + protocol.WriteLimit))
		}
		return verdicts, err
	})
}

// submitAll sends prepared proposals, and returns the size of the first head that shows the fate of each.
func submitAll(due []*proposal, send func(*protocol.Writes) (*protocol.Verdicts, error)) (size kt.Size, err error) {
	writes := make(protocol.Writes, len(due))
	for i, p := range due {
		writes[i] = *p.prepared
		writes[i].Checked = p.checked
	}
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
