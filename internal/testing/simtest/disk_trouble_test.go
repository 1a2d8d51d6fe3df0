package simtest

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// Each kind of file that a node has gets an unreadable byte in turn, at its start and at its end.
func TestANodeWithAnUnreadableSectorRepairsItself(t *testing.T) {
	numbers := regexp.MustCompile(`\d+`)
	for _, name := range []string{"old-a-1", "old-lookup-1"} {
		t.Run(name, func(t *testing.T) {
			c := withFiles(t, shape{logs: 1, sequencers: 1, lookups: 1, cells: []int{1, 1, 1}, bits: 1})
			c.keepWriting(20 * time.Second)
			m, struck := c.Machine(name), map[string]int{}
			m.OnExit = func(err error) { c.fail("it exited: %v", err) }
			for !t.Failed() {
				m.Kill()
				files := m.Disk.Snapshot()
				names := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(file string) bool {
					return len(files[file]) == 0 || struck[numbers.ReplaceAllString(file, "")] == 2
				})
				if len(names) == 0 {
					return
				}
				kind := numbers.ReplaceAllString(names[0], "")
				m.Disk.Rot(names[0], struck[kind]*(len(files[names[0]])-1))
				struck[kind]++
				m.Restart()
				c.Sleep(5 * time.Second)
				c.awaitServing()
			}
		})
	}
}

func TestASequencerWithAnUnreadableSectorRepairsItself(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, cells: []int{1}, bits: 1})
	m := c.Machine(c.Layout.Log("old").Sequencers[0].Name)
	m.OnExit = func(err error) { c.fail("it exited: %v", err) }
	for i := range 6 {
		c.saveAndWait("user-1", time.Second)
		m.Kill()
		files := m.Disk.Snapshot()
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(file string) bool { return len(files[file]) == 0 })
		name := names[i/2%len(names)]
		m.Disk.Rot(name, i%2*(len(files[name])-1))
		m.Restart()
		c.eventually(time.Minute, "it follows the log despite "+name, func() bool { return status(c, protocol.SequencerStatus, m.Name).Warm })
	}
	c.finish()
}

func TestAReplicaServesItsOtherPartitionsWhileOneIsRepaired(t *testing.T) {
	const symptom = "one damaged partition has taken the whole replica out of service"
	knownbug.Expect(t, symptom)
	c := withFiles(t, shape{logs: 1, sequencers: 1, cells: []int{1, 1, 1}, bits: 2})
	c.Net.Intercept = func(m sim.Message) bool { return m.Method != "clone-partition" } // as a large one takes minutes
	c.damage(c.Layout.Log("old").Cells[0], "tree-0003")
	c.eventually(5*time.Minute, "the scrub finds the damage", func() bool { return status(c, protocol.ReplicaStatus, "old-a-1").Rebuilds > 0 })
	if c.Sleep(3 * time.Second); status(c, protocol.ReplicaStatus, "old-a-1").Serves == nil {
		t.Error(symptom)
	}
}

const coldStartWaits = "the cold start waits for the copy"

// startColdAmidCopies cuts a log's power once some trouble has set its replicas copying, and their copies last for minutes.
func startColdAmidCopies(t *testing.T, trouble func(*cluster)) {
	c := withFiles(t, shape{logs: 1, sequencers: 1, witnesses: 1, cells: []int{1, 1, 1}, bits: 2})
	c.keepWriting(pastTheJournal)
	c.Net.Intercept = func(m sim.Message) bool { return m.Method != "clone-partition" }
	trouble(c)
	c.keepWriting(time.Minute)
	log := c.Layout.Log("old")
	for _, m := range c.machines(slices.Concat(log.Sequencers, log.Replicas())) {
		m.PowerCut()
		c.After(time.Second, m.Restart)
	}
	signed := c.oracle.last["old"]
	c.Sleep(2 * time.Minute)
	waited := c.oracle.last["old"] <= signed+1
	c.Net.Intercept = nil
	if c.expectMended(); waited && !t.Failed() {
		t.Error(coldStartWaits)
	}
}

