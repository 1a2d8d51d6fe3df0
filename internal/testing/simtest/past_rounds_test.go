package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
)

// stopClocks freezes a machine, and returns what thaws it with both its clocks where they were.
func (c *cluster) stopClocks(m *sim.Machine) (thaw func()) {
	began, resume := c.Elapsed(), m.Freeze()
	return func() {
		m.Skew += began - c.Elapsed()
		resume()
	}
}

// The operator cannot reach the server, so the erasure goes on without it.
func TestAThawedServerShowsNoErasedValue(t *testing.T) {
	for _, stage := range []string{"running", "sealed", "sealed meanwhile"} {
		for _, server := range []string{"old-c-1", "old-lookup-1"} {
			for _, cutOff := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s, %s, cut off %t", stage, server, cutOff), func(t *testing.T) {
					c := start(t, 1, keyedShape)
					labels, m := c.confide(2), c.Machine(server)
					if stage == "sealed" {
						c.migrate("old", operator.Pace{})
					}
					c.eventually(time.Minute, "it shows the value", func() bool { return c.showsFirstValue(server, "", labels[0]) })
					c.Net.Isolate(m)
					thaw := c.stopClocks(m)
					if stage == "sealed meanwhile" {
						c.declareOff(server)
						c.migrate("old", operator.Pace{})
					}
					c.erase(labels[0])
					if c.Sleep(10 * time.Second); c.showsFirstValue("old-a-1", "", labels[0]) {
						t.Fatal("the value was not erased")
					}
					if !cutOff {
						c.Net.Heal()
					}
					if thaw(); c.showsFirstValue(server, "", labels[0]) {
						t.Error("it showed the erased value")
					}
					c.Net.Heal()
					c.eventually(time.Minute, "it shows the other value", func() bool { return c.showsFirstValue(server, "", labels[1]) })
					c.checkWithheld(labels[0])
				})
			}
		}
	}
}

func TestAThawedServerThatReachesOnlyVotersShowsADroppedKeyNoPastValue(t *testing.T) {
	for _, server := range []string{"old-c-1", "old-lookup-1"} {
		k := startKeyed(t, sim.New(t, 1), keyedShape)
		label := k.confide(1)[0]
		k.Sleep(3 * time.Second)
		thaw := k.stopClocks(k.Machine(server))
		k.eachSequencer((*sim.Machine).Kill)
		k.drop(server)
		k.Sleep(time.Minute)
		if thaw(); k.showsFirstValue(server, "leaked", label) || !k.showsFirstValue(server, "kept", label) {
			t.Errorf("%s did not refuse the dropped key alone", server)
		}
	}
}

func TestRequestsForPastValuesShareTheirRounds(t *testing.T) {
	c, labels := sealedWithSecrets(t, 1, keyedShape, 1)
	const server, phones = "old-lookup-1", 200
	c.eventually(time.Minute, "it shows the value", func() bool { return c.showsFirstValue(server, "", labels[0]) })
	calls := 0
	c.Net.Intercept = func(m sim.Message) bool {
		if m.From.Name == server && m.To.Log == "new" && m.To.Role == layout.Replica && !m.Answer {
			calls++
		}
		return true
	}
	c.must(host.Each(c.Operator.Host, phones, phones, func(i int) error {
		if !c.showsFirstValue(server, "", labels[0]) {
			return fmt.Errorf("request %d was refused", i)
		}
		return nil
	}))
	if calls == 0 || calls > phones/10 {
		t.Errorf("%d requests took %d calls to the running log", phones, calls)
	}
}
