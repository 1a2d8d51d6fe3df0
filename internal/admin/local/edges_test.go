package local_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/relay"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

const firstEdge = "edges/1"

// app returns a phone that knows only public.json.
func (r *rig) app() *client.Client {
	o := must(client.ParseBundle(must(os.ReadFile(filepath.Join(r.Dir, deploy.PublicFile))))).Options
	o.Storage, o.Tokens, o.ReadPatience, o.WritePatience = client.NoStorage, r.ClientOptions().Tokens, time.Minute, time.Minute
	return must(client.New(o))
}

func (r *rig) edgeMetric(name string) (value float64) {
	response, err := http.Get("http://" + r.LocalEdges()[firstEdge].Metrics + "/metrics")
	r.must(err)
	defer response.Body.Close()
	_, rest, _ := strings.Cut(string(must(io.ReadAll(response.Body))), "\n"+name+" ")
	must(fmt.Sscan(rest, &value))
	return value
}

// askEdge repeats a request while a crowded machine has it refused.
func (r *rig) askEdge(path string, request api.Request) (reply *api.Reply, err error) {
	transport := r.ClientOptions().Transport
	r.eventually("the edge answers", func() bool {
		reply, err = transport.RoundTrip(r.Context(), r.LocalEdges()[firstEdge].PhoneURL()+path, &request)
		return !api.Is(err, api.Unavailable) && !api.Is(err, api.Overloaded)
	})
	return reply, err
}

func TestPhonesGoThroughEdgesIntoALogThatIsAddedLater(t *testing.T) {
	r, ctx := up(t, local.Shape{Cells: 1, Lookups: 2, Edges: 2}), t.Context()
	public := must(deploy.ReadPublic(filepath.Join(r.Dir, deploy.PublicFile)))
	if len(public.Edges) != 2 || !slices.Equal(public.Logs[0].URLs, []string{public.Edges[0] + "/old", public.Edges[1] + "/old"}) {
		t.Fatalf("public.json has the edges %v, and the log at %v", public.Edges, public.Logs[0].URLs)
	}
	labels, sleepers, stranger := [][]byte{[]byte("bea"), []byte("cem")}, []*client.Client{r.app(), r.app()}, r.app()
	for i, sleeper := range sleepers {
		must(apptest.Save(ctx, sleeper, labels[i], labels[i]))
	}
	r.must(r.Kill("edges/2"))
	r.must(r.Change(func(s *deploy.Spec) {
		next := local.Shape{Sequencers: 1, Cells: 1, Replicas: 2, Cores: 2, PartitionBits: 2, Period: 100 * time.Millisecond}
		s.Logs[0].Movers, s.Logs = replicas("mover"), append(s.Logs, next.Spec().Logs[1])
	}))
	r.settle()
	mover := operator.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}
	r.must(mover.Start(ctx, "old", operator.Pace{}))
	must(mover.Await(ctx, "old", func(operator.Progress) {}))
	must(mover.Seal(ctx, "old"))

	kept := func(kind string) bool {
		return r.edgeMetric(fmt.Sprintf(`%s{kept="true",kind=%q}`, relay.SharedAnswers, kind)) > 0
	}
	r.eventually("the edge answers with the seal", func() bool {
		if answer := must(stranger.Clone().Lookup(ctx, labels[0])); !bytes.Equal(answer.Value, labels[0]) || answer.Log.Index != 1 {
			t.Fatalf("got %q in %v", answer.Value, answer.Log)
		}
		return kept("seal")
	})
	wake := func() {
		for _, sleeper := range sleepers {
			if report := must(sleeper.Clone().Monitor(ctx)); !report.Closed(0) {
				t.Fatalf("a sleeper was left at %+v", report.Logs[0])
			}
		}
	}
	r.eventually("the edge answers with the successor's closing", func() bool {
		// Two servers must give the same closing, and under half of all keys both sleepers' labels lead to one server.
		for _, server := range []string{"lookup-1", "lookup-2"} {
			r.must(r.Stop(ctx, server))
			wake()
			r.must(r.Start(ctx, server))
			r.must(r.WaitReady(ctx, server))
		}
		wake()
		return kept("closing")
	})
	for i := range 900 { // too many for a pipeline
		labels = append(labels, fmt.Append(nil, "stranger ", i))
	}
	if results := must(stranger.Sync(ctx, labels)); !results[1].Found || results[2].Found {
		t.Errorf("a sync found %+v", results[:3])
	}
}

