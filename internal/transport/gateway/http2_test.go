package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/token"
)

// eachProtocol runs a test with and without TLS, over each version of HTTP.
func eachProtocol(t *testing.T, test func(t *testing.T, start func(Backend) *rig)) {
	for _, secure := range []bool{true, false} {
		for _, version := range []int{1, 2} {
			t.Run(fmt.Sprintf("tls=%v,http=%d", secure, version), func(t *testing.T) {
				test(t, func(backend Backend) *rig { return newRigOver(t, secure, version, 1<<30, backend) })
			})
		}
	}
}

// newRigOver returns a rig that sends every request on one connection. A pool would now and then open a second.
func newRigOver(t *testing.T, secure bool, version int, connectionMemory int64, backend Backend) *rig {
	r := newRigOf(t, patient{}, 1, 1<<30, backend, func(c *Config) {
		if c.HTTP2, c.Memory = true, connectionMemory; !secure {
			c.Certificate = nil
		}
	})
	dialer := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: r.credentials.Roots()}, Protocols: new(http.Protocols)}
	dialer.Protocols.SetHTTP1(version == 1)
	dialer.Protocols.SetHTTP2(version == 2)
	dialer.Protocols.SetUnencryptedHTTP2(version == 2)
	scheme := "https"
	if !secure {
		scheme = "http"
	}
	conn := must(dialer.NewClientConn(t.Context(), scheme, r.address))
	t.Cleanup(func() { conn.Close() })
	r.transport = api.TransportOver(api.SenderOf(func(request *http.Request) (*http.Response, error) {
		request.URL.Scheme = scheme
		response, err := conn.RoundTrip(request)
		if err == nil && response.ProtoMajor != version {
			t.Errorf("the reply came over %s", response.Proto)
		}
		return response, err
	}))
	return r
}

func TestEveryProtocolHasTheSameChecks(t *testing.T) {
	eachProtocol(t, func(t *testing.T, start func(Backend) *rig) {
		r, big := start(mirror), strings.Repeat("x", api.MaxRequest)
		got, err := r.send(api.Request{Op: api.OpUpdate, Body: []byte(big), MinSize: 7, Closing: true, Token: r.minter.Owner([]byte("a"), time.Hour)})
		if err != nil || string(got.Body) != `update 7 "a" `+big || !got.Sealed {
			t.Errorf("a request or its reply was changed: %v", err)
		}
		for code, request := range map[api.Code]api.Request{
			api.Unauthenticated: {Op: api.OpUpdate, Token: "forged"},
			api.TooLarge:        {Op: api.OpUpdate, Body: []byte(big + "x")},
			api.NotFound:        {Op: "unknown"},
		} {
			if _, err := r.send(request); !api.Is(err, code) || r.calls.Load() != 1 {
				t.Errorf("got %v in place of %s", err, code)
			}
		}
		for r.scheduler.Held() > 0 || r.connections.streams.Load() > 0 { // the test's time-out reports a leak
			time.Sleep(time.Millisecond)
		}
	})
}

func TestEveryProtocolDrains(t *testing.T) {
	eachProtocol(t, func(t *testing.T, start func(Backend) *rig) {
		var r *rig
		drained := make(chan error)
		r = start(func(ctx context.Context, q *api.Request, pass *token.Pass, out []byte) (api.Reply, error) {
			go func() { drained <- r.Drain(t.Context()) }()
			<-r.drained.Done()
			return mirror(ctx, q, pass, out)
		})
		if _, err := r.send(api.Request{Op: api.OpUpdate}); err != nil {
			t.Errorf("a request in progress got %v", err)
		}
		if err := <-drained; err != nil {
			t.Error(err)
		}
	})
}

func TestStreamsCountAsConnectionsAndEndWithTheirCallers(t *testing.T) {
	const places = 8
	entered, left := make(chan bool, 2*places), make(chan bool, 2*places)
	r := newRigOver(t, true, 2, places*connectionCost, func(ctx context.Context, _ *api.Request, _ *token.Pass, _ []byte) (api.Reply, error) {
		entered <- true
		<-ctx.Done()
		left <- true
		return api.Reply{}, ctx.Err()
	})
	ctx, giveUp := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	for range places - 2 { // the connection takes two
		callers.Go(func() {
			r.transport.RoundTrip(ctx, "https://"+r.address, &api.Request{Op: api.OpUpdate, Token: r.minter.Lookup(time.Hour, 0)})
		})
		<-entered
	}
	if _, err := r.send(api.Request{Op: api.OpUpdate}); !api.Is(err, api.Overloaded) {
		t.Errorf("a stream too many got %v", err)
	}
	giveUp()
	for range places - 2 {
		<-left
	}
	callers.Wait()
}

