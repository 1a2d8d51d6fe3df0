package measure

import (
	"math"
	"time"
)

// window is the length, in seconds, of the stretches that must each meet a limit on waits.
const window = 10

// Report is the result of a run. Its top level covers the whole run, faults included.
type Report struct {
	Setup
	// Error says why the run ended early, if it did.
	Error         string   `json:"error,omitempty"`
	ShardsMerged  int      `json:"shards_merged"`
	Violations    uint64   `json:"violations"`
	Examples      []string `json:"violation_examples,omitempty"`
	LabelsChecked uint64   `json:"labels_checked"`
	CheckTook     float64  `json:"check_s"`
	*Verdict
	Summary

	ServerCPU      float64 `json:"server_cpu_s"`
	ServerCores    float64 `json:"server_cores"`
	MachineCores   float64 `json:"server_machine_cores"`
	GeneratorCores float64 `json:"generator_cores"`
	// GeneratorCPU is all of the generator's processor time, divided by the lookups.
	GeneratorCPU float64 `json:"generator_us_per_lookup"`
	// The edge's processor time is part of the generator's. Of the requests for a sealed log's own records, it kept some share.
	EdgeCores     float64 `json:"edge_cores"`
	EdgeCPU       float64 `json:"edge_us_per_lookup"`
	EdgeKeptShare float64 `json:"edge_kept_share"`
	LocalShare    float64 `json:"local_share"`
	DiskBytes     int64   `json:"disk_bytes"`
	// The replicas and the lookup servers count these themselves.
	VoterReads      uint64 `json:"voter_reads"`
	VoterUpdates    uint64 `json:"voter_updates"`
	VoterQuestions  uint64 `json:"voter_monitor_questions"`
	LookupQuestions uint64 `json:"lookup_server_monitor_questions"`

	Move       float64 `json:"move_s,omitempty"`
	WaveProof  float64 `json:"wave_proof_s,omitempty"`
	WaveClosed float64 `json:"wave_closed_s,omitempty"`
	// SleeperCPU is the servers' processor time for each sleeper, beyond that of the usual load.
	SleeperCPU   float64 `json:"sleeper_cpu_ms,omitempty"`
	SleeperBytes float64 `json:"sleeper_bytes_mean,omitempty"`
	WriteGap     float64 `json:"write_gap_s,omitempty"`

	*Overload
	*Growth
	*Regions

	Wave   *WaveReport `json:"wave,omitempty"`
	WarmUp *Summary    `json:"warm_up,omitempty"`
	// The periods leave out the faults'. AfterWave is the load alone, once the last sleeper has closed.
	BeforeMove  *Period  `json:"before_move,omitempty"`
	InMove      *Period  `json:"during_move,omitempty"`
	InWave      *Period  `json:"during_wave,omitempty"`
	AfterWave   *Period  `json:"after_wave,omitempty"`
	Calm        *Summary `json:"calm,omitempty"`
	InFaults    *Summary `json:"during_faults,omitempty"`
	ReplicaLost *Summary `json:"replica_lost,omitempty"`
	// The top level's Unstalled leaves out the faults too, and this one does not. They are there only if Stalls is.
	WholeUnstalled *Summary      `json:"without_stalls_with_faults,omitempty"`
	Stalls         *StallReport  `json:"generator_stalls,omitempty"`
	Stages         []StageReport `json:"stages,omitempty"`
	Faults         []FaultReport `json:"faults,omitempty"`
	// FaultsNotMade lists those of the schedule that no machine has reported.
	FaultsNotMade []string `json:"faults_not_made,omitempty"`

	Machines map[string]float64 `json:"machine_cores,omitempty"`
	Nodes    map[string]Node    `json:"nodes,omitempty"`
	ByShard  map[int]Summary    `json:"by_shard,omitempty"`
	Tails    []Tail             `json:"tails,omitempty"`
	Timeline []Point            `json:"timeline"`
	// Raw is what merging needs. Only the report of a sharded run has it.
	Raw *Run `json:"raw,omitempty"`
}

