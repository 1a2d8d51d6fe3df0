package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/pki"
	"keyferry.example/keyferry/internal/tlsconn"
)

const (
	maxMethodName = 255
	maxInFlight   = 1 << 15 // calls on one connection
	// maxIdleWorkers bounds the goroutines that a connection keeps for the sake of their grown stacks.
	maxIdleWorkers = 32
)

// Server answers calls over mutual TLS. Its functions are consulted afresh for each use.
type Server struct {
	Mux         *Mux
	Credentials func() *pki.Credentials
	// Node finds a node in the layout. One that is not there may not call, whatever its certificate.
	Node   func(name string) *layout.Node
	Logger *slog.Logger

	draining atomic.Bool
	inFlight atomic.Int64
}

// Serve answers calls until ctx ends, then closes the listener and every connection.
// A handler's context ends with its connection.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { listener.Close() })
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil { // out of file descriptors, or closed
			time.Sleep(redialPause)
			continue
		}
		go func() {
			if err := s.converse(ctx, raw); errors.Is(err, errStranger) {
				s.Logger.Warn("refused a connection", "from", raw.RemoteAddr().String(), "error", err)
			}
		}()
	}
}

// Drain refuses new calls, and waits until the others are answered or ctx ends.
func (s *Server) Drain(ctx context.Context) {
	s.draining.Store(true)
	for busy := true; busy && ctx.Err() == nil; {
		busy = s.inFlight.Load() > 0
		time.Sleep(10 * time.Millisecond) // the last one lets the writers send what is queued
	}
}

var errStranger = errors.New("not in the layout")

func (s *Server) converse(ctx context.Context, raw net.Conn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { raw.Close() })
	config := s.Credentials().Accepting()
	config.NextProtos = []string{protocolName}
	c := &conversation{server: s, stream: newStream(tlsconn.Server(raw, config)), work: make(chan frame)}
	defer c.close(net.ErrClosed)
	defer close(c.work)

	impatient := time.AfterFunc(dialLimit, cancel)
	hello, err := readFrame(c.in, maxMethodName)
	if impatient.Stop(); err != nil || hello.kind != kindHello {
		return errors.Join(errFrame, err)
	}
	c.method = string(hello.payload)
	if c.caller, err = pki.Identify(c.conn.ConnectionState().PeerCertificates[0]); err != nil {
		return err
	}
	go c.everyBeat(c.reassure)
	return c.receive(ctx)
}

// conversation is the server's end of a connection.
type conversation struct {
	*stream
	server *Server
	caller layout.Identity
	method string

	work     chan frame // to an idle worker
	idle     atomic.Int64
	inFlight atomic.Int64
	answered atomic.Bool // since the last beat
}

// reassure tells a client that awaits an answer, or is sending a long request, that all is well.
func (c *conversation) reassure() {
	busy := c.heard.Swap(false) || c.inFlight.Load() > 0
	if answered := c.answered.Swap(false); busy && !answered {
		c.send(frame{kind: kindHeartbeat})
	}
}

func (c *conversation) receive(ctx context.Context) error {
	for {
		f, err := readFrame(c.in, MaxFrame)
		if err != nil || f.kind != kindRequest {
			return errors.Join(errFrame, err)
		}
		if n := c.server.Node(c.caller.Name); c.caller.Role != layout.Operator && (n == nil || n.Identity != c.caller) {
			return fmt.Errorf("%s is %w", c.caller.Name, errStranger)
		}
		c.dispatch(ctx, f)
	}
}

func (c *conversation) dispatch(ctx context.Context, f frame) {
	c.server.inFlight.Add(1)
	switch crowded := c.inFlight.Add(1) > maxInFlight; {
	case crowded:
		c.answer(f.call, nil, api.Errorf(api.Overloaded, "too many calls to %s", c.method))
	case c.server.draining.Load():
		c.answer(f.call, nil, api.Errorf(api.Unavailable, "the node is stopping"))
	default:
		select {
		case c.work <- f:
		default:
			go c.serve(ctx, f)
		}
	}
}

// serve answers one call, and then others if few workers are idle.
func (c *conversation) serve(ctx context.Context, f frame) {
	for more := true; more; {
		answer, err := c.server.Mux.Serve(ctx, c.caller, c.method, f.payload)
		c.answer(f.call, answer, err)
		if more = c.idle.Add(1) <= maxIdleWorkers; more {
			f, more = <-c.work
		}
		c.idle.Add(-1)
	}
}

func (c *conversation) answer(call uint32, answer []byte, err error) {
	if err == nil && len(answer) > MaxFrame {
		err = api.Errorf(api.TooLarge, "an answer of %s exceeds %d bytes", c.method, MaxFrame)
	}
	f := frame{kindAnswer, call, answer}
	if err != nil {
		f.kind = kindRefusal
		f.payload, _ = json.Marshal(api.AsError(err)) // plain fields always encode
	}
	c.send(f)
	c.answered.Store(true)
	c.inFlight.Add(-1)
	c.server.inFlight.Add(-1)
}
