package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
)

// The simulated phones wait far longer for an imported label, since a fault may delay it.
func TestWithNoFaultAnImportShowsWithinTwoPeriods(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := sim.New(t, seed)
			s := drawShape(w)
			s.lookups = int(seed % 4)
			c := newCluster(t, w, s)
			c.awaitServing()
			labels := c.accounts(8)
			c.Sleep(2 * c.Layout.Log("old").Period)
			for _, label := range labels {
				c.Operator.Host.Go(func() {
					if answer, err := c.newPhone().Lookup(ctx, []byte(label)); err != nil || !answer.Found {
						c.fail("the first lookup of %s gives %+v, %v", label, answer, err)
					}
					labels = labels[1:]
				})
			}
			c.eventually(time.Minute, "the lookups end", func() bool { return len(labels) == 0 })
		})
	}
}
