package simtest

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// withFiles starts a log with enough accounts for every partition to have a file.
func withFiles(t *testing.T, s shape) *cluster {
	c := start(t, 1, s)
	c.accounts(200)
	imported := c.oracle.last["old"]
	for _, n := range c.Layout.Log("old").Replicas() { // or a new phone could take the label for absent, and lose to the import
		c.eventually(time.Minute, n.Name+" has the import", func() bool { return status(c, protocol.ReplicaStatus, n.Name).Head.Size >= imported })
	}
	c.saveAndWait("user-0", 3*time.Second)
	return c
}

func (c *cluster) saveAndWait(label string, wait time.Duration) {
	c.t.Helper()
	_, err := c.save(c.newPhone(), label)
	c.must(err)
	c.Sleep(wait)
}

func (c *cluster) expectMended() {
	c.t.Helper()
	c.awaitWhole()
	c.saveAndWait("user-1", 0)
	c.checkValuesOnDisk()
	c.finish()
}

func (c *cluster) flipFooter(replica string, p epoch.Partition) {
	disk, name := c.Machine(replica).Disk, store.PartitionFile(p)
	disk.FlipBit(name, 8*(len(disk.Snapshot()[name])-20))
}

func (c *cluster) expectWaiting(replica, reason string) {
	c.t.Helper()
	c.eventually(20*time.Second, replica+" says that it waits "+reason, func() bool {
		state := status(c, protocol.ReplicaStatus, replica)
		return strings.Contains(state.Waiting+state.Resharding, reason)
	})
}

func TestAFlippedBitInEveryCellIsMended(t *testing.T) {
	c := withFiles(t, threeWholeCells)
	for i, cell := range c.Layout.Log("old").Cells {
		c.damage(cell, store.PartitionFile(epoch.Partition(i)))
	}
	c.expectMended()
}

func TestDamagedReplicasDoNotTradeTheirDataForAStaleCopy(t *testing.T) {
	c := withFiles(t, threeWholeCells)
	c.Machine("old-a-1").Kill()
	c.saveAndWait("saved by b and c", 30*time.Second)
	c.Machine("old-b-1").Kill()
	c.Machine("old-c-1").Kill()
	c.flipFooter("old-b-1", 0)
	c.flipFooter("old-c-1", 1)
	c.Machine("old-a-1").Restart()
	c.Machine("old-b-1").Restart()
	c.Sleep(10 * time.Second)
	c.Machine("old-c-1").Restart()
	c.expectMended()
}

func TestAnEmptiedReplicaAndAStaleOneCopyInAColdStart(t *testing.T) {
	c := withFiles(t, witnessed)
	c.unattended = true
	c.Machine("old-a-1").Kill()
	c.Machine("old-a-2").Kill()
	c.keepWriting(pastTheJournal)
	c.Machine("old-c-1").Kill()
	c.Machine("old-c-1").Disk.Wipe()
	c.coldStart("old")
	c.expectMended()
}

func (c *cluster) keepWriting(during time.Duration) {
	for range 20 {
		c.saveAndWait("user-2", during/20)
	}
}

func TestAnEmptiedReplicaPassesOverAPeerThatIsCutOff(t *testing.T) {
	c := withFiles(t, threeWholeCells)
	c.Net.Intercept = func(m sim.Message) bool {
		return m.From.Name != "old-a-1" && m.To.Name != "old-a-1" || m.Method != protocol.Pull.Name && m.Method != protocol.Lease.Name
	}
	c.keepWriting(pastTheJournal)
	m := c.Machine("old-c-1")
	m.Kill()
	m.Disk.Wipe()
	m.Restart()
	signed := c.oracle.last["old"]
	c.eventually(30*time.Second, "heads resume", func() bool { return c.oracle.last["old"] > signed+2 })
}

func TestTheOnlyVotingCellIsRecut(t *testing.T) {
	for _, followers := range []int{0, 1} {
		c := withFiles(t, shape{logs: 1, sequencers: 1, followers: followers, cells: []int{1}, bits: 2})
		for _, replicas := range []int{2, 3} {
			c.changeOld(func(l *layout.Log) { l.Cells[0] = cutCell(l, "a", "", replicas) })
			c.expectMended()
		}
	}
}

func TestARecutThatIsTakenBackLeavesTheReplicaAsItWas(t *testing.T) {
	c := withFiles(t, shape{logs: 1, sequencers: 1, cells: []int{1}, bits: 2})
	c.changeOld(func(l *layout.Log) { l.Cells[0] = cutCell(l, "a", "", 2) })
	c.Machine("old-a-2").Kill()
	c.expectWaiting("old-a-1", "until old-a-2")
	c.changeOld(func(l *layout.Log) { l.Cells[0] = cutCell(l, "a", "", 1) })
	c.expectMended()
}

