package gateway

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"keyferry.example/keyferry/api"
)

// fasthttp speaks no HTTP/2, so such a connection is lent to net/http. Each of its streams is then made to
// look like a request of HTTP/1.1, and goes through the same checks.

const (
	http2Protocol = "h2"
	// mostStreams is enough for a proxy that carries hundreds of updates, each of which waits for a head, on one connection.
	mostStreams = 1000
	// mostRefusals is how many streams beyond the limit may be told that there is no room. Any more are reset.
	mostRefusals = 256
	// streamWindow is the least that net/http allows. A connection's window fits several, so one that waits for a core holds up no other.
	streamWindow = 64 << 10
	// decodedHeaders is the limit that net/http announces. Nothing that a trimmer passes on makes it end a connection.
	decodedHeaders = 64 << 10
)

var errStreams = &api.Error{Code: api.Overloaded, Message: "this server has no room for more requests in progress", RetryAfter: 100 * time.Millisecond}

// lender is the net.Listener through which net/http gets connections.
type lender struct {
	conns chan net.Conn
	open  context.Context
	close context.CancelFunc
}

func (l *lender) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *lender) Close() error   { l.close(); return nil }
func (l *lender) Addr() net.Addr { return new(net.TCPAddr) }

// lent is a connection as net/http sees it. It hides that TLS is in use, since the handshake is over.
type lent struct {
	net.Conn
	trimmed  *trimmer
	giveBack context.CancelFunc
}

func (c lent) Read(p []byte) (int, error) { return c.trimmed.Read(p) }
func (c lent) Close() error               { c.giveBack(); return nil }

type connectionKey struct{}

// acceptHTTP2 returns the server for connections that choose HTTP/2, and the listener that it must serve.
func (g *Gateway) acceptHTTP2() (*http.Server, net.Listener) {
	l := &lender{conns: make(chan net.Conn)}
	l.open, l.close = context.WithCancel(context.Background())
	g.server.NextProto(http2Protocol, func(conn net.Conn) error {
		g.connections.widen(conn.(*connection))
		loan, giveBack := context.WithCancel(g.ctx)
		defer giveBack()
		select {
		case l.conns <- lent{conn, newTrimmer(conn), giveBack}:
			<-loan.Done()
		case <-l.open.Done():
		}
		return nil
	})
	server := &http.Server{
		Handler: http.HandlerFunc(g.serveStream), Protocols: new(http.Protocols), ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
		ReadTimeout: transferLimit, WriteTimeout: 2 * transferLimit, IdleTimeout: idleLimit, MaxHeaderBytes: decodedHeaders,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: mostStreams, MaxReadFrameSize: longestFrame, WriteByteTimeout: transferLimit,
			MaxReceiveBufferPerStream: streamWindow, MaxReceiveBufferPerConnection: 4 * streamWindow,
		},
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, c.(lent).Conn)
		},
	}
	server.Protocols.SetUnencryptedHTTP2(true)
	return server, l
}

var streams = sync.Pool{New: func() any { return new(fasthttp.RequestCtx) }}

func (g *Gateway) serveStream(w http.ResponseWriter, r *http.Request) {
	conn, c := r.Context().Value(connectionKey{}).(*connection), streams.Get().(*fasthttp.RequestCtx)
	defer func() {
		c.ResetUserValues() // closes the exchange
		c.Request.Reset()
		c.Response.Reset()
		streams.Put(c)
	}()
	c.Init2(&stream{conn, r.Context()}, quiet{}, true)
	room := g.connections.addStream()
	defer g.connections.streams.Add(-1)
	switch {
	case !room:
		if g.connections.taken() > g.connections.limit+mostRefusals {
			panic(http.ErrAbortHandler) // which resets the stream, and needs no window
		}
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(stalledWrite)) // which HTTP/2 supports
		g.refuse(c, nil, "", errStreams)
	case headerLength(r) > maxHeader:
		g.refuse(c, nil, "", errHeaders)
	default:
		copyRequest(&c.Request, r)
		g.handleCrossOrigin(c)
	}
	c.Response.Header.SetContentLength(len(c.Response.Body()))
	for name, value := range c.Response.Header.All() { // net/http turns "Connection: close" into a GOAWAY
		w.Header()[string(name)] = []string{string(value)}
	}
	w.Header()["Date"] = nil
	w.WriteHeader(c.Response.StatusCode())
	_, _ = w.Write(c.Response.Body()) // a caller that has gone needs no answer
	// What is left is in a buffer of net/http, which the place pays for. Only places are taken back from a caller that does not read.
	c.ResetUserValues()
	// net/http would send a short reply after the stream had given up its place, and wait a minute for a caller that does not read.
	_ = http.NewResponseController(w).Flush()
}

func headerLength(r *http.Request) int {
	length := len(r.Method) + len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			length += len(name) + len(value)
		}
	}
	return length
}

func copyRequest(to *fasthttp.Request, r *http.Request) {
	to.Header.SetMethod(r.Method)
	to.Header.SetRequestURI(r.RequestURI)
	to.Header.SetHost(r.Host)
	for name, values := range r.Header {
		to.Header.Set(name, values[0])
	}
	to.SetBodyStream(r.Body, int(r.ContentLength))
}

// stream is the connection of a request that came over HTTP/2.
type stream struct {
	*connection
	ctx context.Context // ends if the caller gives the request up
}

// callerOf returns a request's connection, and the context for its work.
func (g *Gateway) callerOf(c *fasthttp.RequestCtx) (*connection, context.Context) {
	if s, ok := c.Conn().(*stream); ok {
		return s.connection, s.ctx
	}
	return c.Conn().(*connection), g.ctx
}

// addStream counts a stream, which takes about as much memory as a connection, and reports whether there is room for it.
func (all *connections) addStream() bool {
	all.streams.Add(1)
	return all.taken() <= all.limit || all.evictIdle()
}
