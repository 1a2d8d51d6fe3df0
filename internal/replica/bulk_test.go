package replica

import (
	"context"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sim"
)

// Three calls arrive almost together, each with two seconds of work. Sharing the turns, none would
// end in under five, and movers that give up sooner would have to send them all again.
func TestBulkCallsAreServedInOrder(t *testing.T) {
	const labels = 20 * bulkChunk
	w, ctx := sim.New(t, 1), context.Background()
	h := w.Operator.Host
	b, ended := newBulk(h, 4), make([]time.Duration, 3)
	err := host.Each(h, len(ended), len(ended), func(call int) error {
		host.Sleep(ctx, h, time.Duration(call)*time.Millisecond)
		defer func() { ended[call] = w.Elapsed().Round(time.Second) }()
		return b.decideEach(ctx, make([]*change, labels), func(*change) error { return host.Sleep(ctx, h, 2*time.Second/labels) })
	})
	if want := []time.Duration{2 * time.Second, 4 * time.Second, 6 * time.Second}; err != nil || !slices.Equal(ended, want) {
		t.Errorf("the calls ended after %v, not %v: %v", ended, want, err)
	}
}
