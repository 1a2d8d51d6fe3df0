package measure

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"
)

var start = time.Unix(1_800_000_000, 0)

func recorder(shard, shards int, length time.Duration) *Recorder {
	r := NewRecorder(Setup{Drill: "steady", Shards: shards}, shard)
	r.Start = start
	r.Note(func(run *Run) { run.Length = length })
	return r
}

func sample(kind Kind, at, wait time.Duration) *Sample {
	scheduled := start.Add(at)
	return &Sample{Kind: kind, Scheduled: scheduled, Sent: scheduled, Ended: scheduled.Add(wait), Timeout: 5 * time.Second}
}

func TestQuantilesAreCloseAndNeverLow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var h Histogram
	waits := make([]time.Duration, 10_000)
	for i := range waits {
		waits[i] = time.Millisecond + time.Duration(random.ExpFloat64()*float64(20*time.Millisecond))
		h.Add(waits[i])
	}
	slices.Sort(waits)
	for quantile, index := range map[float64]int{0.5: 4999, 0.99: 9899, 1: 9999} {
		exact := waits[index].Seconds() * 1000
		if got := h.Millis(quantile); got < exact || got > 1.02*exact {
			t.Errorf("quantile %v = %v ms, exactly %v", quantile, got, exact)
		}
	}
}

func TestAQuickRefusalCountsAsATimeOut(t *testing.T) {
	r := recorder(0, 1, time.Second)
	refused := sample(Lookup, 0, time.Millisecond)
	refused.Missed = "overloaded"
	r.Add(refused)
	if got := r.Report(); got.Missed != 1 || got.LookupP99 < 5000 || got.LookupRate != 0 {
		t.Errorf("report: %+v", got.Summary)
	}
}

func TestMissedVersionsAreThoseOfDevicesThatFinished(t *testing.T) {
	r := recorder(0, 1, 4*time.Second)
	for i, versions := range []int{0, 2, 2, 100} {
		s := sample(Monitor, time.Duration(i)*time.Second, 0)
		s.Versions = versions
		r.Add(s)
	}
	refused := sample(Monitor, 0, 0)
	refused.Missed = "overloaded"
	r.Add(refused)
	r.Add(sample(Lookup, 0, 0))
	if got, want := r.Report().MissedVersions, (VersionsReport{Mean: 26, P50: 2, P99: 100, Max: 100, Customer: 6.48}); got != want {
		t.Error(got)
	}
}

func TestShardsMergeIntoTheReportOfOneGenerator(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	whole := recorder(0, 1, 20*time.Second)
	shards := []*Recorder{recorder(0, 2, 20*time.Second), recorder(1, 2, 20*time.Second)}
	for i := range 5000 {
		s := sample(Kind(random.IntN(int(kinds))), time.Duration(i)*4*time.Millisecond, time.Duration(random.IntN(1e8)))
		whole.Add(s)
		shards[random.IntN(2)].Add(s)
	}
	var runs [2]*Run
	for i, shard := range shards {
		var decoded Report
		if file, err := json.Marshal(shard.Report()); err != nil || json.Unmarshal(file, &decoded) != nil {
			t.Fatal("the report does not survive JSON", err)
		}
		runs[i] = decoded.Raw
	}
	if err := runs[0].Merge(runs[1]); err != nil {
		t.Fatal(err)
	}
	got, want := runs[0].Report(), whole.Report()
	if !reflect.DeepEqual(got.Summary, want.Summary) || !reflect.DeepEqual(got.Timeline, want.Timeline) {
		t.Errorf("merged %+v\nwhole  %+v", got.Summary, want.Summary)
	}
	if runs[0].Merge(runs[1]) == nil {
		t.Error("a shard was merged twice")
	}
}

func TestALogThatNobodyWritesToHasNoWriteGap(t *testing.T) {
	r := recorder(0, 1, 30*time.Second)
	for _, at := range []time.Duration{0, 14 * time.Second} {
		update := sample(Update, at, time.Second)
		update.SavedIn = "old"
		r.Add(update)
	}
	fault, err := ParseFault("10:15:old-leader")
	r.Note(func(run *Run) { run.Faults = append(run.Faults, fault) })
	if got := r.Report().WriteGap; got != 1 || err != nil {
		t.Errorf("gap = %v s, %v", got, err)
	}
}

