package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/operator"
)

func TestAMoveEndsThoughUsersFillItsSuccessor(t *testing.T) {
	c := start(t, 1, usual)
	c.mostVersions = map[string]uint64{"new": 5} // four partitions take 20 versions
	for _, m := range c.machines(c.Layout.Log("new").Replicas()) {
		m.Restart()
	}
	c.awaitServing()
	c.accounts(10)
	c.must(c.operator.Start(ctx, "old", operator.Pace{Percent: 50}))
	_, err := c.operator.Await(ctx, "old", func(operator.Progress) {})
	c.must(err)
	for i := 0; i < 60 && err == nil; i++ {
		_, err = c.save(c.newPhone(), fmt.Sprint("newcomer-", i))
	}
	if err == nil {
		t.Fatal("the sign-ups did not fill the new log")
	}
	c.must(c.operator.Start(ctx, "old", operator.Pace{Percent: 100}))
	c.Sleep(time.Minute)
	if p, err := c.operator.Progress(ctx, "old"); err != nil || !p.Done {
		t.Errorf("the move never ends: %d of %d labels have moved (%v)", p.Moved, p.Total, err)
	}
	_, err = c.operator.Seal(ctx, "old")
	c.must(err)
}
