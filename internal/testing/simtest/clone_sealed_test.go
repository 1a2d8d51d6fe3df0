package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
)

// A sealed log has no sequencer that could tell the original that it has been replaced, so it runs on and confirms no erasure.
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
