package simtest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/sequencer/wal"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// startWitnessed returns one log for which nobody vouches, a label in it, and its witnesses.
func startWitnessed(t *testing.T, seed uint64, witnesses int) (*cluster, string, []*sim.Machine) {
	s := witnessed
	s.witnesses = witnesses
	c := start(t, seed, s)
	c.unattended = true
	label := c.accounts(3)[0]
	c.Sleep(2 * time.Second)
	return c, label, c.machines(c.Layout.Log("old").Witnesses)
}

// keepersOf returns a log's sequencers and replicas.
func (c *cluster) keepersOf(log string) []*sim.Machine {
	l := c.Layout.Log(log)
	return c.machines(slices.Concat(l.Sequencers, l.Replicas()))
}

// expectNoHead checks that the log soon stops signing, and that its leader says why.
func (c *cluster) expectNoHead(because string) {
	c.t.Helper()
	c.Sleep(3 * time.Second)
	signed := c.oracle.last["old"]
	c.Sleep(10 * time.Second)
	if waiting := c.logState("old").Waiting; c.oracle.last["old"] != signed || !strings.Contains(waiting, because) {
		c.t.Fatalf("the log went from size %d to %d, and waits for %q", signed, c.oracle.last["old"], waiting)
	}
}

func (c *cluster) vouchFor(log string) {
	_, err := protocol.Vouch.Call(ctx, c.Operator.Net, c.leader(log).Name, &c.logState(log).Head.Size, time.Second)
	c.must(err)
}

func (c *cluster) declareAMove() {
	_, err := protocol.Steer.Call(ctx, c.Operator.Net, c.leader("old").Name, &protocol.Plan{Successor: kt.Hash{1}, Paused: true}, time.Second)
	c.must(err)
}

const paddedSize = 1000

func (c *cluster) pad() {
	c.declareAMove()
	_, err := protocol.Sweep.Call(ctx, c.Operator.Net, c.leader("old").Name, &protocol.Swept{PadTo: paddedSize}, time.Second)
	c.must(err)
}

// distanceWitnesses puts the witnesses a round trip away from every other node.
func (c *cluster) distanceWitnesses(roundTrip time.Duration) {
	c.Net.Delay = func(m sim.Message) time.Duration {
		if m.From.Role == layout.Witness || m.To.Role == layout.Witness {
			return roundTrip / 2
		}
		return 0
	}
}

// awaitReservation returns when the witnesses have reserved a head, and keeps their answers from the leader.
func (c *cluster) awaitReservation() {
	c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Reserve.Name || !m.Answer }
	c.Sleep(3 * time.Second)
	held, err := protocol.WitnessStatus.Call(ctx, c.Operator.Net, "old-witness-1", &rpc.None{}, time.Second)
	if err != nil || held.Reserved.Size <= c.oracle.last["old"] {
		c.t.Fatalf("the log has signed size %d, and a witness holds %+v: %v", c.oracle.last["old"], held, err)
	}
}

func TestAWitnessThatStopsAtTheBackupClearsNoFork(t *testing.T) {
	for _, story := range []struct{ witnesses, stopped int }{{1, 1}, {3, 1}, {3, 2}, {3, 3}} {
		t.Run(fmt.Sprint(story), func(t *testing.T) {
			c, label, witnesses := startWitnessed(t, 1, story.witnesses)
			for _, m := range witnesses[:story.stopped] {
				c.Net.Isolate(m) // so it keeps its seat
			}
			restore := backUp(c.keepersOf("old"))
			_, err := c.save(c.newPhone(), label)
			saved := 2*story.stopped < story.witnesses
			if (err == nil) != saved {
				t.Fatalf("the update gave %v", err)
			}
			restore()
			c.Net.Heal()
			for _, m := range witnesses[story.stopped:] {
				c.Net.Isolate(m)
			}
			if c.reviveAll(); saved {
				c.expectStandstill(label)
			} else {
				c.saveAndWait("after the restore", 0)
			}
		})
	}
}

func TestALogRestoredWithItsWitnessesAndAuditorSignsNoFork(t *testing.T) {
	s := witnessed
	s.witnesses, s.closingAuditor = 3, true
	c := start(t, 1, s)
	c.unattended = true
	label := c.accounts(3)[0]
	c.Sleep(2 * time.Second)
	restore := backUp(c.machines(c.Layout.Nodes()))
	c.saveAndWait(label, 2*time.Second)
	restore()
	c.reviveAll()
	c.expectStandstill(label)
	c.expectNoHead("keyferry vouch old")
}

