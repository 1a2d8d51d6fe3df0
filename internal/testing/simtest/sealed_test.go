package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/serve/erasure"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store"
)

// changeOld gives every node a layout in which the old log differs, and starts the replicas that are new.
func (c *cluster) changeOld(change func(*layout.Log)) {
	log := *c.Layout.Log("old")
	log.Cells = slices.Clone(log.Cells)
	mayAnswer := slices.Concat(log.FormerServers, log.Servers())
	change(&log)
	log.Remember(mayAnswer)
	c.Layout = &layout.Cluster{Logs: append([]*layout.Log{&log}, c.Layout.Logs[1:]...)}
	for _, node := range log.Replicas() {
		if c.Machine(node.Name) == nil {
			c.boot(node)
		}
	}
}

// dismissSequencers does what the runbook says to do after the seal.
func (c *cluster) dismissSequencers() {
	c.oracle.checkHeads()
	log := c.Layout.Log("old")
	c.changeOld(func(l *layout.Log) { l.Sequencers, l.Movers = nil, nil })
	for _, m := range c.machines(slices.Concat(log.Sequencers, log.Movers)) {
		m.Kill()
	}
}

func TestASealedLogWithNoSequencersMendsEmptyOldAndNewReplicas(t *testing.T) {
	c := start(t, 1, usual)
	c.accounts(5)
	backup := c.Machine("old-b-1").Disk.Snapshot()
	c.migrate("old", operator.Pace{})
	c.dismissSequencers()
	for _, name := range []string{"old-b-1", "old-a-1"} {
		m := c.Machine(name)
		m.Kill()
		m.Disk.Restore(backup)
		m.Restart()
		c.awaitServing()
		backup = nil
	}
	c.relayOut(func(l *layout.Log) { l.Cells[2] = cutCell(l, "c", "", 2) })
	c.oracle.checkHeads()
	c.oracle.checkLabels()
}

func TestTheEmptyReplicaOfASealedLogsOnlyCellWaits(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 1, movers: 1, cells: []int{1}})
	c.accounts(2)
	c.migrate("old", operator.Pace{})
	c.dismissSequencers()
	m := c.Machine("old-a-1")
	m.OnExit = func(err error) { c.fail("it exited: %v", err) }
	m.Kill()
	m.Disk.Wipe()
	m.Restart()
	c.Sleep(time.Second)
	c.expectUnready(10*time.Second, m.Name)
}

func TestTheLaterLogTellsLostValuesFromErasedOnes(t *testing.T) {
	c, labels := sealedWithSecrets(t, 4, usual, 2)
	c.mustErase(labels[0])
	c.Sleep(30 * time.Second)
	m, disk, secret := c.Machine("old-c-1"), sim.NewDisk(1), c.secrets["old"]
	disk.Restore(m.Disk.Snapshot())
	unrecorded := func() (lacking, lost int) {
		report, err := store.Check(host.OS{}, disk, 1)
		c.must(err)
		env := *c.Operator
		env.Self = m.Identity
		lost, err = erasure.Unrecorded(ctx, &env, report.Withheld)
		c.must(err)
		return len(report.Withheld), lost
	}
	if lacking, lost := unrecorded(); lacking != 1 || lost != 0 {
		t.Fatalf("after one erasure, %d labels lack values and %d are lost", lacking, lost)
	}
	log, placement := c.Layout.Log("old"), epoch.PlacementKey(secret[:])
	s, err := store.Open(c.Operator.Host, disk, store.Config{Bits: log.PartitionBits, Range: log.PartitionBits.All()})
	c.must(err)
	c.must(s.Withhold(ctx, []epoch.LabelHash{placement.Hash([]byte(labels[1]))})) // as a faulty merge would
	c.Operator.Host.Go(func() { s.Run(ctx) })
	c.Sleep(30 * time.Second)
	if lacking, lost := unrecorded(); lacking != 2 || lost != 1 {
		t.Errorf("after a loss, %d labels lack values and %d are lost", lacking, lost)
	}
}
