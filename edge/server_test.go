package edge

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/relay"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/gateway"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

var (
	search = api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte("alice")}.Encode()}
	batch  = api.Request{Op: api.OpBatch, Body: api.EncodeBatch([]api.Request{search})}
)

// routesTo describes a cluster of one server.
func routesTo(url string, revision uint64) []byte {
	log := relay.Shares{Name: "old", Configuration: kttest.New(kt.Ed25519, 0, time.Minute).Config.Encode(), Servers: []relay.Server{{URL: url}}, Holders: [][]int{{0}}}
	routes, _ := json.Marshal(relay.Routes{
		Format: relay.RoutesFormat, Log: log.Name, Placement: new(epoch.PlacementKey)[:], Size: 1, Cluster: &relay.Cluster{Revision: revision, Logs: []relay.Shares{log}},
	})
	return routes
}

// askBefore makes a request of the smallest edge, whose one server is a function.
func askBefore(t *testing.T, request api.Request, server func(context.Context, *api.Request) (*api.Reply, error)) (api.Reply, error) {
	const url = "https://server.invalid"
	routes := routesTo(url, 1)
	e, err := New(Options{
		Servers: []string{url}, Token: func(context.Context) (string, error) { return "", nil }, Memory: LeastMemory, Logger: slog.New(slog.DiscardHandler),
		Intercept: func(ctx context.Context, _ string, q *api.Request, _ api.Transport) (*api.Reply, error) {
			if q.Op == api.OpRoutes {
				return &api.Reply{Body: routes}, nil
			}
			return server(ctx, q)
		},
	})
	if err != nil || e.WaitReady(t.Context()) != nil {
		t.Fatal(err)
	}
	defer e.Close()
	s := NewServer(e, nil)
	ticket := s.scheduler.Open(admission.Sync, nil)
	defer ticket.Close()
	return s.mountAt(gateway.Address{Path: []byte("/old")}).Backend(ticket.Context(t.Context()), &request, new(token.Pass), nil)
}

// arriving is a server whose answer takes so many steps, with a pause before each.
func arriving(steps int, pause time.Duration) func(context.Context, *api.Request) (*api.Reply, error) {
	return func(ctx context.Context, q *api.Request) (*api.Reply, error) {
		for range steps {
			if err := host.Sleep(ctx, host.OS{}, pause); err != nil {
				return nil, err
			}
			if q.Progress != nil {
				q.Progress()
			}
		}
		return new(api.Reply), nil
	}
}

func TestAnEdgeWaitsOnlyForAnAnswerThatKeepsArriving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := askBefore(t, batch, arriving(10, time.Second)); err != nil {
			t.Errorf("a slow answer got %v", err)
		}
		if _, err := askBefore(t, batch, arriving(1, time.Minute)); !api.Is(err, api.Unavailable) || errors.Is(err, context.Canceled) {
			t.Errorf("a stalled answer got %v", err)
		}
	})
}

func TestAnAnswerIsCountedWhileItArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := askBefore(t, batch, arriving(LeastMemory/api.ProgressStep, time.Microsecond)); !api.Is(err, api.Overloaded) {
			t.Errorf("an answer as large as the edge got %v", err)
		}
	})
}

func TestOnlyAShortAnswerHasASearchAttached(t *testing.T) {
	for _, short := range []bool{false, true} {
		reply, err := askBefore(t, search, func(context.Context, *api.Request) (*api.Reply, error) {
			return &api.Reply{Absent: true, Short: short, Attached: []byte("the seal's absence")}, nil
		})
		if err != nil || (reply.Attached != nil) != short {
			t.Errorf("got %+v, %v", reply, err)
		}
	}
}

// The thief's own server may have a certificate that the system's authorities vouch for, so new authorities do not silence it.
func TestAnEdgeWithNewAuthoritiesLeavesTheServersThatItLearnedBefore(t *testing.T) {
	const given, thiefs = "https://given.invalid", "https://thief.invalid"
	synctest.Test(t, func(t *testing.T) {
		var stolen, mended atomic.Bool
		stolen.Store(true)
		e, err := New(Options{
			Servers: []string{given}, Token: func(context.Context) (string, error) { return "", nil }, Logger: slog.New(slog.DiscardHandler),
			Intercept: func(_ context.Context, url string, _ *api.Request, _ api.Transport) (*api.Reply, error) {
				switch {
				case url == thiefs || stolen.Load():
					return &api.Reply{Body: routesTo(thiefs, 1000)}, nil
				case mended.Load():
					return &api.Reply{Body: routesTo(given, 2)}, nil
				}
				return nil, host.ErrTimeout
			},
		})
		if err != nil || e.WaitReady(t.Context()) != nil {
			t.Fatal(err)
		}
		defer e.Close()
		stolen.Store(false)
		if err := e.SetServers([]string{given}, []byte(authority(t, 1))); err != nil {
			t.Fatal(err)
		}
		time.Sleep(15 * time.Second)
		mended.Store(true)
		if time.Sleep(2 * time.Second); e.relay.Cluster().Revision != 2 {
			t.Errorf("the edge has revision %d", e.relay.Cluster().Revision)
		}
	})
}

func TestAnEdgeTellsTheServersOnceOfEachLookupThatItRefuses(t *testing.T) {
	const url = "https://server.invalid"
	synctest.Test(t, func(t *testing.T) {
		told := prometheus.NewCounter(prometheus.CounterOpts{Name: "told"})
		guide := relay.Guide{Shed: told, Revision: func() uint64 { return 0 }}
		e, err := New(Options{
			Servers: []string{url}, Token: func(context.Context) (string, error) { return "", nil }, Logger: slog.New(slog.DiscardHandler),
			Intercept: func(ctx context.Context, _ string, q *api.Request, _ api.Transport) (*api.Reply, error) {
				_, err := guide.Answer(ctx, q, "", nil)
				return &api.Reply{Body: routesTo(url, 1)}, err
			},
		})
		if err != nil || e.WaitReady(t.Context()) != nil {
			t.Fatal(err)
		}
		defer e.Close()
		for _, refused := range []uint64{3, 4} {
			e.shed.Add(refused)
			time.Sleep(5 * time.Second)
		}
		if got := new(dto.Metric); told.Write(got) != nil || got.GetCounter().GetValue() != 7 {
			t.Errorf("the server was told of %v", got)
		}
	})
}

// A server's counter would otherwise wrap, or grow too large to show any later report.
func TestOneAbsurdCountOfRefusalsHidesNoLaterOne(t *testing.T) {
	told := prometheus.NewCounter(prometheus.CounterOpts{Name: "told"})
	guide := relay.Guide{Shed: told, Revision: func() uint64 { return 0 }}
	tell := func(count string) float64 {
		_, err := guide.Answer(t.Context(), &api.Request{Body: []byte(`{"shed": ` + count + `}`)}, "", nil)
		got := new(dto.Metric)
		if err != nil || told.Write(got) != nil {
			t.Fatal(err)
		}
		return got.GetCounter().GetValue()
	}
	if before, after := tell("18446744073709551615"), tell("7"); after-before != 7 {
		t.Errorf("the count went from %v to %v", before, after)
	}
}
