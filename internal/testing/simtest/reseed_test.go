package simtest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func (c *cluster) loseSequencers(log string) {
	for _, m := range c.machines(c.Layout.Log(log).Sequencers) {
		m.Kill()
		m.Disk.Wipe()
	}
}

func (c *cluster) reseed(log string, sequencers []*sim.Machine) error {
	var disks []host.Disk
	for _, m := range sequencers {
		disks = append(disks, m.Disk)
	}
	_, err := sequencer.Reseed(ctx, c.Operator.Host, c.Operator.Net, c.Layout.Log(log), disks...)
	return err
}

// reseedAll keeps trying while the cells catch up with each other, and then starts the sequencers.
func (c *cluster) reseedAll(log string) {
	c.t.Helper()
	for deadline := c.Elapsed() + time.Minute; ; {
		err := c.reseed(log, c.machines(c.Layout.Log(log).Sequencers))
		if err == nil {
			break
		} else if c.Elapsed() > deadline {
			c.t.Fatalf("at %v: %v", c.Elapsed(), err)
		}
		c.Sleep(time.Second)
	}
	c.reviveAll()
}

func TestReseedingSignsALostHeadAgain(t *testing.T) {
	s := lone
	s.witnesses = 1
	c := start(t, 1, s)
	c.accounts(3)
	phone := c.newPhone()
	_, err := c.save(phone, "writer")
	c.must(err)
	c.Sleep(200 * time.Millisecond)

	// Once a vote is on its way nobody hears of anything more, and cell c has not had the epoch.
	voted, signed := map[string]bool{}, c.oracle.last["old"]
	c.Net.Intercept = func(m sim.Message) bool {
		voted[m.From.Name] = voted[m.From.Name] || m.Method == protocol.Vote.Name
		return m.Method != protocol.Pull.Name || !m.Answer || !voted[m.To.Name] && m.To.Name != "old-c-1"
	}
	c.Sleep(3 * time.Second)
	if held := status(c, protocol.ReplicaStatus, "old-b-1").Cursor; c.oracle.last["old"] != signed+1 || held.Heads != signed {
		t.Fatalf("the log has signed size %d, and a replica is at %v", c.oracle.last["old"], held)
	}
	c.loseSequencers("old")
	if err := c.reseed("old", c.machines(c.Layout.Log("old").Sequencers)); err == nil || !strings.Contains(err.Error(), "catch up") {
		t.Errorf("with one cell an epoch behind: %v", err)
	}
	c.Net.Intercept = nil
	c.reseedAll("old")
	_, err = c.save(phone, "writer")
	c.must(err)
	c.finish()
}

// The other cells hold the head's epoch, so nothing but the signature is missing.
func TestAReseedSignsAgainAHeadThatOnlyAWitnessStillHas(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, witnesses: 1, cells: []int{1, 1, 1}, bits: 2})
	c.accounts(3)
	votes, feed := false, true
	c.Net.Intercept = func(m sim.Message) bool {
		feedsA := m.To.Name == "old-a-1" || m.From.Name == "old-a-1" && !m.Answer
		return (votes || m.Method != protocol.Vote.Name) && (feed || m.Method != protocol.Pull.Name || feedsA)
	}
	c.Sleep(2 * time.Second)
	last := status(c, protocol.ReplicaStatus, "old-b-1").Cursor.Epochs
	votes, feed = true, false
	witness := c.Layout.Log("old").Witnesses[0].Name
	c.eventually(time.Minute, "the witness has the head", func() bool { return status(c, protocol.WitnessStatus, witness).Head.Size == last })
	c.loseSequencers("old")
	c.decommission("old-a-1")
	c.Sleep(2 * time.Second)
	c.Net.Intercept = nil
	c.revive(c.Machine("old-a-1"))
	c.reseedAll("old")
	c.eventually(time.Minute, "a write is saved", func() bool { return second(c.save(c.newPhone("old-c-1"), "afterwards")) == nil })
	c.finish()
}