func TestAMergeNamesShardsThatFailedOrAreMissing(t *testing.T) {
	var m Merger
	failed := recorder(1, 3, time.Second).Report()
	failed.Error = "disk full"
	if err := errors.Join(m.Add(recorder(0, 3, time.Second).Report()), m.Add(failed)); err != nil {
		t.Fatal(err)
	}
	report, err := m.Report(nil)
	if want := "shard [1]: disk full\n1 of the 3 shards are missing"; report.ShardsMerged != 2 || err == nil || err.Error() != want {
		t.Errorf("%d shards, %v", report.ShardsMerged, err)
	}
}

func TestOnlyAWaveThatEndedHasATime(t *testing.T) {
	for name, c := range map[string]struct {
		shards        int
		second        Wave
		proof, closed float64
	}{
		"all closed":         {2, Wave{Sleepers: 5, Proved: 5, Closed: 5}, 3, 120},
		"one did not close":  {2, Wave{Sleepers: 5, Proved: 5, Closed: 4}, 3, 0},
		"one has no proof":   {2, Wave{Sleepers: 5, Proved: 4, Closed: 4}, 0, 0},
		"a shard is missing": {3, Wave{Sleepers: 5, Proved: 5, Closed: 5}, 0, 0},
	} {
		var m Merger
		for shard, wave := range []Wave{{Sleepers: 5, Proved: 5, Closed: 5}, c.second} {
			r := recorder(shard, c.shards, time.Second)
			r.Note(func(run *Run) { run.Wave, run.WaveProof, run.WaveClosed = wave, 3*time.Second, 2*time.Minute })
			if err := m.Add(r.Report()); err != nil {
				t.Fatal(err)
			}
		}
		if got, _ := m.Report(nil); got.WaveProof != c.proof || got.WaveClosed != c.closed || len(got.ByShard) != 2 {
			t.Errorf("%s:\n%v", name, got)
		}
	}
}

func TestTheMoveAndTheWaveEachHaveTheirOwnCores(t *testing.T) {
	r := recorder(0, 1, 30*time.Second)
	r.Note(func(run *Run) {
		run.Moving, run.Waving = Span{0, 10 * time.Second}, Span{10 * time.Second, 20 * time.Second}
		run.Wave.Sleepers, run.Wave.Closed = 1000, 1000
		run.Nodes = map[string]Node{"a": {Machine: "m1", Log: "old", Role: "lookup"}, "b": {Machine: "m2", Log: "old", Role: "lookup"}}
	})
	for i := range 30 {
		at, cores := time.Duration(i)*time.Second, []float64{2, 4, 1}[i/10]
		lookup := sample(Lookup, at, 0)
		lookup.Searches = [2]uint64{1, uint64(i / 10)}
		r.Add(lookup)
		r.Used(start.Add(at), Use{Kinds: map[string]float64{"old lookup": cores}, Machines: map[string]float64{"m1": cores, "m2": 1}})
	}
	got := r.Report()
	if m, w := got.InMove, got.InWave; m.Machines["old lookup"] != (Machines{Count: 2, Spent: Spent{Busy: 3}, Busiest: 2}) || w.Machines["old lookup"] != (Machines{Count: 2, Spent: Spent{Busy: 5}, Busiest: 4}) ||
		m.Searches["old"] != 1 || m.Searches["new"] != 0 || w.Searches["new"] != 1 || got.SleeperCPU != 30 {
		t.Errorf("report:\n%v", got)
	}
}

func TestFaultsAreReportedApart(t *testing.T) {
	r := recorder(0, 1, 30*time.Second)
	fault := Fault{Span: Span{10 * time.Second, 15 * time.Second}, What: "kill old-leader", Leader: "old"}
	r.Note(func(run *Run) { run.Faults = append(run.Faults, fault) })
	for at := time.Duration(0); at < 30*time.Second; at += 100 * time.Millisecond {
		wait := time.Millisecond
		if at >= fault.From && at < 12500*time.Millisecond {
			wait = 12500*time.Millisecond - at
		}
		update := sample(Update, at, wait)
		update.SavedIn = "old"
		r.Add(update)
		r.Add(sample(Lookup, at, wait))
	}
	got := r.Report()
	if got.WriteGap != 2.5 || got.Calm.LookupP99 > 2 || got.InFaults.LookupP99 < 2500 || got.InFaults.Seconds != 5 {
		t.Errorf("gap %v s\ncalm   %+v\nfaults %+v", got.WriteGap, got.Calm, got.InFaults)
	}
	if got.WorstWindowP99 < 2400 {
		t.Errorf("worst window: %v ms", got.WorstWindowP99)
	}
}
