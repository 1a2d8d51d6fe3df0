package store

import (
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/journal"
)

// Every cell scrubs its journal at about the same time, so one long step would hold up the log's heads.
func TestAScrubTakesShortStepsThroughALongJournal(t *testing.T) {
	m, disk := newModel(22, 0).grow(12, 400), sim.NewDisk(1)
	s := open(t, disk, m.config(64<<20))
	must(t, m.feed(s, m.size()))
	var segment string
	files := disk.Snapshot()
	for name := range files {
		if journal.IsSegment(name) && len(files[name]) > 2*checked.ScrubStep {
			segment = name
		}
	}
	if segment == "" {
		t.Fatal("no segment of the journal is long enough for this test")
	}
	longest, total := 0, 0
	must(t, s.scrub(func(bytes int) error {
		longest, total = max(longest, bytes), total+bytes
		return nil
	}))
	if longest > checked.ScrubStep || total < len(files[segment]) {
		t.Errorf("the longest step had %d bytes, and all had %d, beside a segment of %d", longest, total, len(files[segment]))
	}
	stop := errors.New("stop")
	want(t, s.journal.Scrub(func(int) error { return stop }), stop)
	for _, at := range []int{checked.ScrubStep - 1, checked.ScrubStep, len(files[segment]) - 100} {
		disk.FlipBit(segment, 8*at)
		want(t, s.scrub(checked.Unpaced), ErrDamaged)
		disk.FlipBit(segment, 8*at)
	}
}

func TestAScrubSlowsDownWithItsMachine(t *testing.T) {
	for _, c := range []struct{ took, rest time.Duration }{
		{0, time.Second}, {20 * time.Millisecond, time.Second}, {100 * time.Millisecond, 5 * time.Second}, {time.Hour, 8 * time.Second},
	} {
		if rest := restAfter(scrubRate, c.took); rest != c.rest {
			t.Errorf("a second's bytes took %v, and the scrub rests for %v, want %v", c.took, rest, c.rest)
		}
	}
}
