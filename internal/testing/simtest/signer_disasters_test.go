package simtest

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt/chain"
)

// loseKeyService leaves a log with an epoch whose roots are committed and reserved, and which has no head.
func (c *cluster) loseKeyService(log string) {
	for _, n := range c.Layout.Log(log).Sequencers {
		c.signers.ailments[n.Name] = ailments["absent"]
	}
}

func TestAWitnessThatIsSlowerThanEachSignatureIsSeatedAgain(t *testing.T) {
	c := startWithSigners(t, lone)
	far := c.machines(c.Layout.Log("old").Witnesses)[0]
	c.Net.Delay = func(m sim.Message) time.Duration {
		if m.From == far || m.To == far {
			return 40 * time.Millisecond
		}
		return 0
	}
	far.Kill()
	c.revive(far)
	c.Sleep(20 * time.Second)
	for _, witness := range c.logState("old").Witnesses {
		if witness.Standing != protocol.Seated {
			t.Errorf("%s is %s", witness.Name, witness.Standing)
		}
	}
	c.finish()
}

func TestARecoveryFromALostKeyServiceKeepsEverySavedUpdate(t *testing.T) {
	for _, witnesses := range []int{0, 3} {
		for _, when := range []string{"at rest", "in a move", "at the seal"} {
			t.Run(fmt.Sprint(when, " with ", witnesses), func(t *testing.T) {
				s := lean
				s.witnesses, s.signers = witnesses, true
				r := startRescueOf(t, 1, s)
				r.shape = s
				phone := r.device()
				r.need(second(apptest.Save(ctx, phone, []byte("alice"), []byte("saved"))))
				r.set("bob", "saved")
				switch old, next := r.Layout.Log("old"), r.Layout.Log("new").ID(); when {
				case "in a move":
					r.moveShare("old", 50)
				case "at the seal":
					r.moveAll("old")
					r.need(r.operator.Announce(ctx, old))
					r.afterNextHead()
					r.Operator.Host.Go(func() {
						_, _ = r.operator.Put(ctx, "old", protocol.Seal, []protocol.Item{protocol.RecordItem(chain.TopicSealed, old.ID(), next[:])})
					})
				}
				r.loseKeyService("old")
				r.Sleep(20 * time.Second)
				job := r.job("new", r.kill("old"))
				if keepingUnheaded(job) && witnesses > 0 {
					t.Error("the witnesses know the last head, and yet the operator is asked")
				}
				r.recover(job)
				r.expect("alice", "saved")
				r.expect("bob", "saved")
				if changes := r.told(phone); slices.ContainsFunc(changes, func(c client.Change) bool { return len(c.Label) > 0 }) {
					t.Errorf("the phone is told %+v", changes)
				}
				r.need(second(apptest.Save(ctx, phone, []byte("alice"), []byte("later"))))
				r.expect("alice", "later")
			})
		}
	}
}

// afterNextHead returns early in an epoch of the old log.
func (c *cluster) afterNextHead() {
	size := c.logState("old").Head.Size
	for c.logState("old").Head.Size == size {
		c.Sleep(10 * time.Millisecond)
	}
}

// The old log hears of no closure, and its witnesses' consent to one head is still good when the service returns.
func TestAKeyServiceThatReturnsAfterARecoverySignsNothingBeyondItsEnd(t *testing.T) {
	s := lean
	s.witnesses, s.signers = 3, true
	r := startRescueOf(t, 1, s)
	r.shape = s
	r.set("alice", "first")
	r.afterNextHead()
	r.loseKeyService("old")
	r.Operator.Host.Go(func() { _, _ = apptest.Save(ctx, r.device(), []byte("alice"), []byte("second")) })
	r.Sleep(3 * time.Second)
	r.Net.Partition(r.keepersOf("old"), r.machines(r.Layout.Log("old").Witnesses))
	last := r.backUp("old")
	last.running = false
	r.Net.Intercept = func(m sim.Message) bool {
		return m.From.Name != r.Operator.Self.Name || m.To.Log != "old" || m.To.Role == layout.Witness
	}
	end := r.fill(r.job("new", last)).Notice.Ends[0]
	clear(r.signers.ailments)
	r.Sleep(20 * time.Second)
	r.Net.Intercept = nil
	if head := r.logState("old").Head; head.Size != last.head.Size+1 || head.Size != end.Size || head.Root != end.Root {
		t.Errorf("the log had size %d, and has now signed size %d, but the notice ends it at %d", last.head.Size, head.Size, end.Size)
	}
	r.stop("old")
	r.publish("new")
	r.expect("alice", "second")
}

// resigning gives the head in one replica's tip its other valid signature.
type resigning struct {
	rpc.Network
	replica string
}

func (n resigning) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	answer, err := n.Network.Call(ctx, node, method, request, limit)
	var tip protocol.Tip
	if err != nil || node != n.replica || method != protocol.ReadTip.Name || wire.Parse(slices.Clone(answer), &tip) != nil {
		return answer, err
	}
	negate(tip.Head.Signature)
	return wire.Append(nil, &tip), nil
}

func TestALogIsReseededBeforeASignatureThoughItsReplicasHoldTwoOfTheLast(t *testing.T) {
	c := startWithSigners(t, lone)
	c.loseKeyService("old")
	c.Sleep(5 * time.Second)
	c.loseSequencers("old")
	log := c.Layout.Log("old")
	var disks []host.Disk
	for _, m := range c.machines(log.Sequencers) {
		disks = append(disks, m.Disk)
	}
	c.must(second(sequencer.Reseed(ctx, c.Operator.Host, resigning{c.Operator.Net, log.Replicas()[0].Name}, log, disks...)))
	c.reviveAll()
	clear(c.signers.ailments)
	c.saveAndWait("after the reseeding", 0)
	c.finish()
}

// The restored sequencers hold committed roots, for which they take no new vote.
func TestSequencersThatGoBackToBeforeASignatureHalt(t *testing.T) {
	c := startWithSigners(t, lone)
	sequencers := c.machines(c.Layout.Log("old").Sequencers)
	c.loseKeyService("old")
	c.Sleep(5 * time.Second)
	earlier := snapshots(sequencers)
	clear(c.signers.ailments)
	c.saveAndWait("later", 0)
	for _, m := range sequencers {
		m.Kill()
	}
	for _, m := range sequencers {
		restore(m, earlier[m.Name])
	}
	c.expectHalt()
}

// A slow signer and a lack of processor time each make a leader hand over. They must not send the lead back and forth.
func TestAStarvedLeaderHandsOverOnlyToASignerAsGoodAsItsOwn(t *testing.T) {
	for name, test := range map[string]struct {
		slow      int // sequencers with a slow signer, of which the leader is the last
		elections uint64
	}{"one is slow": {1, 1}, "both followers are slow": {2, 0}, "all are slow": {3, 1}} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(t *testing.T, seed uint64) {
				s := servedLog
				s.signers = true
				c := start(t, seed, s)
				leader, sequencers := c.leader("old"), c.machines(c.Layout.Log("old").Sequencers)
				for i := range test.slow {
					c.signers.ailments[sequencers[(slices.Index(sequencers, leader)+1+i)%3].Name] = ailments["slow"]
				}
				c.Sleep(5 * time.Second)
				term, signed, feed := c.term("old"), c.oracle.last["old"], c.starve(leader)
				c.Sleep(time.Minute)
				if feed(); c.term("old")-term != test.elections || c.oracle.last["old"]-signed < 10 {
					t.Errorf("there were %d elections and %d heads", c.term("old")-term, c.oracle.last["old"]-signed)
				}
			})
		})
	}
}
