package edge

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/relay"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/pipeline"
)

// handOver is how long connections that trust earlier authorities are kept for the calls that they carry.
const handOver = 30 * time.Second

// leastHedge outlasts a busy server's usual pauses. An edge among many has about one lookup at each server, and so hears nothing else meanwhile.
const leastHedge = 50 * time.Millisecond

type interceptor = func(ctx context.Context, url string, request *api.Request, next api.Transport) (*api.Reply, error)

// upstream is an edge's connections to servers.
type upstream struct {
	memory    int64
	intercept interceptor // may be nil
	token     func() string

	current atomic.Pointer[connections]
	mu      sync.Mutex
	closed  bool
}

// connections are those that trust one set of authorities.
type connections struct {
	authorities string
	named       *pipeline.Transport
	// anonymous never carries a token, and shares no connection and no TLS session with a transport that does.
	anonymous *pipeline.Transport
	http      *api.HTTPTransport
}

// trust replaces the connections unless they trust exactly these authorities, beside the system's.
func (u *upstream) trust(authorities string) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	before := u.current.Load()
	if u.closed || before != nil && before.authorities == authorities {
		return nil
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		return err
	}
	if authorities != "" && !roots.AppendCertsFromPEM([]byte(authorities)) {
		return errors.New("the edge's authorities hold no certificate in PEM")
	}
	c := &connections{authorities: authorities, http: api.NewHTTPTransport(api.HTTPOptions{Roots: roots})}
	c.named = pipeline.New(pipeline.Options{Roots: roots, Timeout: relay.SearchLimit, Memory: u.memory, Others: unpiped{u, c.http}})
	c.anonymous = pipeline.New(pipeline.Options{Roots: roots, Others: noFallback{}})
	if u.current.Store(c); before != nil {
		time.AfterFunc(handOver, before.close)
	}
	return nil
}

func (u *upstream) close() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.closed = true
	u.current.Load().close()
}

func (c *connections) close() {
	c.named.Close()
	c.anonymous.Close()
	c.http.Close()
}

// send implements relay.Options.Send.
func (u *upstream) send(ctx context.Context, url string, request *api.Request, limit time.Duration) (*api.Reply, error) {
	if request.Op != api.OpSearch || request.Closing { // the pipeline times a search itself, which is cheaper
		return whileArriving(ctx, request, limit, func(ctx context.Context, request *api.Request) (*api.Reply, error) { return u.route(ctx, url, request) })
	}
	return u.route(ctx, url, request)
}

// full implements relay.Options.Full.
func (u *upstream) full(url string) bool { return u.current.Load().named.Full(url) }

// whileArriving makes a call within a limit that starts again as a long answer arrives.
func whileArriving(ctx context.Context, request *api.Request, limit time.Duration, call func(context.Context, *api.Request) (*api.Reply, error)) (*api.Reply, error) {
	limited, cancel := context.WithCancel(ctx)
	defer cancel()
	own, stalled := *request, time.AfterFunc(limit, cancel)
	defer stalled.Stop()
	own.Progress = func() {
		if stalled.Reset(limit); request.Progress != nil {
			request.Progress()
		}
	}
	reply, err := call(limited, &own)
	if err != nil && limited.Err() != nil {
		return nil, cmp.Or(ctx.Err(), context.DeadlineExceeded)
	}
	return reply, err
}

// route keeps an anonymous request apart from every token.
func (u *upstream) route(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	c := u.current.Load()
	if !request.Anonymous {
		return u.call(ctx, url, request, c.named)
	}
	// Among all phones' anonymous requests on one connection, it is hidden as well as on a connection of its own.
	mixed := *request
	mixed.Anonymous = false
	return u.call(ctx, url, &mixed, c.anonymous)
}

func (u *upstream) call(ctx context.Context, url string, request *api.Request, next api.Transport) (*api.Reply, error) {
	if u.intercept == nil {
		return next.RoundTrip(ctx, url, request)
	}
	return u.intercept(ctx, url, request, next)
}

// noFallback takes the requests with no token that a server has refused for load. A pipeline would repeat
// them over HTTP, and a crowd's new connections would then keep the server full.
type noFallback struct{}

func (noFallback) RoundTrip(context.Context, string, *api.Request) (*api.Reply, error) {
	return nil, &api.Error{Code: api.Overloaded, Message: "the server has no capacity for requests with no token", RetryAfter: 500 * time.Millisecond}
}

// unpiped carries what a pipeline does not.
type unpiped struct {
	*upstream
	http *api.HTTPTransport
}

// RoundTrip fetches a top under the edge's token, since all phones share that.
func (u unpiped) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	own := *request
	own.Body = bytes.Clone(request.Body) // net/http may read a body after its call has been given up
	if own.Op == api.OpUpdate {
		return whileAnswering(ctx, url, &own, u.http, u.current.Load().anonymous)
	}
	if !pipeline.FetchesTop(ctx) {
		return u.http.RoundTrip(ctx, url, &own)
	}
	own.Token = u.token()
	return u.call(ctx, url, &own, u.http)
}

// probePause is about how long an update usually takes.
const probePause = 2 * time.Second

// whileAnswering makes a call that may rightly be silent for long, and gives it up once the server is silent to
// a request for a head on another transport. A pipeline has heartbeats for that, and HTTP has none.
// A server that refuses the connection may be finishing its requests.
func whileAnswering(ctx context.Context, url string, request *api.Request, carrier, prober api.Transport) (*api.Reply, error) {
	watched, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for host.Sleep(watched, host.OS{}, probePause) == nil {
			if _, err := prober.RoundTrip(watched, url, &api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()}); rpc.WasSilence(err) {
				cancel(err)
			}
		}
	}()
	reply, err := carrier.RoundTrip(watched, url, request)
	if err != nil {
		return nil, cmp.Or(context.Cause(watched), err)
	}
	return reply, nil
}
