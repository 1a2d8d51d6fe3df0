package mover

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestOnlyLargeValuesHoldTheFence(t *testing.T) {
	state := &protocol.Move{Census: epoch.Census{Labels: 40e6, Live: 40e6}}
	for size, holds := range map[int]bool{0: false, 150: false, 4 << 10: false, 5 << 10: true, 64 << 10: true} {
		var w weigher
		w.sample([]protocol.Item{{Value: make([]byte, size)}})
		if limit := w.limit(state, time.Second); (limit < epoch.EndRank) != holds {
			t.Errorf("values of %d bytes let the fence reach %d of %d", size, limit, epoch.EndRank)
		}
	}
}
