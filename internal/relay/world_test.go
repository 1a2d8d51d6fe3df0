package relay_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/seal"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/relay"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/kttest"
)

var (
	ctx       = context.Background()
	placement = epoch.PlacementKey{1}
	phone     = &token.Pass{Token: "phone's", Signer: "kept"}
	errSilent = errors.New("10.0.0.1 is silent")
)

// world is a relay in simulated time, before servers that answer from logs in memory.
type world struct {
	*sim.World
	*relay.Relay
	t        *testing.T
	logs     map[string]*kttest.Log
	revision uint64
	keys     tokenkey.Set
	sealed   bool
	unready  bool
	delays   map[string]time.Duration // by URL, in place of a millisecond
	loans    map[string]time.Duration // by URL, what a search takes besides if the server does not hold its label
	behind   map[string]int           // by URL, how many heads its routes lack
	refuse   func(url string, request *api.Request) error
	damaging []string // the URLs of the servers that give damaged closings and comparisons
	full     []string // the URLs of the servers whose windows are full
	calls    []sent   // all but those for routes

	refuseItems map[string]*api.Error     // by URL, the one result of every batch
	earlier     map[string]bool           // by URL, the servers of 0.7.0
	removed     map[string]*relay.Cluster // by URL, the last revision of a server that has left the layout
	seeds       []string
}

type sent struct {
	url string
	api.Request
}

func start(t *testing.T) *world { return startIn(t, "") }

func startIn(t *testing.T, region string) *world {
	w := &world{World: sim.New(t, 1), t: t, logs: map[string]*kttest.Log{}, delays: map[string]time.Duration{}}
	w.Layout, w.refuse = new(layout.Cluster), func(string, *api.Request) error { return nil }
	w.addLog("old")
	w.seeds = []string{"https://gone", "https://old-0"}
	w.Relay = relay.New(relay.Options{
		Host: w.Operator.Host, Send: w.send, Seeds: func() []string { return w.seeds }, Logger: slog.New(slog.DiscardHandler),
		Token: func(context.Context) (string, error) { return "edge's", nil }, Adopt: func(*relay.Cluster) error { return nil },
		Full: func(url string) bool { return slices.Contains(w.full, url) }, Region: region,
	})
	if _, err := w.search("alice", phone); !errors.Is(err, relay.ErrNoRoutes) || w.Ready() {
		t.Fatalf("before it ran, the relay was ready or gave %v", err)
	}
	w.Operator.Host.Go(func() { w.Run(ctx) })
	if w.Sleep(3 * time.Second); !w.Ready() {
		t.Fatal("the relay is not ready")
	}
	return w
}

func (w *world) addLog(name string) {
	w.logs[name] = kttest.New(kt.Ed25519, byte(len(w.logs)), 4*time.Second)
	w.logs[name].Put([]byte("alice"), chain.Value{}.Encode())
	w.logs[name].Advance(20, time.Second)
	w.Layout.Logs = append(w.Layout.Logs, &layout.Log{Name: name, Configuration: w.logs[name].Config.Encode(), PartitionBits: 4})
	for range 4 {
		w.addServer(name)
	}
}

func (w *world) addServer(log string) {
	l := w.Layout.Log(log)
	name := fmt.Sprint(log, "-", len(l.Lookups))
	l.Lookups = append(l.Lookups, &layout.Node{Identity: layout.Identity{Name: name}, Public: name})
	w.revision++
}

// seal seals the old log, and waits for the relay to hear of that.
func (w *world) seal() {
	old, record := w.logs["old"], chain.Value{Kind: chain.KindRecord, Bytes: make([]byte, 32)}.Encode()
	old.Put(w.label(chain.TopicSuccessor), record)
	old.Advance(10, time.Second)
	old.Put(w.label(chain.TopicSealed), record)
	old.Commit(w.Operator.Host.Now().Sub(old.Now()))
	w.sealed = true
	w.Sleep(2 * time.Second)
}

func (w *world) label(topic chain.Topic) []byte { return topic.Label(w.logs["old"].Config.Hash()) }

func (w *world) holders(label string) []string {
	old := w.Layout.Log("old")
	return layout.URLs(old.LookupHolders()[old.PartitionBits.OfLabel(placement.Hash([]byte(label)))])
}

