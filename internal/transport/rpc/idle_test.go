package rpc

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
)

// sockets counts a client's connections.
type sockets struct{ dialled, open atomic.Int64 }

type countedSocket struct {
	net.Conn
	closed func()
}

func (s countedSocket) Close() error {
	s.closed()
	return s.Conn.Close()
}

func countSockets(c *Client) *sockets {
	count, dial := new(sockets), c.Dial
	c.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		count.dialled.Add(1)
		count.open.Add(1)
		return countedSocket{conn, sync.OnceFunc(func() { count.open.Add(-1) })}, nil
	}
	return count
}

func TestAnIdleConnectionIsClosedAndOpenedAgain(t *testing.T) {
	r := newRig(t)
	c := r.client(r.enrol(peerID))
	if c.Idle != nodeIdle {
		t.Fatal("a node's client keeps idle connections")
	}
	c.Idle = 10 * time.Millisecond
	count := countSockets(c)
	for range 3 {
		if err := r.echo(c, "hello"); err != nil {
			t.Fatal(err)
		}
		eventually(t, "the idle connection is closed", func() bool { return count.open.Load() == 0 })
	}
	if time.Sleep(3 * redialPause); count.dialled.Load() != 3 {
		t.Errorf("three calls took %d dials", count.dialled.Load())
	}
}

func TestAConnectionInUseIsKept(t *testing.T) {
	r := newRig(t)
	c := r.client(r.enrol(peerID))
	c.Idle = 0
	count := countSockets(c)
	sweeps := func(while string, use func()) {
		t.Helper()
		for range 3 {
			use()
			if c.sweep(); count.open.Load() != 1 || count.dialled.Load() != 1 {
				t.Fatalf("the connection was closed while %s", while)
			}
		}
	}
	ctx, giveUp := context.WithCancel(t.Context())
	var caller sync.WaitGroup
	caller.Go(func() { hold.Call(ctx, c, "server", new(blob), host.Forever) })
	<-r.held
	sweeps("a call was in progress", func() {})
	giveUp()
	caller.Wait()
	sweeps("the server worked on a call that was given up", func() {})
	close(r.release)
	sweeps("calls came", func() { hold.Call(t.Context(), c, "server", new(blob), patience) })
	sweeps("it was held ready", func() { c.Connect("server", hold.Name) })
	c.Urgent = []string{echo.Name}
	eventually(t, "the idle connection is closed", func() bool { c.sweep(); return count.open.Load() == 0 })
	count.dialled.Store(0)
	if err := r.echo(c, "hello"); err != nil {
		t.Fatal(err)
	}
	sweeps("its method was an urgent one", func() {})
}

func TestClosingIdleConnectionsFailsNoCall(t *testing.T) {
	r := newRig(t)
	c := r.client(r.enrol(peerID))
	count := countSockets(c)
	var callers sync.WaitGroup
	for range 2 {
		callers.Go(func() {
			for deadline := time.Now().Add(patience); count.dialled.Load() < 50 && time.Now().Before(deadline); {
				if err := r.echo(c, "hello"); err != nil {
					t.Error(err)
					return
				}
				time.Sleep(time.Millisecond)
				c.sweep()
				c.sweep()
			}
		})
	}
	if callers.Wait(); count.dialled.Load() < 50 {
		t.Errorf("only %d connections were closed", count.dialled.Load()-1)
	}
}

func TestAPulseTicksOnlyWhileItIsNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pulse
		var ticks, needed atomic.Int64
		var stirWithin atomic.Bool
		p.stir() // before it has started
		p.start(func() bool {
			if stirWithin.Swap(false) {
				p.stir()
			}
			return ticks.Add(1) < needed.Load()
		})
		expect := func(want int64) {
			t.Helper()
			time.Sleep(time.Minute)
			if got := ticks.Swap(0); got != want {
				t.Errorf("got %d ticks, not %d", got, want)
			}
		}
		expect(1)
		expect(0)
		p.stir()
		p.stir()
		expect(1)
		stirWithin.Store(true)
		p.stir()
		expect(2)
		needed.Store(5)
		p.stir()
		expect(5)
	})
}

func TestARestingConnectionStillTellsSilenceFromSlowness(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	patient, cut, deaf := r.client(r.enrol(peerID)), r.client(r.enrol(peerID)), new(atomic.Bool)
	cut.Dial = func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := net.Dial(network, address)
		return deafConn{conn, deaf}, err
	}
	for _, c := range []*Client{patient, cut} {
		c.Idle = 0
		l := c.link(destination{"server", commonLane, 0})
		eventually(t, "the connection's timer stops", func() bool {
			s, _, _ := l.state()
			return s != nil && s.pulse.state.Load() == resting
		})
	}
	time.Sleep(2 * heartbeat) // for the server's ends to rest too
	deaf.Store(true)
	slow := r.startHold(patient)
	// An answer takes the place of the next heartbeat, but not of those after it.
	if _, err := patient.Call(t.Context(), "server", hold.Name, []byte{5}, patience); !api.Is(err, api.Invalid) {
		t.Errorf("a request that was cut short gave %v", err)
	}
	time.Sleep(2 * heartbeat)
	if err := <-r.startHold(cut); !errors.Is(err, errSilent) {
		t.Errorf("the call on a silent connection gave %v", err)
	}
	close(r.release)
	if err := <-slow; err != nil {
		t.Errorf("the slow call gave %v", err)
	}
}
