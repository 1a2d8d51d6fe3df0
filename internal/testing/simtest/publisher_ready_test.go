package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
)

func TestAPublisherWhoseFolderLacksTheSuccessorIsNotReady(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 1, movers: 1, cells: []int{1}, bits: 2})
	c.accounts(8)
	outdated, earlier := c.operator, *c.Layout
	earlier.Logs = earlier.Logs[:1]
	outdated.Layout = func() *layout.Cluster { return &earlier }
	expect := func(when string, want bool) {
		t.Helper()
		if lacking, current := newPublisher(outdated).Ready(), newPublisher(c.operator).Ready(); lacking != want || !current {
			t.Errorf("%s, the outdated publisher's readiness is %t, and the other's %t", when, lacking, current)
		}
	}
	expect("before the move", true)
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
	expect("in the move", false)
	c.migrate("old", operator.Pace{})
	expect("after the seal", false)
}
