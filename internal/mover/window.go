package mover

import (
	"context"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// spareWrites more in an epoch delay no head, so a small move is never held back.
const spareWrites = 512

// window keeps a late pass from doubling an epoch of one log. Writes that miss their epoch join the next, beside those
// of the next pass. That epoch's head would be late, and would make the pass after it late in turn.
//
// So a lane keeps little more than one pass's writes unconfirmed, and the excess waits for the following epoch. It is
// then no later than the late pass was, and it shrinks by a quarter of a pass in each epoch.
type window struct {
	freed host.Signal

	mu          sync.Mutex
	unconfirmed int
}

// enter waits for room for some of a pass's writes. The caller must call leave once they are confirmed, or have failed.
// The wait is just long enough to miss one epoch, so heads that are always slow do not lower the move's pace.
func (w *window) enter(ctx context.Context, h host.Host, writes, ofPass int, period time.Duration) (leave func()) {
	fits := func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.unconfirmed > 0 && w.unconfirmed+writes > ofPass+ofPass/4+spareWrites {
			return false
		}
		w.unconfirmed += writes
		return true
	}
	if w.freed.Until(ctx, h, period*3/4, fits) != nil {
		w.add(writes)
	}
	return func() { w.add(-writes); w.freed.Fire() }
}

func (w *window) add(writes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unconfirmed += writes
}
