package site

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

// troubled returns a window in which lookup-2 has refused some of 100 lookups.
func troubled(end, refused int, moved uint64) measure.Windows {
	r := measure.NewRecorder(measure.Setup{Shards: 1}, 0)
	for i := range 100 {
		s := &measure.Sample{Scheduled: r.Start, Sent: r.Start, Ended: r.Start, Timeout: time.Second}
		if i < refused {
			s.Missed, s.Server = "overloaded", "lookup-2"
		}
		r.Add(s)
	}
	r.Moved(measure.Progress{Moved: moved, Labels: 100})
	w := r.Window(end, r.Start.Add(10*time.Second))
	w.Nodes = map[string]measure.Node{
		"lookup-1": {Role: "lookup", CPU: 9}, "lookup-2": {Role: "lookup", CPU: 1}, "lookup-3": {Role: "lookup", Down: true, Read: 1e10},
		"replica-1": {Role: "replica", Read: 1e9}, "replica-2": {Role: "replica"},
	}
	return measure.Windows{w}
}

func TestALongMildTroubleLeavesProfilesForACollapse(t *testing.T) {
	var (
		p     Profiler
		taken []int
	)
	for end := 10; end <= 2000; end += 10 {
		refused := 3
		if end > 1500 {
			refused = 26
		}
		if occasion, nodes := p.choose(troubled(end, refused, 0)); occasion != "" {
			if taken = append(taken, end); !slices.Equal(nodes, []string{"lookup-2", "replica-1", "lookup-1"}) {
				t.Errorf("at %d s: %v", end, nodes)
			}
		}
	}
	if want := []int{10, 70, 130, 190, 1510, 1570, 1630, 1690}; !slices.Equal(taken, want) {
		t.Errorf("profiled at %v", taken)
	}
}

func TestTheMoveIsProfiledOnceOnEachRole(t *testing.T) {
	var p Profiler
	for moved, want := range [][]string{5: {"lookup-1", "replica-1"}, 50: nil} {
		if _, nodes := p.choose(troubled(10*moved, 0, uint64(moved))); !slices.Equal(nodes, want) {
			t.Errorf("at %d%%: %v", moved, nodes)
		}
	}
}

func TestTheWaveIsProfiledOnceOnALookupServerOfEachLog(t *testing.T) {
	var p Profiler
	for i, want := range [][]string{nil, {"lookup-1", "new-1"}, nil} {
		windows := troubled(10*i, 0, 100)
		windows[0].Sleepers, windows[0].Closed, windows[0].Nodes["new-1"] = 100, uint64(20*i+20), measure.Node{Role: "lookup", Log: "new"}
		if _, nodes := p.choose(windows); !slices.Equal(nodes, want) {
			t.Errorf("with %d closed: %v", windows[0].Closed, nodes)
		}
	}
}
