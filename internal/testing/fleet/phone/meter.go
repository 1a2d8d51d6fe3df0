package phone

import (
	"context"
	"sync/atomic"

	"keyferry.example/keyferry/api"
)

// Meter counts what is asked with its context, through a [Metered] transport.
type Meter struct {
	// LastMile counts a lone search with all of its hashes, in the compact encoding. An edge's pipeline leaves out the hashes that
	// it holds, but the edge must pass them all on to a phone.
	LastMile bool
	// Bytes is the replies' bodies, as they were sent.
	Bytes atomic.Uint64

	searches [2]atomic.Uint64
}

type meterKey struct{}

// On returns a context whose requests the meter counts.
func (m *Meter) On(ctx context.Context) context.Context { return context.WithValue(ctx, meterKey{}, m) }

// Searches returns how many requests the old log and the new were sent. Each part of a batch counts.
func (m *Meter) Searches() [2]uint64 { return [2]uint64{m.searches[0].Load(), m.searches[1].Load()} }

// Metered makes a transport feed the meters of its requests.
type Metered struct {
	api.Transport
	Logs map[string]int // by URL
}

// RoundTrip implements api.Transport.
func (t Metered) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	m, metered := ctx.Value(meterKey{}).(*Meter)
	if !metered {
		return t.Transport.RoundTrip(ctx, url, request)
	}
	own, parts, length := *request, 1, 0
	if own.Op == api.OpBatch {
		batch, _ := api.ParseBatch(own.Body) // the client has just encoded it
		parts = len(batch)
	}
	m.searches[min(t.Logs[url], 1)].Add(uint64(parts))
	own.Received = func(bytes int) {
		if length += bytes; request.Received != nil {
			request.Received(bytes)
		}
	}
	reply, err := t.Transport.RoundTrip(ctx, url, &own)
	if err == nil && m.LastMile && own.Op == api.OpSearch {
		length = len(api.AppendCompact(nil, reply.Body))
	}
	m.Bytes.Add(uint64(length))
	return reply, err
}
