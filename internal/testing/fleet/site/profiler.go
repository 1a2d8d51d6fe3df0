package site

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

const (
	// leastSeverity is where a trouble begins: a lookup p99 of over 100 ms, or as many updates missed.
	leastSeverity = 0.01
	// A trouble is profiled at most once in troubleSpacing seconds, on troubleServers servers.
	troubleSpacing, troubleServers = 60, 3
	// After firstTroubles, one must be twice as severe as the mildest of the worst firstTroubles so far.
	// So a long, mild trouble cannot use up mostTroubles before a collapse.
	firstTroubles, mostTroubles = 4, 12
	// earlyInMove is the share of the labels at which the move is profiled. That takes a minute at full size.
	earlyInMove = 0.05
	// midWave is the share of the sleepers at which the wave is profiled, once its cold start is over.
	midWave = 0.3

	profileSeconds = 5
	// profileLimit is how long one profile may take to arrive. mostProfileBytes bounds all of them together.
	profileLimit     = 20 * time.Second
	mostProfileBytes = 12 << 20
)

// Profiler keeps profiles of the servers that a run's progress points to. It profiles one server at a time, and each
// for a few seconds, so that it adds little to a trouble.
type Profiler struct {
	Dir      string
	Layout   *layout.Cluster
	Progress io.Writer

	busy       sync.Mutex
	severities []float64 // of the troubles that it has profiled, the worst first
	last       int       // the second of the latest
	moveDone   bool
	waveDone   bool
	bytes      int
}

// Consider takes whatever profiles some seconds call for. It returns at once if an earlier call is still taking some.
func (p *Profiler) Consider(ctx context.Context, windows measure.Windows) {
	if !p.busy.TryLock() {
		return
	}
	defer p.busy.Unlock()
	occasion, nodes := p.choose(windows)
	for _, name := range nodes {
		prefix := fmt.Sprintf("%05d-%s-%s", windows[0].End, occasion, name)
		err := errors.Join(
			p.fetch(ctx, name, "goroutine", prefix+".goroutines.pprof"),
			p.fetch(ctx, name, fmt.Sprint("profile?seconds=", profileSeconds), prefix+".cpu.pprof"))
		switch {
		case ctx.Err() != nil:
			return
		case err != nil:
			fmt.Fprintf(p.Progress, "        profiling %s: %v\n", name, err)
		default:
			fmt.Fprintf(p.Progress, "        kept the profiles %s\n", prefix)
		}
	}
}

// choose returns the nodes to profile, and a word for why. It counts those as taken.
func (p *Profiler) choose(windows measure.Windows) (occasion string, nodes []string) {
	total, severity := windows.Sum(), windows.Severity()
	nodes = total.WorstNodes()
	if !p.waveDone && float64(total.Closed) > midWave*float64(total.Sleepers) && total.Closed < total.Sleepers {
		p.waveDone = true
		logs := map[string]bool{}
		return "wave", slices.DeleteFunc(nodes, func(name string) bool { // which leaves the first lookup server of each log
			node := total.Nodes[name]
			if node.Role != string(layout.Lookup) || logs[node.Log] {
				return true
			}
			logs[node.Log] = true
			return false
		})
	}
	if p.wants(total.End, severity) {
		p.severities, p.last = append(p.severities, severity), total.End
		slices.Sort(p.severities)
		slices.Reverse(p.severities)
		return "trouble", nodes[:min(len(nodes), troubleServers)]
	}
	if moved := total.MovedShare(); p.moveDone || moved < earlyInMove || moved == 1 {
		return "", nil
	}
	p.moveDone = true
	var busiest []string
	for _, role := range []layout.Role{layout.Lookup, layout.Replica, layout.Sequencer, layout.Mover} {
		if i := slices.IndexFunc(nodes, func(name string) bool { return total.Nodes[name].Role == string(role) }); i >= 0 {
			busiest = append(busiest, nodes[i])
		}
	}
	return "move", busiest
}

func (p *Profiler) wants(second int, severity float64) bool {
	taken := len(p.severities)
	if severity <= leastSeverity || taken == mostTroubles || taken > 0 && second < p.last+troubleSpacing {
		return false
	}
	return taken < firstTroubles || severity >= 2*p.severities[firstTroubles-1]
}

// profileClient ignores any proxy in the environment, since the nodes are on the cluster's own network.
var profileClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: profileLimit}

func (p *Profiler) fetch(ctx context.Context, name, profile, file string) error {
	node := p.Layout.Node(name)
	if node == nil || node.Metrics == "" {
		return errors.New("it has no address for metrics")
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.Metrics+"/debug/pprof/"+profile, nil)
	if err != nil {
		return err
	}
	response, err := profileClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	room := mostProfileBytes - p.bytes
	body, err := io.ReadAll(io.LimitReader(response.Body, int64(room)+1))
	switch {
	case err != nil:
		return err
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s: %.100s", response.Status, body)
	case len(body) > room:
		return fmt.Errorf("the profiles would take more than %d bytes", mostProfileBytes)
	}
	p.bytes += len(body)
	if err := os.MkdirAll(p.Dir, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(p.Dir, file), body, 0o644)
}
