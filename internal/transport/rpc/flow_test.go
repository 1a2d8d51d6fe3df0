package rpc

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/tlsconn"
)

// echoes returns n methods that the rig's server echoes.
func (r *rig) echoes(n int) (methods []Method[blob, blob]) {
	for i := range n {
		m := Method[blob, blob]{Name: fmt.Sprint("echo-", i), Callers: echo.Callers}
		m.Handle(r.server.Mux, func(_ context.Context, b *blob) (*blob, error) { return b, nil })
		methods = append(methods, m)
	}
	return methods
}

func TestAllMethodsShareTwoConnections(t *testing.T) {
	r := newRig(t)
	c, methods := r.client(r.enrol(peerID)), r.echoes(3*maxArriving)
	c.Urgent = []string{methods[0].Name, methods[1].Name}
	count := countSockets(c)
	var callers sync.WaitGroup
	for i := range 2 * len(methods) {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(i)))
			for range 6 {
				lengths := []int{0, 5000, turnSize - 32, 2*turnSize - 32, KeptBuffer - 32, KeptBuffer + turnSize}
				request := make(blob, lengths[random.IntN(len(lengths))]+random.IntN(64))
				rand.NewChaCha8([32]byte{byte(i)}).Read(request)
				if got, err := methods[i/2].Call(t.Context(), c, "server", &request, patience); err != nil || !bytes.Equal(*got, request) {
					t.Errorf("an echo of %d bytes gave others, or %v", len(request), err)
				}
			}
		})
	}
	if callers.Wait(); count.dialled.Load() != 2 {
		t.Errorf("%d methods took %d connections", len(methods), count.dialled.Load())
	}
	eventually(t, "no byte counts as unsent", func() bool { return r.server.dispatcher.Unsent() == 0 })
}

// meteredConn counts the bytes that cross it, at about 16 MB a second each way.
type meteredConn struct {
	*net.TCPConn
	bytes *atomic.Int64
}

func (c meteredConn) pass(n int, err error) (int, error) {
	c.bytes.Add(int64(n))
	time.Sleep(time.Duration(n) * time.Second / (16 << 20))
	return n, err
}

func (c meteredConn) Read(p []byte) (int, error)  { return c.pass(c.TCPConn.Read(p)) }
func (c meteredConn) Write(p []byte) (int, error) { return c.pass(c.TCPConn.Write(p)) }

func TestACallOvertakesAnotherMethodsBacklog(t *testing.T) {
	const backlog = 32 << 20
	for name, load := range map[string]struct{ calls, request, answer int }{
		"a long request":      {1, backlog, 0},
		"a long answer":       {1, 0, backlog},
		"many short requests": {backlog / 32768, 32768, 0},
		"many short answers":  {backlog / 32768, 0, 32768},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, crossed := newRig(t), new(atomic.Int64)
			bulk := Method[blob, blob]{Name: "bulk", Callers: echo.Callers}
			bulk.Handle(r.server.Mux, func(context.Context, *blob) (*blob, error) { return new(make(blob, load.answer)), nil })
			c := r.client(r.enrol(peerID))
			c.Dial = func(_ context.Context, network, address string) (net.Conn, error) {
				conn, err := net.Dial(network, address)
				if err != nil {
					return nil, err
				}
				return meteredConn{conn.(*net.TCPConn), crossed}, conn.(*net.TCPConn).SetReadBuffer(turnSize) // a slow link fills none
			}
			for range load.calls {
				go bulk.Call(t.Context(), c, "server", new(make(blob, load.request)), host.Forever)
			}
			eventually(t, "the backlog is on its way", func() bool { return crossed.Load() > backlog/8 })
			least := int64(backlog) // a starved machine only adds to a call's wait
			for range 5 {
				before := crossed.Load()
				if err := r.echo(c, "urgent"); err != nil {
					t.Fatal(err)
				}
				if crossed.Load() < backlog {
					least = min(least, crossed.Load()-before)
				}
			}
			if least > 8*turnSize {
				t.Errorf("a short call waited for %d bytes of another method", least)
			}
		})
	}
}

func TestAMethodThatIsFullRefusesOnlyItsOwnCalls(t *testing.T) {
	r := newRig(t)
	c := r.client(r.enrol(peerID))
	if err := r.echo(c, "connect"); err != nil {
		t.Fatal(err)
	}
	s, _, _ := c.link(destination{"server", commonLane, 0}).state()
	t.Run("at the caller", func(t *testing.T) {
		s.writing.Lock()
		s.send(frame{kind: kindRequest, call: 1 << 31, method: "bulk", payload: make([]byte, maxBacklog+1)}, 0)
		if _, err := c.Call(t.Context(), "server", "bulk", nil, patience); !api.Is(err, api.Overloaded) {
			t.Errorf("the full method gave %v", err)
		}
		time.AfterFunc(100*time.Millisecond, s.writing.Unlock)
		if err := r.echo(c, "another method"); err != nil {
			t.Error(err)
		}
	})
	t.Run("at the server", func(t *testing.T) {
		for call := range uint32(maxInFlight) {
			s.send(frame{kind: kindRequest, call: 1<<30 + call, method: hold.Name, payload: []byte{0}}, 0)
			<-r.held
		}
		if _, err := hold.Call(t.Context(), c, "server", new(blob), patience); !api.Is(err, api.Overloaded) {
			t.Errorf("the full method gave %v", err)
		}
		if err := r.echo(c, "another method"); err != nil {
			t.Error(err)
		}
	})
}

