package simtest

import (
	"fmt"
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
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// signedSize returns the size of the old log's latest head that a replica has.
func (c *cluster) signedSize() (size kt.Size) {
	for _, n := range c.Layout.Log("old").Replicas() {
		size = max(size, status(c, protocol.ReplicaStatus, n.Name).Head.Size)
	}
	return size
}

// toldToPeers returns the state that a replica gives one of cell c, or an empty one if it is silent.
func (c *cluster) toldToPeers(replica string) *protocol.ReplicaState {
	state, err := protocol.ReplicaStatus.Call(ctx, c.Machine("old-c-1").Env().Net, replica, &rpc.None{}, 100*time.Millisecond)
	if err != nil {
		return new(protocol.ReplicaState)
	}
	return state
}

// checkCellHas fails unless, for each partition, some disk of cell a has a number of epochs.
func (c *cluster) checkCellHas(epochs kt.Size) {
	c.t.Helper()
	log := c.Layout.Log("old")
	has := make([]kt.Size, log.PartitionBits.All().Len())
	for _, m := range c.machines(log.Cells[0].Replicas) {
		disk := sim.NewDisk(0)
		disk.Restore(m.Disk.Snapshot())
		if report, err := store.Check(host.OS{}, disk, 1); err == nil {
			for p := report.Range.First; p < report.Range.End; p++ {
				has[p] = max(has[p], report.Cursor.Epochs)
			}
		}
	}
	if slices.Min(has) < epochs {
		c.fail("the cell has voted on epoch %d, and its disks have its partitions up to %v", epochs, has)
	}
}

// A peer with an old disk earns its vote from what this replica says.
func TestABorrowerThatRestartsStillTellsOfItsLastVote(t *testing.T) {
	c, _ := widenDuringARepair(t, "old-a-2", "old-a-3")
	c.must(second(c.save(c.newPhone("old-c-1"), "during both")))
	c.eachSequencer((*sim.Machine).Kill)
	c.stopLending()
	signed := c.signedSize()
	for _, when := range []string{"before", "after"} {
		state := c.toldToPeers("old-a-3")
		if state.Voting || state.Within(signed-1, kt.Hash{}) {
			t.Errorf("%s a power cut, it has voted on epoch %d, and says %+v", when, signed, state)
		}
		c.Machine("old-a-3").PowerCut()
		c.revive(c.Machine("old-a-3"))
		c.Sleep(time.Second)
	}
}

// The new holder borrows states for epochs that its store never gets, and then finishes its copy at an earlier head.
func TestALenderKeepsItsPartitionUntilTheNewHolderHasWhatWasLent(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, cells: []int{2, 1, 1}, bits: 3})
	c.accounts(20)
	copies, feed := false, true
	c.alsoLose(func(m sim.Message) bool {
		return m.From.Name == "old-a-2" && !m.Answer && (!copies && m.Method == "clone-stock" || !feed && m.Method == protocol.Pull.Name)
	})
	c.cutAs(1, 2, 3)
	c.Sleep(5 * time.Second)
	feed = false
	c.Sleep(5 * time.Second)
	lent := c.signedSize()
	copies = true
	c.Sleep(20 * time.Second)
	heir, given := c.toldToPeers("old-a-2"), c.Layout.Node("old-a-2").Partitions
	if heir.Serves == nil || !heir.Serves.Covers(given) || heir.Cursor.Heads >= lent-1 {
		t.Fatalf("the new holder has not finished its copy behind the log: %+v", heir)
	}
	if heir.Voting || heir.Cursor.Epochs < lent {
		t.Errorf("it has voted on epoch %d, and says %+v", lent, heir)
	}
	if lender := status(c, protocol.ReplicaStatus, "old-a-1"); !lender.Serves.Contains(given.First) {
		t.Errorf("the lender has dropped epochs that no other disk of its cell has: it serves %v", lender.Serves)
	}
	feed = true
	c.awaitResharded()
	if c.Machine("old-a-2").Disk.Snapshot()["borrowed-vote"] != nil {
		t.Error("the record of the vote is still there")
	}
}

// TestBorrowSeeds reshards a cell slowly during a move, while another cell is down or copying, so that every head needs borrowed
// votes. Lenders, borrowers and sequencers lose power meanwhile, and the layout may change again.
func TestBorrowSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runBorrowSeed(t, seed) })
	}
}

