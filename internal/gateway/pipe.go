package gateway

import (
	"context"
	"net"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/internal/tlsconn"
	"keyferry.example/keyferry/internal/token"
	"keyferry.example/keyferry/kt"
)

const (
	// pipeLinger is how long a reply waits for the others in progress, to share their packet.
	pipeLinger = 2 * time.Millisecond
	// pipeUnsent is how far a caller may fall behind with its replies before its requests wait.
	pipeUnsent = 256 << 10
)

// acceptPipes lets a caller choose, in the TLS handshake, to have many searches in progress on
// one connection. Each is admitted, authenticated and charged as if it had come alone.
func (g *Gateway) acceptPipes() {
	g.pipes = &rpc.Desk{Linger: pipeLinger, Limits: &rpc.Limits{
		Unsent: pipeUnsent, AllUnsent: g.admission.capacity, Request: api.MaxPipedRequest, Write: transferLimit, Idle: idleLimit,
	}}
	g.admission.unsent = g.pipes.Unsent
	g.drained, g.endPipes = context.WithCancel(context.Background())
	g.server.NextProto(api.PipelineProtocol, func(conn net.Conn) error {
		ctx, cancel := context.WithCancel(g.ctx)
		defer cancel()
		defer context.AfterFunc(g.drained, cancel)()
		return g.pipes.Converse(ctx, conn.(*tlsconn.Conn), g.openPipe)
	})
}

func (g *Gateway) openPipe(method string) (rpc.Clerk, error) {
	r := g.routes[api.PathPrefix+method]
	if r == nil || r.op != api.OpSearch {
		return nil, errPath
	}
	return func(request []byte) (rpc.Work, error) {
		s := &pipedSearch{Gateway: g, route: r, began: time.Now()}
		if err := s.admit(request); err != nil {
			return nil, g.countRefusal(r.op, api.AsError(err))
		}
		return s.answer, nil
	}, nil
}

// pipedSearch is one search on a pipeline, from when it is read until it is answered.
type pipedSearch struct {
	*Gateway
	*route
	began   time.Time
	x       *exchange
	pass    *token.Pass
	compact bool
}

// admit runs before the next request is read. So a search counts as in progress while it waits for
// a processor, and one connection can neither fill the places nor take more than a core without a token.
func (s *pipedSearch) admit(request []byte) error {
	weight := weigh(s.op, len(request))
	if !s.admission.enter(weight, foreground) {
		return foreground.refusal()
	}
	s.x = s.newExchange(s.route, weight)
	err := s.read(request)
	if err == nil && !s.admission.enterSearch() {
		err = foreground.refusal()
	}
	if err != nil {
		s.x.Close()
	}
	return err
}

func (s *pipedSearch) read(request []byte) error {
	search, err := api.ParsePipedSearch(request)
	if err != nil {
		return err
	}
	if s.pass, err = s.config.Verifier().Verify(search.Token, s.began); err != nil {
		return err
	}
	s.x.request.Body, s.x.request.MinSize = append(s.x.request.Body, search.Body...), kt.Size(search.MinSize)
	s.compact = search.Compact
	return s.x.charge(s.pass, s.began)
}

func (s *pipedSearch) answer(ctx context.Context, out []byte) ([]byte, error) {
	defer s.x.Close()
	defer s.admission.leaveSearch()
	reply, err := s.config.Backend(ctx, &s.x.request, s.pass, s.x.out)
	if err != nil {
		return nil, s.countRefusal(s.op, api.AsError(err))
	}
	s.x.out = reply.Body
	out = api.AppendPipedReply(out, reply, s.compact)
	s.count(len(out), time.Since(s.began))
	return out, nil
}
