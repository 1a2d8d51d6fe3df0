package replica

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/protocol"
)

const (
	// bulkChunk is how many of the operator's writes are prepared in one turn.
	bulkChunk    = 16
	maxBulkQueue = 1 << 12
)

var errBulkBusy = api.Errorf(api.Overloaded, "too many writes at once")

// bulk keeps the cryptography of the operator's writes and rehearsals to a quarter of the cores.
type bulk struct {
	host    host.Host
	workers int
	turns   *host.Slots // each for one chunk
	// A call holds one of these from before its first turn until after its last.
	deciding, rehearsing *host.Slots
}

func newBulk(h host.Host, workers int) *bulk {
	slots := func() *host.Slots { return host.NewSlots(h, max(workers/4, 1), maxBulkQueue) }
	return &bulk{host: h, workers: workers, turns: slots(), deciding: slots(), rehearsing: slots()}
}

// decideEach serves calls one after another: if they shared the turns, a backlog would have them
// all run out of time together.
func (b *bulk) decideEach(ctx context.Context, changes []*change, decide func(*change) error) error {
	if b.deciding.Take(ctx, protocol.WriteLimit) != nil {
		return errBulkBusy
	}
	defer b.deciding.Release()
	chunks := slices.Collect(slices.Chunk(changes, bulkChunk))
	return host.Each(b.host, len(chunks), b.workers, func(i int) error { return inOneTurn(ctx, b.turns, chunks[i], decide) })
}

// inOneTurn waits for a slot, and does a job for each item.
func inOneTurn[T any](ctx context.Context, slots *host.Slots, items []T, job func(T) error) error {
	if slots.Take(ctx, protocol.WriteLimit) != nil {
		return errBulkBusy
	}
	defer slots.Release()
	for _, item := range items {
		if err := job(item); err != nil {
			return err
		}
	}
	return nil
}