func TestAReservationThatTheSequencersLackOverrulesTheOperator(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 3)
	signed := c.oracle.last["old"]
	c.Until(2*time.Second, func() bool { return c.oracle.last["old"] > signed })
	c.Sleep(200 * time.Millisecond)
	restore := backUp(c.keepersOf("old"))
	c.awaitReservation()
	restore()
	c.Net.Intercept = nil
	for _, m := range witnesses {
		m.Kill()
	}
	c.reviveAll()
	c.expectNoHead("is reserved at old-witness-1")
	c.vouchFor("old")
	c.Sleep(time.Second)
	for _, m := range witnesses {
		m.Kill()
	}
	c.expectStandstill(label)
	c.oracle.checkNoHalt()
}

// The lost head may have held tombstones, and no replica has it.
func TestALogRestoredToAReservedEpochAnswersOnlyOnceThatIsSigned(t *testing.T) {
	c, label, _ := startWitnessed(t, 1, 3)
	c.awaitReservation()
	c.coldStart("old")
	c.expectStandstill(label)
	c.Net.Intercept = nil
	c.saveAndWait(label, 0)
}

func TestACrashBetweenReservingAndSigningWedgesNothing(t *testing.T) {
	for name, crash := range map[string]func(*cluster){
		"the leader":   func(c *cluster) { c.leader("old").PowerCut() },
		"a power cut":  func(c *cluster) { c.coldStart("old") },
		"a lost group": func(c *cluster) { c.loseSequencers("old"); c.reseedAll("old") },
	} {
		for _, padding := range []bool{false, true} {
			t.Run(fmt.Sprint(name, padding), func(t *testing.T) {
				c, label, _ := startWitnessed(t, 1, 3)
				if c.distanceWitnesses(30 * time.Millisecond); padding {
					c.pad()
					c.Sleep(1500 * time.Millisecond)
				}
				c.awaitReservation()
				crash(c)
				c.Net.Intercept = nil
				c.saveAndWait(label, 0)
			})
		}
	}
}

func TestAPowerCutNeedsNobodyHoweverFastHeadsCome(t *testing.T) {
	for name, hurry := range map[string]func(*cluster){
		"a short period": func(c *cluster) { c.changeOld(func(l *layout.Log) { l.Period = 20 * time.Millisecond }) },
		"padding":        (*cluster).pad,
	} {
		t.Run(name, func(t *testing.T) {
			c, label, witnesses := startWitnessed(t, 1, 3)
			hurry(c)
			c.Sleep(2 * time.Second)
			c.Net.Isolate(witnesses[0])
			c.Sleep(500 * time.Millisecond)
			c.coldStart("old")
			c.saveAndWait(label, 0)
		})
	}
}

// No replica has a lease until the head is signed, and the head needs the witness that is behind.
func TestAWitnessCatchesUpWithALogThatWaitsForIt(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 3)
	c.Net.Isolate(witnesses[1])
	c.Sleep(5 * time.Second)
	c.awaitReservation()
	c.coldStart("old")
	c.Net.Intercept = nil
	c.Net.Heal()
	c.Net.Isolate(witnesses[2])
	c.saveAndWait(label, 0)
}

func TestDistantWitnessesServeAndClearAColdStart(t *testing.T) {
	c, label, _ := startWitnessed(t, 1, 3)
	c.distanceWitnesses(700 * time.Millisecond)
	c.saveAndWait(label, 0)
	c.coldStart("old")
	c.saveAndWait(label, 0)
}

func TestPaddingStaysQuickAndTakesWritesWithDistantWitnesses(t *testing.T) {
	var near time.Duration
	for _, roundTrip := range []time.Duration{0, 30 * time.Millisecond, 350 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			c, label, _ := startWitnessed(t, 1, 3)
			c.distanceWitnesses(roundTrip)
			c.pad()
			began := c.Elapsed()
			c.Sleep(1500 * time.Millisecond)
			if saved, err := c.save(c.newPhone(), label); err != nil || saved.Size > paddedSize*3/4 {
				t.Errorf("an update was saved at size %d: %v", saved.Size, err)
			}
			c.eventually(10*time.Minute, "the log is padded", func() bool { return c.oracle.last["old"] >= paddedSize })
			took := c.Elapsed() - began
			if t.Logf("%d entries took %v of simulated time", paddedSize, took); roundTrip == 0 {
				near = took
			} else if took > 3*near {
				t.Errorf("with witnesses nearby it took %v", near)
			}
		})
	}
}

