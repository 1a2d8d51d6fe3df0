package measure

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Window is what one generator has seen in a few seconds. It counts operations by when they ended,
// so each miss is in exactly one window, however long it waited.
type Window struct {
	Shard  int `json:"shard"`
	Shards int `json:"shards"`
	// End is the second of the run at which the window was due to end, and Length how long it really was.
	End    int           `json:"end"`
	Length time.Duration `json:"length"`
	Ended  Second        `json:"ended"`
	// Nodes has the generator's share of the servers. Their CPU and Read are the window's alone.
	Nodes        map[string]Node `json:"nodes"`
	GeneratorCPU time.Duration   `json:"generator_cpu"`
	// Monitoring counts the daily devices that are waiting. Sleepers counts the shard's, once they have returned, and Closed those that are done.
	Monitoring int64  `json:"monitoring"`
	Sleepers   uint64 `json:"sleepers"`
	Closed     uint64 `json:"closed"`
	// Violations counts all of the run's so far, so that any later line still shows them.
	Violations uint64 `json:"violations"`
	// Troubles describes the new violations, and the nodes that are down or not ready.
	Troubles []string `json:"troubles"`
}

// Window returns what has been recorded since the last call, or since time zero.
func (r *Recorder) Window(end int, now time.Time) *Window {
	w := &Window{End: end}
	r.Note(func(run *Run) {
		w.Shard, w.Shards, w.Length, w.Ended = run.Merged[0], run.Shards, now.Sub(cmp.Or(r.since, r.Start)), r.recent
		w.Violations = run.Violations
		if run.Wave.Proved > 0 {
			w.Sleepers, w.Closed = run.Wave.Sleepers, run.Wave.Closed
		}
		for _, example := range run.Examples[r.told:] {
			w.Troubles = append(w.Troubles, "VIOLATION "+example)
		}
		r.recent, r.since, r.told = Second{}, now, len(run.Examples)
	})
	return w
}

// Windows is one window of each shard that has told of the same seconds. It has at least one.
type Windows []*Window

// Sum adds the windows up. Its Length is their mean.
func (ws Windows) Sum() *Window {
	total := &Window{Shards: ws[0].Shards, End: ws[0].End, Nodes: map[string]Node{}}
	for _, w := range ws {
		total.Length += w.Length / time.Duration(len(ws))
		total.Ended.merge(&w.Ended)
		maps.Copy(total.Nodes, w.Nodes)
		total.GeneratorCPU += w.GeneratorCPU
		total.Violations += w.Violations
		total.Monitoring, total.Sleepers, total.Closed = total.Monitoring+w.Monitoring, total.Sleepers+w.Sleepers, total.Closed+w.Closed
		total.Troubles = append(total.Troubles, w.Troubles...)
	}
	return total
}

// mostTroubles bounds the lines about nodes and violations that follow one line of progress.
const mostTroubles = 12

// String describes one shard's window by itself.
func (w *Window) String() string { return Windows{w}.describe() }

// String describes the sum, and names the shards that it lacks.
func (ws Windows) String() string {
	var missing []int
	for shard := range ws[0].Shards {
		if !slices.ContainsFunc(ws, func(w *Window) bool { return w.Shard == shard }) {
			missing = append(missing, shard)
		}
	}
	if len(missing) > 0 {
		return fmt.Sprintf("%s    ! this line lacks shards %v\n", ws.describe(), missing)
	}
	return ws.describe()
}

