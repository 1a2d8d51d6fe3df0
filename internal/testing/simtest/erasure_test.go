package simtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

func secretOf(label string) string { return "the secret of " + label + "." }

// confide gives n new accounts two secret versions each. The oracle is not told of them.
func (c *cluster) confide(n int) (labels []string) {
	for i := range n {
		labels = append(labels, fmt.Sprint("private-", i))
	}
	c.must(host.Each(c.Operator.Host, n, n, func(i int) error {
		phone := c.newPhone()
		_, first := apptest.Save(ctx, phone, []byte(labels[i]), []byte(secretOf(labels[i])))
		_, second := apptest.Save(ctx, phone, []byte(labels[i]), []byte(secretOf(labels[i])+" Again."))
		return errors.Join(first, second)
	}))
	return labels
}

func (c *cluster) erase(labels ...string) (operator.Erasure, error) {
	return c.operator.Erase(ctx, asBytes(labels)...)
}

func asBytes(labels []string) (all [][]byte) {
	for _, label := range labels {
		all = append(all, []byte(label))
	}
	return all
}

func (c *cluster) mustErase(labels ...string) operator.Erasure {
	c.t.Helper()
	erasure, err := c.erase(labels...)
	c.must(err)
	return erasure
}

// reveals asks one replica for a label's secret in every way that can show a value. It looks at the
// bytes, since a client would hide some that it had been sent.
func (c *cluster) reveals(replica, label string) bool {
	requests := []api.Request{
		{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label)}.Encode()},
		{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label), Version: kt.Optional[kt.Version]{Set: true}}.Encode()},
		{Op: api.OpUpdate, Body: kt.UpdateRequest{Label: []byte(label)}.Encode()},
		{Op: api.OpOwnerRecap, Body: kt.UpdateRequest{Label: []byte(label)}.Encode()},
	}
	return slices.ContainsFunc(requests, func(request api.Request) bool {
		reply, err := c.RoundTrip(ctx, replica, &request)
		return err == nil && bytes.Contains(reply.Body, []byte(secretOf(label)))
	})
}

// revealers returns the replicas and lookup servers of any log that show a label's secret.
func (c *cluster) revealers(label string) (names []string) {
	for _, log := range c.Layout.Logs {
		for _, name := range layout.Names(slices.Concat(log.Replicas(), log.Lookups)) {
			if c.reveals(name, label) {
				names = append(names, name)
			}
		}
	}
	return names
}

func (c *cluster) checkWithheld(labels ...string) {
	c.t.Helper()
	for _, label := range labels {
		if names := c.revealers(label); len(names) > 0 {
			c.fail("%v serve the erased value of %s", names, label)
		}
	}
}

// purgeTime is long enough for a replica to purge its files.
const purgeTime = 20 * time.Second

func (c *cluster) awaitPurged(limit time.Duration, labels ...string) {
	c.t.Helper()
	c.eventually(limit, "no disk has an erased value", func() bool {
		return !slices.ContainsFunc(labels, func(label string) bool { return len(c.disksWith(secretOf(label))) > 0 })
	})
}

// sealedWithSecrets returns a cluster whose old log was sealed just after the secrets were written.
func sealedWithSecrets(t *testing.T, seed uint64, s shape, n int) (*cluster, []string) {
	c := start(t, seed, s)
	labels := c.confide(n)
	c.migrate("old", operator.Pace{})
	c.finish()
	return c, labels
}

