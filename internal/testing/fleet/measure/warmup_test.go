package measure

import (
	"testing"
	"time"
)

func TestAFaultOfSeveralMachinesHasOneWarmUp(t *testing.T) {
	var m Merger
	scheduled := []string{"2s:tier-power:2s"}
	for _, ready := range []time.Duration{5 * time.Second, 7 * time.Second} {
		f := Fault{Span: Span{0, ready}, What: "kill", Restart: Span{2 * time.Second, ready}}
		m.AddFaults(&FaultLog{Scheduled: scheduled, Made: []MadeFault{{scheduled[0], start.Add(2 * time.Second), f}}})
	}
	struck := story(1)
	for second, missed := range map[int]int{4: 40, 6: 21, 7: 19, 14: 1} { // beside 20 answered in each second
		for range missed {
			struck.Add(miss(Lookup, second, "overloaded", ""))
		}
	}
	got := merged(t, &m, story(0).Report(), struck.Report())
	if len(got.Faults) != 1 || got.Faults[0].WarmUp.String() != (&WarmUp{5, new(3.0), new(11.0)}).String() {
		t.Errorf("report:\n%v", got)
	}
}
