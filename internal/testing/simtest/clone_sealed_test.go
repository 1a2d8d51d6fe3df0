package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

func TestASealedLogsReplicaStopsOnceItsCloneHasItsAddress(t *testing.T) {
	knownbug.Expect(t, "the original still runs")
	c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{1, 1, 1}, bits: 1})
	c.accounts(3)
	c.migrate("old", move.Pace{})
	original := c.Machine("old-c-1")
	restartAll(c.clone([]*sim.Machine{original}))
	if c.Sleep(time.Minute); original.Up() {
		t.Error("the original still runs")
	}
}