func TestErasureAfterTheSeal(t *testing.T) {
	s := usual
	s.followers = 2
	c := start(t, 1, s)
	owner := c.newPhone()
	_, err := owner.Own(ctx, []byte("private-0"))
	c.must(err)
	labels := c.confide(8)
	c.migrate("old", operator.Pace{})
	erased, kept := labels[:5], labels[5]
	if got, all := c.revealers(erased[0]), 2*len(c.Layout.Log("old").Replicas()); len(got) != all {
		t.Fatalf("only %v serve the value to begin with", got)
	}

	erasure := c.mustErase(append(slices.Clone(erased), "nobody")...)
	c.checkWithheld(erased...)
	if want := []bool{true, true, true, true, true, false}; !slices.Equal(erasure.Known, want) {
		t.Errorf("the labels known are %v", erasure.Known)
	}
	if old := erasure.Logs[0]; old.Size != c.oracle.final["old"] || old.Confirmed != len(c.Layout.Log("old").Replicas()) {
		t.Errorf("the report is %+v", old)
	}
	c.awaitPurged(30*time.Second, erased...)

	if _, err := c.newPhone().LookupVersion(ctx, 0, []byte(erased[0]), 0); !errors.Is(err, client.ErrErased) {
		t.Errorf("an erased version gave %v", err)
	}
	if a, err := c.newPhone().Lookup(ctx, []byte(erased[0])); err != nil || !a.Erased {
		t.Errorf("an erased label gave %+v, %v", a, err)
	}
	if a, err := c.newPhone().LookupVersion(ctx, 0, []byte(kept), 0); err != nil || string(a.Value) != secretOf(kept) {
		t.Errorf("another label gave %q, %v", a.Value, err)
	}
	c.checkClosing([]*client.Client{owner})
	c.finish()
}

func TestNoOldDiskOrCopyRevivesAnErasedValue(t *testing.T) {
	everyReplica := func(c *cluster) []*sim.Machine { return c.machines(c.Layout.Log("old").Replicas()) }
	for name, disturb := range map[string]func(c *cluster, unsealed, sealed map[string]sim.Snapshot){
		"a power cut before the purge": func(c *cluster, _, _ map[string]sim.Snapshot) {
			for _, m := range everyReplica(c) {
				m.PowerCut()
				m.Restart()
			}
		},
		"every disk restored": func(c *cluster, _, sealed map[string]sim.Snapshot) {
			c.Sleep(purgeTime)
			for _, m := range everyReplica(c) {
				restore(m, sealed[m.Name])
			}
		},
		"a disk from before the move": func(c *cluster, unsealed, _ map[string]sim.Snapshot) {
			c.Sleep(purgeTime)
			restore(c.Machine("old-c-1"), unsealed["old-c-1"])
		},
		"a copy of a peer that has not purged": func(c *cluster, _, _ map[string]sim.Snapshot) { restore(c.Machine("old-c-1"), nil) },
		"a copy of a peer that has purged": func(c *cluster, _, _ map[string]sim.Snapshot) {
			c.Sleep(5 * time.Minute)
			restore(c.Machine("old-c-1"), nil)
		},
		"a cell cut anew": func(c *cluster, _, _ map[string]sim.Snapshot) {
			a := c.Layout.Log("old").Cells[0].Replicas
			a[0].Partitions.End, a[1].Partitions.First = 1, 1
			c.Sleep(2 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 2, usual)
			labels := c.confide(6)
			unsealed := snapshots(everyReplica(c))
			c.migrate("old", operator.Pace{})
			c.finish()
			sealed := snapshots(everyReplica(c))
			c.mustErase(labels[1:]...)
			load := &crowd{cluster: c}
			for _, m := range everyReplica(c) {
				load.every(100*time.Millisecond, func() {
					if label := pick(c, labels[1:]); c.reveals(m.Name, label) {
						c.fail("%s serves the erased value of %s", m.Name, label)
					}
				})
			}
			disturb(c, unsealed, sealed)
			c.finish()
			c.awaitPurged(30*time.Second, labels[1:]...)
			load.stop()
			if got := c.revealers(labels[0]); len(got) != 2*len(everyReplica(c)) {
				t.Errorf("only %v serve a value that was not erased", got)
			}
		})
	}
}

func snapshots(machines []*sim.Machine) map[string]sim.Snapshot {
	disks := map[string]sim.Snapshot{}
	for _, m := range machines {
		disks[m.Name] = m.Disk.Snapshot()
	}
	return disks
}

