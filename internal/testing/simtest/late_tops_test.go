package simtest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// startWithLateTops starts a log, with or without lookup cells, whose tops follow each head by up to a period and a half.
func startWithLateTops(t *testing.T, seed uint64) (c *cluster, entrances []string) {
	s := shape{logs: 2, sequencers: 3, movers: 1, cells: []int{2, 2, 2}, bits: 2}
	if seed%2 == 0 {
		s.cells, s.lookupCells = []int{1, 1, 1}, []int{2, 2}
	}
	c = newCluster(t, sim.New(t, seed), s)
	c.replicaBudget = 1 << 20
	c.awaitServing()
	c.Net.Delay = func(m sim.Message) (d time.Duration) {
		if strings.HasPrefix(m.Method, "changes") && m.Answer {
			d = c.Between(300*time.Millisecond, 1500*time.Millisecond)
		}
		return d
	}
	return c, layout.Names(c.Layout.Log("old").Entrances())
}

// TestLateTopSeeds asks for each label as soon as any replica knows it to have moved, while answers are at earlier heads.
func TestLateTopSeeds(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		c, entrances := startWithLateTops(t, seed)
		labels, load, asked, earlier := c.accounts(60), &crowd{cluster: c}, map[string]bool{}, 0
		load.every(time.Second/5, func() {
			server := pick(c, entrances)
			held := status(c, protocol.ReplicaStatus, server).Head.Size
			search := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(pick(c, labels))}.Encode(), Nonce: api.TimeNonce(c.Now())}
			if reply, err := c.RoundTrip(ctx, server, &search); err == nil && kt.UnverifiedSize(reply.Body) < held {
				earlier++
			}
		})
		c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 3}))
		for deadline := c.Elapsed() + 2*time.Minute; len(asked) < len(labels); c.Sleep(20 * time.Millisecond) {
			if c.Elapsed() > deadline {
				t.Fatalf("only %d labels have moved", len(asked))
			}
			moved := slices.DeleteFunc(slices.Clone(labels), func(label string) bool { return asked[label] || c.rankOf(label) >= c.fenced() })
			for _, label := range moved {
				if !c.latestIsTombstone(c.holderIn(0, label), label) {
					continue
				}
				asked[label] = true
				for _, server := range entrances {
					c.Operator.Host.Go(func() {
						if c.givesValue(server, label, c.Now()) {
							c.fail("P3: %s gave the old value of a moved label", server)
						}
					})
				}
			}
		}
		c.Sleep(3 * time.Second)
		if load.stop(); earlier == 0 {
			t.Error("no answer was at an earlier head than its server's")
		}
		t.Log(earlier, "answers were at an earlier head")
	})
}

func (c *cluster) fenced() epoch.Rank {
	return status(c, protocol.ReplicaStatus, "old-a-1").Marks.Fenced
}

// latestIsTombstone asks at a replica's latest head.
func (c *cluster) latestIsTombstone(server, label string) bool {
	latest := status(c, protocol.ReplicaStatus, server).Head.Size
	reply, err := c.RoundTrip(ctx, server, &api.Request{Op: api.OpSearch, MinSize: latest, Body: kt.SearchRequest{Label: []byte(label)}.Encode()})
	return err == nil && chain.IsTombstone(c.config("old").UnverifiedValue(reply.Body))
}

// TestLateTopFaultSeeds has phones check their own updates, under faults.
func TestLateTopFaultSeeds(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		compareTrails(t)
		c, _ := startWithLateTops(t, seed)
		c.moveUnderFaults()
	})
}

func TestAFrozenReplicaWithALateTopGivesNoMovedValue(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		c, entrances := startWithLateTops(t, seed)
		labels := c.accounts(170)
		c.changeOld(func(l *layout.Log) { l.IdleLease = 12 * time.Second })
		c.Sleep(3 * time.Second)
		if moved := freezeInAMove(c, labels, entrances[len(entrances)-1], c.Between(20*time.Second, 30*time.Second)); moved < 100 {
			t.Errorf("%d labels moved while it was frozen", moved)
		}
	})
}