// Summary describes some seconds of a run. The counts of operations include the missed ones.
type Summary struct {
	Seconds         float64 `json:"seconds"`
	Missed          uint64  `json:"missed"`
	Lookups         uint64  `json:"lookups"`
	LookupsMissed   uint64  `json:"lookups_missed"`
	LookupRate      float64 `json:"lookups_per_s"`
	LookupP50       float64 `json:"lookup_p50_ms"`
	LookupP99       float64 `json:"lookup_p99_ms"`
	WorstWindowP99  float64 `json:"worst_10s_lookup_p99_ms"`
	BytesPerLookup  float64 `json:"bytes_per_lookup"`
	TwoLogShare     float64 `json:"two_log_share"`
	HeadAgeP99      float64 `json:"head_age_p99_ms"`
	Updates         uint64  `json:"updates"`
	UpdatesMissed   uint64  `json:"updates_missed"`
	UpdateP50       float64 `json:"update_p50_ms"`
	UpdateP99       float64 `json:"update_p99_ms"`
	MidMove         uint64  `json:"updates_mid_move"`
	MidMoveP99      float64 `json:"update_mid_move_p99_ms"`
	Syncs           uint64  `json:"syncs"`
	SyncP99         float64 `json:"sync_p99_ms"`
	Monitors        uint64  `json:"monitors"`
	MonitorsMissed  uint64  `json:"monitors_missed"`
	MonitorsMoved   uint64  `json:"monitors_moved"`
	MonitorsClosed  uint64  `json:"monitors_closed"`
	BytesPerMonitor float64 `json:"bytes_per_monitor"`
	MonitorP99      float64 `json:"monitor_p99_ms"`
	LagP99          float64 `json:"generator_lag_p99_ms"`
	Dropped         uint64  `json:"generator_dropped"`

	Work
	MissedVersions VersionsReport `json:"monitor_missed_versions"`
	// MissCauses counts every miss. MissServers has, for each cause, those misses whose server is known.
	MissCauses  map[string]uint64 `json:"miss_causes,omitempty"`
	MissServers Misses            `json:"miss_servers,omitempty"`
	// Unstalled leaves out each generator's stalled seconds, if the run has any.
	Unstalled *Summary `json:"without_stalls,omitempty"`
}

// FaultReport describes one fault's period.
type FaultReport struct {
	What     string  `json:"what"`
	At       float64 `json:"at_s"`
	WriteGap float64 `json:"write_gap_s,omitempty"`
	WarmUp   *WarmUp `json:"warm_up,omitempty"`
	Summary
}

// Point is one second of the timeline.
type Point struct {
	Second     int     `json:"t"`
	Lookups    uint64  `json:"lookups"`
	LookupP50  float64 `json:"lookup_p50_ms"`
	LookupP99  float64 `json:"lookup_p99_ms"`
	Updates    uint64  `json:"updates"`
	UpdateP99  float64 `json:"update_p99_ms"`
	Missed     uint64  `json:"missed"`
	HeadAgeP99 float64 `json:"head_age_p99_ms"`
	LagP99     float64 `json:"generator_lag_p99_ms"`
	Moved      uint64  `json:"moved"`
	MovedShare float64 `json:"moved_share"`
	Fault      bool    `json:"fault,omitempty"`
	Work
}

// Report summarises the run.
func (r *Run) Report() *Report {
	report := r.withStalls().totals()
	r.reportStalls(report)
	r.judge(report)
	if r.Shards > 1 {
		report.Raw = r
	}
	return report
}

// totals summarises a run whose Seconds have every operation.
func (r *Run) totals() *Report {
	report := &Report{
		Setup: r.Setup, ShardsMerged: len(r.Merged), ByShard: r.ByShard, Tails: r.tails(),
		Violations: r.Violations, Examples: r.Examples, LabelsChecked: r.Checked,
		Summary:        *r.summary(all),
		CheckTook:      seconds(r.CheckTook),
		GeneratorCores: ratio(r.GeneratorCPU.Seconds(), r.Length.Seconds()),
		DiskBytes:      r.DiskBytes,
		Move:           seconds(r.Move),
		SleeperBytes:   ratio(float64(r.Wave.Bytes), float64(r.Wave.Closed)),
		Wave:           r.Wave.report(r.WaveClosed),
		InMove:         r.period(r.Moving.covers), InWave: r.period(r.Waving.covers),
		BeforeMove: r.period(r.beforeMove),
	}
	r.reportServers(report)
	r.reportWaveTimes(report)
	r.reportStages(report)
	report.Overload, report.Growth, report.Regions = overload(r.Strikes), r.Growth, r.regions()
	if report.InWave != nil {
		r.reportWaveCost(report)
	}
	report.GeneratorCPU = ratio(float64(r.GeneratorCPU.Microseconds()), float64(report.Lookups))
	report.EdgeCores, report.EdgeKeptShare = ratio(r.Edge.CPU.Seconds(), r.Length.Seconds()), share(r.Edge.Kept, r.Edge.Shared)
	report.EdgeCPU = ratio(float64(r.Edge.CPU.Microseconds()), float64(report.Lookups))
	for i := range r.Seconds {
		// A busy generator can miss a second's reading.
		r.Seconds[i].Progress.merge(r.Seconds[max(i-1, 0)].Progress)
		report.Timeline = append(report.Timeline, r.point(i))
	}
	if r.WarmUp.Lag.Count() > 0 {
		report.WarmUp = r.WarmUp.summary(0)
	}
	if len(r.Faults) > 0 {
		r.reportFaults(report)
	}
	return report
}

