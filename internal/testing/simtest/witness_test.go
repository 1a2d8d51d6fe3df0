package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestAWitnessThatWasDownAtTheBackupClearsNothing(t *testing.T) {
	c := start(t, 1, witnessed)
	c.unattended = true
	label, log := c.accounts(3)[0], c.Layout.Log("old")
	c.Sleep(2 * time.Second)
	c.Machine("old-witness-1").Kill()
	c.Sleep(3 * time.Second)
	restore := backUp(c.machines(slices.Concat(log.Sequencers, log.Replicas())))
	c.saveAndWait(label, 2*time.Second)
	restore()
	c.reviveAll()
	if c.expectStandstill(label); !c.logState("old").Unwitnessed {
		t.Errorf("the leader is waiting: %s", c.logState("old").Waiting)
	}
}

func TestAPowerCutNeedsNobodyHoweverFastHeadsCome(t *testing.T) {
	for name, hurry := range map[string]func(*cluster){
		"a short period": func(c *cluster) { c.changeOld(func(l *layout.Log) { l.Period = 20 * time.Millisecond }) },
		"padding": func(c *cluster) {
			_, err := protocol.Sweep.Call(ctx, c.Operator.Net, c.leader("old").Name, &protocol.Swept{PadTo: 1000}, time.Second)
			c.must(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, witnessed)
			c.unattended = true
			c.accounts(3)
			hurry(c)
			c.Sleep(2 * time.Second)
			c.Machine("old-witness-1").PowerCut()
			c.Sleep(500 * time.Millisecond)
			c.coldStart("old")
			c.awaitServing()
		})
	}
}

func TestAWitnessKeepsUpBesideADarkCell(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, witnesses: 1, cells: []int{8, 8, 8}, bits: 3})
	for _, m := range c.machines(c.Layout.Log("old").Cells[1].Replicas) {
		m.PowerCut()
	}
	for range 100 {
		c.Sleep(300 * time.Millisecond)
		if seen := status(c, protocol.WitnessStatus, "old-witness-1").Head.Size; seen+1 < c.oracle.last["old"] {
			t.Fatalf("the witness is at %d, and the log at %d", seen, c.oracle.last["old"])
		}
	}
}