// describe returns the line of progress, a line for each role's machines, and lines that start with ! for what is wrong.
func (ws Windows) describe() string {
	var b strings.Builder
	total := ws.Sum()
	summary, seconds := total.Ended.summary(total.Length), total.Length.Seconds()
	fmt.Fprintf(&b, "%4d s: ", total.End)
	if total.Violations > 0 {
		fmt.Fprintf(&b, "%d VIOLATIONS so far; ", total.Violations)
	}
	fmt.Fprintf(&b, "%s; %.1f%% moved; %d devices monitoring", summary.describe(), 100*total.MovedShare(), total.Monitoring)
	if total.Sleepers > 0 {
		fmt.Fprintf(&b, "; %d of %d sleepers closed", total.Closed, total.Sleepers)
	}
	fmt.Fprintf(&b, "; generating takes %.1f cores%s\n", ratio(total.GeneratorCPU.Seconds(), seconds), ws.describeExtremes())
	for _, role := range total.Ended.Use.byRole(total.Nodes, seconds).lines() {
		fmt.Fprintf(&b, "        %s\n", role)
	}
	troubles := total.Troubles
	if len(troubles) > mostTroubles {
		slices.SortStableFunc(troubles, func(a, b string) int { return cmp.Compare(a[0], b[0]) }) // a violation has a capital, and so comes first
		troubles = append(troubles[:mostTroubles], fmt.Sprintf("and %d more like those", len(troubles)-mostTroubles))
	}
	for _, trouble := range slices.Concat(troubles, summary.describeMisses(mostCauses), ws.describeStalls()) {
		fmt.Fprintf(&b, "    ! %s\n", trouble)
	}
	return b.String()
}

// describeExtremes names the shards whose lookups fared worst and best.
func (ws Windows) describeExtremes() string {
	if len(ws) == 1 {
		return ""
	}
	missed := func(w *Window) float64 {
		return float64(w.Ended.Ops[Lookup].Missed) / float64(max(w.Ended.Ops[Lookup].Waits.Count(), 1))
	}
	p99 := func(w *Window) float64 { return w.Ended.Ops[Lookup].Waits.Millis(0.99) }
	worse := func(a, b *Window) int { return cmp.Or(cmp.Compare(missed(a), missed(b)), cmp.Compare(p99(a), p99(b))) }
	describe := func(w *Window) string {
		return fmt.Sprintf("shard %d (%.3g%% missed, p99 %.1f ms)", w.Shard, 100*missed(w), p99(w))
	}
	return fmt.Sprintf("; worst %s, best %s", describe(slices.MaxFunc(ws, worse)), describe(slices.MinFunc(ws, worse)))
}

func (ws Windows) describeStalls() (lines []string) {
	for _, w := range ws {
		if w.Ended.stalled() {
			lines = append(lines, fmt.Sprintf("shard %d (%.0f ms)", w.Shard, w.Ended.Lag.Millis(0.99)))
		}
	}
	if len(lines) == 0 {
		return nil
	}
	return []string{"the generator lagged in " + strings.Join(lines, ", ")}
}

// MovedShare returns the share of the labels that had moved at the window's end.
func (w *Window) MovedShare() float64 { return share(w.Ended.Moved, w.Ended.Labels) }

// slowLookup is the wait that the slowest hundredth of any window's lookups should stay under.
const slowLookup = 100 * time.Millisecond

// Severity returns the share of lookups that were slow or missed, or that of updates missed if it is higher.
// It leaves out stalled generators unless most have stalled, which the servers may have caused.
func (ws Windows) Severity() float64 {
	if steady := slices.DeleteFunc(slices.Clone(ws), func(w *Window) bool { return w.Ended.stalled() }); 2*len(steady) >= len(ws) {
		ws = steady
	}
	ops := &ws.Sum().Ended.Ops
	return max(share(ops[Lookup].Waits.Above(slowLookup), ops[Lookup].Waits.Count()), share(ops[Update].Missed, ops[Update].Waits.Count()))
}

// WorstNodes returns the nodes that are up. Those that failed the most operations come first, then those that
// read the most from disk, in tens of megabytes, and then the busiest.
func (w *Window) WorstNodes() []string {
	failed := map[string]uint64{}
	for _, servers := range w.Ended.Misses {
		for server, n := range servers {
			failed[server] += n
		}
	}
	up := slices.DeleteFunc(slices.Sorted(maps.Keys(w.Nodes)), func(name string) bool { return w.Nodes[name].Down })
	slices.SortStableFunc(up, func(a, b string) int {
		return cmp.Or(cmp.Compare(failed[b], failed[a]), cmp.Compare(w.Nodes[b].Read/1e7, w.Nodes[a].Read/1e7), cmp.Compare(w.Nodes[b].CPU, w.Nodes[a].CPU))
	})
	return up
}
