package simtest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// widenDuringARepair empties cell b's replica, and then gives cell a a third. The copies that the repairing replica and the
// slow ones ask for do not arrive until the test clears Net.Intercept, as those of large partitions take minutes.
// Every partition stays whole on a running replica of cell a and of cell c.
func widenDuringARepair(t *testing.T, slow ...string) (c *cluster, labels []string) {
	c = start(t, 1, shape{logs: 1, sequencers: 1, cells: []int{2, 1, 1}, bits: 3})
	labels = c.accounts(20)
	c.Sleep(4 * time.Minute) // so that no journal reaches back to the first epoch, and partitions must be copied
	repairing := c.Machine("old-b-1")
	c.Net.Intercept = func(m sim.Message) bool {
		return !strings.HasPrefix(m.Method, "clone-") || m.Answer || m.From != repairing && !slices.Contains(slow, m.From.Name)
	}
	repairing.Kill()
	repairing.Disk.Wipe()
	repairing.Restart()
	c.must(second(c.save(c.newPhone("old-c-1"), "during the repair")))
	c.cutAs(1, 2, 3)
	c.Sleep(20 * time.Second)
	for _, name := range append(slow, repairing.Name) {
		if status(c, protocol.ReplicaStatus, name).Voting {
			t.Fatalf("%s has needed no copy", name)
		}
	}
	return c, labels
}

func TestUpdatesGoOnWhenACellIsWidenedDuringAnothersRepair(t *testing.T) {
	c, _ := widenDuringARepair(t, "old-a-2", "old-a-3")
	if _, err := c.save(c.newPhone("old-c-1"), "during both"); err != nil {
		t.Errorf("no update is saved, although two cells of three have every partition: %v", err)
	}
	log := c.Layout.Log("old")
	if outage, _ := c.operator.Judge(ctx, log, c.operator.Survey(ctx, log), 5*time.Second); outage != "" {
		t.Errorf("an outage is given: %s", outage)
	}
	c.Net.Intercept = nil
	c.awaitResharded()
	c.finish()
}

// alsoLose adds to the messages that are lost.
func (c *cluster) alsoLose(lost func(sim.Message) bool) {
	passes := c.Net.Intercept
	c.Net.Intercept = func(m sim.Message) bool { return !lost(m) && (passes == nil || passes(m)) }
}

// stopLending has the old holders behave as those of release 0.6.0 do, so that the cell has no vote on a moving partition.
func (c *cluster) stopLending() {
	c.alsoLose(func(m sim.Message) bool { return m.Method == protocol.BorrowStates.Name })
	c.Sleep(5 * time.Second)
}

func TestAWideningThatStopsUpdatesIsReportedAndEndsByItself(t *testing.T) {
	for slow, want := range map[string]string{
		"old-a-3": "too few of its voting cells are ready",
		"old-a-2": "old-a-2 has no vote on the partitions that it is gaining",
	} {
		t.Run(slow+" is slow", func(t *testing.T) {
			c, labels := widenDuringARepair(t, slow)
			c.stopLending()
			log := c.Layout.Log("old")
			if outage, _ := c.operator.Judge(ctx, log, c.operator.Survey(ctx, log), 5*time.Second); !strings.Contains(outage, want) {
				t.Errorf("the outage is given as %q", outage)
			}
			for _, label := range labels {
				c.must(second(c.lookUp(c.newPhone(), label)))
			}
			c.Net.Intercept = nil
			c.awaitResharded()
			c.must(second(c.save(c.newPhone(), "afterwards")))
			c.finish()
		})
	}
}

func TestTakingAWideningBackLetsUpdatesGoOnWithNoCopy(t *testing.T) {
	c, _ := widenDuringARepair(t, "old-a-2", "old-a-3")
	c.stopLending()
	c.decommission("old-a-3")
	c.cutAs(1, 2)
	c.eventually(time.Minute, "a write is saved", func() bool { return second(c.save(c.newPhone("old-c-1"), "afterwards")) == nil })
}
