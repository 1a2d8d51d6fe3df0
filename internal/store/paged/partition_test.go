package paged

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
)

// unwatched is a host for a scheduler, on which every step takes a whole slice, and no core is taken from work that has stalled.
type unwatched struct {
	host.OS
	now   atomic.Int64
	stuck atomic.Bool // some wait for a core has run out, and later ones end at once
}

func (h *unwatched) Monotonic() time.Duration {
	return time.Duration(h.now.Add(int64(time.Millisecond)))
}

func (*unwatched) After(time.Duration, func()) func() bool { return func() bool { return true } }

func (h *unwatched) Wait(ctx context.Context, done <-chan struct{}, limit time.Duration) error {
	if h.stuck.Load() && limit != host.Forever {
		limit = 0
	}
	err := h.OS.Wait(ctx, done, limit)
	h.stuck.CompareAndSwap(false, err != nil)
	return err
}

func TestALoaderNeverWaitsForTheCoreThatItHolds(t *testing.T) {
	m, h := newModel(t, 1, 1).grow(4, 2000), new(unwatched)
	config := m.config()
	config.Loaders, config.Scheduler = 1, admission.New(h, 1, admission.Unlimited)
	if err := Load(t.Context(), m.host, config, m.donors()); err != nil || h.stuck.Load() {
		t.Errorf("it waited in vain: %t, and ended with %v", h.stuck.Load(), err)
	}
}
