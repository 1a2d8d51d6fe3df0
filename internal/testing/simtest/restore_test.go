package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

var witnessed = shape{logs: 1, sequencers: 3, witnesses: 1, cells: []int{2, 1, 1}, bits: 2}

func (c *cluster) logState(log string) *protocol.SequencerState {
	return status(c, protocol.SequencerStatus, c.leader(log).Name)
}

func (c *cluster) nodesOf(log string) []*sim.Machine {
	l := c.Layout.Log(log)
	return c.machines(slices.Concat(l.Sequencers, l.Replicas(), l.Witnesses))
}

// coldStart cuts the power to a log's sequencers and replicas. Its witnesses are elsewhere.
func (c *cluster) coldStart(log string) {
	for _, m := range c.keepersOf(log) {
		m.PowerCut()
	}
	c.reviveAll()
}

// expectStandstill checks that for a good while the log signs nothing and answers no new phone.
func (c *cluster) expectStandstill(label string) {
	c.t.Helper()
	signed := c.oracle.last["old"]
	for range 5 {
		c.Sleep(2 * time.Second)
		if a, err := c.lookUp(c.newPhone(), label); err == nil {
			c.t.Fatalf("a new phone was given %q", a.Value)
		}
	}
	if c.oracle.last["old"] != signed {
		c.t.Fatalf("the log went from size %d to %d", signed, c.oracle.last["old"])
	}
}

// TestRestoreSeeds is the fault mix with one restore on top, of a kind that no set of nodes can
// tell from a restart by themselves. The oracle objects to any fork, lost update or moved value.
func TestRestoreSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runRestoreSeed(t, seed) })
	}
}

func runRestoreSeed(t *testing.T, seed uint64) {
	w := sim.New(t, seed)
	s := drawShape(w)
	whole := w.Chance(0.4)
	if whole {
		s.witnesses = max(s.witnesses, 1)
	}
	c := newCluster(t, w, s)
	c.awaitServing()
	load, _ := c.traffic(c.accounts(5))
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: uint64(1 + w.Rand.IntN(8))}))
	c.Sleep(c.Between(0, 6*time.Second))

	log := pick(c, c.Layout.Logs)
	victims := slices.Concat(log.Sequencers, pick(c, log.VotingCells()).Replicas)
	if whole {
		victims = slices.Concat(log.Sequencers, log.Replicas())
	}
	restore, backedUp := backUp(c.machines(victims)), c.oracle.last[log.Name]
	c.Sleep(c.Between(0, 15*time.Second))
	if c.Chance(0.3) {
		c.migrate("old", operator.Pace{Rate: 10})
	}
	c.eventually(time.Minute, "a later head is known beyond the restored nodes", func() bool { return c.knownBeyond(log, victims) > backedUp+1 })

	// The nodes that know better may be down at first, and return in any order amid other faults.
	restore()
	for _, m := range c.nodesOf(log.Name) {
		if m.Up() && c.Chance(0.8) {
			m.PowerCut()
			c.After(c.Between(0, 20*time.Second), func() { c.revive(m) })
		} else {
			c.revive(m)
		}
	}
	signed := c.oracle.last[log.Name]
	nemesis := c.unleashSome(diskSparing, w.Rand.IntN(3))
	c.Sleep(20 * time.Second)
	nemesis.stop()
	c.eventually(time.Minute, "the log halts", func() bool { return c.logState(log.Name).Halted != "" })
	load.stop()
	if c.oracle.last[log.Name] != signed {
		t.Errorf("the restored log went from size %d to %d", signed, c.oracle.last[log.Name])
	}
}

// knownBeyond returns the size of the latest head that a node other than the victims holds.
func (c *cluster) knownBeyond(log *layout.Log, victims []*layout.Node) (size kt.Size) {
	for _, node := range log.Witnesses {
		size = max(size, status(c, protocol.WitnessStatus, node.Name).Head.Size)
	}
	for _, node := range log.Replicas() {
		if !slices.Contains(victims, node) {
			size = max(size, status(c, protocol.ReplicaStatus, node.Name).Head.Size)
		}
	}
	return size
}

// The operator vouches, wrongly, so only the silence of the other cells holds the log back.
func TestOneRestoredCellDoesNotServeAMovedValue(t *testing.T) {
	c := start(t, 1, usual)
	label, log := c.accounts(3)[0], c.Layout.Log("old")
	victims := c.machines(slices.Concat(log.Sequencers, log.Cells[0].Replicas))
	restore := backUp(victims)
	c.migrate("old", operator.Pace{Rate: 10})
	_, err := c.save(c.newPhone(), label)
	c.must(err)
	for _, m := range c.nodesOf("old") {
		m.Kill()
	}
	restore()
	for _, m := range victims {
		m.Restart()
	}
	c.expectStandstill(label)
	c.reviveAll()
	c.eventually(time.Minute, "the log halts", func() bool { return c.logState("old").Halted != "" })
	if a, err := c.lookUp(c.newPhone(), label); err != nil || a.Log.Index != 1 {
		t.Errorf("once the other cells were back, a lookup gave %q and %v", a.Value, err)
	}
}

