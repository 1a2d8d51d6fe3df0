package simtest

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

// TestChangingShareSeeds reshards the lookup servers and a cell throughout a move, while the feed is late and servers stall or restart.
// From the instant that a voter shows a label's tombstone, each server is asked for it by itself, so that most must borrow its record.
func TestChangingShareSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runChangingShareSeed(t, seed) })
	}
}

func runChangingShareSeed(t *testing.T, seed uint64) {
	c := start(t, seed, shape{logs: 2, sequencers: 1, movers: 1, lookups: 4, cells: []int{2, 1, 1}, bits: 3})
	labels, load := c.accounts(60), &crowd{cluster: c}
	loans, tombstones := 0, 0
	c.Net.Delay = func(m sim.Message) time.Duration {
		switch {
		case m.Method == protocol.Pull.Name && m.Answer && m.To.Role == layout.Lookup:
			return c.Between(0, 400*time.Millisecond)
		case m.Method == paged.BorrowCall.Name && m.Answer && m.Refusal == nil:
			loans++
		}
		return 0
	}
	load.stall("old-lookup-1")
	load.every(15*time.Second, c.Machine("old-lookup-2").Restart)
	for _, label := range labels {
		left := time.Duration(0)
		load.every(100*time.Millisecond, func() {
			if left == 0 {
				if shown, err := c.showsTombstone("old-b-1", label); err != nil || !shown {
					return
				}
				left = c.Elapsed()
			}
			if c.Elapsed() > left+2*time.Second {
				return
			}
			log := c.Layout.Log("old")
			for _, server := range layout.Names(slices.Concat(log.Lookups, log.Cells[0].Replicas)) {
				c.Operator.Host.Go(func() {
					if shown, err := c.showsTombstone(server, label); shown {
						tombstones++
					} else if err == nil {
						c.fail("P3: %s answered for %s with no tombstone, %v after a voter showed it", server, label, c.Elapsed()-left)
					}
				})
			}
		})
	}
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 1}))
	for began := c.Elapsed(); c.Elapsed() < began+time.Minute; c.awaitResharded() {
		c.reshardSomehow()
	}
	c.eventually(3*time.Minute, "all have moved", func() bool { return c.progress().Done })
	if load.stop(); loans == 0 || tombstones < len(labels) {
		t.Errorf("%d loans and %d tombstones show nothing", loans, tombstones)
	}
	c.finish()
}

// showsTombstone has a server answer a lookup by itself.
func (c *cluster) showsTombstone(server, label string) (bool, error) {
	question := &protocol.Question{Request: plainSearch(label), Here: true}
	question.Request.Nonce = api.TimeNonce(c.Now())
	answer, err := protocol.Ask.Call(ctx, c.Operator.Net, server, question, 3*time.Second)
	successor := c.Layout.Log("new").ID()
	return err == nil && bytes.Contains(answer.Body, append([]byte{byte(chain.KindTombstone)}, successor[:]...)), err
}
