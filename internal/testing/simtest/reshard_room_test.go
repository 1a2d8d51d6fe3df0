package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
)

// With a few partitions of large values, one differs from the next by more than the estimate's margin, and is a single shard.
func TestTheLeastRoomThatInitAcceptsIsEnoughForUnevenPartitions(t *testing.T) {
	for _, seed := range []uint64{1, 12, 34} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := start(t, seed, shape{logs: 1, sequencers: 1, cells: []int{2, 1, 1}, bits: epoch.Bits(1 + seed%3)})
			for range 1 + c.Rand.IntN(3) {
				c.importLarge(200 + c.Rand.IntN(1500))
				c.keepWriting(pick(c, []time.Duration{20 * time.Second, 4 * time.Minute}))
			}
			order, replicas := pick(c, [][]int{{2, 3}, {2, 1}, {1}, {2}, {3, 1}}), c.machines(c.Layout.Log("old").Cells[0].Replicas)
			for room := 0; room == 0 || c.roomFor(order...) != nil; {
				room += 16 << 10
				for _, m := range replicas {
					m.Disk.Fill(room)
				}
			}
			for i, m := range replicas {
				if !slices.Contains(order, i+1) {
					c.decommission(m.Name)
				}
			}
			c.cutAs(order...)
			c.awaitResharded()
		})
	}
}
