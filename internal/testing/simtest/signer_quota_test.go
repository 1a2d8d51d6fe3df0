package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/kt"
)

// The key service refuses every caller for a while, once it has signed more heads in one second than its quota allows.
func TestASealKeepsWithinAKeyServicesQuota(t *testing.T) {
	const padding, block = 100, 20 * time.Second
	for _, c := range []struct{ quota, mostBlocks int }{{11, 0}, {4, 2}} {
		t.Run(fmt.Sprint(c.quota, " a second"), func(t *testing.T) {
			if blocks := padUnderQuota(startWithSigners(t, lone), padding, c.quota, block); blocks > c.mostBlocks {
				t.Errorf("the service blocked its callers %d times", blocks)
			}
		})
	}
}

func padUnderQuota(c *cluster, padding kt.Size, quota int, block time.Duration) (blocks int) {
	var counted time.Duration // the second in which the heads were signed
	heads := 0
	c.signers.onHead = func(*sim.Machine) {
		if now := c.Elapsed().Truncate(time.Second); now != counted {
			counted, heads = now, 0
		}
		if heads++; heads <= quota {
			return
		}
		blocks++
		for _, n := range c.Layout.Log("old").Sequencers {
			c.signers.ailments[n.Name] = ailments["absent"]
		}
		c.Operator.Host.After(block, func() { clear(c.signers.ailments) })
	}
	c.declareAMove()
	target := c.oracle.last["old"] + padding
	c.must(c.padTo(target))
	c.eventually(time.Hour, "the padding ends", func() bool { return c.oracle.last["old"] >= target })
	return blocks
}

func TestPaddingRegainsItsPaceAfterTheSignerHasFailed(t *testing.T) {
	c := startWithSigners(t, shape{logs: 1, sequencers: 1, cells: []int{1}, bits: 1})
	c.declareAMove()
	c.must(c.padTo(60_000))
	headsIn := func(d time.Duration) kt.Size {
		before := c.oracle.last["old"]
		c.Sleep(d)
		return c.oracle.last["old"] - before
	}
	c.Sleep(2 * time.Second) // the padding has begun
	usual := headsIn(5 * time.Second)
	c.loseKeyService("old")
	c.Sleep(time.Second)
	clear(c.signers.ailments)
	slowed := headsIn(5 * time.Second)
	c.leader("old").Gain(10 * time.Minute)
	if again := headsIn(5 * time.Second); slowed > usual*6/10 || again < usual*9/10 {
		t.Errorf("in 5 s it signed %d heads at first, %d after the failure, and %d ten minutes later", usual, slowed, again)
	}
}
