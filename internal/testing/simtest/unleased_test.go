package simtest

import (
	"slices"
	"testing"
	"time"
)

// The server that is cut off from the sequencers still gets heads from its peers, which pass it the labels that it holds.
func TestABatchGoesRoundAHolderWithNoLease(t *testing.T) {
	for name, of := range map[string]shape{"a replica": usual, "a lookup server": withLookups} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, of)
			log := c.Layout.Log("old")
			var labels [][]byte
			for _, label := range c.accounts(40) {
				labels = append(labels, []byte(label))
			}
			entrances := slices.Clone(log.Entrances())
			c.Sleep(3 * time.Second)
			c.Net.Partition(c.machines(entrances[1:2]), c.machines(log.Sequencers))
			c.Sleep(log.IdleLease + 10*time.Second)
			for _, entrance := range slices.Delete(entrances, 1, 2) {
				for range 10 {
					for _, size := range []int{6, len(labels)} {
						if _, err := c.newPhone(entrance.Name).Sync(ctx, labels[:size]); err != nil {
							t.Fatalf("%d labels through %s: %v", size, entrance.Name, err)
						}
					}
					c.Sleep(time.Second)
				}
			}
		})
	}
}