func restore(m *sim.Machine, disk sim.Snapshot) {
	m.Kill()
	m.Disk.Restore(disk)
	m.Restart()
}

func TestErasureNamesTheReplicasThatItCouldNotReach(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed=", sealed), func(t *testing.T) {
			s := usual
			s.cells, s.followers = []int{1, 1, 1}, 1
			c := start(t, 3, s)
			labels := c.confide(2)
			if sealed {
				c.migrate("old", operator.Pace{})
			}
			c.finish()
			stopped, cutOff := c.Machine("old-c-1"), c.Machine("old-d-1")
			stopped.Kill()
			erasure, err := c.erase(labels[0])
			if old := erasure.Logs[0]; !api.Is(err, api.Unfinished) || !slices.Equal(old.Unconfirmed, []string{stopped.Name}) || old.Confirmed != 4 {
				t.Errorf("with one replica stopped, the report is %+v, %v", old, err)
			}
			for stopped.Restart(); status(c, protocol.ReplicaStatus, stopped.Name).Phase != protocol.Serving; {
				c.checkWithheld(labels[0])
			}
			c.checkWithheld(labels[0])

			c.Net.Partition([]*sim.Machine{cutOff}, c.machines(c.Layout.Nodes()))
			c.Net.Cut(cutOff, c.Machine(c.Operator.Self.Name))
			erasure, err = c.erase(labels[1])
			if !api.Is(err, api.Unfinished) || !slices.Equal(erasure.Logs[0].Unconfirmed, []string{cutOff.Name}) {
				t.Errorf("with one replica cut off, the report is %+v, %v", erasure.Logs[0], err)
			}
			c.Net.Heal()
			c.Sleep(10 * time.Second)
			c.checkWithheld(labels[1])
		})
	}
}

func TestASealedLogWithholdsItsPastUntilItHasReadTheErasures(t *testing.T) {
	c, labels := sealedWithSecrets(t, 4, usual, 2)
	c.changeOld(func(l *layout.Log) { l.IdleLease = 2 * time.Minute }) // the default, which outlasts the failed erasure
	c.Sleep(10 * time.Second)
	c.mustErase(labels[0])
	next, old := c.machines(c.Layout.Log("new").Replicas()), c.Machine("old-c-1")
	for _, m := range next {
		m.Kill()
	}
	if erasure, err := c.erase(labels[1]); err == nil || erasure.Logs[0].Failure == "" || erasure.Logs[1].Failure == "" {
		t.Errorf("with the new log down, the report is %+v, %v", erasure.Logs, err)
	}
	if c.reveals(old.Name, labels[1]) {
		t.Error("a replica served a past value with no word from the new log")
	}
	old.Restart()
	c.Sleep(2 * time.Second)
	if c.reveals(old.Name, labels[0]) || c.reveals(old.Name, labels[1]) {
		t.Error("a replica served a past value without knowing of the erasures")
	}
	_, err := c.RoundTrip(ctx, old.Name, &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(labels[0])}.Encode()})
	c.must(err) // the tombstone

	for _, m := range next {
		m.Restart()
	}
	c.awaitServing()
	if c.checkWithheld(labels[0]); !c.reveals(old.Name, labels[1]) {
		t.Error("the replica did not serve again")
	}
	record := protocol.ErasuresLabel(c.Layout.Log("old").ID(), 0)
	if _, err := c.RoundTrip(ctx, next[0].Name, &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: record}.Encode()}); !api.Is(err, api.Forbidden) {
		t.Errorf("a phone's search for a record of erasures gave %v", err)
	}
}

