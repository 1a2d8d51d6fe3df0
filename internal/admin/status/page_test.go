package status

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// fleet is 1,200 replicas that answer alike, except that every tenth is cut off.
type fleet struct {
	cluster layout.Cluster
	mux     rpc.Mux
	calls   atomic.Int64
}

func newFleet() *fleet {
	f, log := new(fleet), &layout.Log{Name: "old", Period: time.Second}
	for c := range 40 {
		cell := &layout.Cell{Name: fmt.Sprint(c)}
		for r := range 30 {
			cell.Replicas = append(cell.Replicas, &layout.Node{Identity: layout.Identity{Name: fmt.Sprint("old-", c, "-", r), Role: layout.Replica, Log: "old"}})
			cell.Replicas[r].Partitions.End = 1
		}
		log.Cells = append(log.Cells, cell)
	}
	f.cluster.Logs = []*layout.Log{log}
	deploy.Vitals.Handle(&f.mux, func(context.Context, *rpc.None) (*deploy.Usage, error) { return &deploy.Usage{Ready: true}, nil })
	protocol.ReplicaStatus.Handle(&f.mux, func(context.Context, *rpc.None) (*protocol.ReplicaState, error) {
		return &protocol.ReplicaState{Phase: protocol.Serving, Head: kt.SignedRoot{TreeHead: kt.TreeHead{Size: 47_300_000}}}, nil
	})
	return f
}

func (f *fleet) Call(ctx context.Context, node, method string, request []byte, _ time.Duration) ([]byte, error) {
	if f.calls.Add(1); strings.HasSuffix(node, "7") {
		return nil, errors.New("cut off")
	}
	return f.mux.Serve(ctx, layout.Identity{Role: layout.Operator}, method, request)
}

// drawn returns a page that has collected once.
func (f *fleet) drawn(t testing.TB, retirements ...retirement) *Page {
	p := NewPage(f, nil)
	if err := p.draw(newView(&f.cluster, Collect(t.Context(), f, &f.cluster), nil, retirements)); err != nil {
		t.Fatal(err)
	}
	return p
}

func get(p *Page, path string) (int, string) {
	w := httptest.NewRecorder()
	p.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w.Code, w.Body.String()
}

func TestLargeClusterCostsTwoCallsANodeHoweverManyLook(t *testing.T) {
	f := newFleet()
	p := f.drawn(t)
	for range 10 {
		_, html := get(p, p.Path())
		for _, want := range []string{"47,300,000", "Needs attention", "old-0-7, old-0-17, old-0-27, old-1-7 and 116 more are down", "cell 39"} {
			if !strings.Contains(html, want) {
				t.Fatalf("the page lacks %q", want)
			}
		}
		if len(html) > 100<<10 {
			t.Fatalf("the page has %d bytes", len(html))
		}
	}
	if calls := f.calls.Load(); calls > 2*1200 {
		t.Errorf("%d calls", calls)
	}
}

func TestPageSaysWhatStateALogIsIn(t *testing.T) {
	replica := &layout.Node{Identity: layout.Identity{Name: "a"}}
	replica.Partitions.End = 1
	cluster := &layout.Cluster{Logs: []*layout.Log{{Name: "old", Cells: []*layout.Cell{{Replicas: []*layout.Node{replica}}}}, {Name: "new", Predecessor: "old"}}}
	up := Node{Role: layout.Replica, State: "ready", Usage: &deploy.Usage{DiskFree: 1 << 40}, Replica: &protocol.ReplicaState{Head: kt.SignedRoot{TreeHead: kt.TreeHead{Size: 5}}}}
	moving := operator.Progress{Declared: true, Fenced: 10, Frozen: 40, Rate: 7}
	blocked, resting := moving, operator.Progress{Declared: true, Fenced: 10, Resting: true}
	blocked.Obstacle = "no mover runs"
	for name, c := range map[string]struct {
		node      Node
		log       Log
		retired   bool
		step      uint64 // labels moved between two reports
		want, not []string
	}{
		"no replica": {node: Node{State: "down"}, log: Log{Outage: "why"}, want: []string{"lookups and updates fail: why", "not known"}, not: []string{"retired<"}},
		"no quorum":  {node: up, log: Log{Outage: "why"}, want: []string{"log, updates fail: why"}, not: []string{"not known"}},
		"retired":    {node: Node{State: "down"}, log: Log{Outage: "why"}, retired: true, want: []string{">retired<", "nodes are ready"}, not: []string{"fail", "is down"}},
		"moving":     {node: up, log: Log{Move: &moving}, step: 1, want: []string{">moving<", "about 40"}, not: []string{"held up"}},
		"stuck":      {node: up, log: Log{Move: &moving}, want: []string{">held up<", "no label has moved for 16s"}, not: []string{"moving", "nodes are ready"}},
		"blocked":    {node: up, log: Log{Move: &blocked}, step: 1, want: []string{"is held up: no mover runs"}, not: []string{"moving"}},
		"resting":    {node: up, log: Log{Move: &resting}, want: []string{"as asked"}, not: []string{"held up"}},
	} {
		var (
			report  *Report
			history []sample
		)
		for i := range 10 {
			before, log := report, c.log
			log.Name, log.TreeSize, c.node.Name, c.node.Log = "old", 5, "a", "old"
			if log.Move != nil {
				log.Move = new(*log.Move)
				log.Move.Moved = uint64(i) * c.step
			}
			if report = (&Report{Time: time.Unix(int64(2*i), 0), Logs: []*Log{&log}, Nodes: []*Node{&c.node}}); before != nil {
				history = append(history, measure(before, report))
			}
		}
		report.diagnose(cluster)
		p := NewPage(nil, nil)
		if err := p.draw(newView(cluster, report, history, []retirement{{Log: "old", Status: &retire.Status{Retired: c.retired}}})); err != nil {
			t.Fatal(err)
		}
		_, html := get(p, p.Path())
		for _, text := range slices.Concat(c.want, c.not) {
			if want := slices.Contains(c.want, text); strings.Contains(html, text) != want {
				t.Errorf("%s: the page has %q: %v", name, text, !want)
			}
		}
	}
}

