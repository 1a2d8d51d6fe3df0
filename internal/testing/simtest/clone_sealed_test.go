package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
)

func TestASealedLogsReplicaStopsOnceItsCloneHasItsAddress(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{1, 1, 1}, bits: 1})
	c.accounts(3)
	c.migrate("old", operator.Pace{})
	original := c.Machine("old-c-1")
	restartAll(c.clone([]*sim.Machine{original}))
	if c.Sleep(time.Minute); original.Up() {
		t.Error("the original still runs")
	}
}

// The original is frozen and cut off while it is replaced, so it confirms no erasure.
func TestASealedLogsReplacedReplicaShowsNoErasedValue(t *testing.T) {
	for _, reachesRunningLog := range []bool{true, false} {
		c, labels := sealedWithSecrets(t, 1, usual, 2)
		original, asker := c.Machine("old-c-1"), []*sim.Machine{c.Machine("operator")}
		c.eventually(time.Minute, "it shows the value", func() bool { return c.showsFirstValue(original.Name, "", labels[0]) })
		c.Net.Isolate(original)
		c.Net.Partition([]*sim.Machine{original}, asker)
		thaw := c.stopClocks(original)
		replacement := original.Clone()
		replacement.Restart()
		c.awaitServing()
		c.mustErase(labels[0])
		c.Net.Heal()
		c.Net.Intercept = func(m sim.Message) bool { return m.Method != "address-holder" } // or the original might exit before it is asked
		if c.Net.Partition([]*sim.Machine{replacement}, asker); !reachesRunningLog {
			c.Net.Partition([]*sim.Machine{original}, c.machines(c.Layout.Log("new").Replicas()))
		}
		if thaw(); c.showsFirstValue(original.Name, "", labels[0]) {
			t.Errorf("it showed the erased value, with the running log in reach: %t", reachesRunningLog)
		}
		if shown := c.showsFirstValue(original.Name, "", labels[1]); shown != reachesRunningLog {
			t.Errorf("it showed the other value: %t, with the running log in reach: %t", shown, reachesRunningLog)
		}
	}
}
