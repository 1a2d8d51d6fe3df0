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

// slowClient reaches the rig's server by a link that carries under 400 kB a second each way.
func (r *rig) slowClient() *Client {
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
	c := NewClient(r.enrol(peerID), func(string) string { return l.Addr().String() })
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
			c := r.slowClient()
			if err := r.echo(c, "connect"); err != nil {
				t.Fatal(err)
			}
			err := host.Each(host.OS{}, test.pages, test.pages, func(int) error {
				_, err := read.Call(t.Context(), c, "server", &None{}, limit)
				return err
			})
			if !errors.Is(err, test.want) {
				t.Errorf("got %v, want %v", err, test.want)
			}
		})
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
