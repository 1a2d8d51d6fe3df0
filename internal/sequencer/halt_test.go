package sequencer_test

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/internal/sequencer"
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
	restore := c.backupEverything()
	c.save(c.newWrite(nil))
	c.awaitHeads(2)
	c.addWitness()
	c.Sleep(time.Second)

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

func TestOnlyAColdStartWaitsForTheWitness(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.addWitness()
	c.awaitHeads(2)
	c.witness.PowerCut()
	for range 4 {
		leader := c.leader()
		restart(leader)
		c.awaitHeads(3)
	}
	restart(c.sequencers...)
	c.Sleep(3 * time.Second)
	c.expectSilence()
	c.witness.Restart()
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

func TestAWitnessesEvidenceStopsTheNextLeader(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.addWitness()
	c.forkReplicas()
	c.awaitHeads(3) // the head that the witness holds is a true one, so reporting it halts nothing
	restart(c.leader())
	c.awaitHalt()
}
