package measure

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// String returns the report for a person to read, without its timeline.
func (r *Report) String() string {
	var b strings.Builder
	line := func(name, format string, args ...any) {
		fmt.Fprintf(&b, "%-11s %s\n", name, fmt.Sprintf(format, args...))
	}
	r.printVerdict(line)
	r.printTraffic(line)
	r.printCosts(line)
	r.printEvents(line)
	return b.String()
}

type printLine = func(name, format string, args ...any)

func (r *Report) printVerdict(line printLine) {
	line("violations", "%d (%d labels in the final check, which took %.1f s)", r.Violations, r.LabelsChecked, r.CheckTook)
	for _, example := range r.Examples {
		line("", "%s", example)
	}
	if r.ShardsMerged < r.Shards {
		line("shards", "only %d of %d", r.ShardsMerged, r.Shards)
	}
}

func (r *Report) printTraffic(line printLine) {
	line("lookups", "%d at %.0f/s, p50 %.2f ms, p99 %.2f ms (worst 10 s: %.2f ms), %.0f bytes each",
		r.Lookups, r.LookupRate, r.LookupP50, r.LookupP99, r.WorstWindowP99, r.BytesPerLookup)
	line("updates", "%d, p50 %.0f ms, p99 %.0f ms; %d mid-move, p99 %.0f ms",
		r.Updates, r.UpdateP50, r.UpdateP99, r.MidMove, r.MidMoveP99)
	line("syncs", "%d, p99 %.0f ms", r.Syncs, r.SyncP99)
	line("head age", "p99 %.0f ms", r.HeadAgeP99)
	line("missed", "%d (%d lookups, %d updates)", r.Missed, r.LookupsMissed, r.UpdatesMissed)
	for _, cause := range causes(r.MissCauses) {
		line("", "%d: %s", r.MissCauses[cause], cause)
	}
	if w := r.WarmUp; w != nil {
		line("warm-up", "%d lookups, p99 %.2f ms; %d updates; %d missed", w.Lookups, w.LookupP99, w.Updates, w.Missed)
	}
}

func (r *Report) printCosts(line printLine) {
	line("servers", "%.2f cores for %.1f s (their machines: %.2f), %d MB on disk", r.ServerCores, r.Seconds, r.MachineCores, r.DiskBytes/1e6)
	for _, name := range slices.Sorted(maps.Keys(r.Nodes)) {
		if r.Nodes[name].Down {
			line("", "%s was down at the end", name)
		}
	}
	line("generator", "%.2f cores, lag p99 %.2f ms, %d dropped", r.GeneratorCores, r.LagP99, r.Dropped)
}

func (r *Report) printEvents(line printLine) {
	if r.Move > 0 {
		line("move", "%.1f s", r.Move)
	}
	if r.WaveClosed > 0 {
		line("wave", "proven in %.1f s, closed in %.1f s", r.WaveProof, r.WaveClosed)
	}
	if r.Wave != nil {
		line("sleepers", "%v", r.Wave)
	}
	for _, f := range r.Faults {
		line("fault", "%s at %.0f s: write gap %.1f s, lookup p99 %.1f ms, missed %d lookups and %d updates",
			f.What, f.At, f.WriteGap, f.LookupP99, f.LookupsMissed, f.UpdatesMissed)
	}
}

// String returns the second as one line of progress.
func (p Point) String() string {
	return fmt.Sprintf("%4d s: %d lookups, p99 %.1f ms; %d updates; %d missed; head age %.0f ms; lag %.1f ms; %d moved",
		p.Second, p.Lookups, p.LookupP99, p.Updates, p.Missed, p.HeadAgeP99, p.LagP99, p.Moved)
}
