package phone

import (
	"cmp"
	"context"
	"errors"
	"strings"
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
	// Refused, if set, is told of each request that fails or that has a part refused for now. The client repeats most of those unseen.
	Refused func(error)

	searches [2]atomic.Uint64
	tries    atomic.Int64
	// failed and awaited name servers: see Blamed.
	failed, awaited atomic.Pointer[string]
}

type meterKey struct{}

// On returns a context whose requests the meter counts.
func (m *Meter) On(ctx context.Context) context.Context { return context.WithValue(ctx, meterKey{}, m) }

// Searches returns how many requests the old log and the new were sent. Each part of a batch counts.
func (m *Meter) Searches() [2]uint64 { return [2]uint64{m.searches[0].Load(), m.searches[1].Load()} }

// Tries returns how many requests have left for a server, whether the phone or its edge repeated them.
func (m *Meter) Tries() uint64 { return uint64(m.tries.Load()) }

// heldBack reports whether an edge has refused a request without sending it. Only such refusals speak of "this edge".
func heldBack(err error) bool {
	refusal, refused := errors.AsType[*api.Error](err)
	return refused && strings.Contains(refusal.Message, "this edge")
}

// Ask sends a request to the named server, and lets the context's meter, if it has one, know how that went.
func Ask(ctx context.Context, server string, send func() (*api.Reply, error)) (*api.Reply, error) {
	m, metered := ctx.Value(meterKey{}).(*Meter)
	if !metered || server == "" {
		return send()
	}
	name := new(server)
	m.awaited.Store(name)
	m.tries.Add(1) // beforehand, since a silent server outlasts the phone's call
	reply, err := send()
	if heldBack(err) {
		m.tries.Add(-1)
	}
	if err == nil {
		m.awaited.CompareAndSwap(name, nil)
	} else if !errors.Is(err, context.Canceled) {
		m.failed.Store(name)
	}
	return reply, err
}

// Blamed returns the server that last failed a request, or else the last that was asked if it has not answered, or else "".
func (m *Meter) Blamed() string { return *cmp.Or(m.failed.Load(), m.awaited.Load(), new(string)) }

// Metered makes a transport feed the meters of its requests.
type Metered struct {
	api.Transport
	Logs map[string]int // by URL
	// Servers names them by URL. It lacks an edge's, since the edge knows which server failed.
	Servers map[string]string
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
	if t.Servers[url] == "" && isUnconnected(ctx) { // it goes round the edge
		m.tries.Add(1)
	}
	own.Received = func(bytes int) {
		if length += bytes; request.Received != nil {
			request.Received(bytes)
		}
	}
	reply, err := Ask(ctx, t.Servers[url], func() (*api.Reply, error) { return t.Transport.RoundTrip(ctx, url, &own) })
	if err == nil && m.LastMile && own.Op == api.OpSearch {
		length = len(api.AppendCompact(nil, reply.Body))
	}
	m.Bytes.Add(uint64(length))
	if m.Refused != nil && ctx.Err() == nil {
		if refusal := refusalOf(own.Op, reply, err); refusal != nil {
			m.Refused(refusal)
		}
	}
	return reply, err
}

// refusalOf returns why a request or a part of it must be repeated, or nil.
func refusalOf(op api.Op, reply *api.Reply, err error) error {
	if err != nil || op != api.OpBatch {
		return err
	}
	parts, _ := reply.BatchRefusals() // the client judges a malformed answer
	for _, refusal := range parts {
		if refusal != nil && refusal.Code.Temporary() {
			return refusal
		}
	}
	return nil
}
