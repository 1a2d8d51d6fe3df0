package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// callDeadNode does what calls to eight methods would, every 10 ms, on a node that refuses connections.
// It needs synctest's clock, and so cannot use Call, whose timers are pooled.
func callDeadNode(t *testing.T, c *Client, span time.Duration) {
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		for method := range 8 {
			began, l := time.Now(), c.link(destination{"server", fmt.Sprint(method), 0})
			if _, err := l.connect(t.Context(), &waiter{timer: time.NewTimer(patience)}); !errors.Is(err, syscall.ECONNREFUSED) || time.Since(began) > 0 {
				t.Fatalf("a call ended after %v, with %v", time.Since(began), err)
			}
		}
	}
}

func TestRedialsBackOffForAllMethodsTogether(t *testing.T) {
	credentials := newRig(t).enrol(peerID)
	synctest.Test(t, func(t *testing.T) {
		c, dials := NewClient(credentials, func(string) string { return "nowhere" }), new(atomic.Int64)
		c.Dial = func(context.Context, string, string) (net.Conn, error) {
			dials.Add(1)
			return nil, syscall.ECONNREFUSED
		}
		defer time.Sleep(time.Minute) // for the links to end
		defer c.Close()
		callDeadNode(t, c, 5*time.Second)
		dials.Store(0)
		if callDeadNode(t, c, 10*time.Second); dials.Load() < 18 || dials.Load() > 27 {
			t.Errorf("a dead node drew %d dials in ten seconds", dials.Load())
		}

		for range 10 {
			dials.Store(0)
			c.Heard("server")
			if callDeadNode(t, c, redialPause+10*time.Millisecond); dials.Load() == 0 {
				t.Error("a node that was heard was not redialled at once")
			}
			callDeadNode(t, c, 5*time.Second)
		}

		time.Sleep(interest + redialPause)
		dials.Store(0)
		if time.Sleep(time.Minute); dials.Load() > 0 {
			t.Errorf("a node that no call wanted drew %d dials", dials.Load())
		}
		if callDeadNode(t, c, time.Millisecond); dials.Load() != 8 {
			t.Errorf("eight methods made %d dials, so some call failed on a stale verdict", dials.Load())
		}
	})
}

func TestBackingOffLengthensAnOutageByAnEighthAtMost(t *testing.T) {
	o, began := new(outage), time.Now()
	o.note(began, errSilent)
	for age, last := time.Duration(0), time.Duration(0); age < time.Minute; age += time.Millisecond {
		if o.claim(began.Add(age), nodePause) == nil {
			last = age
			o.note(began.Add(age), errSilent)
		} else if age-last > max(min(age/8, nodePause), redialPause) {
			t.Fatalf("at an age of %v, the last dial was %v ago", age, age-last)
		}
	}
}

func TestANodeThatCallsIsRedialledAtOnce(t *testing.T) {
	r := newRig(t)
	c := r.client(r.enrol(peerID))
	o := c.outage("server")
	o.note(time.Now(), errSilent)
	o.next = time.Now().Add(time.Hour)
	var refuse atomic.Bool
	refuse.Store(true)
	dial := c.Dial
	c.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if refuse.Load() {
			return nil, syscall.ECONNREFUSED
		}
		return dial(ctx, network, address)
	}
	if r.echo(c, "anyone?") == nil {
		t.Fatal("a dead node answered")
	}
	refuse.Store(false)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go (&Server{Mux: r.server.Mux, Credentials: r.enrol(peerID), Node: r.server.Node, Logger: r.server.Logger, Heard: c.Heard}).Serve(t.Context(), listener)
	back := NewClient(r.server.Credentials, func(string) string { return listener.Addr().String() })
	defer back.Close()
	if _, err := echo.Call(t.Context(), back, peerID.Name, new(blob), patience); err != nil {
		t.Fatal(err)
	}
	if err := o.claim(time.Now(), nodePause); err != nil {
		t.Errorf("the node is still taken to be down: %v", err)
	}
	eventually(t, "the node that came back is reached", func() bool { return r.echo(c, "back?") == nil })
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never happened:", what)
		}
	}
}