func TestAColdStartDoesNotWaitForAWidenedCellBesideAnEmptiedOne(t *testing.T) {
	knownbug.Expect(t, coldStartWaits)
	startColdAmidCopies(t, func(c *cluster) {
		c.empty("old-c-1")
		c.cutAs(1, 2)
	})
}

func TestAColdStartDoesNotWaitForOneCellThatIsCopying(t *testing.T) {
	t.Run("emptied", func(t *testing.T) { startColdAmidCopies(t, func(c *cluster) { c.empty("old-c-1") }) })
	t.Run("widened", func(t *testing.T) { startColdAmidCopies(t, func(c *cluster) { c.cutAs(1, 2) }) })
}

// empty restarts a node on an empty disk.
func (c *cluster) empty(name string) {
	m := c.Machine(name)
	m.Kill()
	m.Disk.Wipe()
	m.Restart()
}

func TestAReplicaOutlivesFilesThatAreRemovedUnderIt(t *testing.T) {
	for _, prefix := range []string{"tree-0000.", "journal-"} {
		t.Run(prefix, func(t *testing.T) {
			c := withFiles(t, shape{logs: 1, sequencers: 1, cells: []int{1, 1, 1}})
			m := c.Machine("old-a-1")
			m.OnExit = func(err error) { c.fail("it exited: %v", err) }
			if bytesIn(m, prefix) == 0 {
				t.Fatal("it has no such file")
			}
			for _, name := range slices.Sorted(maps.Keys(m.Disk.Snapshot())) {
				if strings.HasPrefix(name, prefix) {
					c.must(m.Disk.Remove(name))
				}
			}
			c.importLarge(200)
			c.keepWriting(pastTheJournal)
			c.expectMended()
		})
	}
}

// hangFirstDonor loses a node's calls of one method to the first node that it asks. It returns a test of whether there was any.
func (c *cluster) hangFirstDonor(asker, method string) (struck func() bool) {
	hung := ""
	c.Net.Intercept = func(m sim.Message) bool {
		if m.From.Name != asker || m.Answer || m.Method != method {
			return true
		}
		if hung == "" {
			hung = m.To.Name
		}
		return m.To.Name != hung
	}
	return func() bool { return hung != "" }
}

// mergeBesideAHungDonor has one replica take over its whole cell within a limit.
func mergeBesideAHungDonor(t *testing.T, bits epoch.Bits, limit time.Duration) {
	c := withFiles(t, shape{logs: 1, sequencers: 1, cells: []int{2, 1, 1}, bits: bits})
	c.hangFirstDonor("old-a-1", "clone-partition")
	c.cutAs(1)
	c.eventually(limit, "it has every partition", func() bool {
		serves := status(c, protocol.ReplicaStatus, "old-a-1").Serves
		return serves != nil && *serves == bits.All()
	})
}

func TestAReshardingWaitsOnlyOnceForADonorWhoseDiskHangs(t *testing.T) {
	mergeBesideAHungDonor(t, 4, 100*time.Second)
}

func TestAReshardingLeavesAHungDonorWithinSeconds(t *testing.T) {
	mergeBesideAHungDonor(t, 2, 20*time.Second)
}

// withEmptiedLookupServer returns a cluster whose lookup server is about to load.
func withEmptiedLookupServer(t *testing.T, cells ...int) *cluster {
	c := withFiles(t, shape{logs: 1, sequencers: 1, lookups: 1, cells: cells, bits: 2})
	c.empty("old-lookup-1")
	return c
}

func (c *cluster) awaitLoaded(limit time.Duration) {
	c.t.Helper()
	c.eventually(limit, "the lookup server has loaded", func() bool {
		return status(c, protocol.ReplicaStatus, "old-lookup-1").Phase == protocol.Serving
	})
}

func TestALookupServerLeavesAHungDonorWithinSeconds(t *testing.T) {
	for _, method := range []string{"clone-entries", "present-shards"} {
		t.Run(method, func(t *testing.T) {
			c := withEmptiedLookupServer(t, 1, 1, 1)
			struck := c.hangFirstDonor("old-lookup-1", method)
			if c.awaitLoaded(20 * time.Second); !struck() {
				t.Error("no donor hung")
			}
		})
	}
}

