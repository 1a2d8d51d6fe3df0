package rpc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/pki"
	"keyferry.example/keyferry/internal/tlsconn"
)

// Server answers calls over mutual TLS. Its functions are consulted afresh for each use.
type Server struct {
	Mux         *Mux
	Credentials func() *pki.Credentials
	// Node finds a node in the layout. One that is not there may not call, whatever its certificate.
	Node   func(name string) *layout.Node
	Logger *slog.Logger

	desk Desk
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
func (s *Server) Drain(ctx context.Context) { s.desk.Drain(ctx) }

func (s *Server) converse(ctx context.Context, raw net.Conn) error {
	config := s.Credentials().Accepting()
	config.NextProtos = []string{protocolName}
	conn := tlsconn.Server(raw, config)
	return s.desk.Converse(ctx, conn, func(method string) (Clerk, error) {
		caller, err := pki.Identify(conn.ConnectionState().PeerCertificates[0])
		return &peerClerk{s, caller, method}, err
	})
}

// peerClerk answers one method for another node, or an operator.
type peerClerk struct {
	*Server
	caller layout.Identity
	method string
}

var errStranger = errors.New("not in the layout")

func (p *peerClerk) Admit([]byte) error {
	if n := p.Node(p.caller.Name); p.caller.Role != layout.Operator && (n == nil || n.Identity != p.caller) {
		return fmt.Errorf("%s is %w", p.caller.Name, errStranger)
	}
	return nil
}

func (p *peerClerk) Answer(ctx context.Context, request, out []byte) ([]byte, error) {
	return p.Mux.serve(ctx, p.caller, p.method, request, out)
}
