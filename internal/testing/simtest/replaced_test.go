package simtest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
)

// replaceElsewhere gives a node another machine and address. The lost machine keeps the earlier layout.
func (c *cluster) replaceElsewhere(lost *sim.Machine) *sim.Machine {
	replacement, outdated := c.clone([]*sim.Machine{lost})[0], new(layout.Cluster)
	encoded, err := json.Marshal(c.Layout)
	c.must(cmp.Or(err, json.Unmarshal(encoded, outdated)))
	lost.Layout, c.Layout.Node(lost.Name).Address = outdated, "elsewhere"
	return replacement
}

// returnBesideOldFiles replaces a sequencer and a voter, and boots the lost machines while another sequencer has their files.
func returnBesideOldFiles(t *testing.T, meanwhile func(c *cluster, replacement *sim.Machine)) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: size, cells: []int{1, 1, 1}, bits: 1})
			label, lost, stale := c.accounts(3)[0], c.Machine("old-seq-1"), c.Machine("old-seq-2")
			replacement := c.replaceElsewhere(lost)
			voter := c.Machine("old-a-1")
			replacements := append(c.clone([]*sim.Machine{voter}), replacement)
			voter.Layout, c.Layout.Node(voter.Name).Address = lost.Layout, "elsewhere too"
			lost.PowerCut()
			voter.PowerCut()
			for _, m := range replacements {
				m.Kill()
				m.Disk.Wipe()
				m.OnExit = func(err error) { c.fail("the replacement of %s has stopped: %v", m.Name, err) }
				m.Restart()
			}
			c.Sleep(10 * time.Second)

			stale.Layout = lost.Layout
			restartAll([]*sim.Machine{lost, voter, stale})
			c.Sleep(30 * time.Second)
			meanwhile(c, replacement)
			stale.Layout = nil
			stale.Restart()
			c.saveAndWait(label, 10*time.Second)
			c.finish()
		})
	}
}

func TestOneSequencerWithOldFilesLetsNoReplacedMachineBackIn(t *testing.T) {
	returnBesideOldFiles(t, func(*cluster, *sim.Machine) {})
}

func TestAPauseOfTheReplacementLetsNoReplacedMachineBackIn(t *testing.T) {
	returnBesideOldFiles(t, func(c *cluster, replacement *sim.Machine) {
		replacement.Pause()
		c.Sleep(20 * time.Second)
		replacement.Resume()
		c.Sleep(10 * time.Second)
	})
}

func TestAColdStartOutlastsOneSequencersOldFiles(t *testing.T) {
	c := startWithThreeOfEach(t)
	lost, stale := c.Machine("old-seq-1"), c.Machine("old-seq-2")
	replacement := c.replaceElsewhere(lost)
	lost.PowerCut()
	stale.Layout = lost.Layout
	restartAll([]*sim.Machine{replacement, stale, c.Machine("old-seq-3")})
	c.Sleep(15 * time.Second)
	c.awaitFurtherHeads(15 * time.Second)
}

func TestAColdStartOutlastsACutBetweenTwoSequencers(t *testing.T) {
	c := startWithThreeOfEach(t)
	sequencers := c.machines(c.Layout.Log("old").Sequencers)
	c.Net.Intercept = func(m sim.Message) bool { return m.Answer || m.From != sequencers[0] || m.To != sequencers[1] }
	restartAll(sequencers)
	c.Sleep(15 * time.Second)
	c.awaitFurtherHeads(15 * time.Second)
}

// A voter has checked its address, and is cut off before it announces its ID. It is still running when it comes back.
func TestAMachineThatWasReplacedWhileJoiningHarmsNobody(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, cells: []int{1, 1, 1}, bits: 1})
	label, lost := c.accounts(3)[0], c.Machine("old-a-1")
	c.Net.Intercept = func(m sim.Message) bool { return m.From != lost || m.Method != "announce-incarnation" }
	lost.Restart()
	c.Sleep(2 * time.Second)

	replacement := c.replaceElsewhere(lost)
	c.Net.Isolate(lost)
	c.Net.Intercept = func(m sim.Message) bool { return m.Answer || m.To != lost } // nobody has its address
	replacement.Disk.Wipe()
	replacement.OnExit = func(err error) { c.fail("the replacement has stopped: %v", err) }
	replacement.Restart()
	c.awaitServing()
	c.saveAndWait(label, 5*time.Second)

	c.Net.Heal()
	c.Sleep(15 * time.Second)
	c.finish()
}
