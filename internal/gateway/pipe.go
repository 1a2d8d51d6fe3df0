package gateway

import (
	"context"
	"net"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/internal/tlsconn"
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
		Unsent: pipeUnsent, Request: api.MaxPipedRequest, Write: transferLimit, Idle: idleLimit,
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
	return searchClerk{g, r}, nil
}

type searchClerk struct {
	*Gateway
	*route
}

// Admit implements rpc.Clerk. A search counts as in progress while it waits for a processor too.
func (c searchClerk) Admit(request []byte) error {
	weight := weigh(c.op, len(request))
	if c.admission.enter(weight, foreground) {
		if c.admission.enterSearch() {
			return nil
		}
		c.admission.leave(weight)
	}
	return c.countRefusal(c.op, foreground.refusal())
}

// Answer implements rpc.Clerk.
func (c searchClerk) Answer(ctx context.Context, request, out []byte) ([]byte, error) {
	defer c.admission.leaveSearch()
	x, began := c.newExchange(c.op, weigh(c.op, len(request))), time.Now()
	defer x.Close()
	search, err := api.ParsePipedSearch(request)
	if err == nil {
		out, err = c.search(ctx, x, &search, began, out)
	}
	if err != nil {
		return nil, c.countRefusal(c.op, api.AsError(err))
	}
	c.count(len(out), time.Since(began))
	return out, nil
}

func (c searchClerk) search(ctx context.Context, x *exchange, search *api.PipedSearch, now time.Time, out []byte) ([]byte, error) {
	pass, err := c.config.Verifier().Verify(search.Token, now)
	if err == nil {
		err = x.charge(pass, now)
	}
	if err != nil {
		return out, err
	}
	x.request.Body, x.request.MinSize = append(x.request.Body, search.Body...), kt.Size(search.MinSize)
	reply, err := c.config.Backend(ctx, &x.request, pass, x.out)
	if err != nil {
		return out, err
	}
	x.out = reply.Body
	return api.AppendPipedReply(out, reply, search.Compact), nil
}
