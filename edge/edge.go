// Package edge is the server that stands between phones and a cluster, as a library. `keyferry edge` runs it as a program.
//
// An edge ends phones' connections, checks their tokens, and relays each request on a pipeline to a server that holds
// the label. It learns those servers from the cluster, goes round the slow ones, and proves a sealed log's seal by
// itself. It holds no key that can sign or prove, and phones still verify every answer. It does see their tokens, labels
// and values, so it is trusted with those as a lookup server is.
package edge

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/relay"
	"keyferry.example/keyferry/internal/transport/gateway"
	"keyferry.example/keyferry/internal/transport/token"
)

// DefaultMemory is the default for Options.Memory, and LeastMemory the least.
const DefaultMemory, LeastMemory = 2 << 30, 128 << 20

// Options configures an Edge. Servers and Token must be set.
type Options struct {
	// Servers are the URLs of some of the cluster's lookup servers or replicas. One that answers is enough.
	Servers []string
	// Authorities, as PEM, certify those servers if the system's authorities do not. The edge follows their rotation.
	Authorities []byte
	// Token returns a token with the scope "edge", and a rate that covers all of the edge's phones.
	// It is called about once a second for each log, and should give the same token until that is near its end.
	Token func(context.Context) (string, error)
	// Region is the edge's, if the cluster has regions. It asks another region's servers only when those of its own fail.
	Region string
	// Memory is about the most bytes that the edge holds. Half is for the hashes that servers' answers then leave out.
	Memory int64
	// Data, if set, is a folder in which the edge keeps the servers and authorities that it has learned, and an identity
	// provider's keys. It can then restart after those above have all been replaced, or while the provider is down.
	Data    string
	Logger  *slog.Logger          // defaults to slog.Default()
	Metrics prometheus.Registerer // may be nil
	// Intercept, if set, is given each of the edge's calls to a server, and makes it through next. Use it to trace or count them.
	Intercept func(ctx context.Context, url string, request *api.Request, next api.Transport) (*api.Reply, error)
}

// Edge is safe for concurrent use. It is an api.Transport for clients in the same process, and a [Server] puts it on the network.
type Edge struct {
	options  Options
	relay    *relay.Relay
	tokens   *token.Source
	upstream *upstream
	given    atomic.Pointer[learned] // at the start, or since by SetServers
	learned  atomic.Pointer[learned]
	gateway  atomic.Pointer[gateway.Gateway] // of its Server, if it has one
	shed     atomic.Uint64                   // by RoundTrip
	ctx      context.Context
	cancel   context.CancelFunc
}

// New returns an edge that has begun to look for its cluster. It refuses requests as unavailable until it has found that.
func New(o Options) (*Edge, error) {
	o.Memory, o.Logger = cmp.Or(o.Memory, DefaultMemory), cmp.Or(o.Logger, slog.Default())
	switch {
	case !areServers(o.Servers):
		return nil, errServers
	case o.Token == nil:
		return nil, errors.New("an edge needs a token")
	case o.Memory < LeastMemory:
		return nil, errors.New("an edge needs at least 128MiB of memory")
	}
	e := &Edge{options: o}
	e.tokens = token.NewSource(token.SourceOptions{
		Logger: o.Logger, Metrics: o.Metrics, Memory: o.Memory / 16,
		Load: func() ([]byte, error) { return e.load(token.ProviderKeysFile) },
		Save: func(content []byte) error { return e.save(token.ProviderKeysFile, content) },
	})
	known := e.recall()
	e.given.Store(new(e.initial()))
	e.learned.Store(&known)
	e.upstream = &upstream{memory: o.Memory / 2, intercept: o.Intercept, token: func() string { return e.relay.OwnToken() }}
	if err := e.upstream.trust(known.Authorities); err != nil {
		return nil, err
	}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	_ = e.tokens.Follow(e.ctx, token.Policy{}) // a policy with no keys is valid, and accepts no token
	e.relay = relay.New(relay.Options{
		Host: host.OS{}, Send: e.upstream.send, Full: e.upstream.full, LeastHedge: leastHedge, Seeds: e.seeds, Token: o.Token, Adopt: e.adopt,
		Shed: e.countShed, Region: o.Region, Order: uint16(rand.Uint32()), Logger: o.Logger, Metrics: o.Metrics,
	})
	go e.relay.Run(e.ctx)
	return e, nil
}

