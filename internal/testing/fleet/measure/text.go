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
	r.printStrikes(line)
	r.printGrowth(line)
	r.printRegions(line)
	return b.String()
}

type printLine = func(name, format string, args ...any)

func (r *Report) printVerdict(line printLine) {
	line("violations", "%d (%d labels in the final check, which took %.1f s)", r.Violations, r.LabelsChecked, r.CheckTook)
	for _, example := range r.Examples {
		line("", "%s", example)
	}
	r.printClean(line)
	if r.ShardsMerged < r.Shards {
		line("shards", "only %d of %d", r.ShardsMerged, r.Shards)
	}
}

func (r *Report) printTraffic(line printLine) {
	line("lookups", "%d at %.0f/s, p50 %.2f ms, p99 %.2f ms (worst 10 s: %.2f ms), %.0f bytes each",
		r.Lookups, r.LookupRate, r.LookupP50, r.LookupP99, r.WorstWindowP99, r.BytesPerLookup)
	line("", "%.1f%% asked two logs; %.1f%% of searches took no call to another server", 100*r.TwoLogShare, 100*r.LocalShare)
	line("", "%s", r.Work.describe())
	line("updates", "%d, p50 %.0f ms, p99 %.0f ms; %d mid-move, p99 %.0f ms",
		r.Updates, r.UpdateP50, r.UpdateP99, r.MidMove, r.MidMoveP99)
	line("syncs", "%d, p99 %.0f ms", r.Syncs, r.SyncP99)
	line("monitors", "%d, p99 %.0f ms, %.0f kB each; %d had moved, and %d closed the old log", r.Monitors, r.MonitorP99, r.BytesPerMonitor/1000, r.MonitorsMoved, r.MonitorsClosed)
	line("", "%v", r.MissedVersions)
	line("head age", "p99 %.0f ms", r.HeadAgeP99)
	line("missed", "%d (%d lookups, %d updates, %d monitors)", r.Missed, r.LookupsMissed, r.UpdatesMissed, r.MonitorsMissed)
	r.printMisses(line, mostCausesInReport)
	r.printStalls(line)
	if w := r.WarmUp; w != nil {
		line("warm-up", "%d lookups, p99 %.2f ms; %d updates; %d missed", w.Lookups, w.LookupP99, w.Updates, w.Missed)
	}
}

func (r *Report) printCosts(line printLine) {
	line("servers", "%.2f cores for %.1f s (their machines: %.2f), %d MB on disk", r.ServerCores, r.Seconds, r.MachineCores, r.DiskBytes/1e6)
	line("", "%s", describeByKind(CPUByKind(r.Nodes), r.Seconds))
	line("", "voters took %d calls for reads, %d updates and %d monitoring questions; lookup servers took %d such questions", r.VoterReads, r.VoterUpdates, r.VoterQuestions, r.LookupQuestions)
	for _, machine := range slices.Sorted(maps.Keys(r.Machines)) {
		if len(r.Machines) > 1 {
			line("", "%s: %.2f cores; %s", machine, r.Machines[machine], r.describeNodes(machine))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.Nodes)) {
		if r.Nodes[name].Down {
			line("", "%s was down at the end", name)
		}
	}
	line("generator", "%.2f cores, %.0f µs a lookup, lag p99 %.2f ms, %d dropped", r.GeneratorCores, r.GeneratorCPU, r.LagP99, r.Dropped)
	line("its edge", "%.2f of those cores, %.0f µs a lookup; it answered %.1f%% of the requests for the seal and its closing", r.EdgeCores, r.EdgeCPU, 100*r.EdgeKeptShare)
}

func (r *Report) describeNodes(machine string) string {
	var nodes []string
	for _, name := range slices.Sorted(maps.Keys(r.Nodes)) {
		if node := r.Nodes[name]; node.Machine == machine {
			nodes = append(nodes, fmt.Sprintf("%s %.2f cores, %d MB", name, ratio(node.CPU, r.Seconds), node.RSS/1e6))
		}
	}
	return strings.Join(nodes, "; ")
}

