package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func (c *cluster) setClosure(closure protocol.Closure, witnesses ...*sim.Machine) {
	for _, m := range witnesses {
		c.must(second(protocol.SetClosure.Call(ctx, c.Operator.Net, m.Name, &closure, time.Second)))
	}
}

// A phone that has not heard the notice would otherwise be given values that the next log has since replaced.
func TestAClosedLogThatStillRunsGrantsNoLease(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 3)
	c.setClosure(protocol.Closed, witnesses[:2]...)
	c.expectNoHead("a recovery has closed the log")
	c.expectStandstill(label)

	// Neither the witnesses' silence nor a change of leader opens it.
	c.Net.Isolate(witnesses[0])
	c.Net.Isolate(witnesses[1])
	c.leader("old").Kill()
	c.expectStandstill(label)

	c.Net.Heal()
	c.setClosure(protocol.Open, witnesses[0]) // the other misses the cancellation
	c.saveAndWait(label, 0)
}

func TestAClosedLogOfAnEarlierReleaseStopsSigning(t *testing.T) {
	c := startUnreserved(t)
	label, witness := c.accounts(3)[0], c.Machine("old-witness-1")
	c.setClosure(protocol.Closed, witness)
	c.expectNoHead("a recovery has closed the log")
	c.expectStandstill(label)
	c.setClosure(protocol.Open, witness)
	c.saveAndWait(label, 0)
}