// A proxy carries many phones' requests on one connection.
func TestOneStreamsRefusalCostsNoOtherItsConnection(t *testing.T) {
	for code, credential := range map[api.Code]string{api.TooLarge: strings.Repeat("x", 60<<10), api.Unauthenticated: "forged"} {
		t.Run(string(code), func(t *testing.T) {
			entered, release, result := make(chan bool), make(chan bool), make(chan error)
			r := newRigOver(t, false, 2, 1<<30, func(ctx context.Context, q *api.Request, pass *token.Pass, out []byte) (api.Reply, error) {
				entered <- true
				<-release
				return mirror(ctx, q, pass, out)
			})
			go func() {
				_, err := r.send(api.Request{Op: api.OpUpdate})
				result <- err
			}()
			<-entered
			if _, err := r.send(api.Request{Op: api.OpUpdate, Token: credential}); !api.Is(err, code) {
				t.Errorf("the refusal was %v", err)
			}
			if r.connections.evictIdle() {
				t.Error("a connection with a request in progress was evicted as idle")
			}
			close(release)
			if err := <-result; err != nil {
				t.Errorf("the request in progress got %v", err)
			}
		})
	}
}

func TestALongBodyOfUndeclaredLengthEndsOnlyItsStream(t *testing.T) {
	r := newRigOver(t, false, 2, 1<<30, mirror)
	dialer := &http.Transport{Protocols: new(http.Protocols)}
	dialer.Protocols.SetUnencryptedHTTP2(true)
	conn := must(dialer.NewClientConn(t.Context(), "http", r.address))
	defer conn.Close()
	for range 20 {
		body := io.MultiReader(strings.NewReader(strings.Repeat("x", 2<<10)))
		response, err := conn.RoundTrip(must(http.NewRequest(http.MethodPost, "http://"+r.address+api.PathPrefix+string(api.OpHead), body)))
		if err != nil || response.StatusCode != http.StatusRequestEntityTooLarge {
			t.Fatalf("got %v, %v", response, err)
		}
		response.Body.Close()
	}
}

// lastRead notes when it was last read.
type lastRead struct {
	io.Reader
	at time.Time
}

func (r *lastRead) Read(p []byte) (int, error) {
	r.at = time.Now()
	return r.Reader.Read(p)
}

// A body that is left unread holds a part of the window that all of a connection's streams share.
func TestARefusedUploadIsReadBeforeItsRefusalIsDelayed(t *testing.T) {
	r, body := newRig(t, api.MaxRequest, mirror), &lastRead{Reader: strings.NewReader(strings.Repeat("x", api.MaxRequest))}
	ctx, reply := context.WithValue(t.Context(), connectionKey{}, new(connection)), httptest.NewRecorder()
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, api.PathPrefix+string(api.OpUpdate), body)
	request.Header.Set("Authorization", "Bearer "+r.greedyToken())
	must(r.send(api.Request{Op: api.OpHead})) // so the gateway has begun to serve
	r.serveStream(reply, request)
	if since := time.Since(body.at); reply.Code != api.Overloaded.Status() || since < refusalDelay {
		t.Errorf("status %d came %v after the body's end", reply.Code, since)
	}
}

// The caller needs no token, and gives each reply a window of one byte.
func TestAStreamKeepsItsPlaceUntilItsReplyIsRead(t *testing.T) {
	const requests = 100
	r := newRigOf(t, patient{}, 1, 1<<30, mirror, func(c *Config) { c.HTTP2, c.Certificate = true, nil })
	conn := r.dialWithWindow(1)
	for range requests {
		response, err := conn.RoundTrip(must(http.NewRequest(http.MethodPost, "http://"+r.address+"/unknown", nil)))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
	}
	if counted := r.connections.streams.Load(); counted != requests {
		t.Errorf("%d of %d unread replies are counted", counted, requests)
	}
}

// One caller gives each reply a window of one byte. Its streams' places pay for those replies, and the memory for requests stays free.
func TestUnreadRepliesLeaveRoomForAnotherCaller(t *testing.T) {
	heads := func(_ context.Context, _ *api.Request, _ *token.Pass, out []byte) (api.Reply, error) {
		return api.Reply{Body: append(out, "heads"...)}, nil
	}
	r := newRigOf(t, patient{}, 1, 4<<20, heads, func(c *Config) { c.HTTP2, c.Certificate, c.Memory = true, nil, 1<<30 })
	ask := func(conn *http.ClientConn) int {
		response, err := conn.RoundTrip(must(http.NewRequest(http.MethodPost, "http://"+r.address+api.PathPrefix+string(api.OpDistinguished), strings.NewReader("\x00\x00"))))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { response.Body.Close() })
		return response.StatusCode
	}
	silent := r.dialWithWindow(1)
	for range mostStreams / 2 {
		if ask(silent) != http.StatusOK {
			break
		}
	}
	if status := ask(r.dialWithWindow(streamWindow)); status != http.StatusOK {
		t.Errorf("beside %d unread replies, another caller got status %d", r.connections.streams.Load(), status)
	}
}

func (r *rig) dialWithWindow(window int) *http.ClientConn {
	dialer := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: window}}
	dialer.Protocols.SetUnencryptedHTTP2(true)
	conn := must(dialer.NewClientConn(r.Context(), "http", r.address))
	r.Cleanup(func() { conn.Close() })
	return conn
}