func (r *Report) printEvents(line printLine) {
	r.BeforeMove.print(line, "before")
	if r.Move > 0 {
		line("move", "%.1f s", r.Move)
	}
	r.InMove.print(line, "")
	if r.WaveClosed > 0 {
		line("wave", "proven in %.1f s, closed in %.1f s, at %.2f ms of the servers each", r.WaveProof, r.WaveClosed, r.SleeperCPU)
	} else if r.Wave != nil {
		line("wave", "did not end; %d sleepers had the final head", r.Wave.Proved)
	}
	r.InWave.print(line, "")
	if r.Wave != nil {
		line("sleepers", "%v", r.Wave)
	}
	r.AfterWave.print(line, "afterwards")
	for _, tail := range r.Tails {
		line("tail", "%v", tail)
		for _, role := range tail.lines() {
			line("", "  %s", role)
		}
	}
	for _, f := range r.Faults {
		line("fault", "%s at %.0f s: write gap %.1f s, lookup p99 %.1f ms, missed %d lookups and %d updates",
			f.What, f.At, f.WriteGap, f.LookupP99, f.LookupsMissed, f.UpdatesMissed)
		f.printMisses(line, mostCauses)
		f.printUnstalled(line)
		if f.WarmUp != nil {
			line("", "%v", f.WarmUp)
		}
	}
	for _, fault := range r.FaultsNotMade {
		line("fault", "%s was scheduled, but no machine has reported it", fault)
	}
}

func (p *Period) print(line printLine, name string) {
	if p == nil {
		return
	}
	line(name, "%v; worst 10 s %.1f ms", p.describe(), p.WorstWindowP99)
	p.printMisses(line, mostCauses)
	p.printUnstalled(line)
	line("", "searches a lookup: %s", describeByKind(p.Searches, 1))
	line("", "cores of the processes: %s", describeByKind(p.Cores, 1))
	line("", "cores of the machines: %.1f in all", p.MachineCores)
	for _, role := range p.lines() {
		line("", "  %s", role)
	}
}

func (s *Summary) printMisses(line printLine, most int) {
	for _, miss := range s.describeMisses(most) {
		line("", "%s", miss)
	}
}

func (s *Summary) describeLoss() string {
	return fmt.Sprintf("missed %d of %d lookups and %d of %d updates; lookup p99 %.1f ms (p50 %.1f, worst 10 s %.1f); "+
		"p99 of updates %.0f ms (p50 %.0f, mid-move %.0f), of syncs %.0f, of monitors %.0f, of head age %.0f; %d missed in all",
		s.LookupsMissed, s.Lookups, s.UpdatesMissed, s.Updates, s.LookupP99, s.LookupP50, s.WorstWindowP99,
		s.UpdateP99, s.UpdateP50, s.MidMoveP99, s.SyncP99, s.MonitorP99, s.HeadAgeP99, s.Missed)
}

func (s *Summary) describe() string {
	rate := func(all, missed uint64) float64 { return ratio(float64(all-missed), s.Seconds) }
	return fmt.Sprintf("%.0f lookups/s, p50 %.1f ms, p99 %.1f ms, %.0f bytes; %s; %.0f updates/s, p99 %.0f ms; %.0f monitors/s, p99 %.0f ms; "+
		"missed %d lookups, %d updates, %d in all; head age %.0f ms; lag p99 %.1f ms",
		s.LookupRate, s.LookupP50, s.LookupP99, s.BytesPerLookup, s.Work.describe(), rate(s.Updates, s.UpdatesMissed), s.UpdateP99, rate(s.Monitors, s.MonitorsMissed), s.MonitorP99,
		s.LookupsMissed, s.UpdatesMissed, s.Missed, s.HeadAgeP99, s.LagP99)
}
