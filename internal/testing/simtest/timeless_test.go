package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// These are about what it may cost a client of 0.4.0 that its lookups have no time.

func startWithLongLeases(t *testing.T, s shape) (*cluster, []string) {
	c := start(t, 1, s)
	labels := c.accounts(8)
	c.changeOld(func(l *layout.Log) { l.IdleLease = 2 * time.Minute })
	c.Sleep(5 * time.Second)
	return c, labels
}

// expectAnswers sends a server each label's lookup with no time, a little apart.
func (c *cluster) expectAnswers(server string, labels []string, within time.Duration) {
	c.must(host.Each(c.Operator.Host, len(labels), len(labels), func(i int) error {
		c.Sleep(time.Duration(i) * 30 * time.Millisecond)
		began := c.Elapsed()
		_, err := c.RoundTrip(ctx, server, &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(labels[i])}.Encode()})
		if took := c.Elapsed() - began; took > within {
			c.fail("%s took %v", server, took)
		}
		return err
	}))
}

func TestADistantServerMakesAnOldClientWaitForOneRoundTrip(t *testing.T) {
	const trip = 400 * time.Millisecond
	c, labels := startWithLongLeases(t, shape{logs: 1, sequencers: 1, lookups: 1, cells: []int{1}})
	c.changeOld(func(l *layout.Log) { l.Cells = append(l.Cells, cutCell(l, "b", "a", 1)) })
	c.awaitServing()
	c.Net.MinDelay, c.Net.MaxDelay = trip/2, trip/2
	c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.ReplicaStatus.Name } // as before a first handshake
	c.Sleep(25 * time.Second)                                                                     // for a renewal
	for _, server := range []string{"old-lookup-1", "old-b-1"} {
		c.expectAnswers(server, labels, 2*trip+30*time.Millisecond) // the phone is as far away
	}
}

func TestAHolderDoesNotAskAgainForALookupThatWasSeconded(t *testing.T) {
	c, labels := startWithLongLeases(t, shape{logs: 1, sequencers: 1, cells: []int{2}, bits: 2})
	passed := 0
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Ask.Name && m.From.Name == "old-a-1" && !m.Answer {
			passed++
		}
		if m.Method == protocol.Lease.Name && m.From.Name == "old-a-2" {
			t.Error("the holder asked the leader")
		}
		return true
	}
	c.expectAnswers("old-a-1", labels, 100*time.Millisecond)
	if c.sync(c.phoneWithClock(noTime, "old-a-1"), labels); passed < 2 {
		t.Errorf("%d requests were passed on", passed)
	}
}

func TestAnOldClientIsAnsweredBelowADarkFollower(t *testing.T) {
	c, labels := startWithLongLeases(t, shape{logs: 1, sequencers: 1, cells: []int{1, 1, 1}, bits: 2})
	c.changeOld(func(l *layout.Log) {
		l.Cells = append(l.Cells, cutCell(l, "d", "a", 1), cutCell(l, "e", "d", 1))
	})
	c.awaitServing()
	c.Machine("old-d-1").Pause()
	c.expectAnswers("old-e-1", labels, 200*time.Millisecond)
}

func TestAServerThatRefusesOldClientsIsNotReady(t *testing.T) {
	c, labels := startWithLongLeases(t, shape{logs: 1, sequencers: 3, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
	c.Net.Isolate(c.Machine("old-lookup-1"))
	began := c.Elapsed()
	_, err := c.RoundTrip(ctx, "old-lookup-1", &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(labels[0])}.Encode()})
	if took := c.Elapsed() - began; err == nil || took > 1100*time.Millisecond || c.ready["old-lookup-1"]() {
		t.Errorf("after %v it gave %v, and its readiness is %v", took, err, c.ready["old-lookup-1"]())
	}
	c.must(second(c.lookUp(c.newPhone("old-lookup-1"), labels[0])))
	c.Sleep(3 * time.Second) // until its calls for that lookup have all failed
	c.Net.Heal()
	c.eventually(2*time.Second, "it is ready again", c.ready["old-lookup-1"])
}

// Labels at the fence have no lease, so they need the leader or the next log, whatever the phone sends.
func TestWithNoLeaderInAMoveAnOldClientIsRefusedOnlyWhatANewOneIs(t *testing.T) {
	if refused := refusalsWithNoLeader(t, "old", "new"); refused == 0 || refused > 100 {
		t.Errorf("%d of 300 lookups were refused", refused)
	}
}

func TestWithNoLeaderLabelsAtTheFenceAreAnsweredUntilTheyAreCopied(t *testing.T) {
	if refused := refusalsWithNoLeader(t, "old"); refused > 0 {
		t.Errorf("%d of 300 lookups were refused", refused)
	}
}

// refusalsWithNoLeader looks 100 labels up three times in a move, with some logs' sequencers gone.
func refusalsWithNoLeader(t *testing.T, logs ...string) (refusals int) {
	c := start(t, 1, withLookups)
	labels := c.accounts(100)
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 4}))
	c.eventually(time.Minute, "a fifth has moved", func() bool { return c.progress().Moved >= 20 })
	// A label whose tombstone is still on its way to the server has been copied, and is rightly refused.
	c.eventually(time.Second, "the lookup server has those tombstones", func() bool {
		return status(c, protocol.ReplicaStatus, "old-lookup-1").Head.Size == c.oracle.last["old"]
	})
	for _, log := range logs {
		for _, m := range c.machines(c.Layout.Log(log).Sequencers) {
			m.Kill()
		}
	}
	for range 3 {
		c.must(host.Each(c.Operator.Host, len(labels), len(labels), func(i int) error {
			var errs [2]error
			nonces := []string{"", api.TimeNonce(c.Now())}
			_ = host.Each(c.Operator.Host, 2, 2, func(j int) error { // errs has the results
				search := kt.SearchRequest{Label: []byte(labels[i])}.Encode()
				_, errs[j] = c.RoundTrip(ctx, "old-lookup-1", &api.Request{Op: api.OpSearch, Body: search, Nonce: nonces[j]})
				return nil
			})
			if errs[0] != nil {
				refusals++
			}
			if errs[1] == nil {
				return errs[0]
			}
			return nil
		}))
	}
	return refusals
}
