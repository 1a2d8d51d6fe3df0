package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// fullPacket is the size from which a link with too small a limit on packets loses a message.
const fullPacket = 1200

type direction struct{ from, to *sim.Machine }

// spoilLinks draws lasting faults for the sequencers' links. It spares those between one sequencer and all but one node of each role.
// No sequencer loses more than two peers, which leaves out only the open bug below.
func (c *cluster) spoilLinks(log *layout.Log) {
	sequencers := c.machines(log.Sequencers)
	able := pick(c, sequencers)
	var needed []*sim.Machine
	for _, nodes := range [][]*layout.Node{log.Sequencers, log.Replicas(), log.Witnesses} {
		others := slices.DeleteFunc(c.machines(nodes), func(m *sim.Machine) bool { return m == able })
		c.Rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		needed = append(needed, others[1:]...)
	}
	lostFrom, share, peersLost := map[direction]int{}, c.Rand.Float64(), map[*sim.Machine]int{}
	for _, a := range sequencers {
		for _, b := range c.nodesOf(log.Name) {
			if a == b || a == able && slices.Contains(needed, b) || b == able && slices.Contains(needed, a) || !c.Chance(share) {
				continue
			}
			if b.Role == layout.Sequencer {
				if max(peersLost[a], peersLost[b]) == 2 {
					continue
				}
				peersLost[a]++
				peersLost[b]++
			}
			size := pick(c, []int{0, 0, fullPacket})
			for _, d := range pick(c, [][]direction{{{a, b}}, {{b, a}}, {{a, b}, {b, a}}}) {
				lostFrom[d] = size
				c.t.Logf("%s to %s loses messages from %d bytes", d.from.Name, d.to.Name, size)
			}
		}
	}
	c.t.Logf("%s leads, and %s could", c.leader(log.Name).Name, able.Name)
	c.Net.Intercept = func(m sim.Message) bool {
		size, spoiled := lostFrom[direction{m.From, m.To}]
		return !spoiled || len(m.Body) < size
	}
}

// TestLinkSeeds shows that heads are signed again within a bound, if any sequencer could lead.
func TestLinkSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := start(t, seed, shape{logs: 1, sequencers: 3 + 2*int(seed%2), witnesses: 3, cells: []int{1, 1, 1}, bits: 4})
			c.accounts(1)
			c.unattended = true
			log := c.Layout.Log("old")
			c.shakeHands(pick(c, []time.Duration{0, 70 * time.Millisecond, 250 * time.Millisecond}), c.Layout.Nodes())
			c.Sleep(5 * time.Second)
			c.spoilLinks(log)
			c.awaitAnyLeadersHeads(time.Duration(len(log.Sequencers)) * time.Minute) // about the longest term of each
		})
	}
}

// Raft elects no sequencer that lacks an entry which its voters have, and nobody else can gather a majority.
func TestTheOnlySequencerThatReachesMostOthersComesToLead(t *testing.T) {
	knownbug.Expect(t, "the log has signed five heads")
	c := start(t, 1, shape{logs: 1, sequencers: 5, witnesses: 3, cells: []int{1, 1, 1}, bits: 1})
	c.accounts(1)
	sequencers, leader := c.machines(c.Layout.Log("old").Sequencers), c.leader("old")
	followers := slices.DeleteFunc(slices.Clone(sequencers), func(m *sim.Machine) bool { return m == leader })
	c.Net.Partition([]*sim.Machine{leader}, followers[:1])
	c.Sleep(3 * time.Second)
	rim := append(followers[1:], leader)
	c.Net.Partition(rim, rim)
	c.awaitAnyLeadersHeads(3 * time.Minute)
}

func (c *cluster) awaitAnyLeadersHeads(within time.Duration) {
	c.t.Helper()
	latest := func() (size kt.Size) {
		for _, node := range c.Layout.Log("old").Sequencers {
			size = max(size, status(c, protocol.SequencerStatus, node.Name).Head.Size)
		}
		return size
	}
	size := latest()
	c.eventually(within, "the log has signed five heads", func() bool { return latest() >= size+5 })
}
