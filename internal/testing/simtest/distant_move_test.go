package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/serve/lease"
)

// Near the fence a lookup needs the leader's word, which takes two round trips, and may then wait for a head.
func TestADistantRegionMissesNoLookupInAMove(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := startFarApart(t, seed)
			labels := c.accounts(24)
			if seed%4 < 2 {
				c.home = "outpost"
			}
			for c.home == c.regionOf(c.leader("old")) {
				c.home = pick(c, c.Layout.Regions())
			}
			phones := []*client.Client{c.newPhoneOn(c), c.newPhoneOn(c.startEdge())}
			c.Sleep(3 * time.Second)
			c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 2}))
			load, asked, late := &crowd{cluster: c}, 0, 0
			for i := range 6 {
				load.every(100*time.Millisecond, func() {
					began := c.Elapsed()
					if _, err := c.lookUp(phones[i%2].Clone(), pick(c, labels)); err != nil {
						c.fail("phone %d in %s missed a lookup: %v", i%2, c.home, err)
					}
					if asked++; c.Elapsed()-began >= lease.AskLimit {
						late++
					}
				})
			}
			c.eventually(3*time.Minute, "the move ends", func() bool { return c.progress().Done })
			if load.stop(); late > asked/10 {
				t.Errorf("%d of %d lookups in %s left no time for the phone's own link", late, asked, c.home)
			}
		})
	}
}
