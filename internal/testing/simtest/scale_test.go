package simtest

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

var treeCells = flag.Int("cells", 48, "cells in each log of the tests of a large tree")

// startTree starts logs of one-replica cells: three that vote, and four followers for each cell.
func startTree(t *testing.T, logs int) *cluster {
	c := newCluster(t, sim.New(t, 1), shape{logs: logs, sequencers: 5, movers: 1, cells: []int{1, 1, 1}, bits: 1})
	c.Net.MinDelay, c.Net.MaxDelay = time.Millisecond, 2*time.Millisecond
	for _, log := range c.Layout.Logs {
		for i := 3; i < *treeCells; i++ {
			log.Cells = append(log.Cells, cutCell(log, fmt.Sprint("f", i), log.Cells[(i-3)/4].Name, 1))
		}
		for _, node := range log.Replicas()[3:] {
			c.boot(node)
		}
	}
	c.awaitServing()
	return c
}

// fanIn returns the most nodes that call any one machine while run runs.
func (c *cluster) fanIn(run func()) int {
	callers, intercept := map[*sim.Machine]map[*sim.Machine]bool{}, c.Net.Intercept
	defer func() { c.Net.Intercept = intercept }()
	c.Net.Intercept = func(m sim.Message) bool {
		if callers[m.To] == nil {
			callers[m.To] = map[*sim.Machine]bool{}
		}
		if !m.Answer && m.From.Role != layout.Operator {
			callers[m.To][m.From] = true
		}
		return intercept == nil || intercept(m)
	}
	run()
	return len(slices.MaxFunc(slices.Collect(maps.Values(callers)), func(a, b map[*sim.Machine]bool) int { return len(a) - len(b) }))
}

// oldestHead returns the greatest age that any of the replicas' heads reaches in a while.
func (c *cluster) oldestHead(replicas []*layout.Node, while time.Duration) (oldest time.Duration) {
	end, watching := c.Elapsed()+while, len(replicas)
	for _, node := range replicas {
		c.Operator.Host.Go(func() {
			for ; c.Elapsed() < end; c.Operator.Host.Wait(ctx, nil, 170*time.Millisecond) {
				signed := time.UnixMilli(int64(status(c, protocol.ReplicaStatus, node.Name).Timestamp))
				oldest = max(oldest, c.Now().Sub(signed))
			}
			watching--
		})
	}
	c.eventually(2*while, "the watch ends", func() bool { return watching == 0 })
	return oldest
}

// slowestReadIndex keeps the replicas asking for leases, as lookups near the fence do.
func (c *cluster) slowestReadIndex(replicas []*layout.Node) (slowest time.Duration) {
	asking := 0
	for range 40 {
		for _, node := range replicas {
			asking++
			c.Operator.Host.Go(func() {
				began := c.Elapsed()
				_, err := protocol.Lease.Call(ctx, c.Operator.Net, node.Name, &rpc.None{}, time.Second)
				c.must(err)
				slowest, asking = max(slowest, c.Elapsed()-began), asking-1
			})
		}
		c.Sleep(7 * time.Millisecond)
	}
	c.eventually(time.Minute, "all are answered", func() bool { return asking == 0 })
	return slowest
}

// atMost logs a figure, and fails if it passes its bound.
func atMost[T int | time.Duration](c *cluster, what string, got, bound T) {
	c.t.Helper()
	if c.t.Logf("%s: %v", what, got); got > bound {
		c.fail("%s: %v is over %v", what, got, bound)
	}
}

const mostCallers = 32

func TestNoNodeOfALargeTreeHasManyCallers(t *testing.T) {
	c := startTree(t, 2)
	old := c.Layout.Logs[0].Replicas()
	atMost(c, "the oldest head", c.oldestHead(old, 3*time.Second), 1200*time.Millisecond)
	atMost(c, "the slowest read index", c.slowestReadIndex(old), time.Duration(len(c.Layout.Logs[0].Tiers()))*14*time.Millisecond)
	atMost(c, "callers while phones write", c.fanIn(func() { c.writeAtRandom(2 * len(old)) }), mostCallers)
	atMost(c, "callers with no leader", c.fanIn(func() {
		c.leader("old").Kill()
		c.leader("new").PowerCut()
		c.Sleep(6 * time.Second)
	}), mostCallers)

	var cut, rest []*layout.Node
	for i, node := range old {
		if i%10 == 1 {
			cut = append(cut, node)
		} else {
			rest = append(rest, node)
		}
	}
	atMost(c, "callers with a tenth cut off", c.fanIn(func() {
		for _, m := range c.machines(cut) {
			c.Net.Isolate(m)
		}
		atMost(c, "the oldest head as they go", c.oldestHead(rest, 4*time.Second), 3*time.Second)
		atMost(c, "the oldest head afterwards", c.oldestHead(rest, 8*time.Second), 1200*time.Millisecond)
	}), mostCallers)
	c.declareOff(layout.Names(cut)...)
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
	c.Net.Heal()
	c.finish()
}

// writeAtRandom has as many phones each create a label, at a replica of its own choice.
func (c *cluster) writeAtRandom(phones int) {
	for i := range phones {
		c.Operator.Host.Go(func() {
			_, err := c.save(c.newPhone(), fmt.Sprint("label ", i))
			c.must(err)
			phones--
		})
	}
	c.eventually(time.Minute, "all are saved", func() bool { return phones == 0 })
}

func TestAFollowerOutlivesEveryCellThatItMayFollow(t *testing.T) {
	c := startTree(t, 1)
	log := c.Layout.Logs[0]
	last := log.Cells[len(log.Cells)-1]
	_, upstreams := log.Upstreams(last)
	for _, m := range c.machines(layout.ReplicasOf(upstreams)) {
		m.PowerCut()
	}
	c.Sleep(40 * time.Second)
	atMost(c, "its oldest head", c.oldestHead(last.Replicas, 3*time.Second), 1200*time.Millisecond)
	c.slowestReadIndex(last.Replicas)
}