func TestALookupServerLoadsFromItsOnlyDonorThoughThatIsSlow(t *testing.T) {
	c := withEmptiedLookupServer(t, 1)
	c.Net.Delay = func(m sim.Message) time.Duration {
		if m.Method == "present-shards" && m.Answer {
			return 7 * time.Second
		}
		return 0
	}
	c.awaitLoaded(10 * time.Minute)
}

func TestALogStartsThoughItsCellsWereReshardedBeforeItsFirstHead(t *testing.T) {
	for epochs, lost := range []string{protocol.Pull.Name, protocol.Vote.Name} {
		t.Run(fmt.Sprint(epochs, " epochs"), func(t *testing.T) {
			c := newCluster(t, sim.New(t, 1), shape{logs: 1, sequencers: 1, cells: []int{1, 1, 1}, bits: 2})
			c.Net.Intercept = func(m sim.Message) bool { return m.Method != lost }
			c.Sleep(10 * time.Second)
			if at := status(c, protocol.ReplicaStatus, "old-a-1").Cursor; int(at.Epochs) != epochs || at.Heads > 0 {
				t.Fatalf("a replica is at %+v", at)
			}
			for i := range 3 {
				c.cutCellAs(i, []int{1, 2})
			}
			c.Sleep(5 * time.Second)
			c.Net.Intercept = nil
			c.awaitWhole()
			c.saveAndWait("first", 0)
			c.finish()
		})
	}
}

func TestAddingReplicasRelievesOneWhoseDiskIsFull(t *testing.T) {
	c := withFiles(t, shape{logs: 1, sequencers: 1, cells: []int{1, 1, 1}, bits: 3})
	full := c.Machine("old-a-1")
	full.Kill()
	c.importLarge(100)
	full.Disk.Fill(4 << 10)
	c.cutAs(1, 2, 3, 4, 5, 6, 7, 8)
	full.Restart()
	c.awaitResharded()
}

func (c *cluster) importLarge(labels int) {
	items := make([]protocol.Item, labels)
	for i := range items {
		items[i] = protocol.Item{Label: fmt.Append(nil, "large ", c.Elapsed(), i), Value: make([]byte, 1000)}
	}
	c.must(second((&operator.Intake{Operator: c.operator}).Import(ctx, items)))
}

func bytesIn(m *sim.Machine, prefix string) (total int) {
	for name, data := range m.Disk.Snapshot() {
		if strings.HasPrefix(name, prefix) {
			total += len(data)
		}
	}
	return total
}

func TestAReplicaWithRoomForOnePartitionTradesItForAnother(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, cells: []int{2, 1, 1}, bits: 1})
	c.accounts(2000)
	c.keepWriting(4 * time.Minute)
	m := c.Machine("old-a-2")
	m.Disk.Fill(bytesIn(m, "tree-") * 9 / 10)
	c.must(c.roomFor(2, 3))
	c.cutAs(2, 3)
	c.awaitResharded()
}

func TestAddingLookupServersRelievesOneWhoseDiskIsFull(t *testing.T) {
	for _, closed := range []bool{true, false} {
		t.Run(fmt.Sprint("closed=", closed), func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 2, cells: []int{1}, bits: 4})
			c.importLarge(1500)
			c.Sleep(time.Minute)
			m := c.Machine("old-lookup-1")
			if m.Disk.Fill(bytesIn(m, "") / 5); closed {
				m.Disk.Fill(0)
				c.eventually(time.Minute, "the server is full", func() bool { return status(c, protocol.ReadRoom, m.Name).Full })
			}
			c.haveLookups(8)
			c.Sleep(time.Second)
			c.eventually(2*time.Minute, "it serves its new share", func() bool {
				return c.ready[m.Name]() && status(c, protocol.ReplicaStatus, m.Name).Resharding == ""
			})
		})
	}
}
