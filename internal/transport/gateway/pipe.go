package gateway

import (
	"context"
	"net"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
)

const (
	// pipeLinger is how long a reply waits for the others in progress, to share their packet.
	pipeLinger = 2 * time.Millisecond
	// dismissalDelay lets a refusal reach the caller before its pipeline is closed.
	dismissalDelay = 100 * time.Millisecond
	// pipeUnsent is how far a caller may fall behind with its replies before its requests wait.
	pipeUnsent = 256 << 10
)

// acceptPipes lets a caller choose, in the TLS handshake, to have many searches in progress on
// one connection. Each is admitted, authenticated and charged as if it had come alone.
func (g *Gateway) acceptPipes() {
	g.pipes = &rpc.Dispatcher{Linger: pipeLinger, Limits: &rpc.Limits{
		Unsent: pipeUnsent, AllUnsent: g.allUnsent(), Request: api.MaxPipedRequest, Write: transferLimit, Idle: idleLimit,
	}}
	g.drained, g.endPipes = context.WithCancel(context.Background())
	g.server.NextProto(api.PipelineProtocol, func(conn net.Conn) error {
		ctx, cancel := context.WithCancel(g.ctx)
		defer cancel()
		defer context.AfterFunc(g.drained, cancel)()
		pipe := conn.(*connection)
		pipe.used.Store(true)
		dismiss := sync.OnceFunc(func() { time.AfterFunc(dismissalDelay, cancel) })
		return g.pipes.Converse(ctx, pipe.Conn, func(method string) (rpc.Clerk, error) { return g.openPipe(method, dismiss) })
	})
}

// allUnsent is how many bytes of replies may wait on all pipelines before those that do not read are
// closed. At twice as many, searches are refused.
func (g *Gateway) allUnsent() int64 { return g.scheduler.Memory() / 4 }

var errUnsent = &api.Error{Code: api.Overloaded, Message: "too many replies wait for their callers", RetryAfter: 100 * time.Millisecond}

func (g *Gateway) checkUnsent(now time.Time) error {
	unsent := g.pipes.Unsent()
	if unsent > g.allUnsent() {
		g.connections.evictStalled(now)
	}
	if unsent > 2*g.allUnsent() {
		return errUnsent
	}
	return nil
}

func (g *Gateway) openPipe(method string, dismiss func()) (rpc.Clerk, error) {
	r := g.routes[api.PathPrefix+method]
	if r == nil || r.op != api.OpSearch {
		return nil, errPath
	}
	return func(request []byte) (rpc.Work, error) {
		s := pipedSearch{Gateway: g, route: r, dismiss: dismiss, began: time.Now()}
		if err := s.admit(request); err != nil {
			return nil, s.refuse(err)
		}
		return new(s).answer, nil // only a search that is admitted goes on the heap
	}, nil
}

// pipedSearch is one search on a pipeline, from when it is read until it is answered.
type pipedSearch struct {
	*Gateway
	*route
	dismiss func() // ends the pipeline
	began   time.Time
	x       *exchange
	pass    *token.Pass
	compact bool
}

// admit runs before the next request is read, so a refusal starts no task, and a connection with no
// token can take no more than a core.
func (s *pipedSearch) admit(request []byte) error {
	search, err := api.ParsePipedSearch(request)
	if err != nil {
		return err
	}
	s.pass, err = s.config.Verifier().Verify(search.Token, s.began)
	if err != nil {
		return err
	}
	ticket, err := s.reserve(len(request))
	if err != nil {
		return err
	}
	s.x = newExchange(s.route, ticket)
	s.x.request.Body, s.x.request.MinSize = append(s.x.request.Body, search.Body...), kt.Size(search.MinSize)
	s.compact, s.x.request.Short, s.x.request.Tops = search.Compact, search.Short, search.Tops
	return nil
}

// reserve counts the search against the server's backlog, and its token's rate and memory.
func (s *pipedSearch) reserve(bytes int) (*admission.Ticket, error) {
	if err := s.scheduler.Backlogged(s.pass.Account()); err != nil {
		return nil, err
	}
	if err := s.checkUnsent(s.began); err != nil {
		return nil, err
	}
	if err := s.pass.Spend(s.began, 1); err != nil {
		return nil, err
	}
	ticket := s.scheduler.Open(admission.Lookup, s.pass.Account())
	return ticket, ticket.Hold(admission.RequestCost + bytes)
}

func (s *pipedSearch) answer(ctx context.Context, out []byte) ([]byte, error) {
	defer s.x.Close()
	if err := s.scheduler.Admit(ctx, admission.Lookup, s.pass.Account()); err != nil {
		return nil, s.refuse(err)
	}
	reply, err := s.config.Backend(s.x.ticket.Context(ctx), &s.x.request, s.pass, s.x.out)
	if err == nil && len(reply.Body) > admission.RequestCost {
		err = s.checkUnsent(time.Now())
	}
	if err != nil {
		return nil, s.refuse(err)
	}
	s.x.out = reply.Body
	out = api.AppendPipedReply(out, reply, s.compact)
	s.count(len(out), time.Since(s.began))
	return out, nil
}

// refuse counts a refusal. In a flood there are several for each answer, so that kind needs no lookup.
func (s *pipedSearch) refuse(err error) error {
	refusal := api.AsError(err)
	if refusal.Code != api.Overloaded {
		if s.dismisses(refusal) {
			s.dismiss()
		}
		return s.countRefusal(s.op, refusal)
	}
	s.overloaded.Inc()
	return refusal
}
