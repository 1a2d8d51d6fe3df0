package simtest

import (
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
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

func TestAClosedLogThatDoesNotYetReserveStopsSigning(t *testing.T) {
	c := startUnreserved(t)
	label, witness := c.accounts(3)[0], c.Machine("old-witness-1")
	c.setClosure(protocol.Closed, witness)
	c.expectNoHead("a recovery has closed the log")
	c.expectStandstill(label)
	c.setClosure(protocol.Open, witness)
	c.saveAndWait(label, 0)
}

// The sequencers hear no incarnation from a replica that has gone back to release 0.5.0, and would refuse its ballots after the step.
func TestAnEarlierLogReservesOnlyWhileEveryVoterShowsItsIncarnation(t *testing.T) {
	c := startUnreserved(t)
	label, replica := c.accounts(3)[0], c.Machine("old-a-1")
	step := func() error {
		return second(protocol.StartReserving.Call(ctx, c.Operator.Net, c.leader("old").Name, &rpc.None{}, 10*time.Second))
	}
	c.Net.Intercept = func(m sim.Message) bool {
		return m.From != replica || m.Method != protocol.Vote.Name && m.Method != "announce-incarnation"
	}
	c.Sleep(time.Second)
	if err := step(); !api.Is(err, api.Unfinished) || !strings.HasSuffix(err.Error(), "start "+replica.Name) {
		t.Errorf("the step gave %v", err)
	}
	c.Net.Intercept = nil
	c.must(step())
	c.saveAndWait(label, 0)
}
