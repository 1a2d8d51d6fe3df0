// Package gateway is the HTTPS server that phones talk to. It checks tokens and sizes, and hands
// a backend what the scheduler admits.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/internal/transport/token"
)

// Backend answers a request by appending to out, and keeps neither.
// The context carries the request's admission.Ticket. The pass is nil for an operation that needs no token.
type Backend func(ctx context.Context, request *api.Request, pass *token.Pass, out []byte) (api.Reply, error)

// Address is where a request was sent. Its bytes are valid only during the call that is given it.
type Address struct {
	// Host is the request's Host header. On a pipeline it is the TLS server name, which has no port, and is empty for an IP address.
	Host []byte
	// Path is what comes before api.PathPrefix, such as "/old". It may be empty.
	Path  []byte
	Piped bool
}

// Mount is what answers at some addresses.
type Mount struct {
	Backend Backend
	// Log names the log in the lines about slow requests. A server of one log may leave it out.
	Log string
	// Meters counts the mount's requests. If it is nil, the gateway's own metrics do.
	Meters *Meters
	// Loading, if set, reports whether the backend has nothing to answer from yet.
	Loading func() bool
}

// Config configures a Gateway. Its functions are consulted afresh for each use.
type Config struct {
	Ops []api.Op
	// Mount returns what answers at an address, or nil if nothing does. It must not block.
	Mount    func(Address) *Mount
	Verifier func() *token.Verifier
	// Certificate is nil for a gateway that speaks cleartext, and so takes no pipeline.
	Certificate func() *tls.Certificate
	// HTTP2 takes that protocol too, for proxies and browsers. It is off for the nodes because a request costs
	// more that way, and on for edges. See journal/edge.md.
	HTTP2 bool
	// Ready, if set, reports whether balancers are being told to send phones here.
	Ready func() bool
	// Leased, if set, reports whether a server that is not ready still answers the lookups that its lease covers.
	Leased func() bool
	// Loading, if set, reports whether the backend has nothing to answer from yet.
	Loading func() bool
	// Origins, if set, returns those whose web pages may call. "*" stands for all.
	Origins func() []string
	// TicketSecret, if set, is shared by the servers that may resume each other's TLS sessions.
	TicketSecret func() [32]byte
	Scheduler    *admission.Scheduler
	// Memory bounds what connections take. The scheduler has the memory for their requests.
	Memory  int64
	Metrics prometheus.Registerer // may be nil
	Logger  *slog.Logger          // for slow requests; may be nil
}

const (
	// connectionCost is the memory of an idle connection: its stack and its TLS buffers. A pipeline takes nearly twice that.
	connectionCost = 32 << 10
	maxHeader      = 8 << 10
	writeBuffer    = 64 << 10
	// transferLimit bounds a handshake, and the reading of a request or writing of a reply.
	transferLimit = 30 * time.Second
	idleLimit     = 5 * time.Minute
	// So many connections a second, and at once, are told that the server is loading.
	earlyRate, earlyBurst = 10, 50
	// mostNetworks is how many callers' networks have their handshakes counted.
	mostNetworks = 1024
)

// AtRoot is the Config.Mount of a server that has one backend, at the empty path.
func AtRoot(backend Backend) func(Address) *Mount {
	root := &Mount{Backend: backend}
	return func(at Address) *Mount {
		if len(at.Path) > 0 {
			return nil
		}
		return root
	}
}

// Gateway serves phones on one listener.
type Gateway struct {
	config      Config
	routes      map[string]*route // by operation
	scheduler   *admission.Scheduler
	connections *connections
	meters      *Meters // of the requests whose mount has none
	server      *fasthttp.Server
	pipes       *rpc.Dispatcher
	signatures  api.Signatures // that replies on pipelines have lately had
	http2       *http.Server
	lender      net.Listener                // of http2
	strangers   *admission.Account          // of the requests that come with no token
	early       *admission.Account          // of the connections that come while the backend is loading
	window      func(*admission.Ticket) int // the scheduler's
	networks    *lru.Cache[netip.Prefix, *admission.Account]
	slowBudgets slowBudgets
	ctx         context.Context // of the backend's calls
	drained     context.Context // ends when the pipes have nothing left to answer
	endPipes    context.CancelFunc
}

