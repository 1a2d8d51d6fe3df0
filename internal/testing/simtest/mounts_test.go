package simtest

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// TestMountSeeds reboots three machines one at a time under load, each with a sequencer, a witness and a cell. Their volumes
// are mounted after their nodes have started on the bare mount points, which an earlier boot may have filled.
// No node may change a volume that it did not start on, and no confirmed value may be lost.
func TestMountSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runMountSeed(t, seed) })
	}
}

func runMountSeed(t *testing.T, seed uint64) {
	w := sim.New(t, seed)
	c := newCluster(t, w, shape{logs: 1, sequencers: 3, witnesses: 3, lookups: w.Rand.IntN(3), cells: []int{1 + w.Rand.IntN(2), 1, 1}, bits: 2})
	c.awaitServing()
	log, labels, phone, load := c.Layout.Log("old"), c.accounts(20), c.newPhone(), &crowd{cluster: c}
	load.every(time.Second, func() { c.save(phone, pick(c, labels)) })
	bare := map[string]*sim.Disk{}
	for _, i := range append(w.Rand.Perm(3), w.Rand.IntN(3)) {
		nodes := slices.Concat([]*layout.Node{log.Sequencers[i], log.Witnesses[i]}, log.Cells[i].Replicas, log.Lookups[min(i, len(log.Lookups)):min(i+1, len(log.Lookups))])
		var mounts []func()
		for _, m := range c.machines(nodes) {
			if bare[m.Name] == nil {
				bare[m.Name] = sim.NewDisk(w.Rand.Uint64())
			}
			if c.Chance(0.5) {
				m.PowerCut()
			}
			mounts = append(mounts, c.mountLate(m, bare[m.Name]))
		}
		c.Sleep(c.Between(0, pick(c, []time.Duration{time.Second, 15 * time.Second})))
		for _, mount := range mounts {
			mount()
		}
		c.Sleep(3 * time.Second)
		c.awaitWhole()
		c.awaitVoters(log)
	}
	load.stop()
	c.coldStart("old")
	c.awaitWhole()
	c.checkValuesOnDisk()
	c.must(second(c.save(c.newPhone(), "at the end")))
	c.finish()
}

// mountLate restarts a machine on its bare mount point, and returns what mounts its volume.
func (c *cluster) mountLate(m *sim.Machine, bare *sim.Disk) func() {
	volume := m.Disk
	mount := m.RestartUnmounted(bare)
	return func() {
		mount()
		running := m.Env()
		volume.Before(sim.Write, 0, func() {
			if m.Up() && m.Env() == running {
				c.fail("%s wrote to a volume that it did not start on", m.Name)
			}
		})
	}
}

// awaitVoters waits as an operator does before the next reboot, until every sequencer and witness counts again.
func (c *cluster) awaitVoters(log *layout.Log) {
	for _, n := range log.Sequencers {
		c.eventually(3*time.Minute, n.Name+" is ready", func() bool {
			s := status(c, protocol.SequencerStatus, n.Name)
			return s.Warm && !s.Recovering && s.Leader != ""
		})
	}
	for _, n := range log.Witnesses {
		c.eventually(3*time.Minute, n.Name+" has joined", func() bool { return status(c, protocol.WitnessStatus, n.Name).Joined })
	}
}

// TestLastCopySeeds shrinks a cell to one replica with too little room. As soon as that replica's repair has copied
// a partition, the only other copy is damaged. The replica must keep its own, and the log must mend itself once there is room.
func TestLastCopySeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runLastCopySeed(t, seed) })
	}
}

func runLastCopySeed(t *testing.T, seed uint64) {
	const gained = epoch.Partition(1)
	c := start(t, seed, shape{logs: 1, sequencers: 1, cells: []int{2, 1}, bits: 1})
	c.accounts(20)
	c.importLarge(100 + c.Rand.IntN(100))
	c.keepWriting(pastTheJournal)
	c.importLarge(50 + c.Rand.IntN(100)) // so that the replica has changes to save
	gainer, donor := c.Machine("old-a-1"), c.Machine("old-b-1")
	gainer.Kill()
	c.decommission("old-a-2")
	size := bytesIn(donor, store.PartitionFile(gained))
	gainer.Disk.Fill(size + c.Rand.IntN(size))
	hasCopy := func() bool { _, has := gainer.Disk.Snapshot()[store.PartitionFile(gained)]; return has }
	damaged := false
	c.Net.Intercept = func(m sim.Message) bool {
		if !damaged && m.From.Name == gainer.Name && hasCopy() {
			damaged = true
			files := donor.Disk.Snapshot()
			for _, name := range store.PartitionFiles(gained, slices.Sorted(maps.Keys(files))) {
				if len(files[name]) > 0 {
					donor.Disk.FlipBit(name, c.Rand.IntN(8*len(files[name])))
				}
			}
		}
		return true
	}
	c.cutAs(1)
	c.revive(gainer)
	c.Sleep(c.Between(10*time.Second, time.Minute))
	if damaged && !hasCopy() {
		c.fail("%s discarded the last sound copy", gainer.Name)
	}
	gainer.Disk.Mend()
	donor.Restart()
	c.awaitWhole()
	c.must(second(c.save(c.newPhone(), "at the end")))
	c.finish()
}
