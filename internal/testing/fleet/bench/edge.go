package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/internal/testing/fleet/site"
	"keyferry.example/keyferry/kt"
)

// EdgeReport has the median round of each way to make a lookup.
type EdgeReport struct {
	Ways []Way `json:"ways"`
}

// Way is what one lookup costs by some way to a lookup server.
type Way struct {
	Name      string  `json:"name"`
	EdgeCPU   float64 `json:"edge_cpu_us"`
	ServerCPU float64 `json:"server_cpu_us"` // of all the nodes, or of the bare handler
	// The waits are those of a phone that is alone.
	P50   float64 `json:"wait_p50_us"`
	P99   float64 `json:"wait_p99_us"`
	Bytes int     `json:"bytes"`
}

func (r *EdgeReport) String() string {
	text := fmt.Sprintf("%-32s %8s %10s %9s %9s %7s", "a lookup", "edge µs", "server µs", "p50 µs", "p99 µs", "bytes")
	for _, w := range r.Ways {
		text += fmt.Sprintf("\n%-32s %8.0f %10.0f %9.0f %9.0f %7d", w.Name, w.EdgeCPU, w.ServerCPU, w.P50, w.P99, w.Bytes)
	}
	return text
}

// edgePhones is how many requests are in flight while an edge's cost is measured.
const edgePhones = 64

// way is a protocol and an address.
type way struct {
	name      string
	url       string
	http2     bool
	newTokens bool
	bare      bool
}

// Edge measures a lookup through an edge, beside one that goes straight to the lookup server and one to a bare handler.
// Each is a process of its own. The ways take turns, and every answer is verified.
func Edge(ctx context.Context, c Config) (report *EdgeReport, err error) {
	if c.Labels < 1 || c.Requests < 1 {
		return nil, errors.New("it takes at least one label and one request")
	}
	b := &bench{Config: c, directory: newDirectory(population.Population{Seed: c.Seed}, c.Labels)}
	shape := local.Shape{Suite: c.Suite, Cores: 1, Memory: c.Memory, Lookups: 1, Edges: 1}
	err = withRig(ctx, shape, b.plan(), true, c.Progress, func(r rig) (err error) {
		b.rig = r
		p, err := b.newProber(ctx)
		if err != nil {
			return err
		}
		if p.floor.Child, err = site.StartChild(ctx, floorRole, (*exec.Cmd).Start); err != nil {
			return err
		}
		if err = p.floor.Ask(deploy.NodeFolder(b.site.Dir, b.replica().Name), &p.floor.address); err == nil {
			report, err = p.compareWays(ctx)
		}
		return errors.Join(err, p.floor.Stop())
	})
	return report, err
}

func (p *prober) compareWays(ctx context.Context) (*EdgeReport, error) {
	log := p.site.Layout().Logs[0]
	ways := []way{
		{name: "straight to the server", url: log.Lookups[0].URL()},
		{name: "a bare reply of that length", url: "https://" + p.floor.address, bare: true},
		{name: "through the edge, HTTP/1.1", url: log.URLs[0]},
		{name: "through the edge, HTTP/2", url: log.URLs[0], http2: true},
		{name: "straight, with a new token", url: log.Lookups[0].URL(), newTokens: true},
		{name: "through the edge, new token", url: log.URLs[0], newTokens: true},
	}
	n, results := max(p.Requests/rounds, 10), make([][]Way, len(ways))
	for round := range 1 + rounds { // the first warms the caches and the tops
		for i, w := range ways {
			length := 0
			if w.bare {
				length = results[0][round].Bytes
			}
			result, err := p.measureWay(ctx, w, (round*len(ways)+i)*2*n, n, length)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", w.name, err)
			}
			results[i] = append(results[i], result)
		}
	}
	report := new(EdgeReport)
	for _, all := range results {
		slices.SortFunc(all[1:], func(a, b Way) int { return cmp.Compare(a.EdgeCPU+a.ServerCPU, b.EdgeCPU+b.ServerCPU) })
		report.Ways = append(report.Ways, all[1+rounds/2])
	}
	return report, nil
}

// measureWay makes n lookups many at a time for their cost, and a tenth as many one by one for their wait.
func (p *prober) measureWay(ctx context.Context, w way, first, n, bareLength int) (result Way, err error) {
	var received atomic.Int64
	replies, tokens, waits := make([]*api.Reply, n+n/10), slices.Repeat([]string{p.token}, n+n/10), make([]time.Duration, n/10)
	for i, minter := 0, p.site.Minter(); w.newTokens && i < len(tokens); i++ {
		tokens[i] = minter.Lookup(time.Hour, float64(1000+first+i)) // the rate makes each one different
	}
	search := func(i int) kt.SearchRequest {
		return kt.SearchRequest{Last: p.view.Size(), Label: p.people.Label(p.plain.account(first + i))}
	}
	phones, err := p.connect(ctx, w)
	if err != nil {
		return Way{}, err
	}
	defer phones.close()
	send := func(i int) (err error) {
		replies[i], err = phones.RoundTrip(ctx, w.url, &api.Request{
			Op: api.OpSearch, Body: search(i).Encode(), Token: tokens[i], Nonce: api.TimeNonce(time.Now()),
			Received: func(bytes int) { received.Add(int64(bytes)) },
		})
		return err
	}
	var server time.Duration
	before, errBefore := p.edgeCPU()
	if w.bare {
		server, err = p.floor.measure(bareLength, func(string) error { return host.Each(host.OS{}, n, edgePhones, send) })
	} else {
		server, err = p.serverCPU(ctx, n, edgePhones, send)
	}
	after, errAfter := p.edgeCPU()
	err = errors.Join(err, errBefore, errAfter)
	for i := 0; i < len(waits) && err == nil; i++ {
		began := time.Now()
		err = send(n + i)
		waits[i] = time.Since(began)
	}
	if err == nil && !w.bare {
		err = host.Each(host.OS{}, len(replies), runtime.GOMAXPROCS(0), func(i int) error { return p.verify(p.plain, first+i, search(i), replies[i]) })
	}
	slices.Sort(waits)
	return Way{
		w.name, micros(after-before, n), micros(server, n), micros(waits[len(waits)/2], 1), micros(waits[len(waits)*99/100], 1), int(received.Load()) / len(replies),
	}, err
}

// connect returns the callers of one round. They are new, since a server ends a busy connection that is 40 s old.
func (p *prober) connect(ctx context.Context, w way) (*callers, error) {
	phones := newCallers(edgePhones, p.site.Credentials().Roots(), w.http2)
	if !w.bare {
		return phones, phones.connect(ctx, w.url)
	}
	_, err := p.floor.measure(1, func(url string) error { return phones.connect(ctx, url) }) // which starts it answering
	return phones, err
}

// edgeCPU reads the processor time that the edge has used from its metrics.
func (p *prober) edgeCPU() (time.Duration, error) {
	response, err := http.Get("http://" + p.site.Edges()[0].Metrics + "/metrics")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	var seconds float64
	text, err := io.ReadAll(response.Body)
	if _, rest, _ := strings.Cut(string(text), "\nprocess_cpu_seconds_total "); err == nil {
		_, err = fmt.Sscan(rest, &seconds)
	}
	return time.Duration(seconds * float64(time.Second)), err
}
