package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// moveBehind moves every label while a server is frozen and cut off. It thaws with neither clock knowing.
func moveBehind(t *testing.T, name string) (*cluster, []string) {
	return moveBehindAfter(t, name, nil)
}

// moveBehindAfter freezes the server just as a fault ends, if there is one.
func moveBehindAfter(t *testing.T, name string, fault func(*cluster)) (*cluster, []string) {
	c := start(t, 5, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
	labels := c.accounts(8)
	c.changeOld(func(l *layout.Log) { l.IdleLease = 30 * time.Second })
	c.Sleep(5 * time.Second)
	if fault != nil {
		fault(c)
	}
	m, began := c.Machine(name), c.Elapsed()
	c.Net.Isolate(m)
	thaw := m.Freeze()
	if fault != nil {
		c.Sleep(10 * time.Second) // for an election
	}
	c.must(c.operator.Start(ctx, "old", move.Pace{}))
	c.eventually(2*time.Minute, "all have moved", func() bool { return c.progress().Done })
	m.Skew = began - c.Elapsed()
	thaw()
	return c, labels
}

func TestAPhonesClockEndsTheLeaseOfAServerWhoseClocksStoodStill(t *testing.T) {
	for _, name := range []string{"old-c-1", "old-lookup-1"} {
		t.Run(name, func(t *testing.T) {
			c, labels := moveBehind(t, name)
			if a, err := c.newPhone(name).Lookup(ctx, []byte(labels[0])); err == nil {
				t.Errorf("a lookup was answered by log %d", a.Log.Index)
			}
			c, labels = moveBehind(t, name)
			results, _ := c.newPhone(name).Sync(ctx, [][]byte{[]byte(labels[1]), []byte(labels[2])})
			for _, r := range results {
				if r.Err == nil {
					t.Errorf("a batch was answered by log %d", r.Log.Index)
				}
			}
		})
	}
}

// askWithNoTime is a lookup by a client of 0.4.0.
func (c *cluster) askWithNoTime(server, label string) {
	request := &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label)}.Encode()}
	if reply, err := c.RoundTrip(ctx, server, request); err == nil {
		if value, _ := chain.ParseValue(c.config("old").UnverifiedValue(reply.Body)); value.Kind != chain.KindTombstone {
			c.t.Error("it gave a moved label's old value")
		}
	}
}

func TestALaterFenceEndsALeaseThatTheClocksStillAllow(t *testing.T) {
	c, labels := moveBehind(t, "old-c-1")
	c.Net.Heal()
	c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Pull.Name || m.To.Name != "old-c-1" }
	c.Sleep(7 * time.Second)
	c.askWithNoTime("old-c-1", labels[0])
}

func TestAServerWhoseClocksStoodStillGivesAnOldClientNoMovedValue(t *testing.T) {
	knownbug.Expect(t, "a moved label's old value")
	c, labels := moveBehind(t, "old-c-1")
	c.askWithNoTime("old-c-1", labels[0])
}

func TestAFastPhoneKeepsTheLeaseWhileTheLogHasNoLeader(t *testing.T) {
	knownbug.Expect(t, "old-a-1 answers")
	c := start(t, 1, shape{logs: 1, sequencers: 3, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
	label := c.accounts(1)[0]
	c.changeOld(func(l *layout.Log) { l.IdleLease = time.Minute })
	c.Sleep(5 * time.Second)
	for _, m := range c.machines(c.Layout.Log("old").Sequencers) {
		m.Kill()
	}
	for _, server := range []string{"old-a-1", "old-lookup-1"} {
		request := &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label)}.Encode(), Nonce: api.TimeNonce(c.Now().Add(time.Hour))}
		c.eventually(3*time.Second, server+" answers", func() bool { _, err := c.RoundTrip(ctx, server, request); return err == nil })
	}
}

func TestAServerThatWasFrozenWhileTheLogHadNoLeaderHeedsThePhonesClock(t *testing.T) {
	for _, name := range []string{"old-c-1", "old-lookup-1"} {
		t.Run(name, func(t *testing.T) {
			c, labels := moveBehindAfter(t, name, func(c *cluster) {
				for _, m := range c.machines(c.Layout.Log("old").Sequencers) {
					c.Net.Isolate(m)
				}
				c.Sleep(10 * time.Second)
				c.Net.Heal()
			})
			if a, err := c.newPhone(name).Lookup(ctx, []byte(labels[0])); err == nil {
				t.Errorf("a lookup was answered by log %d", a.Log.Index)
			}
		})
	}
}
