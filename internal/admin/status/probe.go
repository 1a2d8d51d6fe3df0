package status

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A server's own timers start when it reads a request, so they miss a pause, a full socket and the network.
// Probes arrive at random times and wait for no earlier answer, as phones do, so they meet each delay as often as phones do.
const (
	// Each target gets a probe about every probeGap, as long as the servers together get no more than mostProbes a second, and the URLs as many.
	probeGap   = 100 * time.Millisecond
	mostProbes = 200
	// A lookup that gets no answer is soon repeated at another server. So is a probe that stands for one, up to hedges times.
	hedgeAfter, hedges = 25 * time.Millisecond, 3
	// probeMemory is how long a probe counts.
	probeMemory = 10 * time.Second
	// A probe is late if it takes lateBy more than three of its target's quickest, which allows for a handshake with a distant one.
	lateBy, farthest = 100 * time.Millisecond, 250 * time.Millisecond
	// A target is slow once lateShare of its probes are late, and more than one.
	lateShare = 0.05
	// phonesPatience is how long a phone waits for a lookup before it gives that attempt up.
	phonesPatience = 750 * time.Millisecond
)

// Prober times the servers that phones call, from outside them.
type Prober struct {
	Net    rpc.Network
	Layout layout.Source
	// Phones calls the URLs that phones are given. If it is nil, only the nodes' own addresses are called.
	Phones api.Transport

	mu     sync.Mutex
	probes map[target][]probe // in the order in which they ended
}

// target is one server, or else what phones call: one of a log's URLs, or with neither name any of its servers.
type target struct{ log, url, node string }

type probe struct {
	ended time.Time
	took  time.Duration
	trip  time.Duration // of the attempt that was answered
}

// Waits is what some probes met. One that got no answer in time counts as callLimit.
type Waits struct {
	Probes int           `json:"probes"`
	Late   int           `json:"late"`
	Median time.Duration `json:"p50_ns"`
	Tail   time.Duration `json:"p99_ns"`

	all []time.Duration // sorted
}

// Run sends probes until ctx ends, and returns once the last has its answer or has timed out.
func (p *Prober) Run(ctx context.Context) error {
	var sent sync.WaitGroup
	sent.Go(func() { p.cycle(ctx, &sent, p.servers) })
	p.cycle(ctx, &sent, p.entries)
	sent.Wait()
	return nil
}

func (p *Prober) servers(l *layout.Log) (targets []target) {
	for _, n := range l.Entrances() {
		targets = append(targets, target{log: l.Name, node: n.Name})
	}
	return targets
}

func (p *Prober) entries(l *layout.Log) (targets []target) {
	if p.Phones == nil || len(l.URLs) == 0 {
		return []target{{log: l.Name}}
	}
	for _, url := range l.URLs {
		targets = append(targets, target{log: l.Name, url: url})
	}
	return targets
}

// cycle probes some targets of each log that has servers, in a random order, until ctx ends.
func (p *Prober) cycle(ctx context.Context, sent *sync.WaitGroup, targetsOf func(*layout.Log) []target) {
	for {
		cluster, targets := p.Layout(), []target(nil)
		for _, l := range cluster.Logs {
			if len(l.Cells) > 0 {
				targets = append(targets, targetsOf(l)...)
			}
		}
		gap := max(probeGap/time.Duration(max(len(targets), 1)), time.Second/mostProbes)
		for _, i := range rand.Perm(max(len(targets), 1)) {
			if host.Sleep(ctx, host.OS{}, rand.N(2*gap)) != nil {
				return
			}
			if i < len(targets) {
				sent.Go(func() { p.send(context.WithoutCancel(ctx), cluster.Log(targets[i].log), targets[i]) })
			}
		}
	}
}

// send leaves out a prompt failure, since a phone then asks elsewhere. Other checks report its cause.
func (p *Prober) send(ctx context.Context, log *layout.Log, t target) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	var (
		began = time.Now()
		once  sync.Once
	)
	note := func(sent time.Time) {
		once.Do(func() { p.note(t, probe{time.Now(), min(time.Since(began), callLimit), time.Since(sent)}) })
	}
	attempts, ask := p.attempts(log, t)
	_, err := operator.Race(ctx, host.OS{}, attempts, hedgeAfter+2*p.quickest(t), func(_ context.Context, to string) (none rpc.None, err error) {
		sent := time.Now()
		if err = ask(ctx, to); err == nil { // an attempt that has lost goes on, or its connection would be closed
			note(sent)
		}
		return none, err
	})
	if err != nil && time.Since(began) >= callLimit {
		note(began)
	}
}