func runBorrowSeed(t *testing.T, seed uint64) {
	w := sim.New(t, seed)
	c := newCluster(t, w, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{1 + w.Rand.IntN(3), 1, 1 + w.Rand.IntN(2)}, bits: 3})
	c.awaitServing()
	load, _ := c.traffic(c.accounts(16))
	load.every(2*time.Second, c.checkValuesOnDisk)
	down, before := c.Machine("old-b-1"), layout.Names(c.Layout.Log("old").Cells[0].Replicas)
	down.Kill()
	slow := true // copies, and the feed from which an empty replica of a young log would catch up
	c.alsoLose(func(m sim.Message) bool {
		return slow && !m.Answer && strings.HasPrefix(m.From.Name, "old-a-") &&
			(strings.HasPrefix(m.Method, "clone-") || m.Method == protocol.Pull.Name && !slices.Contains(before, m.From.Name))
	})
	reshard := func() {
		if order := c.orderOf(0); len(order) > 1 && c.Chance(0.3) {
			c.cutAs(c.shuffled(order)...)
		} else if len(order) < 6 {
			c.cutAs(c.grown(order)...)
		}
	}
	// goesOn requires further heads, and that cell a has them and tells of them.
	goesOn := func() {
		size := c.signedSize() + 2
		c.eventually(time.Minute, "heads are signed", func() bool { return c.signedSize() >= size || c.isSealed() })
		size = c.signedSize()
		c.checkCellHas(size)
		for _, n := range c.Layout.Log("old").Cells[0].Replicas {
			if state := c.toldToPeers(n.Name); !c.isSealed() && state.Phase != "" && state.Phase != protocol.Opening && state.Cursor.Epochs < size {
				c.fail("%s has voted on epoch %d, and says %+v", n.Name, size, state)
			}
		}
	}
	reshard()
	goesOn()
	var moved bool
	c.Operator.Host.Go(func() { c.migrate("old", operator.Pace{}); moved = true })
	for range 4 {
		c.Sleep(c.Between(0, 2*time.Second))
		log := c.Layout.Log("old")
		switch c.Rand.IntN(5) {
		case 0:
			reshard()
		case 1:
			slow = false
		default:
			m := pick(c, c.machines(slices.Concat(log.Cells[0].Replicas, log.Sequencers[:1])))
			m.PowerCut()
			c.Sleep(c.Between(0, 2*time.Second))
			c.revive(m)
		}
		goesOn()
	}
	slow = false
	goesOn()
	c.revive(down)
	c.awaitResharded()
	c.eventually(3*time.Minute, "the log is sealed", func() bool { return moved })
	load.stop()
	c.finish()
}

func (c *cluster) isSealed() bool { return status(c, protocol.ReplicaStatus, "old-c-1").Sealed }

// The other cells are down, so only the lender gets the last epoch. Its borrower votes on that, and the sequencer is then lost.
// In about one seed of four, the other cells are lost just before a head reaches them, and so are two epochs behind that vote.
func TestAReseedFollowsABorrowedVoteOnAnEpochWithNoHead(t *testing.T) {
	for seed := range uint64(13) {
		lenderIsLost := seed > 0
		t.Run(fmt.Sprint("seed ", max(seed, 1), ", the lender is lost too: ", lenderIsLost), func(t *testing.T) {
			c := start(t, max(seed, 1), shape{logs: 1, sequencers: 1, cells: []int{1, 1, 1}, bits: 2})
			c.accounts(20)
			c.alsoLose(func(m sim.Message) bool {
				return m.From.Name == "old-a-2" && !m.Answer && (strings.HasPrefix(m.Method, "clone-") || m.Method == protocol.Pull.Name)
			})
			c.cutAs(1, 2)
			c.Sleep(5 * time.Second)
			others := []*sim.Machine{c.Machine("old-b-1"), c.Machine("old-c-1")}
			for _, m := range others {
				m.Kill()
			}
			c.Sleep(3 * time.Second)
			if voted := c.Machine("old-a-2").Disk.Snapshot()["borrowed-vote"]; voted == nil {
				t.Fatal("it has borrowed no vote")
			}
			if c.loseSequencers("old"); lenderIsLost {
				c.decommission("old-a-1")
				others = append(others, c.Machine("old-a-1"))
			}
			for _, m := range others {
				c.revive(m)
			}
			c.Net.Intercept = nil
			c.reseedAll("old")
			c.eventually(time.Minute, "a write is saved", func() bool { return second(c.save(c.newPhone("old-c-1"), "afterwards")) == nil })
			c.finish()
		})
	}
}