func TestWithoutAnInformedWitnessAColdStartNeedsTheOperatorsWord(t *testing.T) {
	for name, s := range map[string]shape{"none": lone, "emptied": witnessed} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, s)
			c.unattended = true
			label := c.accounts(3)[0]
			for _, m := range c.machines(c.Layout.Log("old").Witnesses) {
				m.Kill()
				m.Disk.Wipe()
			}
			c.coldStart("old")
			c.expectStandstill(label)

			size := c.logState("old").Head.Size
			if _, err := protocol.Vouch.Call(ctx, c.Operator.Net, c.leader("old").Name, new(size+1), time.Second); !api.Is(err, api.Invalid) {
				t.Errorf("vouching for a head that the sequencers lack gave %v", err)
			}
			c.expectStandstill(label)
			_, err := protocol.Vouch.Call(ctx, c.Operator.Net, c.leader("old").Name, &size, time.Second)
			c.must(err)
			_, err = c.save(c.newPhone(), label)
			c.must(err)
		})
	}
}

func TestAWitnessedLogStartsColdByItself(t *testing.T) {
	c := start(t, 1, witnessed)
	c.unattended = true
	label := c.accounts(3)[0]
	c.Sleep(time.Second)
	c.coldStart("old")
	c.awaitServing()
	_, err := c.save(c.newPhone(), label)
	c.must(err)
}

func TestADeadWitnessDoesNotHoldUpANewLeader(t *testing.T) {
	c, _, _ := startWitnessed(t, 4, 3)
	phone := c.newPhone()
	_, err := c.save(phone, "writer")
	c.must(err)
	c.Net.Isolate(c.Machine("old-witness-1"))
	c.Net.Isolate(c.leader("old"))
	began := c.Elapsed()
	if _, err := c.save(phone, "writer"); err != nil || c.Elapsed()-began > 3*time.Second {
		t.Errorf("the update gave %v after %v", err, c.Elapsed()-began)
	}
}

// loseHeadOf restores every node of the log, the witness too, to before a phone's update.
func (c *cluster) loseHeadOf(phone *client.Client) kt.SignedRoot {
	c.accounts(3)
	c.Sleep(time.Second)
	restore := backUp(c.nodesOf("old"))
	c.Sleep(20 * time.Second)
	saved, err := c.save(phone, "lost")
	c.must(err)
	restore()
	c.oracle = newOracle(c) // the operator vouches, wrongly, and so forks the log
	c.reviveAll()
	c.awaitServing()
	return saved.SignedRoot
}

func TestAPhonesLaterHeadHaltsALogRestoredWithItsWitness(t *testing.T) {
	for name, call := range map[string]func(*client.Client) error{
		"lookup": func(p *client.Client) error { _, err := p.Lookup(ctx, []byte("user-0")); return err },
		"update": func(p *client.Client) error {
			_, err := apptest.Save(ctx, p, []byte("lost"), []byte("again"))
			return err
		},
		"monitor": func(p *client.Client) error { _, err := p.Monitor(ctx); return err },
	} {
		for _, outgrown := range []bool{false, true} {
			t.Run(fmt.Sprint(name, outgrown), func(t *testing.T) {
				c := start(t, 1, witnessed)
				phone := c.newPhone()
				head := c.loseHeadOf(phone)
				if outgrown {
					c.Sleep(100 * time.Second) // past the heads that the sequencers remember
				}
				err := call(phone)
				if c.logState("old").Halted == "" {
					t.Errorf("the log runs on, and the phone got %v", err)
				}
				if lie, ok := errors.AsType[*client.MisbehaviorError](err); ok {
					if fork, err := client.CheckEvidence(lie.Evidence); err != nil || fork.Size != head.Size {
						t.Errorf("the evidence shows %+v: %v", fork, err)
					}
				} else if outgrown || !api.Is(err, api.Halted) {
					t.Errorf("the phone got %v", err)
				}
				if !bytes.Contains(phone.SignedHeads(), head.Signature) {
					t.Error("the phone cannot export the head that was lost")
				}
			})
		}
	}
}

func TestOnlyASignedHeadThatTheLogLacksHaltsIt(t *testing.T) {
	c := start(t, 1, witnessed)
	saved, err := c.save(c.newPhone(), "label")
	c.must(err)
	report := func(body []byte) error {
		_, err := c.RoundTrip(ctx, "old-a-1", &api.Request{Op: api.OpReport, Body: body})
		return err
	}
	later, other := saved.SignedRoot, saved.SignedRoot
	later.Size += 1000
	other.Root[0]++
	for _, body := range [][]byte{nil, api.EncodeReport(kt.SignedRoot{}), api.EncodeReport(later), api.EncodeReport(other)} {
		if err := report(body); !api.Is(err, api.Invalid) {
			t.Errorf("a report of %x gave %v", body, err)
		}
	}
	c.Net.Partition([]*sim.Machine{c.Machine("old-a-1")}, c.nodesOf("old"))
	c.Sleep(3 * time.Second)
	head := c.logState("old").Head
	if err := report(api.EncodeReport(head)); !api.Is(err, api.Behind) {
		t.Errorf("a true head gave %v at a replica that lags", err)
	}
	c.Net.Heal()
	c.Sleep(3 * time.Second)
	c.must(report(api.EncodeReport(head)))
	c.oracle.checkNoHalt()
}