func TestARemovedNodesOtherCallsDoNotEndItsUnlistedOne(t *testing.T) {
	r := newRig(t)
	c := r.client(r.credentials(r.authority, peerID))
	leave := Method[None, None]{Name: "leave", Callers: []layout.Role{layout.Replica}, Unlisted: true}
	leave.Handle(r.server.Mux, func(context.Context, *None) (*None, error) {
		if r.echo(c, "still here") == nil {
			t.Error("a removed node was answered")
		}
		return &None{}, nil
	})
	if _, err := leave.Call(t.Context(), c, "server", &None{}, patience); err != nil {
		t.Error(err)
	}
}

// serveUnshared replaces the rig's server with one that speaks as release 0.6.1 does.
func (r *rig) serveUnshared() {
	r.stop()
	l, err := net.Listen("tcp", r.listener.Addr().String())
	if err != nil {
		r.Fatal(err)
	}
	ctx, stop := context.WithCancel(r.Context())
	r.stop = func() { stop(); l.Close() }
	r.Cleanup(r.stop)
	config, d := r.server.Credentials().Accepting(), new(Dispatcher)
	config.NextProtos = []string{unsharedProtocol}
	go func() {
		for raw, err := l.Accept(); err == nil; raw, err = l.Accept() {
			go d.Converse(ctx, tlsconn.Server(raw, config), func(method string) (Clerk, error) {
				if method == "" {
					r.Error("an earlier release was asked to share a connection")
				}
				return r.server.clerk(peerID, "server", method), nil
			})
		}
	}()
}

func TestACallerFollowsANodeFromReleaseToRelease(t *testing.T) {
	r := newRig(t)
	c, methods := r.client(r.enrol(peerID)), r.echoes(4)
	c.Idle, c.Urgent = 0, []string{methods[0].Name}
	count := countSockets(c)
	callAll := func() bool {
		return !slices.ContainsFunc(methods, func(m Method[blob, blob]) bool {
			got, err := m.Call(t.Context(), c, "server", new(make(blob, 3*turnSize)), patience)
			return err != nil || len(*got) != 3*turnSize
		})
	}
	settles := func(sockets int64) {
		t.Helper()
		eventually(t, fmt.Sprint(sockets, " connections carry the calls"), func() bool {
			c.sweep()
			return callAll() && count.open.Load() == sockets
		})
	}
	if r.serveUnshared(); !callAll() {
		t.Error("a first call to an earlier release failed")
	}
	for range 2 {
		settles(4)
		r.stop()
		r.serve(r.listener.Addr().String())
		settles(2)
		r.serveUnshared()
	}
}

func TestAnEarlierReleasesCallerIsAnswered(t *testing.T) {
	r := newRig(t)
	credentials := r.enrol(peerID)
	c := Reaching(func(node string) (string, *tls.Config) {
		config := credentials().Dialling(node)
		config.NextProtos = []string{unsharedProtocol}
		return r.listener.Addr().String(), config
	})
	defer c.Close()
	for _, length := range []int{1, 3 * turnSize, 3 * KeptBuffer} {
		if err := r.echo(c, string(make([]byte, length))); err != nil {
			t.Error(err)
		}
	}
}

func TestMalformedPartsEndAConnection(t *testing.T) {
	part := func(call uint32, payload []byte) []byte {
		return frame{kind: kindPart, call: call, payload: payload}.append(nil)
	}
	first := func(call uint32) []byte { return part(call, appendHeader(nil, 2, call, kindRequest)) }
	var tooMany []byte
	for call := range uint32(maxArriving + 1) {
		tooMany = append(tooMany, first(call)...)
	}
	for name, in := range map[string][]byte{
		"too many at once":     tooMany,
		"past the frame's end": append(first(1), part(1, []byte("abc"))...),
		"with no header":       append(part(1, []byte("abc")), first(1)...),
		"of another call":      part(1, appendHeader(nil, 2, 2, kindRequest)),
		"of a part":            part(1, appendHeader(nil, 2, 1, kindPart)),
		"over the limit":       part(1, appendHeader(nil, 101, 1, kindRequest)),
	} {
		s := &stream{shared: true, in: bufio.NewReader(bytes.NewReader(in))}
		f, err := s.receive(100, unwatched)
		for f.kind == kindPart {
			f, err = s.receive(100, unwatched)
		}
		if err != errFrame { //nolint:errorlint // it is not wrapped
			t.Errorf("%s: got %v", name, err)
		}
	}
	if _, err := (&stream{in: bufio.NewReader(bytes.NewReader(first(1)))}).receive(100, unwatched); err == nil {
		t.Error("a connection that is not shared took a part")
	}
}

// BenchmarkLongAnswer reports both ends' time for a page of a copy.
func BenchmarkLongAnswer(b *testing.B) {
	for _, size := range []int{512 << 10, 4 << 20} {
		b.Run(fmt.Sprint(size>>10, "-KiB"), func(b *testing.B) {
			r, page := newRig(b), make(blob, size)
			fetch := Method[None, blob]{Name: "fetch", Callers: echo.Callers}
			fetch.Handle(r.server.Mux, func(context.Context, *None) (*blob, error) { return &page, nil })
			c := r.client(r.enrol(peerID))
			b.SetBytes(int64(size))
			for b.Loop() {
				if _, err := fetch.Call(b.Context(), c, "server", &None{}, patience); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