var errServers = errors.New("an edge needs at least one server, and an https URL for each")

func areServers(urls []string) bool {
	return len(urls) > 0 && !slices.ContainsFunc(urls, func(url string) bool { return !strings.HasPrefix(url, "https://") })
}

// SetServers gives a running edge later values of Options.Servers and Options.Authorities. It needs them only if every
// server that it knows has gone, or a server's key was stolen. Other authorities than were last given have the effect of a
// restart: the edge drops the earlier ones, and learns the cluster afresh from these servers alone.
func (e *Edge) SetServers(servers []string, authorities []byte) error {
	if !areServers(servers) {
		return errServers
	}
	next := new(startingFrom(servers, authorities))
	if next.Authorities == e.given.Load().Authorities {
		e.given.Store(next)
		return nil
	}
	return e.relay.Relearn(func() error {
		if err := e.upstream.trust(next.Authorities); err != nil {
			return err
		}
		e.given.Store(next)
		e.learned.Store(next) // the system's authorities may vouch for a server that a thief has named
		return nil
	})
}

// seeds implements relay.Options.Seeds.
func (e *Edge) seeds() []string { return union(e.given.Load().Servers, e.learned.Load().Servers) }

// adopt implements relay.Options.Adopt.
func (e *Edge) adopt(c *relay.Cluster) error {
	if err := errors.Join(e.tokens.Follow(e.ctx, c.Tokens), e.upstream.trust(c.Authorities)); err != nil {
		return err
	}
	if err := e.remember(c); err != nil {
		e.options.Logger.Warn("cannot save the cluster's servers, so a restart will need one of those that the edge was given", "error", err)
	}
	return nil
}

// Close ends the edge's connections to servers, and the requests in progress.
func (e *Edge) Close() {
	e.cancel()
	e.upstream.close()
}

// Ready reports whether the edge knows the cluster's logs, and has lately reached some server.
func (e *Edge) Ready() bool { return e.ctx.Err() == nil && e.relay.Ready() }

// WaitReady returns once the edge is ready, or else the context's error.
func (e *Edge) WaitReady(ctx context.Context) error {
	for !e.Ready() {
		if err := cmp.Or(host.Sleep(ctx, host.OS{}, 10*time.Millisecond), e.ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// RoundTrip implements api.Transport. The last element of the URL's path names the log, or is "registrar".
// The request's token is checked and charged as a [Server] would, but it is for the caller to bound the requests in progress.
func (e *Edge) RoundTrip(ctx context.Context, url string, request *api.Request) (_ *api.Reply, err error) {
	var pass *token.Pass
	switch {
	case !slices.Contains(ops, request.Op):
		return nil, api.UnknownPath.Refusal("")
	case e.relay.Cluster().Revision == 0:
		return nil, relay.ErrNoRoutes
	case !request.Op.Public():
		now := time.Now()
		if pass, err = e.tokens.Verifier().Verify([]byte(request.Token), now); err != nil {
			return nil, err
		}
		if err := pass.Charge(request, now); err != nil {
			return nil, err
		}
	}
	reply, err := e.relay.Answer(ctx, url[strings.LastIndexByte(url, '/')+1:], request, pass)
	if err != nil && gateway.IsShed(request.Op, api.AsError(err).Code) {
		e.shed.Add(1)
	}
	return reply, err
}

// countShed implements relay.Options.Shed. A Server refuses some requests before the relay sees them.
func (e *Edge) countShed() uint64 {
	if g := e.gateway.Load(); g != nil {
		return e.shed.Load() + g.Shed()
	}
	return e.shed.Load()
}

// ops are what phones may ask of an edge.
var ops = slices.Concat(api.Ops, api.RegistrarOps)