// attempts returns whom a probe asks in turn, and how. An edge passes each request for a head to another server.
func (p *Prober) attempts(log *layout.Log, t target) (names []string, ask func(context.Context, string) error) {
	askURL := func(ctx context.Context, url string) error {
		_, err := p.Phones.RoundTrip(ctx, url, &api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()})
		return err
	}
	if t.url != "" {
		return slices.Repeat([]string{t.url}, 1+hedges), askURL
	}
	servers := slices.DeleteFunc(slices.Clone(log.Entrances()), func(n *layout.Node) bool { return t.node != "" && n.Name != t.node })
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	if servers = servers[:min(len(servers), 1+hedges)]; p.Phones != nil && len(log.URLs) == 0 {
		return layout.URLs(servers), askURL
	}
	return layout.Names(servers), func(ctx context.Context, node string) error { // only edges may be able to reach its URL
		_, err := protocol.ReplicaStatus.Call(ctx, p.Net, node, &rpc.None{}, callLimit)
		return err
	}
}

func (p *Prober) note(t target, one probe) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.probes == nil {
		p.probes = map[target][]probe{}
	}
	p.probes[t] = append(p.probes[t], one)
}

// quickest returns a target's round trip, or zero if that is not known.
func (p *Prober) quickest(t target) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.probes[t]) == 0 {
		return 0
	}
	return min(slices.MinFunc(p.probes[t], func(a, b probe) int { return cmp.Compare(a.trip, b.trip) }).trip, farthest)
}

// recent forgets old probes, and sums up the rest.
func (p *Prober) recent() map[target]*Waits {
	p.mu.Lock()
	defer p.mu.Unlock()
	waits := map[target]*Waits{}
	for t, probes := range p.probes {
		if p.probes[t] = slices.DeleteFunc(probes, func(one probe) bool { return time.Since(one.ended) > probeMemory }); len(p.probes[t]) == 0 {
			delete(p.probes, t)
			continue
		}
		var times []time.Duration
		for _, one := range p.probes[t] {
			times = append(times, one.took)
		}
		waits[t] = waitsOf(times)
	}
	return waits
}

// waitsOf judges the probes of one target.
func waitsOf(times []time.Duration) *Waits {
	w, limit := &Waits{all: times}, lateBy+3*min(slices.Min(times), farthest)
	for _, took := range times {
		if took > limit {
			w.Late++
		}
	}
	return sum(w)
}

// sum returns the waits of several targets together, or nil if none has any.
func sum(each ...*Waits) *Waits {
	total := new(Waits)
	for _, w := range each {
		if w != nil {
			total.Late, total.all = total.Late+w.Late, append(total.all, w.all...)
		}
	}
	if total.Probes = len(total.all); total.Probes == 0 {
		return nil
	}
	slices.Sort(total.all)
	total.Median, total.Tail = total.all[total.Probes/2], total.all[total.Probes*99/100]
	return total
}

// LatePercent returns the part of the probes that were late.
func (w *Waits) LatePercent() float64 { return 100 * float64(w.Late) / float64(w.Probes) }

func (w *Waits) slow() bool { return w != nil && w.Late > 1 && w.LatePercent() >= 100*lateShare }

// NoteWaits adds what a prober has lately met.
func (r *Report) NoteWaits(p *Prober) { r.noteWaits(p.recent()) }

func (r *Report) noteWaits(recent map[target]*Waits) {
	nodes, atURLs := r.byName(), map[string][]*Waits{}
	r.slowURLs = map[string]*Waits{}
	for t, w := range recent {
		if t.node == "" {
			if atURLs[t.log] = append(atURLs[t.log], w); t.url != "" && w.slow() {
				r.slowURLs[t.url] = w
			}
		} else if n := nodes[t.node]; n != nil && (n.Usage != nil || n.silent) {
			n.Probed = w
		}
	}
	var all []*Waits
	for _, l := range r.Logs {
		l.Waits = sum(atURLs[l.Name]...)
		all = append(all, l.Waits)
	}
	r.Phones.Waits, r.Phones.Slowest = sum(all...), nil
	for _, n := range r.Nodes {
		if s := r.Phones.Slowest; n.Probed != nil && (s == nil || n.Probed.Tail > s.Tail) {
			r.Phones.Slowest = &Slowest{n.process(), n.Probed.Tail}
		}
	}
	r.diagnose(r.cluster)
}