func TestPageNeedsItsSecret(t *testing.T) {
	p := newFleet().drawn(t)
	for path, want := range map[string]int{
		"/": 403, "/page.css": 403, "//": 403, NewPage(nil, nil).Path(): 403, p.Path()[:10] + "/": 403,
		p.Path(): 200, p.Path() + "page.js": 200, "/" + p.secret: 302, p.Path() + "page.html": 404, p.Path() + "../web/page.css": 404,
	} {
		if code, body := get(p, path); code != want || code == 403 && strings.Contains(body, p.secret) {
			t.Errorf("%s: status %d, want %d", path, code, want)
		}
	}
}

func TestTextStaysText(t *testing.T) {
	const text = "<img src=x>`"
	p := newFleet().drawn(t,
		retirement{Log: text, Err: errors.New(text)},
		retirement{Log: "old", Status: &retire.Status{Cohorts: []protocol.Cohort{{Name: text, Devices: 1, Exception: text}}, Blockers: []string{text + " waits"}}})
	if _, html := get(p, p.Path()); strings.Contains(html, "<img") || strings.Count(html, "&lt;img src=x&gt;`") != 5 {
		t.Errorf("got %s", html[strings.Index(html, "Retiring"):])
	}
}

func TestLoadIsTheGrowthOfNodesThatKeptRunning(t *testing.T) {
	start := time.Unix(0, 0)
	report := func(at time.Duration, moved uint64, usages ...*deploy.Usage) *Report {
		r := &Report{Time: start.Add(at), Logs: []*Log{{Name: "old", Move: &operator.Progress{Moved: moved}}}}
		for i, usage := range usages {
			r.Nodes = append(r.Nodes, &Node{Name: fmt.Sprint(i), Log: "old", Usage: usage})
		}
		return r
	}
	usage := func(started time.Time, cpu float64, waits ...uint64) *deploy.Usage {
		return &deploy.Usage{Started: started, Load: deploy.Load{CPUSeconds: cpu, Traffic: deploy.Traffic{
			Answered: waits[0] + waits[1], Refused: waits[1], Waits: append(waits, 0), WaitBounds: []time.Duration{time.Millisecond, 5 * time.Millisecond},
			UpdateWaits: []uint64{0, 0, waits[1]}, MonitorWaits: []uint64{waits[0], 0, 0},
		}}}
	}
	before := report(0, 10, usage(start, 1, 500, 0), usage(start, 9, 900, 9), nil, usage(start, 0, 0, 0))
	now := report(2*time.Second, 70, usage(start, 4, 550, 50), usage(start.Add(1), 0, 1, 1), usage(start, 9, 9, 9), nil)
	if got, want := measure(before, now).logs["old"], (load{Moved: 30, Cores: 1.5, Searching: wait{1, 4.92}, Updating: wait{3, 4.96}, Monitoring: wait{0.5, 0.99}}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestChartScalesToItsPeakAndOmitsIdleLines(t *testing.T) {
	at := func(seconds int64, answered float64) sample {
		return sample{time.Unix(seconds, 0), map[string]load{"old": {Rates: Rates{Lookups: answered}}}}
	}
	c := charts([]*Log{{Name: "old"}, {Name: "new"}}, []sample{at(0, 0), at(2, 1500), at(6, 1000)})[0]
	if len(c.Lines) != 1 || c.Top != 2000 || c.Lines[0].Points != "0.0,100.0 100.0,25.0 300.0,50.0 " {
		t.Errorf("got %+v", c)
	}
}

func TestAWaitIsNotDrawnWhileNothingIsAnswered(t *testing.T) {
	history := []sample{{time.Unix(0, 0), map[string]load{"old": {Updating: wait{Tail: 1000}}}}, {time: time.Unix(2, 0)}}
	p := NewPage(nil, nil)
	if err := p.draw(&view{Charts: charts([]*Log{{Name: "old"}}, history)}); err != nil {
		t.Fatal(err)
	}
	if _, html := get(p, p.Path()); !strings.Contains(html, `points="0.0,0.0 "`) || !strings.Contains(html, "old p99 <b>none answered") {
		t.Errorf("got %s", html)
	}
}

func BenchmarkCollectAndDraw1200Nodes(b *testing.B) {
	for f := newFleet(); b.Loop(); {
		f.drawn(b)
	}
}
