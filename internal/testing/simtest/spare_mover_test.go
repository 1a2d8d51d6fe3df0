package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/operator"
)

// The first and the third of three movers share a lane, since there are two partitions.
func TestAMoveEndsWhicheverOfMoreMoversThanPartitionsIsCutOff(t *testing.T) {
	for cut := 1; cut <= 3; cut++ {
		t.Run(fmt.Sprint(cut), func(t *testing.T) {
			c := start(t, 1, shape{logs: 2, sequencers: 1, movers: 3, cells: []int{1, 1, 1}, bits: 1})
			c.accounts(60)
			c.cutMover(fmt.Sprint("old-mover-", cut))
			c.must(c.operator.Start(ctx, "old", operator.Pace{}))
			c.eventually(40*time.Second, "all have moved", func() bool { return c.progress().Done })
			c.finish()
		})
	}
}
