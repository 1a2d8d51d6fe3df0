package measure

import (
	"strings"
	"testing"
	"time"
)

// windowOf returns the first window of a shard that has missed some of its 100 lookups, and watches one lookup server.
func windowOf(shard, missed int) *Window {
	r, server := recorder(shard, 3, time.Minute), []string{"a", "b", "c"}[shard]
	for i := range 100 {
		if i < missed {
			r.Add(miss(Lookup, 1, "overloaded", "b"))
		} else {
			r.Add(sample(Lookup, time.Second, time.Millisecond))
		}
	}
	on := func(n float64) map[string]float64 { return map[string]float64{server: n} }
	r.Used(start, Use{Machines: on(40), Kernel: on(16), Stolen: on(8), DiskWait: on(4), Idle: on(28), Faults: on(1000), Read: on(4000), Available: on(9000)})
	r.Used(start, Use{Available: on(2000 + 1000*float64(shard))})
	w := r.Window(10, start.Add(10*time.Second))
	w.Nodes = map[string]Node{server: {Machine: server, Role: "lookup"}}
	return w
}

func TestOneLineSumsTheShardsAndNamesTheWorst(t *testing.T) {
	windows := Windows{windowOf(0, 0), windowOf(1, 28)}
	for _, want := range []string{
		"10 s: 17 lookups/s", "missed 28 lookups", "worst shard 1 (28% missed", "best shard 0 (0% missed",
		"lookup: 8.0 cores on 2 (busiest 4.0; 30% computing, 20% kernel, 5% disk, 10% stolen, 35% idle); 200 major faults/s, 800 MB/s read; least available 2.0 GB",
		"! 28 missed: lookup: overloaded [b 28]", "! this line lacks shards [2]",
	} {
		if !strings.Contains(windows.String(), want) {
			t.Errorf("no %q in:\n%v", want, windows)
		}
	}
	if severity, worst := windows.Severity(), windows.Sum().WorstNodes(); severity != 0.14 || worst[0] != "b" {
		t.Error(severity, worst)
	}
}

func TestAMissThatWaitedLongIsInTheWindowOfItsEnd(t *testing.T) {
	r := recorder(0, 1, time.Minute)
	r.Window(10, start.Add(10*time.Second))
	r.Add(miss(Update, 1, "timed out", ""))
	if second, third := r.Window(20, start.Add(20*time.Second)), r.Window(30, start.Add(30*time.Second)); second.Ended.missed() != 1 || third.Ended.missed() != 0 || third.Length != 10*time.Second {
		t.Errorf("%v%v", second, third)
	}
}

func TestASumWaitsOnlyBrieflyForALateShard(t *testing.T) {
	var g Gathering
	a, b, c := windowOf(0, 0), windowOf(1, 0), windowOf(2, 0)
	for _, step := range []struct {
		latest []*Window
		after  time.Duration
		summed int
	}{{[]*Window{a}, 0, 0}, {[]*Window{a, b}, time.Second, 0}, {[]*Window{a, b}, gatherLimit, 2}, {[]*Window{a, b, c}, gatherLimit, 0}, {[]*Window{a, b, c}, 2 * gatherLimit, 1}} {
		summed := 0
		for _, windows := range g.Due(step.latest, start.Add(step.after)) {
			summed += len(windows)
		}
		if summed != step.summed {
			t.Errorf("after %v: %d windows were summed, not %d", step.after, summed, step.summed)
		}
	}
	if due := new(Gathering).Due([]*Window{a, b, c}, start); len(due) != 1 {
		t.Error("a whole sum had to wait")
	}
}

func TestEveryLineAfterAViolationCountsIt(t *testing.T) {
	r := recorder(0, 1, time.Minute)
	r.Violate("P3")
	r.Window(10, start.Add(10*time.Second))
	if later := r.Window(20, start.Add(20*time.Second)).String(); !strings.Contains(later, "20 s: 1 VIOLATIONS so far") {
		t.Error(later)
	}
}
