package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"text/tabwriter"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
)

// The overload benchmark measures what a replica of its own does under more load than it can take, and
// what the others see while one token does its worst. It only times answers, and does not verify them.

// OverloadConfig describes a run.
type OverloadConfig struct {
	Cores    int // of the replica
	Memory   int64
	Duration time.Duration // of each load
	Progress io.Writer
}

// Load is one way to overload a replica.
type Load struct {
	Name, About string
	run         func(*target, context.Context) (LoadResult, error)
}

// Loads lists them all.
var Loads = []Load{
	{"handshakes", "New connections at five times capacity", (*target).handshakes},
	{"http", "Lookups on open connections at five times capacity", (*target).openConnections},
	{"pipeline", "Lookups on a pipeline at five times capacity", (*target).pipelined},
	{"edge", "The same from an edge that keeps to its window", (*target).windowed},
	{"burst", "Three seconds of too many new connections, from callers that hedge", (*target).burst},
	{"phones", "Phones' lookups overload it by half, beside an edge server", besideAnEdge((*target).anySearch)},
	{"wave", "Phones' monitoring overloads it by half, beside an edge server", besideAnEdge((*target).anyMonitoring)},
	{"uploads", "One token stalls a thousand uploads", beside((*target).stallUploads)},
	{"idle", "8,192 idle connections, and new phones", (*target).idleConnections},
	{"monitoring", "One token monitors a label of 20,000 versions, within its rate", beside((*target).monitorLongLabel)},
	{"unread", "One token asks for batches of a 64 KiB value, and does not read", beside((*target).leaveUnread)},
	{"waiting", "5,000 searches a second wait for a head", beside((*target).awaitHeads)},
	{"updates", "Many tokens send updates of the largest size", beside((*target).updateLargest)},
	{"syncs", "Syncs of 500 labels, 450 of them absent", beside((*target).sync)},
}

// LoadResult is what one load did. A flood has rates, and the other loads have a quiet p99.
type LoadResult struct {
	Load string `json:"load"`
	// Answers a second: with no queue, during the flood, and from two seconds after it.
	Capacity float64 `json:"capacity,omitempty"`
	During   float64 `json:"during,omitempty"`
	After    float64 `json:"after,omitempty"`
	// Sent is how many of the flood's requests a second found a connection to carry them.
	Sent float64 `json:"sent,omitempty"`
	// The p99 of the others' requests, and the part of them that was not answered. Beside a flood they ask for heads.
	QuietMillis      float64 `json:"quiet_p99_ms,omitempty"`
	Millis           float64 `json:"p99_ms"`
	Missed           float64 `json:"missed"`
	Note             string  `json:"note,omitempty"`
	PeakRSS          int64   `json:"replica_peak_rss"`
	SequencerPeakRSS int64   `json:"sequencer_peak_rss"`
}

// OverloadReport is the results of a run.
type OverloadReport struct {
	Results []LoadResult `json:"results"`
}

// String returns the report as a table.
func (r *OverloadReport) String() string {
	var b strings.Builder
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "load\tcapacity/s\tsent/s\tduring\tafter\tquiet p99\tothers' p99\tmissed\treplica MiB\tsequencer MiB\t")
	for _, x := range r.Results {
		rates, quiet := "\t\t\t", fmt.Sprintf("%.1f ms", x.QuietMillis)
		if x.Capacity > 0 {
			rates, quiet = fmt.Sprintf("%.0f\t%.0f\t%.0f%%\t%.0f%%", x.Capacity, x.Sent, 100*x.During/x.Capacity, 100*x.After/x.Capacity), ""
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%.1f ms\t%.1f%%\t%d\t%d\t%s\n", x.Load, rates, quiet, x.Millis, 100*x.Missed, x.PeakRSS>>20, x.SequencerPeakRSS>>20, x.Note)
	}
	table.Flush()
	return b.String()
}

// Overload gives each load a new replica, so that none is measured in the wake of another.
func Overload(ctx context.Context, c OverloadConfig, loads ...Load) (*OverloadReport, error) {
	report := new(OverloadReport)
	for _, load := range loads {
		fmt.Fprintln(c.Progress, "measuring", load.Name)
		result, err := runOne(ctx, c, load)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", load.Name, err)
		}
		report.Results = append(report.Results, result)
	}
	return report, nil
}

// target is a replica under test.
type target struct {
	OverloadConfig
	rig
	address string
	size    kt.Size // of a head that every request's sender has seen
}

func runOne(ctx context.Context, c OverloadConfig, load Load) (result LoadResult, err error) {
	err = withRig(ctx, local.Shape{Window: time.Hour, Cores: c.Cores, Memory: c.Memory}, overloadPlan(), false, io.Discard, func(r rig) (err error) {
		result, err = load.run(&target{c, r, strings.TrimPrefix(r.replica().URL(), "https://"), overloadHeads}, ctx)
		result.Load, result.PeakRSS = load.Name, r.peakRSS(ctx, r.replica())
		result.SequencerPeakRSS = r.peakRSS(ctx, r.site.Layout().Logs[0].Sequencers[0])
		return err
	})
	return result, err
}

// The accounts of the directory. Those before longAccount have one small value.
const (
	longAccount = 10_000 + iota
	largeAccount
	firstAbsent

	longVersions          = 20_000
	overloadHeads kt.Size = 1<<17 + 0b0101_0101_0100_0000
)

var people = population.Population{Seed: 1}

func label(account int) []byte { return people.Label(population.Account(account)) }

func overloadPlan() past.Plan {
	timeline, large := past.EverySecond(overloadHeads, time.Now()), make([]byte, api.MaxValue)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large) // it never fails
	return past.Plan{Timeline: timeline, Labels: firstAbsent, History: func(account int) past.History {
		versions, value := 1, func(v int) []byte { return people.Value(population.Account(account), population.Serial(v)) }
		switch account {
		case longAccount:
			versions = longVersions
		case largeAccount:
			value = func(int) []byte { return large }
		}
		return spread(timeline, label(account), versions, account, value)
	}}
}
