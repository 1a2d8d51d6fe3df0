package phone

import (
	"context"
	"math/bits"
	"sync/atomic"

	"keyferry.example/keyferry/api"
)

// meter is a context that keeps count of its requests.
type meter struct {
	context.Context
	bytes atomic.Uint64
	logs  atomic.Uint32 // a bit for each log that was asked
}

type meterKey struct{}

func (m *meter) Value(key any) any {
	if key == (meterKey{}) {
		return m
	}
	return m.Context.Value(key)
}

// meterOf returns a context's meter, or one that nobody reads.
func meterOf(ctx context.Context) *meter {
	if m, ok := ctx.Value(meterKey{}).(*meter); ok {
		return m
	}
	return new(meter)
}

// Meter returns a context whose requests add the bytes of their replies' bodies to a counter,
// if they go through a Transport or a Metered one.
func Meter(ctx context.Context) (context.Context, *atomic.Uint64) {
	m := &meter{Context: ctx}
	return m, &m.bytes
}

func count(ctx context.Context, length int) { meterOf(ctx).bytes.Add(uint64(length)) }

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

// LogCounter makes another transport feed LogsAsked.
type LogCounter struct {
	api.Transport
	Logs map[string]int // by URL
}

// RoundTrip implements api.Transport.
func (c *LogCounter) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	meterOf(ctx).logs.Or(1 << c.Logs[url])
	return c.Transport.RoundTrip(ctx, url, request)
}

// LogsAsked returns how many logs were sent a request with a context from Meter.
func LogsAsked(ctx context.Context) int { return bits.OnesCount32(meterOf(ctx).logs.Load()) }
