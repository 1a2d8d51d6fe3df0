// Package pipeline is a transport for an edge server, which looks labels up for many phones.
//
// It keeps a few connections to each replica, with any number of searches in progress on each. They
// share packets and system calls, which cost both ends more than a proof does. Each search still
// carries its own token, and is admitted, charged and answered by itself, in any order.
package pipeline

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/url"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// mostConnections is how many a busy replica gets. One reads about 10,000 new tokens a second.
const mostConnections = 4

// Options configures a Transport.
type Options struct {
	// Roots are the authorities that certify replicas. Nil means the system's.
	Roots *x509.CertPool
	// Plain asks for replies as the draft's bytes, which are several times as many.
	Plain bool
	// Timeout bounds a search, connecting included. It defaults to 2 s.
	Timeout time.Duration
	// Gather is the longest that a search waits for others to share its packet. It waits at most
	// four round trips, and not at all on a quiet connection. It defaults to 4 ms.
	Gather time.Duration
	// Others carries every request but a search. It defaults to an api.HTTPTransport with the options above.
	Others api.Transport
	// Received, if set, is told the length of each answer to a search, as it was sent.
	Received func(ctx context.Context, bytes int)
}

// Transport is an api.Transport. It is safe for concurrent use.
type Transport struct {
	options Options
	pipes   *rpc.Client
	http    *api.HTTPTransport
	tops    *tops
	ctx     context.Context // of the fetches of tops
	cancel  context.CancelFunc
}

// New returns a transport that has no connections yet.
func New(o Options) *Transport {
	t := &Transport{http: api.NewHTTPTransport(api.HTTPOptions{Roots: o.Roots, Plain: o.Plain, Timeout: o.Timeout}), tops: newTops()}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	o.Timeout, o.Others = cmp.Or(o.Timeout, 2*time.Second), cmp.Or(o.Others, api.Transport(t.http))
	t.options, t.pipes = o, rpc.Reaching(t.reach)
	t.pipes.Gather, t.pipes.MaxAnswer = cmp.Or(o.Gather, 4*time.Millisecond), api.MaxReply
	t.pipes.Received, t.pipes.Connections = o.Received, mostConnections
	return t
}

func (t *Transport) reach(replica string) (string, *tls.Config) {
	u, err := url.Parse(replica)
	if err != nil || u.Scheme != "https" {
		return "", nil
	}
	return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "443")), &tls.Config{
		RootCAs: t.options.Roots, ServerName: u.Hostname(), NextProtos: []string{api.PipelineProtocol},
		MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true,
	}
}

// Close ends the connections, and the searches in progress. The transport cannot be used again.
func (t *Transport) Close() {
	t.cancel()
	t.pipes.Close()
	t.http.Close()
}

// RoundTrip implements api.Transport.
func (t *Transport) RoundTrip(ctx context.Context, replica string, request *api.Request) (*api.Reply, error) {
	search := api.PipedSearch{Body: request.Body, Token: []byte(request.Token), MinSize: uint64(request.MinSize)}
	held := t.tops.at(replica)
	search.Compact, search.Short, search.Tops = !t.options.Plain, !t.options.Plain, held.list
	// A search that is too long would cost the others their connection.
	if request.Op != api.OpSearch || request.Closing || search.Len() > api.MaxPipedRequest {
		return t.options.Others.RoundTrip(ctx, replica, request)
	}
	answer, err := t.pipes.Call(ctx, replica, string(api.OpSearch), search.Append(make([]byte, 0, search.Len())), t.options.Timeout)
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return nil, refusal
	} else if err != nil {
		return nil, cmp.Or(ctx.Err(), error(api.Errorf(api.Unavailable, "%v", err)))
	}
	reply, err := api.ParsePipedReply(answer)
	if err == nil && reply.Short {
		err = t.expand(replica, request.Token, reply, held)
	}
	if err != nil { // not a refusal, since another replica may do better
		return nil, api.Errorf(api.Unavailable, "%s: %v", replica, err)
	}
	return reply, nil
}

// expand restores the draft's bytes, and starts to fetch the tops that have now been named often enough.
func (t *Transport) expand(replica, token string, reply *api.Reply, held *frontier) error {
	body, err := kt.ExpandSearch(reply.Body, held.held, api.MaxReply)
	if err != nil {
		return err
	}
	if wanted := t.tops.use(replica, kt.TopNames(make([]kt.TopName, 0, 64), reply.Body)); wanted != nil {
		go t.fetch(replica, token, wanted)
	}
	reply.Body, reply.Short = body, false
	return nil
}

// fetch reports no failure, since a missing top only makes answers longer.
func (t *Transport) fetch(replica, token string, wanted []kt.TopRequest) {
	for _, q := range wanted {
		reply, err := t.options.Others.RoundTrip(t.ctx, replica, &api.Request{Op: api.OpTop, Body: q.Encode(), Token: token})
		if err != nil {
			continue
		}
		if top, err := kt.ParseTop(reply.Body); err == nil {
			t.tops.keep(top)
		}
	}
}
