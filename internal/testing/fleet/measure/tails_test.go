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
