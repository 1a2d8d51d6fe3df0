package simtest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

var threeRegions = shape{
	logs: 2, sequencers: 3, movers: 3, witnesses: 3, lookups: 12, cells: []int{2, 2, 2}, bits: 3, regions: []string{"east", "north", "west"},
}

const regionTrip = 70 * time.Millisecond

// dealRegions starts each role in another region, so that no choice by a node's index stays at home by chance.
func dealRegions(cluster *layout.Cluster, regions []string) {
	if len(regions) == 0 {
		return
	}
	for _, log := range cluster.Logs {
		for first, group := range [][]*layout.Node{log.Witnesses, log.Sequencers, log.Lookups, log.Movers} {
			for i, n := range group {
				n.Region = regions[(first+i)%len(regions)]
			}
		}
		for i, cell := range log.Cells {
			for _, n := range cell.Replicas {
				n.Region = regions[i%len(regions)]
			}
		}
	}
}

func (c *cluster) regionOf(m *sim.Machine) string {
	if n := c.Layout.Node(m.Name); n != nil {
		return n.Region
	}
	return c.home
}

func (c *cluster) crosses(m sim.Message) bool { return c.regionOf(m.From) != c.regionOf(m.To) }

// newRegions returns a cluster whose regions are a regionTrip apart, with its phones in one of them.
func newRegions(t *testing.T, w *sim.World, s shape) *cluster {
	c := newCluster(t, w, s)
	c.home = pick(c, s.regions)
	c.Net.Delay = func(m sim.Message) time.Duration {
		if c.crosses(m) {
			return regionTrip / 2
		}
		return 0
	}
	return c
}

// cutOff parts a region from the others. Phones still reach both sides.
func (c *cluster) cutOff(region string) {
	others := slices.DeleteFunc(c.Layout.Nodes(), func(n *layout.Node) bool { return n.Region == region })
	c.Net.Partition(c.machines(layout.In(region, c.Layout.Nodes())), c.machines(others))
}

// TestRegionSeeds is TestSeeds across regions, of which a fourth has no voting cell.
func TestRegionSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := sim.New(t, seed)
			s := drawShape(w)
			s.lookups, s.regions = w.Rand.IntN(8), []string{"east", "north", "west", "south"}[:3+w.Rand.IntN(2)]
			c := newRegions(t, w, s)
			if w.Chance(0.5) {
				c.startEdge()
			}
			c.moveUnderFaults()
		})
	}
}

func TestFeedsCopiesAndPhonesRequestsStayInTheirRegion(t *testing.T) {
	c := newRegions(t, sim.New(t, 1), threeRegions)
	c.awaitServing()
	labels, edge := c.accounts(40), c.startEdge()
	c.Sleep(10 * time.Second)

	// These ask every region on purpose, at a rate that no load changes.
	polls := []string{askRoutes.Name, protocol.ReplicaStatus.Name, protocol.ReadRecord.Name, "compare-erasures"}
	crossed, stayed := map[string]int{}, map[string]int{}
	c.Net.Intercept = func(m sim.Message) bool {
		toServer := m.To.Role == layout.Lookup || m.To.Role == layout.Replica
		switch {
		case m.Answer, m.From.Role == layout.Witness, slices.Contains(polls, m.Method):
		case !toServer && m.Method != protocol.Pull.Name:
		case c.crosses(m):
			crossed[fmt.Sprint(m.Method, " from ", m.From.Role)]++
		default:
			stayed[fmt.Sprint(m.Method, " from ", m.From.Role)]++
		}
		return true
	}
	emptied := c.Machine(c.Layout.Logs[0].Lookups[0].Name)
	emptied.Kill()
	emptied.Disk.Wipe()
	emptied.Restart()
	c.awaitServing()
	for _, label := range labels {
		c.must(second(c.lookUp(c.newPhoneOn(c), label)))
		c.must(second(c.lookUp(c.newPhoneOn(edge), label)))
	}
	for _, label := range labels[:8] {
		c.must(second(c.save(c.newPhoneOn(c), label)))
	}
	t.Log(stayed)
	if len(crossed) > 0 || stayed[protocol.Ask.Name+" from lookup"] == 0 {
		t.Errorf("these calls crossed between regions: %v; and these did not: %v", crossed, stayed)
	}
}

