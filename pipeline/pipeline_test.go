package pipeline

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
)

// replica starts a server that meets each connection's first search with what respond writes.
// The gateway's tests have the transport against a real one.
func replica(t *testing.T, o Options, respond func(conn io.ReadWriter)) (search func(context.Context) (*api.Reply, error)) {
	return watchedReplica(t, o, nil, respond)
}

func watchedReplica(t *testing.T, o Options, progress func(), respond func(conn io.ReadWriter)) (search func(context.Context) (*api.Reply, error)) {
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{NextProtos: []string{api.PipelineProtocol}}
	server.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		api.PipelineProtocol: func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			io.CopyN(io.Discard, conn, int64(9+len("search")+9+len((&api.PipedRequest{Op: api.OpSearch, Short: true, Tops: noFrontier.list}).Append(nil))))
			respond(conn)
		},
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	o.Roots = x509.NewCertPool()
	o.Roots.AddCert(server.Certificate())
	transport := New(o)
	t.Cleanup(transport.Close)
	return func(ctx context.Context) (*api.Reply, error) {
		return transport.RoundTrip(ctx, server.URL, &api.Request{Op: api.OpSearch, Progress: progress})
	}
}

func frame(length uint32, kind byte, payload string) []byte {
	return append(append(binary.BigEndian.AppendUint32(nil, length), 0, 0, 0, 1, kind), payload...)
}

func listen(conn io.ReadWriter) { io.Copy(io.Discard, conn) }

func TestNonsenseSendsTheClientElsewhere(t *testing.T) {
	for name, sent := range map[string][]byte{
		"nothing":          nil,
		"half an answer":   frame(10, 2, "\x00abc"),
		"an empty answer":  frame(0, 2, ""),
		"unknown flags":    frame(1, 2, "\x80"),
		"bad compact body": frame(3, 2, "\x08\x05\xff"),
		"bad short body":   frame(3, 2, "\x20\x05\xff"),
		"a huge expansion": frame(6, 2, "\x08\xff\xff\xff\xff\x07"),
		"a huge answer":    frame(api.MaxReply+1, 2, ""),
		"an unknown kind":  frame(2, 5, "\x09\x09"),
		"a bad refusal":    frame(1, 3, "{"),
		"a request":        frame(0, 1, ""),
	} {
		search := replica(t, Options{Timeout: time.Minute}, func(conn io.ReadWriter) { conn.Write(sent) })
		if reply, err := search(t.Context()); !api.Is(err, api.Unavailable) {
			t.Errorf("%s: got %v, %v", name, reply, err)
		}
	}
}

func TestABrokenConnectionIsMadeAgain(t *testing.T) {
	var connections, received atomic.Int64
	count := func(_ context.Context, bytes int) { received.Add(int64(bytes)) }
	search := replica(t, Options{Timeout: time.Minute, Received: count}, func(conn io.ReadWriter) {
		if connections.Add(1) > 1 {
			conn.Write(frame(6, 2, "\x02proof"))
			listen(conn)
		}
	})
	reply, err := search(t.Context())
	for deadline := time.Now().Add(time.Minute); api.Is(err, api.Unavailable) && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		reply, err = search(t.Context())
	}
	if err != nil || string(reply.Body) != "proof" || !reply.Sealed || reply.Absent || received.Load() != 6 {
		t.Errorf("got %v, %v in %d bytes", reply, err, received.Load())
	}
}

func TestASearchEndsWithItsLimitOrItsContext(t *testing.T) {
	if _, err := replica(t, Options{Timeout: 50 * time.Millisecond}, listen)(t.Context()); !api.Is(err, api.Unavailable) {
		t.Errorf("past its limit it got %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	search := replica(t, Options{Timeout: time.Minute}, func(conn io.ReadWriter) { cancel(); listen(conn) })
	if _, err := search(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("cancelled, it got %v", err)
	}
}

func TestATokenGoesOnlyToACertifiedReplica(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("it was asked") }))
	server.TLS = &tls.Config{NextProtos: []string{api.PipelineProtocol}}
	server.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		api.PipelineProtocol: func(*http.Server, *tls.Conn, http.Handler) { t.Error("the handshake passed") },
	}
	server.StartTLS()
	defer server.Close()
	transport := New(Options{Roots: x509.NewCertPool()})
	defer transport.Close()
	for _, url := range []string{server.URL, "http://" + server.Listener.Addr().String(), "%"} {
		if _, err := transport.RoundTrip(t.Context(), url, &api.Request{Op: api.OpSearch, Token: "secret"}); !api.Is(err, api.Unavailable) {
			t.Errorf("%s: got %v", url, err)
		}
	}
}

// The replica sends each part only once the caller has heard of the one before.
func TestALongAnswersProgressIsReported(t *testing.T) {
	const parts = 4
	heard := make(chan struct{}, parts)
	search := watchedReplica(t, Options{Timeout: time.Minute}, func() { heard <- struct{}{} }, func(conn io.ReadWriter) {
		conn.Write(frame(parts*api.ProgressStep+1, 2, ""))
		for range parts {
			conn.Write(make([]byte, api.ProgressStep))
			select {
			case <-heard:
			case <-t.Context().Done():
			}
		}
		conn.Write([]byte{0})
		listen(conn)
	})
	if reply, err := search(t.Context()); err != nil || len(reply.Body) != parts*api.ProgressStep {
		t.Errorf("got %v", err)
	}
}

func TestForgetEndsTheOpenConnections(t *testing.T) {
	connected := make(chan struct{}, mostConnections)
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{NextProtos: []string{api.PipelineProtocol}}
	server.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		api.PipelineProtocol: func(_ *http.Server, conn *tls.Conn, _ http.Handler) { connected <- struct{}{}; listen(conn) },
	}
	server.StartTLS()
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	transport := New(Options{Roots: roots, Timeout: time.Hour})
	defer transport.Close()
	go func() { <-connected; transport.Forget() }()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := transport.RoundTrip(ctx, server.URL, &api.Request{Op: api.OpSearch}); !api.Is(err, api.Unavailable) || ctx.Err() != nil {
		t.Errorf("got %v", err)
	}
}
