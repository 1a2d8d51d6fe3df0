package simtest

import (
	"testing"
	"time"
)

// Each voting cell lacks a replica, so the follower takes its feed from several cells when it is given more partitions.
func TestAFollowerIsReshardedWhileEachCellLacksAReplica(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, followers: 1, cells: []int{6, 6, 6}, bits: 3})
	c.accounts(20)
	for _, name := range []string{"old-a-1", "old-b-2", "old-c-3"} {
		c.Machine(name).Kill()
	}
	c.Sleep(10 * time.Second)
	c.decommission("old-d-2")
	c.cutCellAs(3, []int{1})
	c.Sleep(10 * time.Second)
	for _, m := range c.machines(c.Layout.Log("old").Replicas()) {
		c.revive(m)
	}
	c.awaitResharded()
}