type route struct {
	op api.Op
	// In a pool for all operations, every search would come to hold the buffers of a batch.
	exchanges sync.Pool
	// unbuffered has the exchanges of pipelines, which borrow buffers only once their work starts.
	unbuffered sync.Pool
}

// New returns a gateway that is not serving yet.
func New(c Config) *Gateway {
	g := &Gateway{config: c, routes: map[string]*route{}, scheduler: c.Scheduler, slowBudgets: newSlowBudgets()}
	g.connections = newConnections(int(c.Memory / connectionCost))
	g.networks, _ = lru.New[netip.Prefix, *admission.Account](mostNetworks) // which fails only for a size below 1
	g.early = admission.NewAccount(earlyRate, earlyBurst)
	for _, op := range c.Ops {
		g.routes[string(op)] = &route{op: op}
	}
	g.server = &fasthttp.Server{
		Handler: g.handleCrossOrigin, ErrorHandler: g.handleUnreadable, Logger: quiet{},
		Concurrency:    math.MaxInt32, // connections has the limit
		ReadBufferSize: maxHeader, WriteBufferSize: writeBuffer,
		ReadTimeout: transferLimit, WriteTimeout: transferLimit, IdleTimeout: idleLimit,
		// A body is read only once its request is admitted, and an idle connection holds no buffer.
		StreamRequestBody: true, ReduceMemoryUsage: true, DisablePreParseMultipartForm: true,
		NoDefaultServerHeader: true, NoDefaultDate: true, SecureErrorLogMessage: true, CloseOnShutdown: true,
	}
	g.acceptPipes()
	g.http2, g.lender = g.acceptHTTP2()
	g.meters = NewMeters(c.Ops, c.Metrics)
	g.registerGauges()
	return g
}

// Serve answers requests until Drain is called. Requests in progress are abandoned if ctx ends.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	g.ctx = ctx
	context.AfterFunc(ctx, func() { listener.Close() })
	protocols := []string{"http/1.1", api.TimedPipelineProtocol, api.NamedPipelineProtocol, api.PipelineProtocol}
	if g.config.HTTP2 {
		protocols = append([]string{http2Protocol}, protocols...)
		context.AfterFunc(ctx, func() { g.http2.Close() })
		go func() { _ = g.http2.Serve(g.lender) }() // which fails only by being stopped
	}
	if g.config.Certificate == nil {
		return g.server.Serve(limitListener{listener, g, nil})
	}
	return g.server.Serve(limitListener{listener, g, shareTickets(&tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  protocols,
		DynamicRecordSizingDisabled: true, // each connection sets its own size
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return g.config.Certificate(), nil },
	}, g.config.TicketSecret)})
}

// dismisses reports whether a refusal should also end its connection. A balancer that only forwards
// connections would otherwise keep the caller on a server that it has itself given up.
func (g *Gateway) dismisses(refusal *api.Error) bool {
	return (refusal.Code == api.Unavailable || refusal.Code == api.Behind) && g.config.Ready != nil && !g.config.Ready()
}

// dismissesPipe is dismisses for a pipeline, which holds many phones' lookups. While a lease covers those, a refusal concerns only its own label.
func (g *Gateway) dismissesPipe(refusal *api.Error) bool {
	return g.dismisses(refusal) && (g.config.Leased == nil || !g.config.Leased())
}

// turnsAway reports whether to close a new connection before its handshake. Each that a loading server refuses
// is dismissed, and comes straight back. To tell them all why would take the processors that it loads with.
func (g *Gateway) turnsAway() bool {
	return g.config.Loading != nil && g.config.Loading() && g.early.Spend(time.Since(g.connections.opened), 1) > 0
}

// Drain closes the listener, then each connection once its request is answered.
// It returns when none is left, or ctx ends.
func (g *Gateway) Drain(ctx context.Context) error {
	go func() {
		g.pipes.Drain(ctx)
		g.endPipes()
	}()
	go func() { _ = g.http2.Shutdown(ctx) }() // the wait below covers its connections too
	if err := g.server.ShutdownWithContext(ctx); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

// quiet drops fasthttp's messages about connections: any stranger can cause them.
type quiet struct{}

func (quiet) Printf(string, ...any) {}
