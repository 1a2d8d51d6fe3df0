package simtest

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/seal"
	"keyferry.example/keyferry/internal/relay"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
)

// TestEdgeSeeds is TestSeeds with an edge before every phone that is not tied to one server.
func TestEdgeSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := sim.New(t, seed)
			s := drawShape(w)
			s.lookups = w.Rand.IntN(5)
			c := newCluster(t, w, s)
			e := c.startEdge()
			c.moveUnderFaults()
			c.Sleep(seal.RecordTime)
			e.checkSeal()
		})
	}
}

// askRoutes stands in for a server's gateway.
var askRoutes = rpc.Method[protocol.Question, protocol.Answer]{Name: "ask-routes"}

func serveRoutes(env *role.Env, router *route.Router, ready func() bool) {
	guide := relay.Guide{Log: env.Self.Log, Router: router, Ready: ready, Revision: func() uint64 { return 1 }, Cluster: func() *relay.Cluster {
		described := relay.Describe(env.Layout())
		described.Revision = 1
		return described
	}}
	askRoutes.Handle(env.Mux, func(ctx context.Context, q *protocol.Question) (*protocol.Answer, error) {
		reply, err := guide.Answer(ctx, &q.Request, "", nil)
		return (*protocol.Answer)(&reply), err
	})
}

// edge is the production relay, on the phones' side of the simulated network.
type edge struct {
	*cluster
	relay *relay.Relay
	calls int     // for phones
	seen  kt.Size // the largest head in the old log's answers to searches
}

func (c *cluster) startEdge() *edge {
	e, seeds := &edge{cluster: c}, layout.URLs(c.Layout.Logs[0].Entrances())
	e.relay = relay.New(relay.Options{
		Region: c.home, Host: c.Operator.Host, Send: e.send, Seeds: func() []string { return seeds }, Order: uint16(c.Rand.Uint32()),
		Token: func(context.Context) (string, error) { return "", nil }, Adopt: func(*relay.Cluster) error { return nil }, Logger: slog.New(slog.DiscardHandler),
	})
	c.Operator.Host.Go(func() { e.relay.Run(ctx) })
	c.edge = e
	return e
}

func (e *edge) send(ctx context.Context, url string, request *api.Request, limit time.Duration) (*api.Reply, error) {
	method := protocol.Ask
	if request.Op == api.OpRoutes {
		method = askRoutes
	} else if e.calls++; request.Crossing && request.Op == api.OpSearch {
		method = askCrossing
	}
	question := &protocol.Question{Request: *request, Current: request.ThenSearch}
	answer, err := method.Call(ctx, e.Operator.Net, strings.TrimPrefix(url, "https://"), question, limit)
	if err == nil && request.Op == api.OpSearch && !answer.Short && strings.Contains(url, "old") {
		e.seen = max(e.seen, kt.UnverifiedSize(answer.Body))
	}
	return (*api.Reply)(answer), err
}

// RoundTrip takes the address of any of a log's servers for the edge's.
func (e *edge) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	var pass *token.Pass
	if !request.Op.Public() {
		pass = &token.Pass{Owner: true, Label: []byte(request.Token)}
	}
	return e.relay.Answer(ctx, e.Layout.Node(strings.TrimPrefix(url, "https://")).Log, request, pass)
}

// checkSeal waits for the edge to prove the seal by itself, and compares that with a replica's proof for each head.
func (e *edge) checkSeal() {
	server := e.Layout.Logs[0].Replicas()[0].URL()
	lookup := func(last kt.Size) *api.Request {
		return &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Last: last, Label: []byte("user-0")}.Encode(), Crossing: true, Short: last%2 == 0}
	}
	e.eventually(10*time.Minute, "the edge proves the seal", func() bool {
		before := e.calls
		return second(e.RoundTrip(ctx, server, lookup(1))) == nil && e.calls == before
	})
	for last := range e.oracle.last["old"] + 1 {
		got, err := e.RoundTrip(ctx, server, lookup(last))
		want, failure := e.send(ctx, server, lookup(last), 5*time.Second)
		if err != nil || failure != nil || fmt.Sprint(got) != fmt.Sprint(want) {
			e.fail("the edge's seal for head %d is not the replica's: %v, %v", last, err, failure)
		}
	}
}

// Tombstones cost a sealed log several times what its seal does, and sleepers return as soon as the record is there.
func TestLookupsLeaveASealedLogAloneOnceItsFinalHeadIsRecorded(t *testing.T) {
	c := start(t, 4, usual)
	e := c.startEdge()
	c.moveAfter(8)
	_, err := c.operator.SealNow(ctx, "old")
	c.must(err)
	c.Sleep(time.Second)
	lookup := &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Last: 1, Label: []byte("user-0")}.Encode(), Crossing: true, Short: true}
	before := e.calls
	for range 10 {
		c.must(second(e.RoundTrip(ctx, c.Layout.Logs[0].Replicas()[0].URL(), lookup)))
	}
	if calls := e.calls - before; calls > 1 {
		t.Errorf("a second after the record, %d of 10 lookups still reached the sealed log", calls)
	}
}
