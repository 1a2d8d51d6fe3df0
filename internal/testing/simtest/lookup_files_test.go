package simtest

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// countShardCalls counts, by the role that answers, the calls by which lookup servers load.
func (c *cluster) countShardCalls() map[layout.Role]int {
	calls := map[layout.Role]int{}
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == "present-shards" && !m.Answer {
			calls[m.To.Role]++
		}
		return true
	}
	return calls
}

func TestALookupServerLoadsOnlyIfTheFeedHasLeftItBehind(t *testing.T) {
	for down, partitions := range map[time.Duration]int{time.Second: 0, 2 * time.Minute: 0, 10 * time.Minute: 4} {
		t.Run(down.String(), func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 2, cells: []int{1}, bits: 2})
			labels, calls := c.accounts(8), c.countShardCalls()
			c.Machine("old-lookup-1").PowerCut()
			for end := c.Elapsed() + down; c.Elapsed() < end; {
				c.must(second(c.save(c.newPhone("old-lookup-2"), "at "+c.Elapsed().String())))
			}
			c.Machine("old-lookup-1").Restart()
			c.Sleep(time.Second)
			c.eventually(5*time.Second, "it serves", c.ready["old-lookup-1"])
			if calls[layout.Lookup] != partitions || calls[layout.Replica] > 0 {
				t.Errorf("it made the calls %v", calls)
			}
			c.tryEverything("old-lookup-1", labels)
		})
	}
}

func TestARestartedLookupServerTakesUpItsNewShare(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 4, cells: []int{1}, bits: 3})
	labels, calls := c.accounts(20), c.countShardCalls()
	fewer := *c.Layout.Logs[0]
	fewer.Lookups = fewer.Lookups[:2]
	c.Layout = &layout.Cluster{Logs: []*layout.Log{&fewer}}
	c.Machine("old-lookup-3").Kill()
	c.Machine("old-lookup-4").Kill()
	c.restartLookups(0, "old-lookup-1")
	c.awaitResharded()
	if room := status(c, protocol.ReadRoom, "old-lookup-1"); room.Share != 8 || calls[layout.Lookup] != 2*4 { // each server gains four
		t.Errorf("it made the calls %v, and has %+v", calls, room)
	}
	c.Machine("old-lookup-2").Kill()
	c.Machine("old-a-1").Kill()
	for _, label := range labels {
		c.must(second(c.lookUp(c.newPhone("old-lookup-1"), label)))
	}
}

// Every other node is restored, and the operator vouches wrongly. Only the lookup server's journal knows better.
func TestALookupServersFilesHaltARestoredLog(t *testing.T) {
	for name, lose := range map[string]string{"whole": "", "with a partition lost": "tree-0001"} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 1, cells: []int{1}, bits: 2})
			server, backups := c.Machine("old-lookup-1"), map[*sim.Machine]sim.Snapshot{}
			for _, name := range []string{"old-seq-1", "old-a-1"} {
				backups[c.Machine(name)] = c.Machine(name).Disk.Snapshot()
			}
			c.Sleep(20 * time.Second)
			label := c.accounts(1)[0]
			c.Sleep(2 * time.Second)
			server.PowerCut()
			files := server.Disk.Snapshot()
			delete(files, lose)
			server.Disk.Restore(files)
			for m, backup := range backups {
				m.Kill()
				m.Disk.Restore(backup)
			}
			c.oracle = newOracle(c)
			c.reviveAll()
			c.eventually(time.Minute, "the log halts", func() bool { return c.logState("old").Halted != "" })
			if a, err := c.newPhone(server.Name).Lookup(ctx, []byte(label)); err == nil && a.Found {
				t.Error("the server answered from a head that the log has lost")
			}
		})
	}
}

func TestAnErasureReachesALookupServerThatWasDown(t *testing.T) {
	for name, sealed := range map[string]bool{"a running log": false, "a sealed log": true} {
		t.Run(name, func(t *testing.T) {
			c, secret := start(t, 1, withLookups), []byte("a value that is to be erased")
			c.must(second(apptest.Save(ctx, c.newPhone(), []byte("leaver"), secret)))
			c.Sleep(40 * time.Second)
			holders := func() (names []string) {
				for _, m := range c.machines(append(c.Layout.Logs[0].Lookups[:3:3], c.Layout.Logs[1].Lookups...)) {
					for file, data := range m.Disk.Snapshot() {
						if bytes.Contains(data, secret) {
							names = append(names, m.Name, file)
						}
					}
				}
				return names
			}
			server := c.Machine(holders()[0])
			if server.PowerCut(); sealed {
				c.declareOff(server.Name)
				c.migrate("old", operator.Pace{})
			}
			if _, err := c.erase("leaver"); err == nil {
				t.Error("the erasure succeeded without the server")
			}
			server.Restart()
			c.eventually(time.Minute, "the erasure succeeds", func() bool { return second(c.erase("leaver")) == nil })
			if c.Sleep(15 * time.Second); len(holders()) > 0 {
				t.Errorf("the value is still in %v", holders())
			}
		})
	}
}

func TestAnImportWaitsBeforeALookupServersDiskIsFull(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 1, cells: []int{1}, bits: 2})
	disk, items := c.Machine("old-lookup-1").Disk, make([]protocol.Item, 400)
	for i := range items {
		items[i] = protocol.Item{Label: fmt.Append(nil, "large-", i), Value: make([]byte, 4000)}
	}
	disk.Fill(1 << 20)
	var obstacle string
	intake, done := operator.Intake{Operator: c.operator, Waiting: func(why string) { obstacle = why }}, false
	c.Operator.Host.Go(func() { c.must(second(intake.Import(ctx, items))); done = true })
	c.Sleep(2 * time.Minute)
	if room := status(c, protocol.ReadRoom, "old-lookup-1"); done || room.Full || room.Leaves == 0 || !strings.Contains(obstacle, "the disk of old-lookup-1") {
		t.Fatalf("the import waits for %q, and the server has %+v", obstacle, room)
	}
	disk.Mend()
	c.eventually(time.Minute, "the import ends", func() bool { return done })
}
