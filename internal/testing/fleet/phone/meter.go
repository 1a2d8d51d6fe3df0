package phone

import (
	"context"
	"sync/atomic"

	"keyferry.example/keyferry/api"
)

// meter is a context that keeps count of its requests.
type meter struct {
	context.Context
	bytes    atomic.Uint64
	searches [2]atomic.Uint64 // sent to the old log and to the new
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

// LogCounter makes another transport feed Searches.
type LogCounter struct {
	api.Transport
	Logs map[string]int // by URL
}

// RoundTrip implements api.Transport.
func (c *LogCounter) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	searches := 1
	if request.Op == api.OpBatch {
		batch, _ := api.ParseBatch(request.Body) // the client has just encoded it
		searches = len(batch)
	}
	meterOf(ctx).searches[min(c.Logs[url], 1)].Add(uint64(searches))
	return c.Transport.RoundTrip(ctx, url, request)
}

// Searches returns how many requests the old log and the new were sent with a context from Meter.
// Each part of a batch counts.
func Searches(ctx context.Context) [2]uint64 {
	m := meterOf(ctx)
	return [2]uint64{m.searches[0].Load(), m.searches[1].Load()}
}
