// Package pipeline is a transport for an edge server, which looks labels up for many phones.
//
// It keeps a few connections to each replica, with any number of requests in progress on each. They
// share packets and system calls, which cost both ends more than a proof does. Each request still
// carries its own token, and is admitted, charged and answered by itself, in any order.
//
// Each Transport gives servers a random name for itself, by which they are fair to the edges that share one token.
// A busy server grants each name a window, and the Transport holds or refuses the searches that exceed it.
package pipeline

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

const (
	// mostConnections is how many a busy replica gets. One reads about 10,000 new tokens a second.
	mostConnections = 4
	// lifetime is how soon a server that is added behind a balancer gets its share.
	lifetime = 50 * time.Second
	// slowTimeout bounds an update, or monitoring.
	slowTimeout = 20 * time.Second
	method      = string(api.OpSearch)
)

// Options configures a Transport.
type Options struct {
	// Roots are the authorities that certify replicas. Nil means the system's.
	Roots *x509.CertPool
	// Plain asks for replies as the draft's bytes, and saves the client 11 to 36 µs a search in expanding them. It is
	// off because they are up to four times as many. Turn it on to look at the draft's bytes. See journal/short-form.md.
	Plain bool
	// Timeout bounds a search, connecting included. It defaults to 2 s.
	Timeout time.Duration
	// Gather is the longest that a search waits for others to share its packet. It waits a third of that at most
	// unless the replica is busy, and not at all on a quiet connection. It defaults to 12 ms.
	// An update or monitoring may wait three times as long.
	Gather time.Duration
	// Memory is about the most bytes of upper hashes to keep, which answers then leave out. Only a busy transport
	// comes to need it. It defaults to 1 GiB. With 4 GiB, a large log's answers are a quarter shorter still.
	Memory int64
	// Others carries the requests that are anonymous, are over 8 KiB, fetch a top or go to the registrar.
	// It defaults to an api.HTTPTransport with the options above.
	Others api.Transport
	// Received, if set, is told the length of each answer on a pipeline, as it was sent.
	Received func(ctx context.Context, bytes int)
}

// Transport is an api.Transport. It is safe for concurrent use.
type Transport struct {
	options    Options
	name       string // outlasts its connections
	pipes      atomic.Pointer[rpc.Client]
	http       *api.HTTPTransport
	windows    sync.Map // of *window, by server
	tops       *tops
	landmarks  landmarks
	signatures api.Signatures
	ctx        context.Context // of the fetches of tops
	cancel     context.CancelFunc
}

// New returns a transport that has no connections yet.
func New(o Options) *Transport {
	t := &Transport{name: rand.Text(), http: api.NewHTTPTransport(api.HTTPOptions{Roots: o.Roots, Plain: o.Plain, Timeout: o.Timeout})}
	t.tops = newTops(cmp.Or(o.Memory, 1<<30))
	t.landmarks.most = landmarksWithin(t.tops.memory)
	t.tops.reserved = int64(t.landmarks.most) * landmarkBytes
	t.ctx, t.cancel = context.WithCancel(context.WithValue(context.Background(), fetchKey{}, true))
	o.Timeout, o.Others = cmp.Or(o.Timeout, 2*time.Second), cmp.Or(o.Others, api.Transport(t.http))
	t.options = o
	t.pipes.Store(t.newPipes())
	return t
}

func (t *Transport) newPipes() *rpc.Client {
	pipes := rpc.Reaching(t.reach)
	pipes.Gather, pipes.MaxAnswer = cmp.Or(t.options.Gather, 12*time.Millisecond), api.MaxReply
	pipes.Connections, pipes.Lifetime = mostConnections, lifetime
	pipes.Hello, pipes.Leads = t.hello, api.TimedPipelineProtocol
	pipes.Decoder = func() func([]byte) []byte { return new(api.Repeats).Restore }
	return pipes
}

