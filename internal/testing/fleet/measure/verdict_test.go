package measure

import (
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"
)

// story records one of two shards of a run that is clean: ten lookups and an update in each of 30 seconds.
func story(shard int) *Recorder {
	r := recorder(shard, 2, 30*time.Second)
	for i := range 300 {
		r.Add(sample(Lookup, time.Duration(i)*100*time.Millisecond, time.Millisecond))
		r.Add(sample(Update, time.Duration(i)*100*time.Millisecond, time.Second))
	}
	r.Note(func(run *Run) {
		run.Move, run.Moving, run.Waving = 15*time.Second, Span{5 * time.Second, 20 * time.Second}, Span{20 * time.Second, 25 * time.Second}
		run.Wave = Wave{Sleepers: 5, Proved: 5, Closed: 5}
	})
	return r
}

func miss(kind Kind, second int, cause, server string) *Sample {
	s := sample(kind, time.Duration(second)*time.Second, time.Millisecond)
	s.Missed, s.Server = cause, server
	return s
}

func stall(r *Recorder, second int) {
	late := sample(Lookup, time.Duration(second)*time.Second, 200*time.Millisecond)
	late.Sent = late.Scheduled.Add(150 * time.Millisecond)
	r.Add(late)
}

// merged passes each report through JSON, as a run across machines does.
func merged(t *testing.T, m *Merger, reports ...*Report) *Report {
	t.Helper()
	for _, report := range reports {
		var decoded Report
		file, err := json.Marshal(report)
		if err := errors.Join(err, json.Unmarshal(file, &decoded), m.Add(&decoded)); err != nil {
			t.Fatal(err)
		}
	}
	report, err := m.Report(nil)
	if err != nil {
		report.Fail(err)
	}
	return report
}

func TestTheVerdictSaysWhyARunIsNotClean(t *testing.T) {
	note := func(f func(*Run)) func(*Recorder) { return func(r *Recorder) { r.Note(f) } }
	inFault := func(length time.Duration) func(*Recorder) {
		return func(r *Recorder) {
			r.Add(miss(Lookup, 10, "refused", ""))
			r.Note(func(run *Run) { run.Faults = []Fault{{Span: Span{10 * time.Second, 10*time.Second + length}}} })
		}
	}
	for name, c := range map[string]struct {
		spoil func(*Recorder)
		why   string
	}{
		"nothing":           {func(*Recorder) {}, ""},
		"a miss in a fault": {inFault(time.Minute), ""},
		"a long fault":      {inFault(61 * time.Second), "longer than 1m0s"},
		"a lookup":          {func(r *Recorder) { r.Add(miss(Lookup, 10, "refused", "")) }, "missed 1 of 601 lookups"},
		"an update":         {func(r *Recorder) { r.Add(miss(Update, 10, "refused", "")) }, "missed 1 of 601 updates"},
		"a violation":       {func(r *Recorder) { r.Violate("P1") }, "1 violations"},
		"a sleeper":         {note(func(run *Run) { run.Wave.Closed-- }), "only 9 of 10 sleepers"},
		"a step done twice": {note(func(run *Run) { run.Wave.Twice++ }), "1 steps of sleepers were done twice"},
		"a sample":          {note(func(run *Run) { run.Sampled = true }), "did not check every label"},
		"a head start":      {note(func(run *Run) { run.Seconds[0].Moved = 7 }), "began with 7 labels moved"},
	} {
		spoiled := story(1)
		c.spoil(spoiled)
		got := merged(t, new(Merger), story(0).Report(), spoiled.Report())
		if got.Clean != (c.why == "") || got.CleanWithStalls != got.Clean || len(got.Why) > 1 || !strings.Contains(strings.Join(got.Why, ""), c.why) {
			t.Errorf("%s: %+v", name, got.Verdict)
		}
	}
	failed := story(1).Report()
	failed.Fail(errors.New("interrupted"))
	if merged(t, new(Merger), story(0).Report(), failed).Clean || merged(t, new(Merger), story(0).Report()).Clean {
		t.Error("a run with a failed or a missing shard is clean")
	}
}

func TestAStallExcusesOnlyItsOwnGeneratorsSecond(t *testing.T) {
	stalled, other := story(0), story(1)
	stall(stalled, 10)
	stalled.Add(miss(Lookup, 10, "never sent", ""))
	stalled.Used(start.Add(10*time.Second), Use{Kinds: map[string]float64{"lookup": 15}})
	got := merged(t, new(Merger), stalled.Report(), other.Report())
	if !got.Clean || got.CleanWithStalls || got.Lookups != 602 || got.LookupsMissed != 1 || got.Unstalled.Lookups != 590 || got.Stalls.LookupsMissed != 1 ||
		got.InMove.LookupsMissed != 1 || got.InMove.Unstalled.LookupsMissed != 0 || got.InMove.Cores["lookup"] != 1 || got.Timeline[10].Missed != 1 ||
		!reflect.DeepEqual(got.Stalls.ByShard, map[int][]int{0: {10}}) {
		t.Errorf("report:\n%v", got)
	}
	if again := merged(t, new(Merger), got); again.String() != got.String() {
		t.Errorf("merged again:\n%v", again)
	}
	other.Add(miss(Lookup, 10, "refused", ""))
	if got := merged(t, new(Merger), stalled.Report(), other.Report()); got.Clean {
		t.Errorf("another generator's miss was excused:\n%v", got)
	}
}

func TestEachPeriodHasItsOwnCausesAndServers(t *testing.T) {
	a, b := story(0), story(1)
	a.Add(miss(Lookup, 10, "overloaded", "lookup-1"))
	b.Add(miss(Lookup, 11, "overloaded", "lookup-2"))
	b.Add(miss(Lookup, 12, "overloaded", ""))
	b.Add(miss(Update, 22, "unavailable", "lookup-2"))
	got := merged(t, new(Merger), a.Report(), b.Report())
	if !reflect.DeepEqual(got.InMove.MissCauses, map[string]uint64{"lookup: overloaded": 3}) || got.BeforeMove.MissCauses != nil ||
		!reflect.DeepEqual(got.InWave.MissServers, Misses{"update: unavailable": {"lookup-2": 1}}) ||
		!strings.Contains(got.String(), "3 missed: lookup: overloaded [lookup-1 1, lookup-2 1]") {
		t.Errorf("report:\n%v", got)
	}
}

func TestTheMachinesFaultsBecomePeriods(t *testing.T) {
	var m Merger
	scheduled := []string{"30:old-leader:5s", "60:voter-machine:5s"}
	m.AddFaults(&FaultLog{Scheduled: scheduled})
	m.AddFaults(&FaultLog{Scheduled: scheduled, Made: []MadeFault{{scheduled[0], start.Add(12 * time.Second), Fault{Span: Span{-3 * time.Second, 7 * time.Second}, What: "kill"}}}})
	struck := story(1)
	struck.Add(miss(Update, 9, "unavailable", ""))
	got := merged(t, &m, story(0).Report(), struck.Report())
	if f := got.Faults; !got.Clean || len(f) != 1 || f[0].At != 9 || f[0].Seconds != 10 || f[0].UpdatesMissed != 1 || !reflect.DeepEqual(got.FaultsNotMade, scheduled[1:]) {
		t.Errorf("report:\n%v", got)
	}
}