func TestPhonesAndEdgesLeaveARegionWhoseServersAreSilentAndReturn(t *testing.T) {
	c := newRegions(t, sim.New(t, 1), threeRegions)
	c.awaitServing()
	labels, edge := c.accounts(40), c.startEdge()
	c.Sleep(3 * time.Second)
	relayed, silent, abroad := c.newPhoneOn(edge), true, 0
	c.Net.Intercept = func(m sim.Message) bool {
		if asks := m.Method == protocol.Ask.Name || m.Method == askCrossing.Name; asks && m.From.Role == layout.Operator && c.crosses(m) {
			abroad++
		}
		return !silent || m.To.Role != layout.Lookup || c.regionOf(m.To) != c.home
	}
	load := &crowd{cluster: c}
	for range 3 {
		load.every(100*time.Millisecond, func() { c.lookUp(relayed.Clone(), pick(c, labels)) })
	}
	c.Sleep(time.Second) // in which the edge finds out
	for _, label := range labels {
		c.must(second(c.lookUp(relayed, label)))
		c.must(second(c.lookUp(c.newPhoneOn(c), label))) // it has just woken, and knows of no failure
	}
	silent = false
	c.Sleep(15 * time.Second)
	abroad = 0
	c.Sleep(3 * time.Second)
	if load.stop(); abroad > 0 {
		t.Errorf("the edge sent %d requests abroad, long after its own servers came back", abroad)
	}
}

// The oracle checks P3 on every answer, including those of phones that ask only the servers that are cut off.
func TestTheLeadersRegionIsCutOffInAMove(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := threeRegions
			s.lookups, s.cells, s.bits = 6, []int{1, 1, 1}, 2
			c := newRegions(t, sim.New(t, seed), s)
			c.awaitServing()
			labels := c.accounts(24)
			load, _ := c.traffic(labels)
			c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 2}))
			c.Sleep(c.Between(6*time.Second, 14*time.Second))
			lost := c.regionOf(c.leader("old"))
			c.cutOff(lost)
			c.Sleep(5 * time.Second)
			for _, c.home = range s.regions {
				for _, label := range labels {
					if _, err := c.lookUp(c.newPhone(), label); err != nil {
						c.fail("with %s cut off, a phone in %s got: %v", lost, c.home, err)
					}
				}
			}
			c.eventually(2*time.Minute, "the move ends without the region", func() bool { return c.progress().Done })
			c.Net.Heal()
			c.awaitServing() // the region catches up under load
			c.oracle.checkHeads()
			load.stop() // or a version that is saved between its listing and its lookup would look lost
			c.finish()
		})
	}
}

// The lost machines come back with their old files, either still running or after a new start.
func TestAReplacedRegionThatComesBackHarmsNobody(t *testing.T) {
	for _, rebooted := range []bool{false, true} {
		for _, sequencers := range []int{3, 5} {
			t.Run(fmt.Sprint(rebooted, sequencers), func(t *testing.T) {
				c := start(t, 1, shape{logs: 1, sequencers: sequencers, witnesses: 3, cells: []int{1, 1, 1}, bits: 1})
				c.unattended = true
				label, lost := c.accounts(3)[0], c.region("old", 0)
				load, _ := c.traffic([]string{"busy"})
				outdated := new(layout.Cluster)
				encoded, err := json.Marshal(c.Layout)
				c.must(cmp.Or(err, json.Unmarshal(encoded, outdated)))

				replacements := c.clone(lost)
				for i, m := range lost {
					c.Net.Isolate(m)
					c.Net.Cut(c.Machine("operator"), m)
					m.Layout, c.Layout.Node(m.Name).Address = outdated, "elsewhere"
					replacements[i].Disk.Wipe()
					replacements[i].OnExit = func(err error) { c.fail("the replacement of %s has stopped: %v", m.Name, err) }
				}
				c.Net.Intercept = func(m sim.Message) bool { return m.Answer || !slices.Contains(lost, m.To) } // nobody has their addresses
				restartAll(replacements)
				c.awaitServing()
				c.saveAndWait(label, 5*time.Second)

				for _, m := range lost {
					if rebooted {
						m.PowerCut()
						m.Restart()
					}
				}
				c.Sleep(2 * time.Second)
				c.Net.Heal()
				c.Sleep(15 * time.Second)
				c.scrap(c.region("old", 1)) // so that every majority needs the replacements
				c.saveAndWait(label, 0)
				c.reviveAll()
				load.stop()
				c.finish()
			})
		}
	}
}
