package simtest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestAReplicaWithNoVoteStopsOnceItIsReplacedElsewhere(t *testing.T) {
	for name, test := range map[string]struct {
		shape
		replica string
		sealed  bool
	}{
		"a sealed log's":               {shape{cells: []int{1, 1, 1}}, "old-c-1", true},
		"a sealed log's only replica":  {shape{cells: []int{1}}, "old-a-1", true},
		"a follower":                   {shape{cells: []int{1, 1, 1}, followers: 1}, "old-d-1", false},
		"a lookup server":              {shape{cells: []int{1, 1, 1}, lookups: 1}, "old-lookup-1", false},
		"a sealed log's lookup server": {shape{cells: []int{1, 1, 1}, lookups: 1}, "old-lookup-1", true},
	} {
		t.Run(name, func(t *testing.T) {
			test.logs, test.sequencers, test.movers, test.bits = 2, 3, 1, 1
			c := start(t, 1, test.shape)
			if c.accounts(3); test.sealed {
				c.migrate("old", operator.Pace{})
				c.dismissSequencers()
			}
			original := c.Machine(test.replica)
			replacement := c.replaceElsewhere(original)
			var ended error
			original.OnExit = func(err error) { ended = err }
			replacement.OnExit = func(err error) { c.fail("the replacement has stopped: %v", err) }
			if c.Sleep(30 * time.Second); !original.Up() {
				t.Fatalf("it stopped before its replacement had started: %v", ended)
			}
			replacement.Restart()
			if c.Sleep(15 * time.Second); !errors.Is(ended, incarnation.ErrSuperseded) {
				t.Errorf("the earlier process ended with %v", ended)
			}
		})
	}
}

func TestAReplacedVoterOrSequencerThatBootsStops(t *testing.T) {
	for _, name := range []string{"old-c-1", "old-seq-1"} {
		for where, moves := range map[string]bool{"at another address": true, "under its host name": false} {
			t.Run(name+" "+where, func(t *testing.T) {
				c := start(t, 1, shape{logs: 1, sequencers: 3, cells: []int{1, 1, 1}, bits: 1})
				c.accounts(3)
				dead := c.Machine(name)
				dead.PowerCut()
				var replacement *sim.Machine
				if moves {
					replacement = c.replaceElsewhere(dead)
				} else {
					replacement = c.clone([]*sim.Machine{dead})[0]
				}
				replacement.Disk.Wipe()
				replacement.OnExit = func(err error) { c.fail("the replacement has stopped: %v", err) }
				replacement.Restart()
				c.Sleep(15 * time.Second)
				var ended error
				dead.OnExit = func(err error) { ended = err }
				dead.Restart()
				if c.Sleep(15 * time.Second); !errors.Is(ended, incarnation.ErrSuperseded) {
					t.Fatalf("the earlier machine ended with %v", ended)
				}
				if doubled := status(c, protocol.SequencerStatus, "old-seq-2").Doubled; !slices.Equal(doubled, []string{name}) {
					t.Errorf("a sequencer names %v as doubled", doubled)
				}
			})
		}
	}
}

// The peers still find the earlier process, as they do until their files or their name servers catch up.
func TestPeersWithOldFilesStopNoReplacement(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, followers: 1, cells: []int{1, 1, 1}, bits: 1})
	original := c.Machine("old-d-1")
	replacement := c.replaceElsewhere(original)
	peers := c.machinesCalled(layout.Names(layout.ReplicasOf(c.Layout.Log("old").VotingCells())))
	for _, m := range peers {
		m.Layout = original.Layout
	}
	restartAll([]*sim.Machine{replacement})
	replacement.OnExit = func(err error) { c.fail("the replacement has stopped: %v", err) }
	c.Sleep(30 * time.Second)
	for _, m := range peers {
		m.Layout = nil
	}
	if c.Sleep(15 * time.Second); original.Up() {
		t.Error("the earlier process still runs")
	}
}

func TestAReplicaThatWasDeadWhenItsNameMovedStopsOnceItBoots(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, followers: 1, cells: []int{1, 1, 1}, bits: 1})
	c.accounts(3)
	c.migrate("old", operator.Pace{})
	c.dismissSequencers()
	for _, dead := range c.machinesCalled([]string{"old-c-1", "old-d-1"}) {
		dead.PowerCut()
		replacement := c.clone([]*sim.Machine{dead})[0]
		replacement.Disk.Wipe()
		replacement.OnExit = func(err error) { c.fail("the replacement has stopped: %v", err) }
		replacement.Restart()
		c.awaitServing()
		dead.Restart()
		if c.Sleep(15 * time.Second); dead.Up() {
			t.Errorf("the earlier machine of %s still runs", dead.Name)
		}
	}
}

// A peer whose name server is behind finds the earlier process, while the peers that know better are silent.
func TestOnePeerAloneStopsNoReplacementThatRestarts(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, followers: 1, cells: []int{1, 1, 1}, bits: 1})
	c.accounts(3)
	follower := c.Machine("old-d-1")
	c.Sleep(15 * time.Second) // by when its disk says that it was found
	c.scrap(c.machinesCalled([]string{"old-b-1", "old-c-1"}))
	follower.OnExit = nil
	follower.Kill()
	other := follower.Clone()
	other.Disk.Wipe()
	follower.OnExit = func(err error) { c.fail("it has stopped: %v", err) }
	other.Restart()
	c.Sleep(time.Second)
	follower.Restart()
	c.Sleep(30 * time.Second)
}