// hello implements rpc.Client.Hello.
func (t *Transport) hello(protocol string) string {
	if protocol == api.TimedPipelineProtocol || protocol == api.NamedPipelineProtocol {
		return t.name
	}
	return method
}

// Forget implements api.Forgetter. It ends the requests in progress, which a client repeats.
func (t *Transport) Forget() {
	go t.pipes.Swap(t.newPipes()).Close() // a farewell can block on a dead connection
	api.Forget(t.options.Others)
	if t.ctx.Err() != nil { // it stays closed
		t.Close()
	}
}

func (t *Transport) reach(replica string) (string, *tls.Config) {
	u, err := url.Parse(replica)
	if err != nil || u.Scheme != "https" {
		return "", nil
	}
	return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "443")), &tls.Config{
		RootCAs: t.options.Roots, ServerName: u.Hostname(), NextProtos: []string{api.TimedPipelineProtocol, api.NamedPipelineProtocol, api.PipelineProtocol},
		MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true,
	}
}

// Close ends the connections, and the requests in progress. The transport cannot be used again.
func (t *Transport) Close() {
	t.cancel()
	t.pipes.Load().Close()
	t.http.Close()
}

// RoundTrip implements api.Transport.
func (t *Transport) RoundTrip(ctx context.Context, replica string, request *api.Request) (*api.Reply, error) {
	server, path := splitURL(replica)
	q := api.PipedRequest{
		Path: []byte(path), Op: request.Op, Body: request.Body, Token: []byte(request.Token), Nonce: request.Nonce, MinSize: uint64(request.MinSize),
		Closing: request.Closing, ThenSearch: request.ThenSearch, Crossing: request.Crossing,
		Compact: !t.options.Plain, Short: !t.options.Plain, WantsOutcome: request.WantsOutcome,
	}
	held := noFrontier
	switch {
	case q.Op == api.OpSearch:
		held = t.tops.at(replica)
		q.Tops = held.list
	case q.Op == api.OpBatch && !request.Short:
		held = t.landmarks.offer()
		q.Tops = held.list
	}
	var signatures api.HeldSignatures
	sparing := !t.options.Plain && q.Op != api.OpBatch // a batch's answer has each signature once
	if sparing {
		signatures = t.signatures.Held()
		q.Signatures = signatures.Names
	}
	const framing = 64
	encoded := q.Append(make([]byte, 0, framing+len(q.Body)+len(q.Token)+len(q.Tops)+len(q.Signatures)+len(path)))
	// A request that is too long would cost the others their connection, and a top or a seal's source would hold them up.
	if api.TermsSize+len(encoded) > api.MaxPipedRequest || request.Anonymous || q.Op == api.OpTop || q.Op == api.OpSealSource || !slices.Contains(api.ServerOps, q.Op) {
		return t.options.Others.RoundTrip(ctx, replica, request)
	}
	manner := rpc.Manner{Limit: t.options.Timeout, Slow: q.Slow(), Afresh: request.Reconnect, Progress: request.Progress}
	if manner.Slow {
		manner.Limit = slowTimeout
	}
	answer, sent, err := t.call(ctx, server, request, encoded, manner, q.Op == api.OpSearch && !manner.Slow)
	switch refusal, refused := errors.AsType[*api.Error](err); {
	case refused && mayPassAlone(q.Op, refusal):
		return t.options.Others.RoundTrip(ctx, replica, request)
	case refused:
		return nil, refusal
	case err != nil:
		return nil, cmp.Or(ctx.Err(), err) // as over HTTP, the network's failure is no refusal
	}
	if t.options.Received != nil {
		t.options.Received(ctx, sent)
	}
	if request.Received != nil {
		request.Received(sent)
	}
	reply, err := api.ParsePipedReply(answer, signatures)
	if err == nil && sparing {
		t.signatures.Learn(reply)
	}
	if err == nil && reply.Short {
		err = t.expand(replica, request, reply, held)
	}
	if err != nil { // not a refusal, since another replica may do better
		return nil, api.Errorf(api.Unavailable, "%s: %v", replica, err)
	}
	return reply, nil
}