func TestAnEdgeHoldsPhonesToTheirTokens(t *testing.T) {
	r, ctx := up(t, local.Shape{Cells: 1, Edges: 1}), t.Context()
	minter, bea := r.Minter(), []byte("bea")
	search := func(token string) api.Request {
		return api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: bea}.Encode(), Token: token}
	}
	update := api.Request{Op: api.OpUpdate, Body: kt.UpdateRequest{Label: bea, Values: [][]byte{chain.Value{}.Encode()}}.Encode(), Token: minter.Owner(bea, time.Hour)}
	for _, want := range []api.Outcome{api.OutcomeSaved, api.OutcomeConflict} {
		update.Nonce = string(want)
		if got := must(r.askEdge("/old", update)).Outcome; got != want {
			t.Errorf("an update's outcome is %q in place of %q", got, want)
		}
	}
	routes := api.Request{Op: api.OpRoutes, Body: []byte("{}"), Token: minter.Lookup(time.Hour, 0)}
	for name, c := range map[string]struct {
		path    string
		request api.Request
		want    api.Code
	}{
		"no token":          {"/old", search(""), api.Unauthenticated},
		"an expired token":  {"/old", search(minter.Lookup(-time.Hour, 0)), api.Unauthenticated},
		"an unlisted label": {"/old", search(minter.Limited(token.Only()).Lookup(time.Hour, 0)), api.Forbidden},
		"another log":       {"/other", search(routes.Token), api.NotFound},
		"routes":            {"/old", routes, api.NotFound},
		"the registrar":     {"/registrar", api.Request{Op: api.OpStanding, Token: routes.Token}, api.Invalid},
	} {
		if _, err := r.askEdge(c.path, c.request); !api.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
	for _, routes.Op = range []api.Op{api.OpRoutes, api.OpSealSource} {
		if _, err := r.ClientOptions().Transport.RoundTrip(ctx, r.Layout().Logs[0].Replicas()[0].URL(), &routes); !api.Is(err, api.Forbidden) {
			t.Errorf("a phone's request for %s got %v", routes.Op, err)
		}
	}
	heads := slices.Repeat([]api.Request{{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()}}, api.MaxBatch)
	slow := minter.Lookup(time.Hour, 0.001)
	for range 4 { // the whole burst
		r.askEdge("/old", api.Request{Op: api.OpBatch, Body: api.EncodeBatch(heads), Token: slow})
	}
	if _, err := r.askEdge("/old", search(slow)); !api.Is(err, api.RateLimited) {
		t.Errorf("a token past its rate got %v", err)
	}
}

func TestAnEdgeFollowsRotationsAndRemembersThem(t *testing.T) {
	r, ctx := up(t, local.Shape{Cells: 1, Edges: 1}), t.Context()
	folder := filepath.Join(r.Dir, firstEdge)
	search := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte("bea")}.Encode(), Token: r.Minter().Lookup(time.Hour, 0)}
	must(r.askEdge("/old", search))
	for _, step := range []deploy.Step{deploy.Add, deploy.Switch, deploy.Drop} {
		r.must((deploy.Options{AskNodes: true}).RotateAuthority(r.Dir, step))
		r.must((deploy.Options{AskNodes: true}).RotateTokenKey(r.Dir, step))
		r.settle()
		file := must(deploy.ReadEdge(folder))
		file.Token = r.NewEdge(time.Hour, 1000).Token // and it keeps the first authority
		r.must(file.Save(folder))
		r.must(r.CertifyEdge(folder, r.LocalEdges()[firstEdge]))
		r.eventually("the edge has the revision", func() bool { return r.edgeMetric("keyferry_edge_revision") == float64(r.Revision()) })
	}
	if _, err := r.askEdge("/old", search); !api.Is(err, api.Unauthenticated) {
		t.Errorf("a dropped key got %v", err)
	}
	r.must(r.Stop(context.WithoutCancel(ctx), firstEdge))
	r.must(r.Start(ctx, firstEdge))
	must(r.app().Lookup(ctx, []byte("bea")))
}

func TestUpKeepsThePortsIfOnlyAnEdgeIsRunning(t *testing.T) {
	r := up(t, local.Shape{Sequencers: 1, Cells: 1, Edges: 1})
	before := r.LocalEdges()[firstEdge].Public
	for _, n := range r.Layout().Nodes() {
		r.must(r.Kill(n.Name))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	again, err := local.Up(ctx, r.Dir, local.Shape{})
	r.must(err)
	defer again.Close()
	if again.LocalEdges()[firstEdge].Public != before {
		t.Error("the edge has moved")
	}
}
