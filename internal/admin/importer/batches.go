package importer

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
)

// A batch waits for a head, so many are in flight to fill each epoch.
const (
	batchItems = 2048
	batchBytes = 512 << 10
	inFlight   = 24
)

// inBatches sends the items that read adds, each with its size in bytes. It stops at the first error.
func inBatches[T any](ctx context.Context, send func(context.Context, []T) error, read func(add func(item T, bytes int) error) error) error {
	senders, ctx := errgroup.WithContext(ctx)
	senders.SetLimit(inFlight)
	var (
		next []T
		size int
	)
	flush := func() {
		full := next
		next, size = nil, 0
		senders.Go(func() error { return send(ctx, full) })
	}
	err := read(func(item T, bytes int) error {
		if next, size = append(next, item), size+bytes; len(next) == batchItems || size >= batchBytes {
			flush()
		}
		return ctx.Err()
	})
	if err == nil && len(next) > 0 {
		flush()
	}
	return cmp.Or(senders.Wait(), err)
}
