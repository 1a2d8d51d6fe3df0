package status

import (
	"testing"
	"testing/synctest"
)

func TestOnlyAnOutageThatMayBeAStallIsLookedAtAgain(t *testing.T) {
	report := func(log Log, silent bool) *Report {
		return &Report{Logs: []*Log{&log}, Nodes: []*Node{{silent: silent}}}
	}
	well, stalled := report(Log{}, false), report(Log{Outage: "why"}, true)
	for name, looks := range map[string][]*Report{
		"a silent node that the log can bear": {report(Log{}, true)},
		"nodes that have stopped":             {report(Log{Outage: "why"}, false)},
		"a halt":                              {report(Log{Outage: "why", Halted: "why"}, true)},
		"a stall that passes":                 {stalled, well},
		"a slow witness":                      {report(Log{Outage: "why", Waiting: "why"}, false), well},
		"silence that lasts":                  {stalled, stalled, stalled},
	} {
		synctest.Test(t, func(t *testing.T) {
			taken := 0
			got := Confirm(t.Context(), func() *Report { taken++; return looks[min(taken, len(looks))-1] })
			if taken != len(looks) || got != looks[len(looks)-1] {
				t.Errorf("%s took %d looks", name, taken)
			}
		})
	}
}
