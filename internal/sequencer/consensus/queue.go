package consensus

import (
	"context"
	"sync"

	"keyferry.example/keyferry/internal/host"
)

// queue passes items, in order, to one task that takes all that have gathered.
type queue[T any] struct {
	mu     sync.Mutex
	items  []T
	pushed host.Signal
}

func (q *queue[T]) push(item T) { q.pushIf(item, func([]T) bool { return true }) }

// pushIf drops the item unless admit, which is shown those that wait, reports true.
func (q *queue[T]) pushIf(item T, admit func(queued []T) bool) {
	q.mu.Lock()
	if admit(q.items) {
		q.items = append(q.items, item)
	}
	q.mu.Unlock()
	q.pushed.Fire()
}

func (q *queue[T]) take() (items []T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	items, q.items = q.items, nil
	return items
}

// serve calls handle with each batch of items, until it fails or ctx ends.
func (q *queue[T]) serve(ctx context.Context, h host.Host, handle func([]T) error) error {
	for ctx.Err() == nil {
		var batch []T
		err := q.pushed.Until(ctx, h, host.Forever, func() bool { batch = q.take(); return len(batch) > 0 })
		if err == nil {
			err = handle(batch)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}
