package simtest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt/chain"
)

func (c *cluster) hasTakenOver(log string) bool {
	done, _ := c.operator.HasTakenOver(ctx, c.Layout.Log(log))
	return done
}

// sealAndDie makes the one write of a seal, as a command does that is killed just then.
func (c *cluster) sealAndDie(log string) {
	c.must(c.operator.Announce(ctx, c.Layout.Log(log)))
	successor := c.Layout.Successor(log).ID()
	_, err := c.operator.Put(ctx, log, protocol.Seal, []protocol.Item{protocol.RecordItem(chain.TopicSealed, c.Layout.Log(log).ID(), successor[:])})
	c.must(err)
}

func (c *cluster) moveAll(log string) {
	c.must(c.operator.Start(ctx, log, operator.Pace{}))
	c.eventually(time.Minute, "all has moved", func() bool {
		p, _ := c.operator.Progress(ctx, log)
		return p.Done
	})
}

func TestASealFinishesWithoutItsCommandOrAMover(t *testing.T) {
	c := start(t, 1, usual)
	c.moveAfter(8)
	c.Machine("old-mover-1").Kill()
	c.sealAndDie("old")
	c.eventually(5*time.Second, "the new log has taken over", func() bool { return c.hasTakenOver("new") })
	_, err := c.save(c.newPhone(), "newcomer")
	if c.must(err); !c.sealIsConfirmed() {
		t.Error("a phone could not confirm the seal")
	}
	_, err = c.operator.Seal(ctx, "old")
	c.must(err)
}

func TestASilentCellDoesNotDelayTheRecordOfASeal(t *testing.T) {
	s := usual
	s.cells = []int{4, 1, 1}
	c := start(t, 2, s)
	c.moveAfter(8)
	for _, log := range c.Layout.Logs {
		for _, m := range c.machines(log.Cells[0].Replicas) {
			c.Net.Isolate(m)
		}
	}
	c.Operator.Host.Go(func() { c.operator.SealNow(ctx, "old") })
	c.eventually(time.Minute, "the log is sealed", func() bool { return status(c, protocol.ReplicaStatus, "old-b-1").Sealed })
	sealed := c.Elapsed()
	c.eventually(2*time.Minute, "the new log has taken over", func() bool { return c.hasTakenOver("new") })
	if took := c.Elapsed() - sealed; took > 4*time.Second {
		t.Errorf("sign-ups were refused for %v", took)
	}
}

func TestNoLogIsSealedWhileItsSuccessorCannotSave(t *testing.T) {
	c := start(t, 3, usual)
	c.moveAfter(8)
	record, err := operator.Introduction(c.Layout.Logs[0], c.Layout.Logs[1]) // as an earlier attempt left it
	c.must(err)
	_, err = c.operator.Put(ctx, "new", protocol.Record, []protocol.Item{record})
	c.must(err)
	for _, m := range c.machines(c.Layout.Log("new").Sequencers) {
		m.Kill()
	}
	if _, err := c.operator.SealNow(ctx, "old"); err == nil || c.progress().Sealed {
		t.Errorf("sealing gave %v", err)
	}
}

func TestAnAuditedLogIsSealedOnlyWithItsAuditor(t *testing.T) {
	s := audited
	s.logs, s.auditorLag = 3, time.Hour
	c, _ := startAudited(t, 5, s)
	c.moveAll("new")
	c.Machine(newAuditor).Kill()
	if _, err := c.operator.SealNow(ctx, "new"); !api.Is(err, api.Unavailable) || !strings.Contains(err.Error(), "auditor") || c.logState("new").Sealed {
		t.Fatalf("sealing gave %v", err)
	}

	// The auditor may also die just after that check. The successor then stays open to a recovery.
	c.sealAndDie("new")
	if c.Sleep(30 * time.Second); c.hasTakenOver("third") {
		t.Fatal("a final head that no phone accepts was recorded")
	}
	c.Machine(newAuditor).Restart()
	c.eventually(time.Minute, "the third log has taken over", func() bool { return c.hasTakenOver("third") })
	_, err := c.save(c.newPhone(), "newcomer")
	c.must(err)
}

func TestAClosingAuditorThatIsGoneBlocksNoSeal(t *testing.T) {
	s := usual
	s.closingAuditor = true
	c := start(t, 1, s)
	c.accounts(3)
	c.Machine("old-auditor-1").Kill()
	c.moveAll("old")
	if c.must(second(c.operator.Seal(ctx, "old"))); !c.sealIsConfirmed() {
		t.Error("a phone could not confirm the seal")
	}
}

func TestSignUpsGoOnWhileALogIsPadded(t *testing.T) {
	c := newCluster(t, sim.New(t, 4), shape{logs: 2, sequencers: 1, movers: 1, cells: []int{1}})
	for _, log := range c.Layout.Logs {
		log.Period = 4 * time.Second
	}
	for _, n := range c.Layout.Nodes() { // some read the period once
		c.Machine(n.Name).Kill()
		c.Machine(n.Name).Restart()
	}
	c.awaitServing()
	c.moveAfter(8)
	_, err := protocol.Sweep.Call(ctx, c.Operator.Net, layout.Names(c.Layout.Log("old").Sequencers)[0], &protocol.Swept{PadTo: 1 << 13}, time.Second)
	c.must(err)
	c.Sleep(4 * time.Second)
	c.must(host.Each(c.Operator.Host, 4, 4, func(i int) error {
		c.Sleep(time.Duration(i) * 70 * time.Millisecond) // so that some come just after another's round
		_, err := c.save(c.newPhone(), fmt.Sprint("newcomer-", i))
		return err
	}))
	if c.logState("old").Head.Size >= 1<<13 {
		t.Error("the sign-ups waited for the padding to end")
	}
}

func TestASealWaitsForALookupServerThatIsLoading(t *testing.T) {
	c := start(t, 2, withLookups)
	c.moveAfter(8)
	const loading = "old-lookup-1"
	c.Net.Intercept = func(m sim.Message) bool {
		return m.From.Name != loading || m.Method == protocol.ReplicaStatus.Name || m.Method == protocol.ReadRoom.Name
	}
	c.Machine(loading).Kill()
	c.revive(c.Machine(loading))
	c.Sleep(time.Minute)
	awaited := false
	c.must(c.operator.AwaitLoading(ctx, "old", func(servers []string) {
		awaited, c.Net.Intercept = awaited || servers[len(servers)-1] == loading, nil
	}))
	if !awaited || !status(c, protocol.ReadRoom, loading).Loaded {
		t.Error("the seal did not wait for it")
	}
}

func TestAReplicaSaysWhetherItReachesThePreviousLog(t *testing.T) {
	c := start(t, 1, usual)
	c.Net.Partition(c.machines(c.Layout.Log("old").Replicas()), c.machines(c.Layout.Log("new").Replicas()))
	c.Sleep(20 * time.Second)
	for _, want := range []bool{false, true} {
		reaches, err := protocol.ReachesPredecessor.Call(ctx, c.Operator.Net, "new-a-1", &rpc.None{}, 15*time.Second)
		if c.must(err); *reaches != want {
			t.Errorf("it says %t", *reaches)
		}
		c.Net.Heal()
	}
}