func TestLostWitnessesAreReplacedByEmptyOnes(t *testing.T) {
	for lost := 1; lost <= 3; lost++ {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			c, label, witnesses := startWitnessed(t, 1, 3)
			for _, m := range witnesses[:lost] {
				m.Kill()
				m.Disk.Wipe()
			}
			if lost > 1 {
				c.expectNoHead("bring back old-witness-1, old-witness-2")
			}
			if c.reviveAll(); lost > 1 {
				c.expectNoHead("keyferry vouch old")
				c.vouchFor("old")
			}
			c.saveAndWait(label, 4*time.Second)
			c.Net.Isolate(witnesses[2])
			c.coldStart("old")
			c.saveAndWait(label, 0)
		})
	}
}

// Its predecessor may still run, and make a majority with the silent one.
func TestARestartedWitnessCountsOnlyOnceBothOthersKnow(t *testing.T) {
	for name, help := range map[string]func(*cluster){
		"the third returns":    func(c *cluster) { c.Net.Heal() },
		"the operator vouches": func(c *cluster) { c.vouchFor("old") },
	} {
		t.Run(name, func(t *testing.T) {
			c, label, witnesses := startWitnessed(t, 1, 3)
			c.Net.Isolate(witnesses[2])
			witnesses[0].Restart()
			c.expectNoHead("bring back old-witness-3, or else")
			help(c)
			c.saveAndWait(label, 0)
		})
	}
}

// replaceWitness gives one of the old log's witnesses' places to a new one. The one that it replaces keeps running.
func (c *cluster) replaceWitness(place int, name string) *layout.Node {
	added := &layout.Node{Identity: layout.Identity{Name: name, Role: layout.Witness, Log: "old"}}
	c.changeOld(func(l *layout.Log) {
		l.Witnesses = slices.Clone(l.Witnesses)
		l.Witnesses[place] = added
	})
	c.boot(added)
	return added
}

func TestReplacedWitnessesDoNotClearABackupThatStillListsThem(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 3)
	c.Net.Intercept = func(m sim.Message) bool { return m.From.Role != layout.Witness || m.Answer } // they learn only by reserving
	c.Net.Isolate(witnesses[0])
	restore, listed := backUp(c.keepersOf("old")), c.Layout.Log("old").Witnesses
	c.replaceWitness(0, "fourth")
	c.Net.Isolate(witnesses[1])
	c.expectNoHead("bring back old-witness-2")
	c.Net.Heal()
	c.saveAndWait(label, 3*time.Second)
	c.replaceWitness(1, "fifth")
	c.saveAndWait(label, 3*time.Second)
	c.Net.Isolate(witnesses[2])
	c.saveAndWait(label, 0)
	restore()
	c.changeOld(func(l *layout.Log) { l.Witnesses = listed })
	c.reviveAll()
	c.expectStandstill(label)
}

// The witness that left still runs, and would clear a backup from before the change.
func TestTheOperatorsWordDoesNotStandInForWitnessesThatLeftTheList(t *testing.T) {
	c, label, _ := startWitnessed(t, 1, 1)
	first := c.Layout.Log("old").Witnesses[0]
	second := c.replaceWitness(0, "second")
	c.Sleep(5 * time.Second)
	c.vouchFor("old")
	c.expectNoHead("put old-witness-1 back in the cluster file")
	c.changeOld(func(l *layout.Log) { l.Witnesses = []*layout.Node{first, second} })
	c.saveAndWait(label, 0)
}

func TestALeaderThatIsCutOffFromTheWitnessesHandsOver(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 3)
	c.Net.Partition([]*sim.Machine{c.leader("old")}, witnesses)
	c.Sleep(10 * time.Second)
	c.saveAndWait(label, 0)
}