func TestAHaltedLogIsReseededAndOutranksAFolderLeftOver(t *testing.T) {
	c := start(t, 2, lone)
	sequencers := c.machines(c.Layout.Log("old").Sequencers)
	c.goBack(sequencers)
	c.expectHalt()
	if err := c.reseed("old", nil); err == nil || !strings.Contains(err.Error(), "is running") {
		t.Errorf("with the sequencers running: %v", err)
	}
	for _, m := range sequencers {
		m.Kill()
	}
	sequencers[0].Disk.Wipe()
	if err := c.reseed("old", sequencers); !errors.Is(err, sequencer.ErrExists) {
		t.Errorf("with folders that are not empty: %v", err)
	}
	sequencers[1].Disk.Wipe()
	c.must(c.reseed("old", sequencers[:1]))
	c.must(c.reseed("old", sequencers[1:2]))
	c.reviveAll()
	c.Sleep(3 * time.Second)
	_, err := c.save(c.newPhone(), "after the reseeding")
	c.must(err)
	c.finish()
}

func TestReseedingNeedsEveryReplicaAndWitnessToAgree(t *testing.T) {
	s := lone
	s.witnesses = 1
	c := start(t, 3, s)
	log := c.Layout.Log("old")
	c.goBack(c.machines(slices.Concat(log.Sequencers, log.Replicas())))
	c.loseSequencers("old")
	c.Sleep(5 * time.Second)
	for _, refusal := range []struct{ down, says string }{
		{"", "would fork the log"}, {"old-witness-1", "every witness"}, {"old-a-2", "every replica"},
	} {
		if refusal.down != "" {
			c.Machine(refusal.down).Kill()
		}
		if err := c.reseed("old", c.machines(log.Sequencers)); err == nil || !strings.Contains(err.Error(), refusal.says) {
			t.Errorf("with %q down: %v", refusal.down, err)
		}
	}
	if _, err := sequencer.Check(c.Machine("old-seq-1").Disk); !errors.Is(err, sequencer.ErrNoLog) {
		t.Errorf("after the refusals, a folder gives: %v", err)
	}
}

// Either log loses all its sequencers, at any instant of a move under traffic. It takes -seeds too.
func TestReseedingDuringAMove(t *testing.T) {
	var first, last uint64
	if n, _ := fmt.Sscanf(*seeds, "%d-%d", &first, &last); n < 2 {
		last = first
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := usual
			s.witnesses = 1
			c := start(t, seed, s)
			load, phones := c.traffic(c.accounts(8))
			c.persist(func() error { return c.operator.Start(ctx, "old", operator.Pace{Rate: 1}) })
			c.Sleep(c.Between(0, 20*time.Second))
			if c.Chance(0.5) { // between an epoch and its head
				voted := false
				c.Net.Intercept = func(m sim.Message) bool { voted = voted || m.Method == protocol.Vote.Name; return true }
				c.Until(2*time.Second, func() bool { return voted })
			}
			log := logNames[c.Rand.IntN(4)/3]
			c.loseSequencers(log)
			c.reseedAll(log)
			c.persist(func() error {
				return errors.Join(c.operator.Start(ctx, "old", operator.Pace{Rate: 4}), c.operator.Resume(ctx, "old"))
			})
			c.migrate("old", operator.Pace{Rate: 4, Percent: 100})
			load.stop()
			c.awaitServing()
			c.oracle.checkHeads()
			c.Sleep(2 * time.Second)
			c.checkClosing(phones)
			c.oracle.checkLabels()
		})
	}
}

func TestAHeadThatReachedOneReplicaSpreadsWithoutSequencers(t *testing.T) {
	c := start(t, 4, shape{logs: 1, sequencers: 3, cells: []int{2, 2, 2}, bits: 2})
	c.Net.Intercept = func(m sim.Message) bool {
		var feed epoch.Feed
		return m.Method != protocol.Pull.Name || !m.Answer || m.To.Name == "old-a-2" || wire.Parse(m.Body, &feed) != nil || len(feed.Heads) == 0
	}
	c.Sleep(4 * time.Second)
	c.loseSequencers("old")
	c.Net.Intercept = nil
	c.reseedAll("old")
	_, err := c.save(c.newPhone(), "after the reseeding")
	c.must(err)
	c.finish()
}

