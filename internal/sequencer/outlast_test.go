package sequencer

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestAHorizonIsOutlastedOnlyAfterAWholeLeaseAndItsDrift(t *testing.T) {
	const lease = 64 * time.Second
	var h leaseTerm[epoch.Rank]
	h.note(100, func() time.Duration { return time.Second })
	h.note(100, func() time.Duration { return 5 * time.Second })
	h.note(200, func() time.Duration { return 10 * time.Second })
	for _, c := range []struct {
		at   time.Duration
		want epoch.Rank
	}{{66*time.Second - 1, 0}, {66 * time.Second, 100}, {75*time.Second - 1, 100}, {75 * time.Second, 200}} {
		if got := h.outlasted(c.at, lease); got != c.want {
			t.Errorf("at %v, rank %d is outlasted, and not %d", c.at, got, c.want)
		}
	}
}

func TestOneSequencersUptimeOutlastsNoLease(t *testing.T) {
	c := clearing{outlasted: map[string]epoch.Rank{"fast": 900}}
	if got := c.outlastedByMost(3); got != 0 {
		t.Errorf("one of three outlasted rank %d", got)
	}
	c.outlasted["sound"], c.outlasted["restarted"] = 100, 0
	if three, five := c.outlastedByMost(3), c.outlastedByMost(5); three != 100 || five != 0 {
		t.Errorf("three sequencers outlasted rank %d, and five %d", three, five)
	}
}

func TestARankIsClearedOnlyByEveryLeaseholder(t *testing.T) {
	g := &state.Clearing{Leaseholders: []state.Leaseholder{{Name: "a"}, {Name: "b"}}, Voters: protocol.VoterSet{Serial: 7}, Horizon: 300, Cleared: 100}
	var c clearing
	c.begin(0)
	for _, step := range []struct {
		heard   protocol.Leaseholder
		cleared epoch.Rank
		missing int
	}{
		{protocol.Leaseholder{Name: "a", Horizon: 900, Voters: 7}, 100, 1},
		{protocol.Leaseholder{Name: "stranger", Horizon: 300, Voters: 7}, 100, 1},
		{protocol.Leaseholder{Name: "b", Horizon: 200, Voters: 6}, 100, 1},
		{protocol.Leaseholder{Name: "b", Horizon: 200, Voters: 7}, 200, 0},
		{protocol.Leaseholder{Name: "b"}, 200, 0}, // it has restarted
		{protocol.Leaseholder{Name: "b", Horizon: 900, Voters: 7}, 300, 0},
	} {
		c.hear([]protocol.Leaseholder{step.heard})
		if cleared, missing := c.count(g); cleared != step.cleared || len(missing) != step.missing {
			t.Errorf("after %+v, rank %d is cleared and %v are missing", step.heard, cleared, missing)
		}
	}
}
