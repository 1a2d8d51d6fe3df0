package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/transport/idlers"
	"keyferry.example/keyferry/internal/transport/tlsconn"
)

// Server answers calls over mutual TLS. Its functions are consulted afresh for each use.
type Server struct {
	Mux         *Mux
	Credentials func() *pki.Credentials
	// Node finds a node in the layout. One that is not there may call only an Unlisted method, whatever its certificate.
	Node   func(name string) *layout.Node
	Logger *slog.Logger
	// Instance, if set, returns the calls and the credentials of an instance that shares this address, or else nils.
	// A caller names the instance in its TLS handshake.
	Instance func(name string) (*Mux, *pki.Credentials)
	// Heard, if set, is told the name of each caller that opens a connection. It must not block.
	Heard func(caller string)

	dispatcher Dispatcher
}

// Serve answers calls until ctx ends, then closes the listener and every connection.
// A handler's context ends with its connection.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { listener.Close() })
	unproven, places := idlers.Silent(), newHandshakePlaces()
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil { // out of file descriptors, or closed
			time.Sleep(redialPause)
			continue
		}
		unproven.Add(raw)
		c := &newcomer{Conn: host.Prompt(raw), raw: raw, places: places, accepted: time.Now()}
		go func() {
			if err := s.converse(ctx, c, unproven); errors.Is(err, errStranger) {
				s.Logger.Warn("refused a connection", "from", raw.RemoteAddr().String(), "error", err)
			}
		}()
	}
}

// Drain refuses new calls, and waits until the answers to the others have been written or ctx ends.
func (s *Server) Drain(ctx context.Context) { s.dispatcher.Drain(ctx) }

// converse takes the connection out of unproven once its caller has shown a certificate and sent its first frame.
func (s *Server) converse(ctx context.Context, c *newcomer, unproven *idlers.Set) error {
	raw := c.raw
	defer c.leave()
	defer unproven.Remove(raw)
	limitUnsent(raw)
	ctx, end := context.WithCancel(ctx)
	defer end()
	var credentials *pki.Credentials
	conn := tlsconn.Server(c, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := c.begin(ctx); err != nil {
			return nil, err
		}
		_, credentials = s.callee(pki.Dialled(hello.ServerName))
		config := credentials.Accepting()
		config.NextProtos = protocols
		return config, nil
	}})
	return s.dispatcher.converse(ctx, conn, true, func(method string) (Clerk, error) {
		unproven.Remove(raw)
		state := conn.ConnectionState()
		if credentials.HasDropped(state.PeerCertificates) { // since the handshake began
			return nil, errDropped
		}
		go endOnceDropped(ctx, credentials, state.PeerCertificates, end)
		caller, err := pki.Identify(state.PeerCertificates[0])
		if err == nil && s.Heard != nil {
			s.Heard(caller.Name)
		}
		return s.clerk(caller, pki.Dialled(state.ServerName), method), err
	})
}

// callee returns the instance with a name, or else the server itself.
func (s *Server) callee(name string) (*Mux, *pki.Credentials) {
	if s.Instance != nil {
		if mux, credentials := s.Instance(name); mux != nil {
			return mux, credentials
		}
	}
	return s.Mux, s.Credentials()
}

var errStranger = errors.New("not in the layout")

// clerk answers another node, or an operator, on a connection for one method. With no method, each request names its own.
func (s *Server) clerk(caller layout.Identity, callee, only string) Clerk {
	desks, onlyMethod := map[string]*desk{}, []byte(only)
	return func(request []byte) (_ Work, err error) {
		method := onlyMethod
		if only == "" {
			if method, request, err = cutMethod(request); err != nil {
				return nil, err
			}
		}
		mux, _ := s.callee(callee) // an instance may restart while the connection lasts
		d := desks[string(method)]
		if d == nil {
			if len(desks) == maxDesks {
				return nil, errFrame
			}
			d = &desk{caller: caller, method: string(method)}
			desks[d.method] = d
		}
		if n := s.Node(caller.Name); !caller.Role.IsPerson() && (n == nil && !mux.admitsUnlisted(d.method) || n != nil && n.Identity != caller) {
			return nil, fmt.Errorf("%s is %w", caller.Name, errStranger)
		}
		if d.inFlight.Load() >= maxInFlight {
			return nil, errCrowded
		}
		if err := mux.screen(d.method, request); err != nil {
			return nil, err
		}
		d.inFlight.Add(1)
		return nodeCall{d, mux, request}, nil
	}
}

// maxDesks is several times as many methods as any release has.
const maxDesks = 1024

// desk is what the calls of one method on one connection share.
type desk struct {
	caller   layout.Identity
	method   string
	inFlight atomic.Int64
	// One method's answers are of like lengths. In a wider pool, every buffer would grow to the longest.
	answers sync.Pool
}

type nodeCall struct {
	*desk
	mux     *Mux
	request []byte
}

func (nodeCall) Ready(Call) bool { return true }

func (nodeCall) Slow() bool { return false }

func (c nodeCall) Do(ctx context.Context, call Call) {
	defer c.inFlight.Add(-1)
	call.method = c.method
	buffer, ok := c.answers.Get().(*[]byte)
	if !ok {
		buffer = new([]byte)
	}
	defer c.answers.Put(buffer)
	answer, err := c.mux.serve(ctx, c.caller, c.method, c.request, (*buffer)[:0])
	if err != nil {
		call.Refuse(err)
		return
	}
	call.Answer(nil, answer)
	if cap(answer) <= KeptBuffer {
		*buffer = answer
	}
}