func TestReplicasOfTheOnlyCellChangePlaces(t *testing.T) {
	c := withFiles(t, shape{logs: 1, sequencers: 1, cells: []int{2}, bits: 3})
	for _, order := range [][]int{{2, 1}, {1, 2}, {1, 2, 3, 4}, {4, 2, 3, 1}, {2, 3, 1, 4}, {5, 2, 3, 1, 4}} {
		c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Vote.Name } // so that an epoch awaits its head
		c.Sleep(2 * time.Second)
		c.cutAs(order...)
		c.Sleep(time.Second)
		c.Net.Intercept = nil
		c.expectMended()
	}
}

func TestARecutIsTakenBackAfterPartitionsHaveChangedHands(t *testing.T) {
	c := withFiles(t, shape{logs: 1, sequencers: 1, cells: []int{2}, bits: 3})
	c.keepWriting(30 * time.Second) // until the sequencers no longer have it all
	c.cutAs(1, 2, 3)
	c.Machine("old-a-3").Kill()
	c.Sleep(20 * time.Second)
	if _, kept := c.Machine("old-a-1").Disk.Snapshot()[store.PartitionFile(3)]; kept {
		t.Fatal("no partition has changed hands")
	}
	c.cutAs(1, 2)
	c.expectMended()
}

func TestAReplicaThatWaitsForTheNewHolderStaysAWholeCopy(t *testing.T) {
	c := withFiles(t, threeWholeCells)
	c.cutAs(1, 2)
	c.Machine("old-a-2").Kill()
	c.keepWriting(20 * time.Second)
	disk := sim.NewDisk(1)
	disk.Restore(c.Machine("old-a-1").Disk.Snapshot())
	if report, err := store.Check(host.OS{}, disk, 1); err != nil || report.Range.Len() != 4 {
		t.Errorf("its folder has %v: %v", report.Range, err)
	}
}

func TestAReplicaIsAddedToACellWhoseDisksAreFilling(t *testing.T) {
	c := withFullDisks(t, shape{logs: 1, sequencers: 1, cells: []int{2, 1, 1}, bits: 5})
	c.must(c.roomFor(1, 2, 3))
	c.cutAs(1, 2, 3)
	c.awaitWhole()
}

// roomFor is the check that init makes before it gives the first cell these replicas.
func (c *cluster) roomFor(numbers ...int) error {
	log := c.Layout.Log("old")
	return deploy.CheckRoom(ctx, c.Operator.Host, c.Operator.Net, log.Cells[0], recut(log, 0, numbers))
}

func TestReplicasChangePlacesOnlyIfTheyHaveRoom(t *testing.T) {
	for name, cells := range map[string][]int{"in an only cell": {2}, "beside other cells": {2, 1, 1}} {
		t.Run(name, func(t *testing.T) {
			c := withFullDisks(t, shape{logs: 1, sequencers: 1, cells: cells, bits: 5})
			if err := c.roomFor(2, 1); err == nil || !strings.Contains(err.Error(), "the order that they had") {
				t.Errorf("the check gave %v", err)
			}
			c.cutAs(2, 1) // as if the disks had filled since the check
			for _, name := range []string{"old-a-1", "old-a-2"} {
				c.expectWaiting(name, "the copy needs")
			}
			c.must(c.roomFor(1, 2))
			c.cutAs(1, 2)
			c.awaitWhole()

			for room := 0; c.roomFor(2, 1) != nil; room += 32 << 10 { // the least that passes must be enough
				for _, m := range c.machines(c.Layout.Log("old").Cells[0].Replicas) {
					m.Disk.Fill(room + 32<<10)
				}
			}
			c.cutAs(2, 1)
			c.awaitWhole()
			c.saveAndWait("user-1", 0)
			c.checkValuesOnDisk()
		})
	}
}

func withFullDisks(t *testing.T, s shape) *cluster {
	c := start(t, 1, s)
	c.accounts(2000)
	c.keepWriting(30 * time.Second)
	for _, name := range []string{"old-a-1", "old-a-2"} {
		disk, held := c.Machine(name).Disk, 0
		for file, data := range disk.Snapshot() {
			if strings.HasPrefix(file, "tree-") {
				held += len(data)
			}
		}
		disk.Fill(held / 4)
	}
	return c
}

func TestEveryCellOfASealedLogIsRecutAtOnce(t *testing.T) {
	s := usual
	s.cells = []int{1, 1, 1}
	c := withFiles(t, s)
	c.migrate("old", operator.Pace{})
	c.dismissSequencers()
	c.changeOld(func(l *layout.Log) {
		for i, cell := range l.Cells {
			l.Cells[i] = cutCell(l, cell.Name, "", 2)
		}
	})
	c.expectMended()
}

func TestTheOnlyVoterIsMendedFromAFollower(t *testing.T) {
	c := withFiles(t, shape{logs: 1, sequencers: 1, followers: 1, cells: []int{1}, bits: 2})
	c.damage(c.Layout.Log("old").Cells[0], store.PartitionFile(1))
	c.expectMended()
}

