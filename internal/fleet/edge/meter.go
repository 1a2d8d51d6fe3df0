package edge

import (
	"context"
	"sync/atomic"

	"keyferry.example/keyferry/api"
)

type meterKey struct{}

// Meter returns a context whose requests add the bytes of their replies' bodies to a counter,
// if they go through a Transport or a Metered one.
func Meter(ctx context.Context) (context.Context, *atomic.Uint64) {
	bytes := new(atomic.Uint64)
	return context.WithValue(ctx, meterKey{}, bytes), bytes
}

func count(ctx context.Context, length int) {
	if bytes, ok := ctx.Value(meterKey{}).(*atomic.Uint64); ok {
		bytes.Add(uint64(length))
	}
}

// Metered makes another transport feed Meter's counter. It sees a compact body only once expanded.
type Metered struct{ api.Transport }

// RoundTrip implements api.Transport.
func (m Metered) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	reply, err := m.Transport.RoundTrip(ctx, url, request)
	if err == nil {
		count(ctx, len(reply.Body))
	}
	return reply, err
}
