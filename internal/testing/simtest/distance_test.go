package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// The longest round trips that the manual allows between voters, and to any other node.
const votersTrip, outpostTrip = 250 * time.Millisecond, 350 * time.Millisecond

// startFarApart returns three regions of voters, and an outpost with a witness, a follower and a lookup server of each log.
func startFarApart(t *testing.T, seed uint64) *cluster {
	s := threeRegions
	s.sequencers, s.lookups, s.cells, s.followers, s.bits = 3+2*int(seed%2), 4, []int{1, 1, 1}, 1, 2
	c := newRegions(t, sim.New(t, seed), s)
	for _, log := range c.Layout.Logs {
		for _, n := range append([]*layout.Node{log.Witnesses[0], log.Lookups[3]}, log.Cells[3].Replicas...) {
			n.Region = "outpost"
		}
	}
	c.Net.Delay = func(m sim.Message) time.Duration {
		switch {
		case !c.crosses(m), m.Method != protocol.Ask.Name && (m.From.Role == layout.Operator || m.To.Role == layout.Operator): // the test's own probes
			return 0
		case c.regionOf(m.From) == "outpost" || c.regionOf(m.To) == "outpost":
			return outpostTrip / 2
		}
		return votersTrip / 2
	}
	c.awaitServing()
	return c
}

// Two logs go through the loss of the leader's region, a power cut, a move and a seal.
func TestEveryRegionServesAtTheLongestRoundTrips(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := startFarApart(t, seed)
			labels := c.accounts(8)
			everywhere := func(when string) {
				for i, region := range c.Layout.Regions() {
					c.home = region
					for _, label := range []string{pick(c, labels), "absent"} {
						if _, err := c.lookUp(c.newPhone(), label); err != nil {
							c.fail("%s, a lookup of %s in %s: %v", when, label, c.home, err)
						}
					}
					if _, err := c.save(c.newPhone(), labels[i]); err != nil {
						c.fail("%s, an update in %s: %v", when, c.home, err)
					}
				}
			}
			c.Sleep(3 * time.Second)
			everywhere("at rest")

			c.cutOff(c.regionOf(c.leader("old")))
			began := c.Elapsed()
			c.Sleep(votersTrip)
			signed := c.oracle.last["old"]
			c.eventually(6*time.Second, "the other regions sign", func() bool { return c.oracle.last["old"] > signed })
			t.Log("the next head took", c.Elapsed()-began)
			c.Net.Heal()
			c.Sleep(5 * time.Second)
			c.unattended = true
			c.coldStart("old")
			c.awaitServing()
			c.Sleep(3 * time.Second)
			everywhere("after a power cut")

			term := c.logState("old").Term
			c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 1}))
			c.eventually(3*time.Minute, "the move ends", func() bool { everywhere("in the move"); return c.progress().Done })
			if c.logState("old").Term != term {
				t.Error("the leader changed with no fault")
			}
			c.must(second(c.operator.Seal(ctx, "old")))
			everywhere("after the seal")
			c.finish()
		})
	}
}

// The lookups that are under way when the leader is lost, and that need its word, must outlast the election.
func TestNoOtherRegionMissesALookupWhenTheLeadersIsLost(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := threeRegions
			s.lookups, s.cells = 9, []int{1, 1, 1}
			c := newRegions(t, sim.New(t, seed), s)
			c.awaitServing()
			labels, lost := c.accounts(24), c.regionOf(c.leader("old"))
			for c.home == lost {
				c.home = pick(c, s.regions)
			}
			phones := []*client.Client{c.newPhoneOn(c), c.newPhoneOn(c.startEdge())}
			c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 1}))
			c.Sleep(c.Between(14*time.Second, 18*time.Second))
			for _, phone := range phones {
				c.must(second(c.lookUp(phone, labels[0])))
			}
			load := &crowd{cluster: c}
			for i := range 6 {
				load.every(100*time.Millisecond, func() {
					label, began := pick(c, []string{pick(c, labels), fmt.Sprint("absent-", c.Rand.IntN(20))}), c.Elapsed()
					if _, err := c.lookUp(phones[i%2].Clone(), label); err != nil {
						c.fail("phone %d missed %s after %v: %v", i%2, label, c.Elapsed()-began, err)
					}
				})
			}
			c.Sleep(time.Second)
			c.cutOff(lost)
			c.Net.Intercept = func(m sim.Message) bool { return (c.regionOf(m.From) == lost) == (c.regionOf(m.To) == lost) } // phones too
			c.Sleep(5 * time.Second)
			c.Net.Heal()
			c.Net.Intercept = nil
			c.Sleep(3 * time.Second)
			load.stop()
		})
	}
}
