package sequencer_test

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// backupEverything is backup for the sequencers and the cells together.
func (c *cluster) backupEverything() (restore func()) {
	sequencers := backup(c.sequencers...)
	var stores []store
	for _, v := range c.voters {
		stores = append(stores, v.clone())
	}
	return func() {
		sequencers()
		for i, v := range c.voters {
			v.store = stores[i].clone()
			v.Restart()
		}
	}
}

func TestReplicasHaltSequencersRestoredFromABackup(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, groupSize(seed))
		restore := backup(c.sequencers...)
		c.save(c.newWrite(nil))
		c.awaitHeads(2)
		restore()
		c.awaitHalt()

		restart(c.sequencers...)
		c.awaitHalt()
		if _, err := call(c, protocol.Submit, &protocol.Writes{c.newWrite(nil)}); !api.Is(err, api.Halted) {
			t.Errorf("a write to a halted log: %v", err)
		}
		c.expectSilence()
	})
}

func TestAHaltedLogResumesFromAFolderThatLacksNothing(t *testing.T) {
	c := newCluster(t, 1, 3)
	restore := backup(c.sequencers...)
	c.save(c.newWrite(nil))
	c.Sleep(2500 * time.Millisecond)
	latest := c.leader().Disk.Snapshot()
	restore()
	c.awaitHalt()
	for _, m := range c.sequencers {
		m.Kill()
		m.Disk.Restore(latest)
	}
	c.mend()
	c.save(c.newWrite(nil))
}

func TestAWitnessHaltsALogRestoredWhole(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.addWitness()
	c.awaitHeads(2)
	restore := c.backupEverything()
	c.save(c.newWrite(nil))
	c.awaitHeads(2)

	c.witness.PowerCut()
	restore()
	c.expectSilence()
	if _, err := call(c, protocol.Lease, &rpc.None{}); err == nil {
		t.Error("a lease was granted before the witness was heard")
	}
	c.witness.Restart()
	c.awaitHalt()
}

func TestANewLogWithAKeyInUseHalts(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.addWitness()
	c.awaitHeads(2)
	for i, m := range c.sequencers {
		m.Kill()
		c.must(sequencer.Wipe(m.Disk))
		c.must(sequencer.Init(m.Disk, sequencer.Genesis{Log: c.log}))
		c.voters[i].store = newStore(sequencer.Genesis{})
		c.voters[i].Restart()
	}
	c.mend()
	c.awaitHalt()
}

func TestNoLeaderSignsWithoutTheWitness(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.addWitness()
	c.awaitHeads(2)
	c.unattended = true
	c.witness.PowerCut()
	c.Sleep(2 * time.Second)
	c.expectSilence()
	restart(c.leader())
	c.expectSilence()
	c.witness.Restart()
	c.expectSilence() // it may have lost heads that another copy of the log has signed
	c.unattended = false
	c.Operator.Host.Go(c.keepVouching)
	c.awaitHeads(2)
}

func TestOnlyAHeadThatTheLogLacksHaltsIt(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.Sleep(70 * time.Second)
	for _, size := range []kt.Size{1, c.size() - 20, c.size()} {
		_, err := call(c, protocol.Report, new(c.signed[size]))
		c.must(err)
	}
	if _, err := call(c, protocol.Report, new(key.Sign(config, c.size()-20, kt.Hash{1}))); !api.Is(err, api.Halted) {
		t.Errorf("a second head of one size: %v", err)
	}
	c.awaitHalt()
	c.expectSilence()
}

// forkReplicas makes the replicas prove consistency from a history that the sequencers never had.
func (c *cluster) forkReplicas() {
	impostor := newImpostor()
	impostor.Advance(200, time.Second)
	for _, v := range c.voters {
		protocol.Ask.Handle(v.Env().Mux, func(_ context.Context, q *protocol.Question) (*protocol.Answer, error) {
			body, _, err := impostor.Answer(string(q.Request.Op), q.Request.Body, false)
			return &protocol.Answer{Body: body}, err
		})
	}
}

func TestAnOldHeadIsJudgedByAReplicasProof(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.Sleep(70 * time.Second)
	c.forkReplicas()
	if _, err := call(c, protocol.Report, new(c.signed[1])); !api.Is(err, api.Halted) {
		t.Errorf("a head that the replicas' log does not extend: %v", err)
	}
}

// The head that the witness holds in these two is a true one, so reporting it halts nothing.

func TestAWitnessesEvidenceHaltsTheLogAtOnce(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.addWitness()
	before := c.size()
	c.forkReplicas()
	if c.awaitHalt(); c.size() > before+2 {
		t.Errorf("%d more heads were signed", c.size()-before)
	}
}

func TestAWitnessesEvidenceHaltsTheLogAtTheNextReservation(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.Net.Intercept = func(m sim.Message) bool { return m.From != c.witness || m.Answer || m.To.Role != layout.Sequencer }
	c.addWitness()
	c.forkReplicas()
	c.awaitHalt()
}

func TestAReplicaVotesOnlyForItsOwnCellAndPartitions(t *testing.T) {
	c := newCluster(t, 1, 3)
	a := c.voters[0]
	c.voters[1].mute, c.voters[2].mute = true, true
	c.Sleep(3 * time.Second)
	vote := func(cell string) error {
		ballot := a.ballot()
		ballot.Cell = cell
		_, err := protocol.Vote.Call(t.Context(), a.Env().Net, c.leader().Name, ballot, time.Second)
		return err
	}
	signed := len(c.signed)
	if err := vote("b"); !api.Is(err, api.Forbidden) {
		t.Errorf("a vote for another cell: %v", err)
	}
	c.log.Cells[0].Replicas[0].Partitions.End--
	if err := vote("a"); !api.Is(err, api.Forbidden) {
		t.Errorf("a vote on a peer's partition: %v", err)
	}
	if c.Sleep(3 * time.Second); len(c.signed) != signed {
		t.Error("one replica made a majority")
	}
}