func (w *world) send(ctx context.Context, url string, q *api.Request, limit time.Duration) (*api.Reply, error) {
	if q.Op != api.OpRoutes {
		w.calls = append(w.calls, sent{url, *q})
	}
	name, _, _ := strings.Cut(strings.TrimPrefix(url, "https://"), "-")
	delay := max(w.delays[url], time.Millisecond)
	if w.loans[url] > 0 && q.Op == api.OpSearch && !slices.Contains(w.holders(labelOf(w.t, sent{url, *q})), url) {
		delay += w.loans[url]
	}
	if err := host.Sleep(ctx, w.Operator.Host, min(delay, limit)); err != nil || delay > limit || w.logs[name] == nil {
		return nil, errSilent
	}
	if err := w.refuse(url, q); err != nil {
		return nil, err
	}
	if refusal := w.refuseItems[url]; refusal != nil && q.Op == api.OpBatch {
		return &api.Reply{Body: api.AppendShortBatch(nil, nil, []api.BatchResult{{Err: refusal}}), Short: true}, nil
	}
	reply, err := w.serve(name, q)
	if last := w.removed[url]; err == nil && (last != nil || w.behind[url] > 0 || w.earlier[url]) && q.Op == api.OpRoutes {
		var routes relay.Routes
		if err := json.Unmarshal(reply.Body, &routes); err != nil {
			return nil, err
		}
		routes.Cluster, routes.Size = cmp.Or(last, routes.Cluster), routes.Size-kt.Size(w.behind[url])
		if w.earlier[url] {
			routes.Cluster.Edition, routes.Cluster.Logs[0].Mirrors = 0, false
		}
		reply.Body, err = json.Marshal(routes)
	}
	if err == nil && slices.Contains(w.damaging, url) && (q.Op == api.OpOwnerClose || q.Op == api.OpDistinguished) {
		reply.Body[len(reply.Body)-1] ^= 1
	}
	return reply, err
}

func (w *world) serve(name string, q *api.Request) (_ *api.Reply, err error) {
	log, reply := w.logs[name], &api.Reply{Sealed: w.sealed && name == "old"}
	switch {
	case q.MinSize > log.Size():
		return nil, api.Errorf(api.Behind, "no such head")
	case q.Op == api.OpRoutes:
		routes := relay.Routes{Format: relay.RoutesFormat, Log: name, Placement: placement[:], TokenKeys: w.keys, Cluster: relay.Describe(w.Layout)}
		routes.Cluster.Revision = w.revision
		if routes.TokenKeys.Revision == 0 {
			routes.TokenKeys = tokenkey.Set{Revision: 100, Keys: []tokenkey.ID{"kept", "leaked"}}
		}
		if !w.unready {
			routes.Size, routes.Final = log.Size(), reply.Sealed
		}
		reply.Body, err = json.Marshal(routes)
	case q.Op == api.OpSealSource:
		search, _ := kt.ParseSearchRequest(q.Body)
		source, label := log.Readers(search.Label)
		reply.Body, err = seal.Append(nil, source, search, label)
	case q.Op == api.OpBatch:
		parts, _ := api.ParseBatch(q.Body)
		for _, part := range parts {
			one, err := w.serve(name, &part)
			if err != nil {
				return nil, err
			}
			reply.Body = api.AppendBatchResult(reply.Body, api.BatchResult{Reply: *one})
		}
	case reply.Sealed:
		reply.Body, reply.Absent, err = log.Answer(string(q.Op), q.Body, q.Closing)
	default: // the relay reads no other answer, and proofs would take most of the tests' time
		reply.Body = kt.AppendBareHead(nil, kt.TreeHead{Size: log.Size()})
	}
	return reply, err
}

func searchFor(label string) *api.Request {
	return &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label)}.Encode(), Nonce: "@12345"}
}

func (w *world) search(label string, pass *token.Pass) (*api.Reply, error) {
	return w.Answer(ctx, "old", searchFor(label), pass)
}

// ask returns the calls that a request causes, and its outcome.
func (w *world) ask(request *api.Request, pass *token.Pass) ([]sent, *api.Reply, error) {
	w.calls = nil
	reply, err := w.Answer(ctx, "old", request, pass)
	return w.calls, reply, err
}

// crowd makes a request for so many phones at once that several servers get it.
func (w *world) crowd(request *api.Request, pass *token.Pass) {
	for range 16 {
		w.Operator.Host.Go(func() { w.Answer(ctx, "old", request, pass) })
	}
	w.Sleep(10 * time.Millisecond)
}

// load starts a lookup every millisecond, and returns the sorted waits of those that were answered.
func (w *world) load(lookups int) (waits []time.Duration) {
	w.calls = nil
	for i := range lookups {
		w.Operator.Host.Go(func() {
			began := w.Elapsed()
			if _, err := w.search(fmt.Sprint(i), phone); err == nil {
				waits = append(waits, w.Elapsed()-began)
			}
		})
		w.Sleep(time.Millisecond)
	}
	w.Sleep(7 * time.Second)
	slices.Sort(waits)
	return waits
}

func labelOf(t *testing.T, call sent) string {
	search, err := kt.ParseSearchRequest(call.Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(search.Label)
}

func (w *world) callsTo(url string) (n int) {
	for _, call := range w.calls {
		if call.url == url {
			n++
		}
	}
	return n
}
