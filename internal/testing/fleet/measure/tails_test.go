package measure

import (
	"strings"
	"testing"
	"time"
)

func TestTheReportSaysWhichShardsWereLastAndHowTheirMachinesFared(t *testing.T) {
	var m Merger
	for shard := range 10 {
		r := recorder(shard, 10, time.Minute)
		r.Note(func(run *Run) {
			run.WaveClosed, run.OwnMachine = time.Duration(100+shard)*time.Second, Spent{Busy: 400, Kernel: 80, Idle: 400}
			if shard == 3 {
				run.WaveClosed, run.OwnMachine = 200*time.Second, Spent{Busy: 800, Stolen: 800}
			}
		})
		if err := m.Add(r.Report()); err != nil {
			t.Fatal(err)
		}
	}
	report, err := m.Report(nil)
	want := "wave: half of the shards by 105.0 s, nine tenths by 109.0, and the last (3) by 200.0; " +
		"their machines: 40% computing, 10% kernel, 0% disk, 0% stolen, 50% idle; the slowest: 50% computing, 0% kernel, 0% disk, 50% stolen, 0% idle"
	if err != nil || len(report.Tails) != 1 || !strings.Contains(report.String(), want) {
		t.Errorf("%v\n%v", err, report)
	}
}

func TestEachPhaseSaysHowTheMachinesSpentItUntilNineTenthsHadFinished(t *testing.T) {
	use := func(busy float64) (u Use) {
		u.Spend("m", Spent{Busy: busy, Idle: 4 - busy})
		u.Generators = Spent{Busy: 2 * busy, Idle: 8 - 2*busy}
		return u
	}
	first, second := recorder(0, 2, time.Minute), recorder(1, 2, time.Minute)
	for i, busy := range []float64{0, 1, 3, 0} {
		first.Used(start.Add(time.Duration(i)*time.Second), use(busy))
	}
	for _, r := range []*Recorder{first, second} {
		r.Note(func(run *Run) {
			run.Waving, run.WaveProof, run.WaveClosed, run.CheckTook = Span{time.Second, 3 * time.Second}, time.Second, 2*time.Second, time.Second
			run.Wave.Sleepers = 1
		})
	}
	first.Note(func(run *Run) { run.CheckUse = use(4).Per(8) })
	got := merged(t, new(Merger), first.Report(), second.Report())
	for i, busy := range []float64{1, 2, 0.5} {
		if tail := got.Tails[i]; tail.Machines["other"].Busy != busy || tail.Generators.Busy != 2*busy {
			t.Errorf("%+v", tail)
		}
	}
}

func TestAFaultHasItsFiguresWithAndWithoutStalls(t *testing.T) {
	stalled := story(0)
	stall(stalled, 10)
	stalled.Add(miss(Lookup, 10, "never sent", ""))
	stalled.Note(func(run *Run) { run.Faults = []Fault{{Span: Span{9 * time.Second, 12 * time.Second}, Replica: true}} })
	got := merged(t, new(Merger), stalled.Report(), story(1).Report())
	for _, s := range []*Summary{&got.Faults[0].Summary, got.InFaults, got.ReplicaLost} {
		if s.LookupsMissed != 1 || s.Unstalled.LookupsMissed != 0 || s.Unstalled.Lookups == 0 {
			t.Errorf("%+v, and without stalls %+v", s, s.Unstalled)
		}
	}
	if got.WholeUnstalled.Lookups != got.Calm.Unstalled.Lookups+got.InFaults.Unstalled.Lookups {
		t.Errorf("report:\n%v", got)
	}
}
