package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// countDetours counts the calls that lookup servers make for searches.
func (c *cluster) countDetours() *int {
	detours := new(int)
	c.Net.Intercept = func(m sim.Message) bool {
		if !m.Answer && m.From.Role == layout.Lookup && (m.Method == protocol.Ask.Name || m.Method == paged.BorrowCall.Name) {
			*detours++
		}
		return true
	}
	return detours
}

// A seal adds many heads a second, so a healthy server that is a little further away lacks several.
func TestQuickHeadsMakeNoServerLate(t *testing.T) {
	s := eightLookups
	s.window = time.Hour
	c := start(t, 1, s)
	c.Sleep(150 * time.Second) // the seal then pads the log to 256 entries
	labels, e := c.accounts(60), c.startEdge()
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(3*time.Minute, "the move ends", func() bool { return c.progress().Done })
	c.Net.Delay = func(m sim.Message) time.Duration {
		if m.Method == protocol.Pull.Name && m.Answer && m.To.Role == layout.Lookup && m.To.Name > "old-lookup-2" {
			return 100 * time.Millisecond
		}
		return 0
	}
	load, searches, detours := &crowd{cluster: c}, 0, c.countDetours()
	for range 4 {
		load.every(2*time.Millisecond, func() {
			search := plainSearch(pick(c, labels))
			search.Nonce = api.TimeNonce(c.Operator.Host.Now())
			c.must(second(e.RoundTrip(ctx, c.Layout.Logs[0].Lookups[0].URL(), &search)))
			searches++
		})
	}
	c.Sleep(time.Second)
	before := e.seen
	c.migrate("old", operator.Pace{})
	if load.stop(); e.seen < before+50 || *detours > searches/100 {
		t.Errorf("%d searches took %d further calls, while the log went from size %d to %d", searches, *detours, before, e.seen)
	}
}
