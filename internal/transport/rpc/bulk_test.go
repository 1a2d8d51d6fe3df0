package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// slowClient reaches the rig's server by a link that carries under 400 kB a second each way, and any other node at an address.
func (r *rig) slowClient(other string) *Client {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { l.Close() })
	trickle := func(to, from net.Conn) {
		defer to.Close()
		for buffer := make([]byte, 4000); ; time.Sleep(10 * time.Millisecond) {
			n, err := io.ReadAtLeast(from, buffer, 1)
			if _, failure := to.Write(buffer[:n]); err != nil || failure != nil {
				return
			}
		}
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			if far, err := net.Dial("tcp", r.listener.Addr().String()); err == nil {
				go trickle(near, far)
				go trickle(far, near)
			}
		}
	}()
	c := NewClient(r.enrol(peerID), func(node string) string {
		if node != "server" {
			return other
		}
		return l.Addr().String()
	})
	r.Cleanup(c.Close)
	return c
}

func TestOnlyBulkCallsOutlastTheirLimitOnAFullLink(t *testing.T) {
	const limit, bytes = time.Second, 1 << 20
	for name, test := range map[string]struct {
		pages int
		bulk  bool
		want  error
	}{
		"one long page":    {1, true, nil},
		"many short pages": {64, true, nil},
		"another call":     {1, false, host.ErrTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			read := Method[None, blob]{Name: "read", Callers: echo.Callers, Bulk: test.bulk}
			read.Handle(r.server.Mux, func(context.Context, *None) (*blob, error) { return new(make(blob, bytes/test.pages)), nil })
			c := r.slowClient("")
			if err := r.echo(c, "connect"); err != nil {
				t.Fatal(err)
			}
			err := host.Each(host.OS{}, test.pages, test.pages, func(int) error {
				_, err := read.Call(t.Context(), c, "server", &None{}, limit)
				if errors.Is(err, host.ErrTimeout) { // one is given up, in case another node does better
					_, err = read.Call(t.Context(), c, "server", &None{}, limit)
				}
				return err
			})
			if !errors.Is(err, test.want) {
				t.Errorf("got %v, want %v", err, test.want)
			}
		})
	}
}

func TestBulkCallsLeaveASlowLinkWhileAnotherNodeAnswersInTime(t *testing.T) {
	const limit, calls = time.Second, 4
	r := newRig(t)
	read := Method[blob, blob]{Name: "read", Callers: echo.Callers, Bulk: true}
	read.Handle(r.server.Mux, func(_ context.Context, q *blob) (*blob, error) { return new(make(blob, len(*q)<<20)), nil })
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	id := serverID
	id.Name = "other"
	go (&Server{Mux: r.server.Mux, Credentials: r.enrol(id), Logger: r.server.Logger, Node: r.server.Node}).Serve(t.Context(), l)
	c := r.slowClient(l.Addr().String())
	if err := r.echo(c, "connect"); err != nil {
		t.Fatal(err)
	}
	err = host.Each(host.OS{}, calls, calls, func(int) error {
		if _, err := read.Call(t.Context(), c, "server", new(make(blob, 8)), limit); !WasSilence(err) { // which would take 20 s
			t.Errorf("a call on the slow link ended with %v", err)
		}
		_, err := read.Call(t.Context(), c, "other", new(blob), patience)
		return err
	})
	if err != nil {
		t.Error(err)
	}
}

func TestABulkCallThatTheNodeHoldsEndsAtItsLimit(t *testing.T) {
	r, held := newRig(t), hold
	held.Bulk = true
	began := time.Now()
	_, err := held.Call(t.Context(), r.client(r.enrol(peerID)), "server", new(blob), 4*heartbeat)
	if took := time.Since(began); !errors.Is(err, host.ErrTimeout) || took > longestBulk/2 {
		t.Errorf("it ended after %v, with %v", took, err)
	}
}
