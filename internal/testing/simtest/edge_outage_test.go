package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// After an outage a quiet edge takes every server for dead. Monitoring must not spend all its attempts on the one that still is.
func TestMonitoringFindsAServerThatIsBack(t *testing.T) {
	c := start(t, 1, eightLookups)
	label, e, servers := c.accounts(1)[0], c.startEdge(), c.Layout.Logs[0].Lookups
	monitor := func() error {
		body := kt.ContactMonitorRequest{Label: []byte(label)}.Encode()
		return second(e.RoundTrip(ctx, servers[0].URL(), &api.Request{Op: api.OpContactMonitor, Body: body}))
	}
	c.Sleep(2 * time.Second)
	c.must(monitor())
	var asked []string
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method != protocol.Ask.Name || m.To.Role != layout.Lookup {
			return true
		}
		asked = append(asked, m.To.Name)
		return false
	}
	for range servers {
		asked = nil
		if monitor() == nil {
			t.Fatal("monitoring succeeded in the outage")
		}
	}
	c.Net.Intercept = nil
	c.Machine(asked[0]).PowerCut()
	for i := range 3 {
		if err := monitor(); err != nil {
			t.Errorf("request %d after the outage gave %v", i, err)
		}
	}
}