func (r *Run) reportFaults(report *Report) {
	faulty := r.during(anyFault)
	report.InFaults = r.summary(faulty)
	report.Calm = r.summary(r.outsideFaults(all))
	if lost := r.summary(r.during(ofOneServer)); lost.Seconds > 0 {
		report.ReplicaLost = lost
	}
	for _, f := range r.Faults {
		gap := seconds(r.writeGap(f))
		report.WriteGap = max(report.WriteGap, gap)
		report.Faults = append(report.Faults, FaultReport{f.What, seconds(f.From), gap, r.warmUp(f), *r.summary(f.covers)})
	}
}

func (r *Run) beforeMove(i int) bool { return time.Duration(i+1)*time.Second <= r.Moving.From }

func (r *Run) afterWave(i int) bool { return time.Duration(i)*time.Second >= r.Waving.To }

// outsideFaults narrows a test for seconds to those of no fault.
func (r *Run) outsideFaults(keep func(int) bool) func(int) bool {
	faulty := r.during(anyFault)
	return func(i int) bool { return keep(i) && !faulty(i) }
}

func anyFault(Fault) bool { return true }

func ofOneServer(f Fault) bool { return f.Replica }

func (r *Run) summary(keep func(int) bool) *Summary {
	var length time.Duration
	s := sum(r.Seconds, func(i int) bool {
		if !keep(i) {
			return false
		}
		length += min(max(r.Length-time.Duration(i)*time.Second, 0), time.Second)
		return true
	})
	summary := s.summary(length)
	summary.WorstWindowP99 = r.worstWindow(keep)
	return summary
}

func (s *Second) summary(length time.Duration) *Summary {
	lookups, updates, midMove := &s.Ops[Lookup], &s.Ops[Update], &s.Ops[UpdateMidMove]
	monitors := &s.Ops[Monitor]
	answered := float64(lookups.Waits.Count() - lookups.Missed)
	return &Summary{
		Seconds: seconds(length), Missed: s.missed(),
		Lookups: lookups.Waits.Count(), LookupsMissed: lookups.Missed, LookupRate: ratio(answered, length.Seconds()),
		LookupP50: lookups.Waits.Millis(0.5), LookupP99: lookups.Waits.Millis(0.99),
		BytesPerLookup: ratio(float64(lookups.Bytes), answered), HeadAgeP99: s.HeadAge.Millis(0.99),
		TwoLogShare: share(s.TwoLogs, lookups.Waits.Count()-lookups.Missed),
		Updates:     updates.Waits.Count(), UpdatesMissed: updates.Missed,
		UpdateP50: updates.Waits.Millis(0.5), UpdateP99: updates.Waits.Millis(0.99),
		MidMove: midMove.Waits.Count(), MidMoveP99: midMove.Waits.Millis(0.99),
		Syncs: s.Ops[Sync].Waits.Count(), SyncP99: s.Ops[Sync].Waits.Millis(0.99),
		Monitors: monitors.Waits.Count(), MonitorsMissed: monitors.Missed, MonitorP99: monitors.Waits.Millis(0.99),
		MonitorsMoved: s.Followed, MonitorsClosed: s.Closed, BytesPerMonitor: ratio(float64(monitors.Bytes), float64(monitors.Waits.Count())),
		LagP99: s.Lag.Millis(0.99), Dropped: s.Dropped, MissedVersions: s.Versions.report(),
		Work: s.work(), MissCauses: s.Misses.byCause(), MissServers: s.Misses.withServers(),
	}
}

func (r *Run) point(i int) Point {
	s := r.second(i)
	lookups, updates := s.Ops[Lookup].Waits, s.Ops[Update].Waits
	return Point{
		Second: i, Lookups: lookups.Count(), LookupP50: lookups.Millis(0.5), LookupP99: lookups.Millis(0.99),
		Updates: updates.Count(), UpdateP99: updates.Millis(0.99), Missed: s.missed(),
		HeadAgeP99: s.HeadAge.Millis(0.99), LagP99: s.Lag.Millis(0.99),
		Moved: s.Moved, MovedShare: share(s.Moved, s.Labels), Fault: r.during(anyFault)(i), Work: s.work(),
	}
}

// worstWindow returns the highest lookup p99 of any ten seconds in a row, of those that keep accepts.
func (r *Run) worstWindow(keep func(int) bool) (worst float64) {
	var kept []*Second
	for i, s := range r.Seconds {
		if keep(i) {
			kept = append(kept, s)
		}
	}
	for first := range max(len(kept)-window, 0) + 1 {
		var waits Histogram
		for _, s := range kept[first:min(first+window, len(kept))] {
			waits.Merge(s.Ops[Lookup].Waits)
		}
		worst = max(worst, waits.Millis(0.99))
	}
	return worst
}

func seconds(d time.Duration) float64 { return float64(d.Milliseconds()) / 1000 }

// ratio returns a/b to two decimals, or zero if b is.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(100*a/b) / 100
}