func TestRacingErasuresOutlastASecondMove(t *testing.T) {
	s := usual
	s.logs = 3
	c, labels := sealedWithSecrets(t, 5, s, 13)
	before := snapshots(c.machines(c.Layout.Log("old").Replicas()))
	race := func(labels []string) {
		c.must(host.Each(c.Operator.Host, len(labels), len(labels), func(i int) error { return second(c.erase(labels[i])) }))
	}
	race(labels[:6])
	c.migrate("new", operator.Pace{})
	race(labels[6:12])
	c.checkWithheld(labels[:12]...)
	for _, m := range c.machines(c.Layout.Log("old").Replicas()) {
		restore(m, before[m.Name])
	}
	c.finish()
	c.checkWithheld(labels[:12]...)
	c.awaitPurged(30*time.Second, labels[:12]...)
	if !c.reveals("old-c-1", labels[12]) {
		t.Error("a value that was not erased is gone")
	}
}

func second[T any](_ T, err error) error { return err }

// Each label is erased at some moment of a slow move: untouched, frozen, copied, tombstoned or sealed.
func TestErasureAtAnyMomentOfAMove(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := start(t, seed, usual)
			labels := c.confide(30)
			done := 0
			for _, label := range labels {
				c.Operator.Host.Go(func() {
					c.Sleep(c.Between(0, 30*time.Second))
					c.persist(func() error { return second(c.erase(label)) })
					c.checkWithheld(label)
					done++
				})
			}
			c.After(c.Between(8*time.Second, 12*time.Second), c.Machine("old-mover-1").Restart)
			c.migrate("old", operator.Pace{Rate: 4})
			c.eventually(2*time.Minute, "all are erased", func() bool { return done == len(labels) })
			c.checkWithheld(labels...)
			c.awaitPurged(30*time.Second, labels...)
			for _, label := range labels {
				if a, err := c.newPhone().Lookup(ctx, []byte(label)); err != nil || !a.Erased {
					t.Errorf("%s gave %+v, %v", label, a, err)
				}
			}
			c.finish()
		})
	}
}

func TestErasureOfACopiedLabelWaitsForItsTombstone(t *testing.T) {
	c := start(t, 6, usual)
	label, mover := c.confide(1)[0], c.Machine("old-mover-1")
	mover.Kill()
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.freezeAll()
	copied := protocol.Item{Label: []byte(label), Value: []byte("\x00" + secretOf(label) + " Again.")}
	c.must(second(c.operator.Put(ctx, "new", protocol.Copy, []protocol.Item{copied}))) // as a mover that then died
	if erasure, err := c.erase(label); err == nil || erasure.Logs[0].Failure == "" {
		t.Errorf("with the move stalled, the report is %+v, %v", erasure.Logs, err)
	}
	mover.Restart()
	c.persist(func() error { return second(c.erase(label)) })
	c.checkWithheld(label)
	c.migrate("old", operator.Pace{})
	c.awaitPurged(30*time.Second, label)
}

func TestErasingAFrozenLabelAgainWaitsUntilItCanAddAVersion(t *testing.T) {
	c := start(t, 6, usual)
	label, mover := c.confide(1)[0], c.Machine("old-mover-1")
	c.mustErase(label)
	mover.Kill()
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.freezeAll()
	if _, err := c.erase(label); err == nil {
		t.Error("the erasure succeeded while no log could give the label a version")
	}
	mover.Restart()
	c.persist(func() error { return second(c.erase(label)) })
	if added, err := c.operator.Additions(ctx, c.Layout.Log("new"), 1, []byte(label)); err != nil || !added[0].Found {
		t.Errorf("no version follows the label's copy: %v", err)
	}
}

// TestErasureSeeds erases before, during and after the seal, under every kind of fault. From the
// moment that an erasure has succeeded, no replica or lookup server may show the value again, and keepers that claim to have
// every record have its record. The folder that it was made from is never read again.
// Any number of witnesses are emptied, restored and replaced meanwhile. Other labels get a next holder, whose key must outlast the repeats.
// Some erasures stall, and must keep a value that is saved after their mark or their withdrawal.
func TestErasureSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runErasureSeed(t, seed) })
	}
}

