package consensus

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sequencer/wal"
	"keyferry.example/keyferry/internal/sim"
)

// The peers elect a leader between their answers to a survey and the fetch of a log.
func TestARecoveredLogHasNoEntryOfALaterTermThanIsSaved(t *testing.T) {
	g := newGroup(t)
	if !g.Until(5*time.Second, func() bool { return len(g.committed) > 0 }) {
		t.Fatal("nothing was committed")
	}
	emptied := g.Machine("a")
	emptied.Kill()
	emptied.Disk.Wipe()
	g.Sleep(3 * time.Second)
	fetching := false
	g.Net.Intercept = func(m sim.Message) bool {
		g.Net.MinDelay, g.Net.MaxDelay = time.Millisecond, time.Millisecond
		if m.Method == fetch.Name && !m.Answer && !fetching {
			fetching, g.Net.MinDelay, g.Net.MaxDelay = true, 5*time.Second, 5*time.Second
		}
		return m.To != emptied || m.Answer || m.Method == "identify-process" // or Raft's next message would raise the term
	}
	emptied.Restart()
	g.Until(time.Second, func() bool { return fetching })
	before, _ := wal.Read(g.Machine("b").Disk)
	survey.Call(t.Context(), g.Operator.Net, "b", &question{floor: before.Term + termLeap, stamp: g.nodes["c"].roster.Stamp()}, time.Second)
	var got *wal.Contents
	if !g.Until(10*time.Second, func() bool { got, _ = wal.Read(emptied.Disk); return got != nil }) || got.Last().Term <= before.Term {
		t.Fatalf("it did not fetch the later term's entries: %+v", got)
	}
	if got.Term < got.Last().Term {
		t.Errorf("it saved term %d, and an entry of term %d", got.Term, got.Last().Term)
	}
}
