package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/internal/platform/pki"
)

// helloOnly is a caller that hangs up as soon as it has sent its first message.
type helloOnly struct{ *net.TCPConn }

func (c helloOnly) Read([]byte) (int, error) { return 0, errors.Join(io.EOF, c.CloseWrite()) }

func TestNoHandshakeBeginsForACallerThatHasHungUp(t *testing.T) {
	r, begun := newRig(t), new(atomic.Int64)
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	var callers []net.Conn
	for range 20 {
		conn, err := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_ = tls.Client(helloOnly{conn}, r.enrol(peerID)().Dialling(serverID.Name)).Handshake() // which must fail
		callers = append(callers, conn)
	}
	go (&Server{Credentials: func() *pki.Credentials { begun.Add(1); return r.server.Credentials() }}).Serve(t.Context(), l)
	for _, conn := range callers {
		_, _ = io.Copy(io.Discard, conn) // until the server closes it, in whatever way
	}
	if begun.Load() > 0 {
		t.Errorf("%d handshakes began", begun.Load())
	}
}

// pipeListener accepts the connections that are sent to it.
type pipeListener struct {
	net.Listener
	conns chan net.Conn
	done  <-chan struct{}
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.done:
		return nil, net.ErrClosed
	}
}

func (pipeListener) Close() error { return nil }

// The node has one processor, on which a handshake takes 20 ms. So the crowd needs twice as long as a dial may take.
func TestAStarvedNodeFinishesTheHandshakesOfACrowd(t *testing.T) {
	const peers, cost = 300, 20 * time.Millisecond
	r := newRig(t)
	credentials, today := r.enrol(peerID), time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(today)) // when the certificates are valid
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Hour) // for the handshakes that are left
		defer stop()
		l, processor := pipeListener{conns: make(chan net.Conn, peers), done: ctx.Done()}, make(chan struct{}, 1)
		var begun, connected atomic.Int64
		go (&Server{Credentials: func() *pki.Credentials {
			begun.Add(1)
			processor <- struct{}{}
			time.Sleep(cost)
			<-processor
			return r.server.Credentials()
		}}).Serve(ctx, l)
		// The server has counted its processors by now. Go's race detector can crash if threads run a bubble's timers at once.
		synctest.Wait()
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
		var callers sync.WaitGroup
		end := time.Now().Add(2 * peers * cost)
		for range peers {
			callers.Go(func() {
				for ; time.Now().Before(end); time.Sleep(redialPause) {
					near, far := net.Pipe()
					l.conns <- far
					_ = near.SetDeadline(time.Now().Add(dialLimit)) // which fails only once it is closed
					err := tls.Client(near, credentials().Dialling(serverID.Name)).Handshake()
					if near.Close(); err == nil {
						connected.Add(1)
						return
					}
				}
			})
		}
		if callers.Wait(); connected.Load() < peers || begun.Load() > peers*11/10 {
			t.Errorf("%d handshakes began, and %d callers connected", begun.Load(), connected.Load())
		}
	})
}