func runErasureSeed(t *testing.T, seed uint64) {
	w := sim.New(t, seed)
	c := newCluster(t, w, drawShape(w))
	c.awaitServing()
	all, erased := c.confide(12), []string(nil)
	labels := all[:8]
	nemesis, load := c.unleash(1+w.Rand.IntN(2)), &crowd{cluster: c}
	for _, replica := range slices.Concat(c.Layout.Log("old").Replicas(), c.Layout.Log("new").Replicas(), c.Layout.Log("old").Lookups, c.Layout.Log("new").Lookups) {
		load.every(300*time.Millisecond, func() {
			if len(erased) == 0 {
				return
			}
			if label := pick(c, erased); c.reveals(replica.Name, label) {
				c.fail("%s serves the erased value of %s", replica.Name, label)
			}
		})
	}
	trouble, ever := &crowd{cluster: c}, slices.Clone(c.Layout.Log("old").Witnesses)
	if len(ever) > 0 {
		trouble = c.troubleWitnesses(func(added *layout.Node) { ever = append(ever, added) })
	}
	folder, recorded := newFolder(t), map[string]bool{}
	colleague := colleagueOf(t, folder)
	checkKept := func() (whole bool) {
		var keepers []string // those that a disaster spares
		for _, n := range erasures.Keepers(c.Layout) {
			if n.Role == layout.Witness && c.Chance(0.8) || c.Chance(0.1) {
				keepers = append(keepers, n.Name)
			}
		}
		return c.checkKept(colleague, keepers, maps.Clone(recorded))
	}
	load.every(2*time.Second, func() { checkKept() })
	eraseSoon := func(labels []string) {
		for _, label := range labels {
			c.Operator.Host.Go(func() {
				c.Sleep(c.Between(0, 15*time.Second))
				c.persist(func() error {
					entry, _, err := c.begin(folder, c.operator, label).Erase(ctx, [][]byte{[]byte(label)}, "", context.Cause)
					if err == nil {
						recorded[entry.ID] = true
						c.checkPurged(label)
					}
					return err
				})
				erased = append(erased, label)
			})
		}
	}
	eraseSoon(labels[:3])
	checkRepeats := c.repeatErasures(colleagueOf(t, folder), all[8:])
	checkStalls := c.stallErasures(colleagueOf(t, folder), 3)
	c.Operator.Host.Go(func() {
		c.migrate("old", operator.Pace{})
		eraseSoon(labels[3:])
	})
	c.Sleep(time.Minute)
	nemesis.stop()
	trouble.stop()
	c.eventually(3*time.Minute, "all are erased", func() bool { c.relistIfAsked(ever); return len(erased) == len(labels) })
	c.awaitServing()
	checkRepeats()
	checkStalls()
	c.awaitPurged(time.Minute, all...)
	c.eventually(time.Minute, "some keepers have every record", checkKept)
	load.stop()
	c.oracle.checkHeads()
}

// checkKept asks only some keepers, and reports whether they claim to have every record. If so, they must have those of some erasures.
func (c *cluster) checkKept(folder *deploy.Folder, keepers []string, missing map[string]bool) (whole bool) {
	o := c.operator
	o.Net = reaching{o.Net, keepers}
	erasureLog := folder.ErasureLog(o)
	whole, err := erasureLog.Gather(ctx, nil, false)
	c.must(err)
	for _, e := range erasureLog.List(nil) {
		if e.Complete {
			delete(missing, e.ID)
		}
	}
	if whole && len(missing) > 0 {
		c.fail("%v claim to have every record, and lack %v", keepers, missing)
	}
	return whole
}

// reaching is a network on which only some nodes answer.
type reaching struct {
	rpc.Network
	nodes []string
}

func (n reaching) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if !slices.Contains(n.nodes, node) {
		return nil, api.Errorf(api.Unavailable, "it is lost")
	}
	return n.Network.Call(ctx, node, method, request, limit)
}