func TestReseedingTakesBackAnEpochThatCanHaveNoHead(t *testing.T) {
	c := start(t, 4, shape{logs: 1, sequencers: 3, cells: []int{2, 2, 2}, bits: 2})
	load, _ := c.traffic(c.accounts(8))
	c.Sleep(3 * time.Second)
	c.Net.Intercept = func(m sim.Message) bool { // the second half of the partitions gets no more epochs
		var feed epoch.Feed
		return m.Method != protocol.Pull.Name || !m.Answer || !strings.HasSuffix(m.To.Name, "-2") ||
			wire.Parse(m.Body, &feed) != nil || len(feed.Epochs) == 0
	}
	c.Sleep(4 * time.Second)
	c.loseSequencers("old")
	c.Net.Intercept = nil
	c.Sleep(5 * time.Second)
	if first, second := status(c, protocol.ReplicaStatus, "old-a-1").Cursor, status(c, protocol.ReplicaStatus, "old-a-2").Cursor; first.Epochs != second.Epochs+1 {
		t.Fatalf("the halves are at %v and %v", first, second)
	}
	c.must(c.reseed("old", c.machines(c.Layout.Log("old").Sequencers)))
	c.Machine("old-b-1").PowerCut()
	c.reviveAll()
	c.Sleep(10 * time.Second)
	load.stop()
	_, err := c.save(c.newPhone(), "after the reseeding")
	c.must(err)
	c.finish()
}

func TestReseedingTakesBackAnEpochThatOnlyAFollowerHolds(t *testing.T) {
	c := start(t, 4, shape{logs: 1, sequencers: 3, followers: 1, cells: []int{1, 1, 1}, bits: 2})
	voters := c.machines(layout.ReplicasOf(c.Layout.Log("old").VotingCells()))
	cursor := func(name string) epoch.Cursor { return status(c, protocol.ReplicaStatus, name).Cursor }
	c.Sleep(time.Second/2 - c.Now().Sub(time.UnixMilli(int64(status(c, protocol.ReplicaStatus, "old-d-1").Timestamp)))) // between epochs
	for _, m := range voters {
		m.Disk.Before(sim.Write, 0, func() { _ = m.Env().Host.Wait(ctx, nil, time.Hour) })
	}
	c.Sleep(time.Second)
	if voter, follower := cursor("old-c-1"), cursor("old-d-1"); follower.Epochs != voter.Epochs+1 {
		t.Fatalf("an upstream that is slow to apply an epoch is at %v, and its follower at %v", voter, follower)
	}
	c.loseSequencers("old")
	for _, m := range voters {
		m.PowerCut()
		m.Restart()
	}
	c.reseedAll("old")
	_, err := c.save(c.newPhone(), "after the reseeding")
	c.must(err)
	c.finish()
}

// A log's only voting cell cannot be re-cut, so these revisions replace it. The sequencers are lost just before
// each in turn, while one replica of that cell lacks an epoch that the other has.
func TestReseedingEndsTheReplacementOfTheOnlyCell(t *testing.T) {
	revisions := []func(*layout.Log){
		func(l *layout.Log) { l.Cells = append(l.Cells, cutCell(l, "b", "a", 3)) },
		func(l *layout.Log) { l.Cells[1] = cutCell(l, "b", "", 3) },
		func(l *layout.Log) { l.Cells[0] = cutCell(l, "a", "b", 2) },
		func(l *layout.Log) { l.Cells = l.Cells[1:] },
	}
	for struck := range revisions {
		t.Run(fmt.Sprint("revision ", struck), func(t *testing.T) {
			c := start(t, 4, shape{logs: 1, sequencers: 3, cells: []int{2}, bits: 4})
			c.accounts(50)
			for i, revise := range revisions {
				if i == struck {
					c.Net.Intercept = func(m sim.Message) bool {
						var feed epoch.Feed
						return m.Method != protocol.Pull.Name || !m.Answer || m.To.Name != "old-a-1" || wire.Parse(m.Body, &feed) != nil || len(feed.Epochs) == 0
					}
					c.Sleep(4 * time.Second)
					c.loseSequencers("old")
					c.Net.Intercept = nil
				}
				c.changeOld(revise)
				if c.Sleep(10 * time.Second); i == struck {
					c.reseedAll("old")
				}
				c.awaitWhole()
				c.must(second(c.save(c.newPhone(), fmt.Sprint("after revision ", i))))
			}
			c.finish()
		})
	}
}
