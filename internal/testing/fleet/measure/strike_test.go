package measure

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestOnlyAnOverloadDrillReportsItsWorstStrike(t *testing.T) {
	strikes := []Strike{{Recovery: 12.5, Failures: []string{"slow", "died"}}, {Recovery: 3}}
	with, _ := json.Marshal((&Run{Strikes: strikes}).Report())
	without, _ := json.Marshal(new(Run).Report())
	if !strings.Contains(string(with), `"worst_recovery_s":12.5,"bystanders_missed":0,"strikes_failed":1`) || strings.Contains(string(without), "recovery") {
		t.Errorf("with strikes: %s\nwithout: %s", with, without)
	}
}

func TestASurgesViolationsAreTheRunsAndItsMissesAreNot(t *testing.T) {
	r := NewRecorder(Setup{}, 0)
	aside := r.Aside()
	aside.Add(&Sample{Scheduled: r.Start, Ended: r.Start, Missed: "refused"})
	aside.Violate("a wrong answer")
	if report := r.Report(); report.Violations != 1 || report.Missed != 0 || aside.Between(0, 1).Missed != 1 {
		t.Errorf("%d violations and %d misses", report.Violations, report.Missed)
	}
}

func TestVoterReadsAreAllReadsWhereThereIsNoLookupServer(t *testing.T) {
	nodes := map[string]Node{
		"old-a": {Log: "old", Role: "replica", Searches: 1000}, "old-lookup": {Log: "old", Role: "lookup", Searches: 1000, VoterReads: 1},
		"new-a": {Log: "new", Role: "replica", Searches: 20, Questions: 300},
	}
	if got := voterReads(nodes); got != 321 {
		t.Errorf("got %d", got)
	}
}
