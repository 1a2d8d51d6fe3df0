package replica

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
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

const (
	// submitsPerEpoch bounds a replica's calls with users' updates.
	submitsPerEpoch = 12
	// leaderGap is the least mean time between all replicas' calls. Hundreds of replicas share no calls otherwise,
	// and a call costs the leader far more than a write does.
	leaderGap = 2 * time.Millisecond
)

// submitGap returns the least time between the calls of a replica in some cell. Updates come to the lookup cells, or else
// to the others. The gap is never over an epoch, so it costs an update one at most.
func submitGap(log *layout.Log, own *layout.Cell) time.Duration {
	takers := 0
	for _, c := range log.Cells {
		if c.Lookups == own.Lookups {
			takers += len(c.Replicas)
		}
	}
	return min(max(leaderGap*time.Duration(takers), log.Period/submitsPerEpoch), log.Period)
}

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
		return submitAll(due, func(chunk protocol.Writes) (kt.Size, error) {
			return w.submitBatch(ctx, chunk, changes[0].class, deadline)
		})
	}
}

func (w *writer) submitBatch(ctx context.Context, writes protocol.Writes, class protocol.WriteClass, deadline time.Duration) (kt.Size, error) {
	return w.batches[class].submit(ctx, writes, deadline, func(writes protocol.Writes) (kt.Size, error) {
		return shownAt(follow.ToLeader(ctx, w.follower, protocol.SubmitUpdates, &protocol.Submission{Writes: writes, Class: class}, bulkSubmitLimit))
	})
}

// sender makes one call to the leader, and returns the size of the first head that shows the fate of each write.
type sender func(protocol.Writes) (kt.Size, error)

func shownAt(verdicts *protocol.Verdicts, err error) (kt.Size, error) {
	if err != nil {
		return 0, err
	}
	return verdicts.Position.Size(), nil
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
	return submitAll(due, func(chunk protocol.Writes) (kt.Size, error) {
		verdicts, err := w.follower.Submit(context.Background(), &protocol.Submission{Writes: chunk, TokenKeys: keys, Class: protocol.UserUpdates}, updateSubmitLimit)
		if api.Is(err, api.Unauthenticated) { // a new lease says which key was dropped, so that the other updates pass in the next round
			_, _ = w.follower.ReadIndex(context.Background())
		}
		// While a log is padded for its seal, one rest can outlast all the epochs for which a check holds.
		if err == nil && slices.Contains(verdicts.Each, protocol.Stale) {
			w.hurriedUntil.Store(int64(w.env.Host.Uptime() + protocol.WriteLimit))
		}
		return shownAt(verdicts, err)
	})
}

// submitAll sends prepared proposals, and returns the size of the first head that shows the fate of each.
func submitAll(due []*proposal, send sender) (size kt.Size, err error) {
	writes := make(protocol.Writes, len(due))
	for i, p := range due {
		writes[i] = *p.prepared
		writes[i].Checked = p.checked
	}
	for len(writes) > 0 {
		count, _ := fitting(writes)
		shown, err := send(writes[:count])
		if err != nil {
			return 0, err
		}
		size, writes = max(size, shown), writes[count:]
	}
	return size, nil
}

// maxBatchBytes leaves a call room for the count of its writes.
const maxBatchBytes = protocol.MaxSubmit - 8

// fitting returns how many of the writes go in the next call, and their bytes. It never leaves out the first.
func fitting(writes []epoch.Write) (count, bytes int) {
	var scratch []byte
	for i := range writes {
		scratch = wire.Append(scratch[:0], &writes[i])
		if bytes+len(scratch) > maxBatchBytes && i > 0 {
			return i, bytes
		}
		bytes += len(scratch)
	}
	return len(writes), bytes
}
