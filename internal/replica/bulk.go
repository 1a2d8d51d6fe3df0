package replica

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

var errHeldBack = &api.Error{Code: api.Overloaded, Message: "the sequencers have no room for bulk writes", RetryAfter: resubmit}

// bulkQueue takes a replica's batches of one class to the leader, in order of arrival and with one call under way. A call carries
// all the batches that are waiting, so a slow or distant leader gets larger calls, and as many writes a second.
//
// After a refusal, the next call waits for the time that the leader has named, and has one batch. Each call
// that succeeds lets the next be twice as large. So a leader that has no room spends little on saying so.
type bulkQueue struct {
	host host.Host
	turn *host.Slots // its holder makes the call

	// Only the holder of the turn uses these.
	retryAt time.Duration // the uptime that the latest refusal named
	room    int           // bytes in the next call, unless its first batch has more
	shownAt kt.Size       // the first head that shows the fate of every call so far

	mu      sync.Mutex
	waiting []*bulkBatch
	labels  map[epoch.LabelHash]bool // of the waiting batches
}

// bulkBatch is writes that fit one call.
type bulkBatch struct {
	writes protocol.Writes
	bytes  int
	sent   bool // only the holder of the turn uses it
}

func newBulkQueue(h host.Host) *bulkQueue {
	return &bulkQueue{host: h, turn: host.NewSlots(h, 1, math.MaxInt), room: maxBatchBytes, labels: map[epoch.LabelHash]bool{}}
}

// submit returns the size of a head at which to look at the writes' labels again. It gives up if its turn has not come by
// the deadline, which is an uptime.
//
// It leaves out a write to a label that is waiting already, as when a mover repeats a slow call. The leader would admit only
// one of the two, but both would take room in the epoch. If that head shows that the write is still needed, the caller repeats it.
func (q *bulkQueue) submit(ctx context.Context, writes protocol.Writes, deadline time.Duration, send sender) (kt.Size, error) {
	next := writes[0].Checked + 1
	own := q.enter(writes)
	defer q.leave(own)
	if q.turn.Take(ctx, max(deadline-q.host.Uptime(), 0)) != nil {
		return 0, errHeldBack
	}
	defer q.turn.Release()
	switch {
	case len(own.writes) == 0:
		return max(q.shownAt, next), nil
	case !own.sent:
		if err := q.call(ctx, own, send); err != nil {
			return 0, err
		}
	}
	return q.shownAt, nil
}

// call sends a batch, and those that fit beside it. If that fails, the others keep their places.
func (q *bulkQueue) call(ctx context.Context, own *bulkBatch, send sender) error {
	if wait := q.retryAt - q.host.Uptime(); wait > 0 && host.Sleep(ctx, q.host, wait) != nil {
		return errHeldBack
	}
	batches, bytes := q.gather(own)
	writes := make(protocol.Writes, 0, len(own.writes)*len(batches))
	for _, b := range batches {
		writes = append(writes, b.writes...)
	}
	shown, err := send(writes)
	if api.Is(err, api.Overloaded) {
		q.retryAt, q.room = q.host.Uptime()+api.AsError(err).RetryAfter, 0
	}
	if err != nil {
		return err
	}
	q.room, q.shownAt = min(max(q.room, 2*bytes), maxBatchBytes), shown
	for _, b := range batches {
		b.sent = true
	}
	return nil
}

func (q *bulkQueue) gather(own *bulkBatch) (batches []*bulkBatch, bytes int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	batches, bytes = []*bulkBatch{own}, own.bytes
	for _, b := range q.waiting {
		if b == own || b.sent {
			continue
		}
		if bytes+b.bytes > q.room {
			break
		}
		batches, bytes = append(batches, b), bytes+b.bytes
	}
	return batches, bytes
}

// enter queues a batch of the writes whose labels are not yet waiting. It may write over the list.
func (q *bulkQueue) enter(writes protocol.Writes) *bulkBatch {
	q.mu.Lock()
	defer q.mu.Unlock()
	b := &bulkBatch{writes: writes[:0]}
	for i := range writes {
		if w := &writes[i]; !q.labels[w.Hash] {
			q.labels[w.Hash], b.writes = true, append(b.writes, *w)
		}
	}
	_, b.bytes = fitting(b.writes)
	q.waiting = append(q.waiting, b)
	return b
}

func (q *bulkQueue) leave(b *bulkBatch) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = slices.DeleteFunc(q.waiting, func(other *bulkBatch) bool { return other == b })
	for i := range b.writes {
		delete(q.labels, b.writes[i].Hash)
	}
}