// A voting replica stops showing a value when it applies the erasure's epoch. A follower may not
// have that epoch until there is a head for it.
func TestAnErasureWithoutAHeadIsNotDone(t *testing.T) {
	c := start(t, 7, usual)
	label := c.confide(1)[0]
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
	c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Vote.Name || m.To.Log != "old" }
	if erasure, err := c.erase(label); err == nil {
		t.Errorf("with no head for the erasure, the report is %+v", erasure.Logs[0])
	}
	if c.reveals("old-c-1", label) {
		t.Error("the erasure's epoch was never applied, so this has tested nothing")
	}
	c.Net.Intercept = nil
	c.persist(func() error { return second(c.erase(label)) })
	c.checkWithheld(label)
}

func TestAHaltedLogDropsWhatWasJustErased(t *testing.T) {
	for wait := range 3 { // at each stage of the sequencers' trimming
		t.Run(fmt.Sprint(wait), func(t *testing.T) {
			c := start(t, 8, usual)
			c.Sleep(time.Duration(8+3*wait) * time.Second)
			label := c.confide(1)[0]
			c.mustErase(label)
			leader := c.leader("old").Name
			foreign := kt.NewSigningKey(kt.P256, c.secrets["old"]).Sign(c.config("old"), 1<<20, kt.Hash{1})
			if _, err := protocol.Report.Call(ctx, c.Operator.Net, leader, &foreign, time.Second); !api.Is(err, api.Halted) {
				t.Fatalf("the log did not halt: %v", err)
			}
			c.awaitPurged(30*time.Second, label)
			for _, m := range c.machines(c.Layout.Log("old").Sequencers) {
				m.Restart()
			}
			c.eventually(time.Minute, "the halt outlasts a restart", func() bool { return status(c, protocol.SequencerStatus, leader).Halted != "" })
		})
	}
}

func TestAReplicaThatWaitsToBeRepairedConfirmsNoErasure(t *testing.T) {
	c := start(t, 9, usual)
	label, damaged := c.confide(1)[0], c.Machine("old-c-1")
	c.Sleep(2 * time.Second)
	damaged.Kill()
	for name, content := range damaged.Disk.Snapshot() {
		if at := bytes.Index(content, []byte(label)); at >= 0 {
			damaged.Disk.FlipBit(name, 8*at)
		}
	}
	c.Net.Isolate(damaged)
	damaged.Restart()
	if c.Sleep(10 * time.Second); status(c, protocol.ReplicaStatus, damaged.Name).Phase != protocol.Copying {
		t.Fatal("it does not wait for a repair, so this tests nothing")
	}
	erasure, _ := c.erase(label)
	if kept := c.disksWith(secretOf(label)); !slices.Contains(kept, damaged.Name) || !slices.Equal(erasure.Logs[0].Unconfirmed, []string{damaged.Name}) {
		t.Errorf("the value is on the disks of %v, and the report is %+v", kept, erasure.Logs[0])
	}
	c.Net.Heal()
	c.persist(func() error { return second(c.erase(label)) })
	c.awaitPurged(time.Minute, label)
}

// Its first proposal adds a mark of erasure in the very slot that the tombstone then takes.
func TestAnErasureThatLosesToTheFenceNeedsNoSecondCall(t *testing.T) {
	c := start(t, 10, usual)
	label := c.confide(1)[0]
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.Sleep(5 * time.Second)
	if c.progress().Fenced > 0 {
		t.Fatal("the fence has won already, so this tests nothing")
	}
	c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Submit.Name || m.To.Log != "old" }
	c.Operator.Host.Go(func() {
		c.Until(time.Minute, func() bool { return c.progress().Fenced == 100 })
		c.Net.Intercept = nil
	})
	puts := protocol.Puts{Intent: protocol.Erase, Items: []protocol.Item{{Label: []byte(label)}}}
	c.must(second(protocol.Put.Call(ctx, c.Operator.Net, "old-c-1", &puts, time.Minute)))
}
