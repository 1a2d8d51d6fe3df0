package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestWritesResumeWithinASecondAndAHalf(t *testing.T) {
	first, last := seedRange(t)
	for name, strike := range map[string]func(*cluster, *sim.Machine){
		"killed":  func(_ *cluster, m *sim.Machine) { m.Kill() },
		"paused":  func(_ *cluster, m *sim.Machine) { m.Pause() },
		"cut off": func(c *cluster, m *sim.Machine) { c.Net.Isolate(m) },
	} {
		for seed := first; seed <= last; seed++ {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				c := start(t, seed, lone)
				phone := c.newPhone()
				_, err := c.save(phone, "writer")
				c.must(err)
				c.Sleep(c.Between(3*time.Second, 4*time.Second))
				strike(c, c.leader("old"))
				began := c.Elapsed()
				if _, err := c.save(phone, "writer"); err != nil || c.Elapsed()-began > 1500*time.Millisecond {
					t.Errorf("the update gave %v after %v", err, c.Elapsed()-began)
				}
			})
		}
	}
}

// feeders returns the sequencer that each server pulls from, and fails if one has several.
func (c *cluster) feeders() map[string]string {
	from := map[string]string{}
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Pull.Name && !m.Answer {
			if earlier, ok := from[m.From.Name]; ok && earlier != m.To.Name {
				c.fail("%s pulled from %s and from %s", m.From.Name, earlier, m.To.Name)
			}
			from[m.From.Name] = m.To.Name
		}
		return true
	}
	c.Sleep(3 * time.Second)
	c.Net.Intercept = nil
	return from
}

func TestTheFeedIsSpreadAgainAfterEachSequencerHasRestarted(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, lookups: 4, cells: []int{2, 2, 2}, bits: 2})
	log := c.Layout.Log("old")
	for _, m := range c.machines(log.Sequencers) {
		m.Kill()
		c.Sleep(3 * time.Second)
		m.Restart()
		c.Sleep(8 * time.Second)
		voters, lookups := map[string]int{}, map[string]int{}
		for server, sequencer := range c.feeders() {
			if c.Machine(server).Role == layout.Lookup {
				lookups[sequencer]++
			} else {
				voters[sequencer]++
			}
		}
		leader := c.leader("old").Name
		for _, name := range layout.Names(log.Sequencers) {
			if voters[name] != 2 || name != leader && lookups[name] != 2 {
				t.Errorf("%s leads, and the voters pull from %v and the lookup servers from %v", leader, voters, lookups)
			}
		}
	}
}

// However long no source has had anything new, the one that is still cut off delays a head but little.
func TestACutOffSequencerHoldsNobodyUpAfterALongStall(t *testing.T) {
	c := start(t, 2, shape{logs: 1, sequencers: 3, lookups: 3, cells: []int{1, 1, 1}, bits: 2})
	log := c.Layout.Log("old")
	sequencers := c.machines(log.Sequencers)
	c.Net.Isolate(sequencers[0])
	sequencers[1].Pause()
	c.Sleep(2 * time.Minute)
	sequencers[1].Resume()
	stalled := c.oracle.last["old"]
	c.eventually(10*time.Second, "every server has new heads", func() bool {
		for _, name := range append(layout.Names(log.Replicas()), layout.Names(log.Lookups)...) {
			if status(c, protocol.ReplicaStatus, name).Head.Size < stalled+2 {
				return false
			}
		}
		return true
	})
}

// Its entries are lost for most of every three seconds, while the leader's heartbeats keep it following.
func TestALookupServerLeavesASequencerThatLags(t *testing.T) {
	c := start(t, 3, shape{logs: 1, sequencers: 3, lookups: 2, cells: []int{1, 1, 1}, bits: 2})
	c.Sleep(5 * time.Second)
	slow := c.feeders()["old-lookup-1"]
	c.Net.Intercept = func(m sim.Message) bool {
		return m.Method != "raft-replicate" || m.To.Name != slow || c.Elapsed()%(3*time.Second) > 2500*time.Millisecond
	}
	c.Sleep(6 * time.Second)
	atMost(c, "the oldest head", c.oldestHead(c.Layout.Log("old").Lookups, 20*time.Second), 3*time.Second)
}