func TestAReplicaWhoseWriteFailsInACopyExits(t *testing.T) {
	c := withFiles(t, threeWholeCells)
	m, exited := c.Machine("old-c-1"), false
	m.Kill()
	c.flipFooter(m.Name, 0)
	m.OnExit = func(error) { exited = true }
	c.Net.Intercept = func(message sim.Message) bool {
		if message.Method == "clone-entries" && !exited {
			m.Disk.FailOnce(sim.Write, 0)
		}
		return true
	}
	m.Restart()
	c.eventually(10*time.Second, "it exits", func() bool { return exited })
	m.Disk.Mend()
	m.Restart()
	c.expectMended()
}

func TestServersCopyWhileEachCellLacksAReplica(t *testing.T) {
	c := withFiles(t, shape{logs: 1, sequencers: 1, lookups: 1, cells: []int{3, 3, 3}, bits: 2})
	for _, name := range []string{"old-a-1", "old-b-2", "old-c-3"} {
		c.Machine(name).Kill()
	}
	c.Machine("old-lookup-1").Restart()
	c.Sleep(time.Second)
	c.eventually(20*time.Second, "the lookup server is ready", func() bool { return c.ready["old-lookup-1"]() })
}

// So many lookup servers do not pull from the sequencers, and nor does a follower, whose first replica needs all that are struck.
func TestServersFollowTheLogWhileEachCellLacksAReplica(t *testing.T) {
	for name, strike := range map[string]func(*cluster, *sim.Machine){
		"killed":  func(_ *cluster, m *sim.Machine) { m.Kill() },
		"cut off": func(c *cluster, m *sim.Machine) { c.Net.Isolate(m) },
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 1, followers: 1, lookups: 17, cells: []int{6, 6, 6}, bits: 3})
			c.accounts(20)
			for _, name := range []string{"old-a-1", "old-b-2", "old-c-3"} {
				strike(c, c.Machine(name))
			}
			c.Sleep(10 * time.Second)
			servers := append(layout.Names(c.Layout.Log("old").Lookups), "old-d-1")
			for range 15 { // for longer than a lookup server stays away from its own cell
				signed := c.oracle.last["old"]
				c.Sleep(time.Second)
				for _, name := range servers {
					if heads := status(c, protocol.ReplicaStatus, name).Cursor.Heads; heads < signed {
						t.Fatalf("at %v, %s is at size %d, and the log had %d a second ago", c.Elapsed(), name, heads, signed)
					}
				}
			}

			c.Net.Heal()
			c.reviveAll()
			c.Sleep(15 * time.Second)
			cells := map[string]*layout.Cell{}
			c.Net.Intercept = func(m sim.Message) bool {
				if m.Method == protocol.Pull.Name && !m.Answer && slices.Contains(servers, m.From.Name) {
					to := c.Layout.Log("old").CellOf(m.To.Name)
					if cells[m.From.Name] = cmp.Or(cells[m.From.Name], to); cells[m.From.Name] != to {
						t.Errorf("%s still pulls from several cells", m.From.Name)
					}
				}
				return true
			}
			c.saveAndWait("user-1", 3*time.Second)
			c.Net.Intercept = nil
			c.finish()
		})
	}
}

func TestAFollowerTurnsToTheVotersIfItsUpstreamsAllLackOneRange(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, cells: []int{1}, bits: 2})
	c.changeOld(func(l *layout.Log) {
		for range 4 {
			l.Cells = append(l.Cells, newCell(l, "a", 2))
		}
		l.Cells = append(l.Cells, newCell(l, "b", 1))
	})
	c.Sleep(30 * time.Second)
	log := c.Layout.Log("old")
	last := log.Cells[5]
	_, upstreams := log.Upstreams(last)
	for _, cell := range upstreams {
		c.Machine(cell.Replicas[0].Name).PowerCut()
	}
	c.Sleep(90 * time.Second)
	signed := c.oracle.last["old"]
	c.Sleep(2 * time.Second)
	if heads := status(c, protocol.ReplicaStatus, last.Replicas[0].Name).Cursor.Heads; heads < signed {
		t.Errorf("it is at size %d, and the log had %d two seconds ago", heads, signed)
	}
}

func TestAFolderOfAnotherLogIsNotRepaired(t *testing.T) {
	c := withFiles(t, usual)
	files, m := c.Machine("old-c-1").Disk.Snapshot(), c.Machine("new-c-1")
	delete(files, "store")
	var exit error
	m.OnExit = func(err error) { exit = err }
	m.Kill()
	m.Disk.Restore(files)
	m.Restart()
	c.eventually(10*time.Second, "it exits", func() bool { return exit != nil })
	if !strings.Contains(exit.Error(), "another log") || !maps.EqualFunc(files, m.Disk.Snapshot(), bytes.Equal) {
		t.Errorf("it said %q, or changed the files", exit)
	}
}
