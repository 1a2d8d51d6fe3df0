package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// The replica that is left must fetch the dead one's paths from abroad.
func TestADistantLookupCellRefusesNoLookupWhileOneReplicaIsDead(t *testing.T) {
	const symptom, lookups = "were refused with one replica dead", 400
	c := start(t, 1, shape{logs: 1, sequencers: 1, cells: []int{1}, lookupCells: []int{2}, bits: 2})
	c.accounts(8)
	replicas := c.Layout.Log("old").LookupCells()[0].Replicas
	c.Net.Delay = func(m sim.Message) time.Duration {
		if m.From.Role != layout.Operator && m.To.Role != layout.Operator && c.inLookupCell(m.From) != c.inLookupCell(m.To) {
			return 165 * time.Millisecond
		}
		return 0
	}
	refusals := func(prefix string) (refused int) {
		c.Sleep(10 * time.Second)
		ended := 0
		for i := range lookups {
			c.Operator.Host.Go(func() {
				question := &protocol.Question{Request: plainSearch(fmt.Sprint(prefix, i))}
				if _, err := protocol.Ask.Call(ctx, c.Operator.Net, replicas[0].Name, question, 10*time.Second); err != nil && !api.Is(err, api.NotFound) {
					refused++
				}
				ended++
			})
			c.Sleep(c.Between(0, 100*time.Millisecond))
		}
		c.eventually(time.Minute, "the lookups end", func() bool { return ended == lookups })
		return refused
	}
	if refused := refusals("before-"); refused > 0 {
		t.Fatalf("%d lookups failed with no fault", refused)
	}
	c.Machine(replicas[1].Name).Kill()
	if refused := refusals("after-"); refused > 0 {
		t.Errorf("%d of %d %s", refused, lookups, symptom)
	}
}