func TestALogThatIsClosedAtMostWitnessesSignsNothing(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 3)
	set := func(closure protocol.Closure) {
		for _, m := range witnesses[:2] {
			_, err := protocol.SetClosure.Call(ctx, c.Operator.Net, m.Name, &closure, time.Second)
			c.must(err)
		}
	}
	set(protocol.Closed)
	c.expectNoHead("a recovery has closed the log")
	c.coldStart("old")
	c.expectNoHead("a recovery has closed the log")
	c.vouchFor("old")
	c.expectStandstill(label)
	set(protocol.Open)
	c.saveAndWait(label, 0)
}

// startUnreserved returns a log that has started from sequencers' folders in the format of release 0.5.0.
func startUnreserved(t *testing.T) *cluster {
	c := newCluster(t, sim.New(t, 1), witnessed)
	sequencers := c.machines(c.Layout.Log("old").Sequencers)
	for _, m := range sequencers {
		m.Kill()
	}
	for _, m := range sequencers {
		held, err := wal.Read(m.Disk)
		c.must(err)
		var snapshot state.Snapshot
		c.must(wire.Parse(held.Snapshot.Data, &snapshot))
		snapshot.Panel.Reserving = false
		held.Snapshot.Data = wire.Append(nil, &snapshot)
		c.must(wal.NewWriter(m.Disk).Replace(&wal.Log{Snapshot: held.Snapshot}))
	}
	c.reviveAll()
	c.awaitServing()
	c.unattended = true
	return c
}

func TestALogOfAnEarlierReleaseSignsNothingWithoutItsWitnesses(t *testing.T) {
	c := startUnreserved(t)
	label, witness := c.accounts(3)[0], c.Machine("old-witness-1")
	c.Net.Isolate(witness)
	c.expectNoHead("bring back " + witness.Name)
	c.Net.Heal()
	c.saveAndWait(label, 30*time.Second) // until the panel is in a snapshot
	c.coldStart("old")
	c.saveAndWait(label, 0) // with nobody's word
}

func TestABallotWithNoIncarnationIsRefused(t *testing.T) {
	c := startUnreserved(t)
	_, err := protocol.Vote.Call(ctx, c.Machine("old-a-1").Env().Net, c.leader("old").Name, &protocol.Ballot{Cell: "a"}, time.Second)
	if !api.Is(err, api.Forbidden) {
		t.Errorf("got %v", err)
	}
}

func TestAWitnessKeepsUpBesideDarkCells(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, witnesses: 1, followers: 6, cells: []int{8, 8, 8}, bits: 3})
	c.Sleep(2 * time.Second)
	for _, m := range c.machines(layout.ReplicasOf(c.Layout.Log("old").Cells[2:])) {
		m.PowerCut()
	}
	c.Sleep(5 * time.Second) // it may have been following one of those
	for range 100 {
		c.Sleep(300 * time.Millisecond)
		if seen := status(c, protocol.WitnessStatus, "old-witness-1").Head.Size; seen+1 < c.oracle.last["old"] {
			t.Fatalf("the witness is at %d, and the log at %d", seen, c.oracle.last["old"])
		}
	}
}

func TestAWitnessFollowsALogWhoseAuditorIsTooFarBehind(t *testing.T) {
	s := audited
	s.witnesses = 1
	c, labels := startAudited(t, 1, s)
	c.unattended = true
	c.Machine(newAuditor).Kill()
	c.Sleep(2 * s.auditorLag)
	c.coldStart("new")
	c.revive(c.Machine(newAuditor))
	c.awaitServing()
	c.awaitAudit("new")
	c.saveAndWait(labels[0], 0)
}

func TestALogGoesOnUntilItsFirstWitnessesAnswer(t *testing.T) {
	knownbug.Expect(t, "has stopped signing")
	c, _, _ := startWitnessed(t, 1, 0)
	var added []*layout.Node
	for _, name := range []string{"first", "second", "third"} {
		added = append(added, &layout.Node{Identity: layout.Identity{Name: name, Role: layout.Witness, Log: "old"}})
	}
	c.Net.Intercept = func(m sim.Message) bool { return m.From.Role != layout.Witness && m.To.Role != layout.Witness }
	c.changeOld(func(l *layout.Log) { l.Witnesses = added })
	for _, n := range added {
		c.boot(n)
	}
	c.Sleep(5 * time.Second)
	size := c.logState("old").Head.Size
	if c.Sleep(10 * time.Second); c.logState("old").Head.Size == size {
		t.Error("the log has stopped signing")
	}
}
