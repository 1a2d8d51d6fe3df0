package site

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"runtime/pprof"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/edge"
	"keyferry.example/keyferry/internal/relay"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/pipeline"
)

// edgeURL is where phones reach the generator's edge. No socket is opened to it.
const edgeURL = "https://edge.invalid/"

// EdgeLabel marks, in a CPU profile, the goroutines that are at work for the edge.
const EdgeLabel = "edge"

var edgeLabels = pprof.WithLabels(context.Background(), pprof.Labels(EdgeLabel, "true"))

// Edge is the product's edge, in the generator's process. Only the phones' connections to it are left out.
// It may be several, of which each request goes to any.
type Edge struct {
	edges   []*startingEdge
	metrics *prometheus.Registry
	tops    atomic.Pointer[func(bytes int)]
}

type startingEdge struct {
	*edge.Edge
	started atomic.Bool
}

// link carries one of an edge's calls to a server.
type link func(ctx context.Context, url string, request *api.Request, next api.Transport) (*api.Reply, error)

func direct(ctx context.Context, url string, request *api.Request, next api.Transport) (*api.Reply, error) {
	return next.RoundTrip(ctx, url, request)
}

func (s *Site) startEdge(region string, carry link) (*Edge, error) {
	e := &Edge{metrics: prometheus.NewRegistry()}
	file := s.NewEdge(s.access.lookupLife(), lookupRate)
	pprof.SetGoroutineLabels(edgeLabels) // the goroutines that the edge starts inherit them
	defer pprof.SetGoroutineLabels(context.Background())
	for i := range max(s.access.Edges, 1) {
		one, err := edge.New(edge.Options{
			Servers: file.Servers, Authorities: []byte(file.Authorities), Token: func(context.Context) (string, error) { return file.Token, nil },
			Region: region, Memory: 8 << 30, Logger: slog.New(slog.DiscardHandler),
			Metrics: prometheus.WrapRegistererWith(prometheus.Labels{"number": strconv.Itoa(i)}, e.metrics),
			Intercept: func(ctx context.Context, url string, request *api.Request, next api.Transport) (*api.Reply, error) {
				if count := e.tops.Load(); request.Op == api.OpTop && count != nil && pipeline.FetchesTop(ctx) {
					request.Received = *count
				}
				return phone.Ask(ctx, s.servers[url], func() (*api.Reply, error) { return carry(ctx, url, request, next) })
			},
		})
		if err != nil {
			e.close()
			return nil, err
		}
		e.edges = append(e.edges, &startingEdge{Edge: one})
	}
	return e, nil
}

// RoundTrip implements api.Transport. Like the program's listener, it keeps a request waiting until the edge is first ready.
func (e *Edge) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	pprof.SetGoroutineLabels(edgeLabels)
	defer pprof.SetGoroutineLabels(context.Background())
	one := e.edges[rand.N(len(e.edges))]
	if !one.started.Load() {
		limited, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		one.started.Store(one.WaitReady(limited) == nil)
	}
	return one.RoundTrip(ctx, url, request)
}

func (e *Edge) close() {
	for _, one := range e.edges {
		one.Close()
	}
}

// CountTops has a function told the length of each top that the edge fetches from now on. All lookups share those.
func (e *Edge) CountTops(count func(bytes int)) { e.tops.Store(&count) }

// Kept returns how many requests for a sealed log's own records the edge has had, and how many it answered by itself.
func (e *Edge) Kept() (use measure.EdgeUse) {
	families, _ := e.metrics.Gather() // these are all well formed
	for _, family := range families {
		if family.GetName() != relay.SharedAnswers {
			continue
		}
		for _, metric := range family.GetMetric() {
			count := uint64(metric.GetCounter().GetValue())
			if use.Shared += count; metric.GetLabel()[0].GetValue() == "true" { // labels are sorted, and "kept" is the first
				use.Kept += count
			}
		}
	}
	return use
}
