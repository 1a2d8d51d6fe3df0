package sequencer

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestOnlyAMoverThatKeepsSeeingBothLogsWorkOverridesAnothersHold(t *testing.T) {
	const held = epoch.Rank(1)
	for name, test := range map[string]struct {
		trouble *string // the other mover's
		paused  bool
		want    epoch.Rank
	}{
		"it sees them work":          {trouble: new(""), want: epoch.EndRank},
		"it is of 0.4.0":             {want: held},
		"it has only just woken":     {trouble: new(""), paused: true, want: held},
		"it sees the outage as well": {trouble: new("no leader"), want: held},
	} {
		var h holds
		now := time.Duration(0)
		for ; now < time.Minute; now += time.Second {
			h.set(&protocol.Swept{Partitions: []epoch.Partition{0}, Hold: new(held), Trouble: new("no leader")}, now, time.Second)
			if !test.paused || now < 10*time.Second || now == 59*time.Second {
				h.set(&protocol.Swept{Partitions: []epoch.Partition{1}, Hold: new(epoch.EndRank), Trouble: test.trouble}, now, time.Second)
			}
		}
		if got := h.lowest(now); got != test.want {
			t.Errorf("%s: the fence may reach %d", name, got)
		}
	}
}
