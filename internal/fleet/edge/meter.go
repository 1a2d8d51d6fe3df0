package edge

import (
	"context"
	"sync/atomic"

	"keyferry.example/keyferry/api"
)

type meterKey struct{}

// Meter returns a context whose requests add the bytes of their replies' bodies to a counter,
// if they go through a Metered transport. The compact encoding is counted after its expansion.
func Meter(ctx context.Context) (context.Context, *atomic.Uint64) {
	bytes := new(atomic.Uint64)
	return context.WithValue(ctx, meterKey{}, bytes), bytes
}

// Metered is a transport that feeds the counters of Meter.
type Metered struct{ api.Transport }

// RoundTrip implements api.Transport.
func (m Metered) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	reply, err := m.Transport.RoundTrip(ctx, url, request)
	if bytes, ok := ctx.Value(meterKey{}).(*atomic.Uint64); ok && err == nil {
		bytes.Add(uint64(len(reply.Body)))
	}
	return reply, err
}
