package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
)

func TestAPauseAndAChangeOfRateAtOneMomentBothHold(t *testing.T) {
	c := start(t, 1, usual)
	c.accounts(10)
	c.must(c.operator.Start(ctx, "old", operator.Pace{Percent: 1}))
	for try := range uint64(60) {
		c.must(host.Each(c.Operator.Host, 2, 2, func(i int) error {
			if i == 0 {
				return c.operator.Start(ctx, "old", operator.Pace{Rate: 1 + try})
			}
			c.Sleep(time.Duration(try) * 200 * time.Microsecond)
			return c.operator.Pause(ctx, "old")
		}))
		if p := c.progress(); !p.Paused || p.Limit != 1+try {
			t.Fatalf("try %d left %+v", try, p)
		}
		c.must(c.operator.Resume(ctx, "old"))
	}
}

func TestAMoveCanBeSlowedWhileTheNewLogIsDown(t *testing.T) {
	c := start(t, 2, usual)
	c.must(c.operator.Start(ctx, "old", operator.Pace{Percent: 50}))
	for _, m := range c.nodesOf("new") {
		m.Kill()
	}
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 7, Percent: 40}))
	if err := c.operator.Start(ctx, "old", operator.Pace{Percent: 60}); err == nil || c.progress().Limit != 7 || c.progress().Until > 40 {
		t.Errorf("widening the move gave %v, and left %+v", err, c.progress())
	}
}

func TestReseedingEndsNoPause(t *testing.T) {
	c := start(t, 3, usual)
	c.accounts(100)
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 3}))
	c.eventually(time.Minute, "some have moved", func() bool { return c.progress().Moved > 0 })
	c.must(c.operator.Pause(ctx, "old"))
	c.eventually(time.Minute, "the move rests", func() bool { return c.progress().Resting })
	before := c.progress()
	c.loseSequencers("old")
	c.reseedAll("old")
	if c.Sleep(time.Minute); !c.progress().Paused || c.progress().Moved != before.Moved {
		t.Errorf("the move went from %+v to %+v", before, c.progress())
	}
}
