package edge

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/gateway"
	"keyferry.example/keyferry/internal/transport/token"
)

// Server takes phones' requests for an Edge, at /LOG/v1/OPERATION, over HTTP/1.1 and HTTP/2. It shares the process's
// cores among them by the same rules as a lookup server, so it refuses what it has no time or memory for.
type Server struct {
	edge      *Edge
	scheduler *admission.Scheduler
	gateway   *gateway.Gateway
	starting  context.Context // ends with Shutdown
	giveUp    context.CancelFunc
}

// NewServer returns the edge's one server. It calls certificate for each TLS handshake. If that is nil it speaks
// cleartext, which shows tokens and labels to the network, and so is only for a proxy on the same machine or a private link.
func NewServer(e *Edge, certificate func() *tls.Certificate) *Server {
	o := &e.options
	s := &Server{edge: e, scheduler: admission.New(host.OS{}, runtime.GOMAXPROCS(0), o.Memory/8)}
	s.starting, s.giveUp = context.WithCancel(e.ctx)
	if o.Metrics != nil {
		s.scheduler.Register(o.Metrics)
	}
	s.gateway = gateway.New(gateway.Config{
		Ops: ops, Mount: s.mountAt, Verifier: e.tokens.Verifier, Certificate: certificate, HTTP2: true,
		Ready: e.Ready, Origins: func() []string { return e.relay.Cluster().Origins },
		Scheduler: s.scheduler, Memory: o.Memory / 4, Metrics: o.Metrics, Logger: o.Logger,
	})
	e.gateway.Store(s.gateway)
	return s
}

// Serve takes connections from when the edge is first ready, since it could judge no token before that. It returns nil after Shutdown or Close.
func (s *Server) Serve(listener net.Listener) (err error) {
	defer listener.Close()
	if tcp, ok := listener.(*net.TCPListener); ok {
		if listener, err = s.scheduler.Listen(tcp); err != nil {
			return err
		}
	}
	defer context.AfterFunc(s.starting, func() { listener.Close() })()
	if s.edge.WaitReady(s.starting) == nil {
		err = s.gateway.Serve(s.edge.ctx, listener)
	}
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

// Shutdown closes the listener, and then each connection once its requests are answered. It returns when none is left, or ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	defer s.giveUp()
	return s.gateway.Drain(ctx)
}

// mountAt implements gateway.Config.Mount.
func (s *Server) mountAt(at gateway.Address) *gateway.Mount {
	name := strings.TrimPrefix(string(at.Path), "/")
	if !s.edge.relay.Serves(name) {
		return nil
	}
	return &gateway.Mount{Log: name, Backend: func(ctx context.Context, request *api.Request, pass *token.Pass, out []byte) (api.Reply, error) {
		own := *request
		own.WantsOutcome, own.Room = own.Op == api.OpUpdate, out
		reply, err := withinMemory(ctx, &own, func(ctx context.Context) (*api.Reply, error) { return s.edge.relay.Answer(ctx, name, &own, pass) })
		if err != nil {
			return api.Reply{}, err
		}
		if !reply.Short { // only the short form has a place for it
			reply.Attached = nil
		}
		return *reply, nil
	}}
}
