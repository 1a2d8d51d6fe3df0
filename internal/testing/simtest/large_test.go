package simtest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// watchFreezing follows a move to its end. It returns the longest time for which a rank was frozen.
func (c *cluster) watchFreezing() (longest time.Duration) {
	var most uint64
	type step struct {
		at     time.Duration
		fenced epoch.Rank
	}
	var steps []step
	began := c.Elapsed()
	c.eventually(5*time.Minute, "all have moved", func() bool {
		marks, p := status(c, protocol.ReplicaStatus, "old-a-1").Marks, c.progress()
		steps = append(steps, step{c.Elapsed(), marks.Fenced})
		for len(steps) > 1 && steps[0].fenced <= marks.Swept {
			steps = steps[1:]
		}
		longest, most = max(longest, c.Elapsed()-steps[0].at), max(most, p.Frozen)
		return p.Done
	})
	c.t.Logf("the move took %v; up to %d labels were frozen, for up to %v", c.Elapsed()-began, most, longest)
	return longest
}

// importValues makes some accounts whose values have one size.
func (c *cluster) importValues(n, size int) {
	var items []protocol.Item
	for i := range n {
		items = append(items, protocol.Item{Label: fmt.Append(nil, "large-", i), Value: make([]byte, size)})
		if len(items)*size >= 1<<20 || i == n-1 {
			c.must(second(c.operator.Import(ctx, items)))
			items = nil
		}
	}
}

// loseLargePackets drops the messages that some test selects, unless they fit one Ethernet packet.
func (c *cluster) loseLargePackets(of func(sim.Message) bool) {
	c.Net.Intercept = func(m sim.Message) bool { return len(m.Body) < 1400 || !of(m) }
}

func TestAMoverThatLosesLargePacketsIsSoonSetAside(t *testing.T) {
	for name, lost := range map[string]func(sim.Message) bool{
		"to the new log":   func(m sim.Message) bool { return m.From.Name == "old-mover-2" && m.To.Log == "new" },
		"from the old log": func(m sim.Message) bool { return m.To.Name == "old-mover-2" && m.From.Log == "old" },
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, shape{logs: 2, sequencers: 1, movers: 2, cells: []int{1, 1, 1}, bits: 2})
			c.importValues(150, 2000)
			c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 3}))
			c.eventually(time.Minute, "some have moved", func() bool { return c.progress().Moved > 10 })
			c.loseLargePackets(lost)
			if longest := c.watchFreezing(); longest > 12*time.Second {
				t.Errorf("labels were frozen for %v", longest)
			}
		})
	}
}

func TestTheLastMoverHoldsTheFenceWhileItLosesLargePacketsAndSaysSo(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 1, movers: 1, cells: []int{1}})
	c.importValues(20, 2000)
	c.loseLargePackets(func(m sim.Message) bool { return m.From.Role == layout.Mover })
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	if c.Sleep(20 * time.Second); c.progress().Fenced > 0 {
		t.Errorf("labels are frozen that nobody can move: %+v", c.progress())
	}
	if trouble := status(c, protocol.SequencerStatus, "old-seq-1").MoversTrouble; !strings.Contains(trouble, "old-mover-1") || !strings.Contains(trouble, "MTU") {
		t.Errorf("the leader says %q", trouble)
	}
	c.Net.Intercept = nil
	c.watchFreezing()
}

func TestFewLargeValuesAreFrozenAtOnce(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 1, movers: 1, cells: []int{1}, bits: 4})
	c.importValues(1200, 64<<10)
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	if longest := c.watchFreezing(); longest > 7*time.Second {
		t.Errorf("labels were frozen for %v, which is far more than five seconds' work", longest)
	}
}