// call sends a request, within the server's window if it is a search, and returns the reply in its answer. That may have been sent shorter.
func (t *Transport) call(ctx context.Context, server string, request *api.Request, encoded []byte, m rpc.Manner, search bool) (reply []byte, sent int, err error) {
	var p place
	terms := api.Request{Attempt: request.Attempt, Direct: request.Direct}
	if search {
		within := cmp.Or(request.Within, m.Limit)
		if p, err = t.windowOf(server).enter(ctx, request.Token, min(longestHold, m.Limit/2, within)); err != nil {
			return nil, 0, err
		}
		m.Limit, terms.Within = m.Limit-p.held, max(within-p.held, time.Millisecond)
	}
	m.Lead = api.AppendTerms(encoded[len(encoded):], &terms) // which has room to spare
	answer, err := t.pipes.Load().CallAs(ctx, server, method, encoded, m)
	omitted, granted := api.CutNotes(answer)
	grant, reply := api.CutGrant(granted)
	if search {
		p.leave(err == nil, grant)
	}
	return reply, len(answer) - omitted, err
}

// splitURL cuts a log's URL before its path. Logs whose URLs differ only in the path share their connections.
func splitURL(address string) (server, path string) {
	_, rest, _ := strings.Cut(address, "://")
	if slash := strings.IndexByte(rest, '/'); slash >= 0 {
		path = rest[slash:]
	}
	return strings.TrimSuffix(address, path), strings.TrimRight(path, "/")
}

// mayPassAlone reports whether HTTP might not meet a refusal. A server of several logs may need HTTP's
// Host header to choose one, and on pipelines any stranger can use up the share of the requests that have no token.
func mayPassAlone(op api.Op, refusal *api.Error) bool {
	return *refusal == *api.ErrMalformedPiped || op.Public() && refusal.Code == api.Overloaded
}

// expand restores the draft's bytes, or for a Short request only what the held tops had. It starts to fetch the tops that have now been named often enough.
func (t *Transport) expand(replica string, request *api.Request, reply *api.Reply, held *frontier) error {
	if request.Op == api.OpBatch && request.Short { // it was offered no landmark
		return nil
	}
	reply.Short = false
	if request.Op == api.OpBatch {
		named, err := reply.ExpandBatchIn(request.Room, held.held)
		for _, wanted := range t.landmarks.use(named) {
			q := kt.TopRequest{Name: wanted.name, TopShape: landmarkShape}
			go func() { t.landmarks.keep(wanted, t.fetch(replica, request.Token, q, true)) }()
		}
		return err
	}
	if request.Op != api.OpSearch {
		return reply.Decode(request.Op, api.ShortEncoding, reply.Body)
	}
	var err error
	short := reply.Body
	if request.Short {
		err = reply.RestoreTops(request.Room, held.held)
	} else {
		err = reply.ExpandSearch(held.held)
	}
	if err != nil {
		return err
	}
	for _, wanted := range t.tops.use(replica, kt.TopNames(make([]kt.TopName, 0, 64), short)) {
		go func() { t.tops.keep(wanted, t.fetch(wanted.from, request.Token, wanted.request(), false)) }()
	}
	return nil
}

type fetchKey struct{}

// FetchesTop reports whether the context that Options.Others is given is that of the transport's own request for a top.
func FetchesTop(ctx context.Context) bool { return ctx.Value(fetchKey{}) != nil }

// fetch reports no failure, since a missing top only makes answers longer.
func (t *Transport) fetch(replica, token string, q kt.TopRequest, landmark bool) *api.Reply {
	reply, _ := t.options.Others.RoundTrip(t.ctx, replica, &api.Request{Op: api.OpTop, Body: q.Encode(), Token: token, Closing: landmark})
	return reply
}
