package simtest

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// pastTheJournal is long enough for the replicas to trim what one that is down has missed.
const pastTheJournal = 200 * time.Second

// TestDiskSeeds strikes several cells at once, but always leaves each part of the log sound on some disk.
// So no confirmed value may ever leave the disks, and the log must mend itself.
func TestDiskSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runDiskSeed(t, seed) })
	}
}

func runDiskSeed(t *testing.T, seed uint64) {
	w := sim.New(t, seed)
	s, sealed := drawShape(w), w.Chance(0.25)
	if s.bits = max(s.bits, 2); !sealed {
		s.logs = 1
	}
	alone := w.Chance(0.35)
	if alone {
		s.cells, s.followers, s.bits = []int{2 + w.Rand.IntN(3)}, 0, 3
	}
	c := newCluster(t, w, s)
	c.awaitServing()
	labels := c.accounts(40)
	watch := &crowd{cluster: c}
	watch.every(time.Second, c.checkValuesOnDisk)
	blows := []func(){c.damageEveryCell, c.recutInHaste, c.fillADiskInACopy, c.reorderFullCells, c.loseTheCellsThatAreCurrent}
	if sealed {
		load, _ := c.traffic(labels)
		c.migrate("old", operator.Pace{})
		load.stop()
		c.dismissSequencers()
		blows = blows[:4]
	}
	if alone { // no other cell hides a mistake in handing partitions over
		blows = []func(){c.reorderInHaste, c.reviseUnevenly, c.reorderFullCells, c.harmNewCopies}
		c.Sleep(20 * time.Second)
	}
	for range 2 {
		load, strands := &crowd{cluster: c}, w.Rand.IntN(2)
		phone := c.newPhone()
		load.every(2*time.Second, func() { c.save(phone, pick(c, labels)) })
		load.every(4*time.Second, c.cutPowerInACopy)
		c.Sleep(c.Between(time.Second, 10*time.Second))
		pick(c, blows)()
		if !sealed {
			nemesis := c.unleashSome(diskSparing, strands)
			c.Sleep(10 * time.Second)
			nemesis.stop()
		}
		load.stop()
		c.awaitWhole()
	}
	if !alone && w.Chance(0.4) {
		c.shrinkFullCell()
		c.awaitWhole()
	}
	for _, m := range c.machines(c.Layout.Log("old").Replicas()) {
		m.Disk.Mend() // a power cut that is still due would strike the last reads, which an only cell must refuse
	}
	c.awaitWhole()
	_, err := c.save(c.newPhone(), "at the end")
	c.must(err)
	watch.stop()
	c.finish()
}

// checkValuesOnDisk is the rule that each value which a phone has been shown is in some replica's files.
func (c *cluster) checkValuesOnDisk() {
	var files [][]byte
	for _, log := range c.Layout.Logs {
		for _, m := range c.machines(log.Replicas()) {
			files = slices.AppendSeq(files, maps.Values(m.Disk.Snapshot()))
		}
	}
	all := bytes.Join(files, nil)
	for _, label := range slices.Sorted(maps.Keys(c.oracle.labels)) {
		for _, value := range slices.Sorted(maps.Values(c.oracle.labels[label].values)) {
			if !c.t.Failed() && !bytes.Contains(all, []byte(value)) {
				c.fail("P1: %q is on no replica's disk", value)
			}
		}
	}
}

// awaitWhole waits until every replica of the old log serves from files that pass their check.
func (c *cluster) awaitWhole() {
	c.t.Helper()
	for _, node := range c.Layout.Log("old").Replicas() {
		c.eventually(3*time.Minute, node.Name+" is whole", func() bool {
			if status(c, protocol.ReplicaStatus, node.Name).Phase != protocol.Serving {
				return false
			}
			disk := sim.NewDisk(0)
			disk.Restore(c.Machine(node.Name).Disk.Snapshot())
			report, err := store.Check(host.OS{}, disk, 1)
			if err != nil {
				c.Sleep(2 * time.Second)
			}
			return err == nil && report.Range == node.Partitions
		})
	}
}

// damage flips a bit in one of a cell's files with a prefix, if it has any.
func (c *cluster) damage(cell *layout.Cell, prefix string) {
	for _, m := range c.machines(cell.Replicas) {
		files := m.Disk.Snapshot()
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool {
			return !strings.HasPrefix(name, prefix) || len(files[name]) == 0
		})
		if len(names) > 0 {
			name := pick(c, names)
			c.Logger("nemesis").Info("flipped bit", "victim", m.Name, "file", name)
			m.Disk.FlipBit(name, c.Rand.IntN(8*len(files[name])))
		}
	}
}

// damageEach gives each of some cells another of the given kinds of file to lose.
func (c *cluster) damageEach(cells []*layout.Cell, kinds ...string) {
	for p := range c.Layout.Log("old").PartitionBits.All().End {
		kinds = append(kinds, store.PartitionFile(p))
	}
	c.Rand.Shuffle(len(kinds), reflect.Swapper(kinds))
	for i, cell := range cells {
		c.damage(cell, kinds[i])
	}
}

func (c *cluster) damageEveryCell() {
	log := c.Layout.Log("old")
	if c.damageEach(log.Cells, "journal", store.LogFile, "store"); c.Chance(0.5) {
		c.coldStart("old")
	}
}

func (c *cluster) fillADiskInACopy() {
	m := pick(c, c.machines(c.Layout.Log("old").Replicas()))
	m.Kill()
	m.Disk.Wipe()
	c.must(second(m.Disk.Create(store.LogFile))) // so that it has to copy
	m.Disk.Fill(c.Rand.IntN(20 << 10))
	m.Restart()
	c.Sleep(c.Between(0, 15*time.Second))
	m.Disk.Mend()
}

// loseTheCellsThatAreCurrent leaves one cell far behind. In a power cut the other two are then damaged, or one is lost.
func (c *cluster) loseTheCellsThatAreCurrent() {
	cells := c.Layout.Log("old").VotingCells()
	c.Rand.Shuffle(len(cells), reflect.Swapper(cells))
	stale := c.machines(cells[0].Replicas)
	for _, m := range stale {
		m.Kill()
	}
	c.Sleep(pick(c, []time.Duration{30 * time.Second, 30 * time.Second, pastTheJournal}))
	for _, m := range c.nodesOf("old") {
		m.PowerCut()
	}
	if c.Chance(0.5) {
		c.damageEach(cells[1:], store.LogFile, "store")
	} else {
		for _, m := range c.machines(cells[1].Replicas) {
			m.Disk.Wipe()
		}
	}
	for _, m := range c.nodesOf("old") {
		c.After(c.Between(0, 5*time.Second), func() { c.revive(m) })
	}
	c.Sleep(5 * time.Second)
}

// cutPowerInACopy strikes a replica that is copying, between two of its writes.
func (c *cluster) cutPowerInACopy() {
	m := pick(c, c.machines(c.Layout.Log("old").Replicas()))
	if state := status(c, protocol.ReplicaStatus, m.Name); state.Phase == protocol.Copying || state.Resharding != "" {
		m.Disk.Before(sim.Write|sim.Sync, c.Rand.IntN(40), func() {
			c.Logger("nemesis").Info("power cut in a copy", "victim", m.Name)
			m.PowerCut()
			c.After(time.Second, func() { c.revive(m) })
		})
	}
}
