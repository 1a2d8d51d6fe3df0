package simtest

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// demandService has each of some servers answer searches, with no second attempt, and be ready throughout.
func (c *crowd) demandService(servers, labels []string, requests ...func(label string) api.Request) {
	for _, server := range servers {
		c.every(50*time.Millisecond, func() {
			if _, err := c.RoundTrip(ctx, server, new(pick(c.cluster, requests)(pick(c.cluster, labels)))); err != nil && !c.t.Failed() {
				c.fail("%s refused a search: %v", server, err)
			}
			if !c.ready[server]() && !c.t.Failed() {
				c.fail("%s is not ready", server)
			}
		})
	}
}

func searchLatest(label string) api.Request {
	return api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label)}.Encode()}
}

// awaitResharded waits until every server of the old log has just what the layout gives it.
func (c *cluster) awaitResharded() {
	c.t.Helper()
	c.Sleep(time.Second)
	c.awaitWhole()
	log := c.Layout.Log("old")
	for _, node := range slices.Concat(log.Replicas(), log.Lookups) {
		c.eventually(3*time.Minute, node.Name+" is resharded", func() bool {
			state := status(c, protocol.ReplicaStatus, node.Name)
			return state.Phase == protocol.Serving && state.Resharding == ""
		})
	}
}

func TestReplicasStayInServiceWhileTheirCellIsResharded(t *testing.T) {
	for name, order := range map[string][]int{
		"grown at its end": {1, 2, 3, 4}, "grown at its start": {4, 1, 2, 3}, "more than doubled": {1, 2, 3, 4, 5, 6, 7},
		"shrunk": {1, 3}, "reversed": {3, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 3, cells: []int{3, 2, 1}, bits: 4})
			labels, load, phone := c.accounts(60), &crowd{cluster: c}, c.newPhone()
			c.Sleep(5 * time.Second)
			staying := slices.DeleteFunc(layout.Names(c.Layout.Log("old").Replicas()), func(n string) bool { return n == "old-a-2" && name == "shrunk" })
			load.demandService(staying, labels, searchLatest)
			load.every(300*time.Millisecond, func() { c.save(phone, pick(c, labels)) })
			c.cutAs(order...)
			c.awaitResharded()
			load.stop()
			c.Machine("old-c-1").Kill() // so that a head needs the resharded cell's vote on every partition
			c.must(second(c.save(c.newPhone("old-a-1"), "afterwards")))
			c.reviveAll()
			c.finish()
		})
	}
}

func TestACellNeedsNoOtherForLookupsWhileANewReplicaIsAwaited(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, cells: []int{3, 1, 1}, bits: 4})
	labels, load := c.accounts(60), &crowd{cluster: c}
	c.Sleep(5 * time.Second)
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == "paths" && !m.Answer && c.Layout.Log("old").CellOf(m.To.Name).Name != "a" && !t.Failed() {
			c.fail("%s borrowed paths from %s", m.From.Name, m.To.Name)
		}
		return true
	}
	load.demandService([]string{"old-a-1", "old-a-2", "old-a-3"}, labels, searchLatest)
	c.cutAs(1, 2, 3, 4)
	c.Machine("old-a-4").Kill()
	c.Sleep(30 * time.Second)
	load.stop()
	if state := status(c, protocol.ReplicaStatus, "old-a-3"); !state.Voting || state.Resharding == "" {
		t.Errorf("the old holder is at %+v", state)
	}
}

// The other two cells lack a majority, so no head comes until the new holders vote.
func TestReshardingEndsThoughEachHeadNeedsItsVotes(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Second} {
		t.Run(fmt.Sprint("a replica hears of it ", delay, " late"), func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 3, cells: []int{2, 1, 1}, bits: 3})
			c.accounts(20)
			c.Machine("old-c-1").Kill()
			late := c.Machine("old-a-2")
			late.Layout = c.Layout
			c.cutAs(1, 2, 3)
			c.Sleep(delay)
			late.Layout = nil
			c.eventually(time.Minute, "a write is saved", func() bool { return second(c.save(c.newPhone("old-b-1"), "afterwards")) == nil })
		})
	}
}

func TestAGainedPartitionOfASealedLogRevivesNoErasedValue(t *testing.T) {
	c, labels := sealedWithSecrets(t, 1, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{2, 1, 1}, bits: 3}, 8)
	stale := c.Machine("old-b-1").Disk.Snapshot()
	c.mustErase(labels...)
	c.awaitPurged(time.Minute, labels...)
	// The only donor has an old disk, and cannot read the erasures.
	c.Net.Intercept = func(m sim.Message) bool { return m.From.Name != "old-b-1" || m.To.Log != "new" }
	for _, name := range []string{"old-a-2", "old-b-1", "old-c-1"} {
		c.Machine(name).Kill()
	}
	c.Machine("old-b-1").Disk.Restore(stale)
	c.Machine("old-b-1").Restart()
	c.cutAs(1)
	c.eventually(time.Minute, "it has every partition", func() bool {
		if slices.ContainsFunc(labels, func(label string) bool { return c.reveals("old-a-1", label) }) {
			t.Fatal("it shows an erased value")
		}
		serves := status(c, protocol.ReplicaStatus, "old-a-1").Serves
		return serves != nil && serves.Len() == 8
	})
	c.checkWithheld(labels...)
	c.Machine("old-b-1").Kill()
	c.Machine("old-b-1").Disk.Wipe()
	c.awaitPurged(purgeTime, labels...)
}

// haveLookups gives the old log so many lookup servers.
func (c *cluster) haveLookups(count int) {
	c.Logger("nemesis").Info("lookup servers", "count", count)
	servers := nodes("old", layout.Lookup, "lookup", count)
	c.changeOld(func(l *layout.Log) {
		for _, node := range servers {
			node.Partitions = l.PartitionBits.All()
		}
		l.Lookups = servers
	})
	for _, node := range servers {
		if c.Machine(node.Name) == nil {
			c.boot(node)
		}
		c.revive(c.Machine(node.Name))
	}
}

func searchFirst(label string) api.Request {
	return api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label), Version: kt.Optional[kt.Version]{Set: true}}.Encode()}
}

func (c *cluster) forbidReadsAtVoters() {
	c.Net.Intercept = func(m sim.Message) bool {
		if reads := []string{"ask", "present-shards", "earlier-versions"}; m.From.Role == layout.Lookup && m.To.Role == layout.Replica && slices.Contains(reads, m.Method) && !c.t.Failed() {
			c.fail("%s made the call %s on %s", m.From.Name, m.Method, m.To.Name)
		}
		return true
	}
}

// The new servers start just after a head, before they know who has which partition.
func TestNewLookupServersSpareTheVotersThoughTheirPeersAreALittleLate(t *testing.T) {
	for _, method := range []string{"lookup-share", "pull"} {
		t.Run(method, func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 3, cells: []int{1}, bits: 4})
			c.accounts(60)
			c.Sleep(20 * time.Second)
			c.forbidReadsAtVoters()
			c.Net.Delay = func(m sim.Message) time.Duration {
				if m.Method == method && m.Answer && m.To.Role == layout.Lookup {
					return 100 * time.Millisecond
				}
				return 0
			}
			c.must(second(c.save(c.newPhone("old-a-1"), "latest")))
			c.haveLookups(8)
			c.awaitResharded()
		})
	}
}

func TestALookupServerDoesNotWaitForAPeerThatIsFarBehind(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 2, cells: []int{1}, bits: 8})
	c.accounts(20)
	c.Net.Partition([]*sim.Machine{c.Machine("old-lookup-2")}, c.nodesOf("old"))
	c.Sleep(20 * time.Second)
	emptied := c.Machine("old-lookup-1")
	emptied.Kill()
	emptied.Disk.Wipe()
	emptied.Restart()
	c.Sleep(4 * time.Second)
	if state := status(c, protocol.ReplicaStatus, emptied.Name); state.Phase != protocol.Serving {
		t.Errorf("it is still %v", state.Phase)
	}
}

func TestLookupServersChangeSharesInServiceWithNoReadAtAVoter(t *testing.T) {
	for _, change := range [][2]int{{3, 4}, {3, 8}, {4, 3}, {3, 2}} {
		t.Run(fmt.Sprint(change), func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 3, lookups: change[0], cells: []int{1, 1, 1}, bits: 4})
			labels, load, phone := c.accounts(60), &crowd{cluster: c}, c.newPhone("old-a-1")
			load.every(200*time.Millisecond, func() { c.save(phone, pick(c, labels)) })
			c.Sleep(20 * time.Second)
			c.forbidReadsAtVoters()
			load.demandService(layout.Names(c.Layout.Log("old").Lookups[:min(change[0], change[1])]), labels, searchLatest, searchFirst)
			c.haveLookups(change[1])
			c.awaitResharded()
			load.stop()
			log, copies := c.Layout.Log("old"), 0
			for _, node := range log.Lookups {
				copies += status(c, protocol.ReadRoom, node.Name).Share
			}
			if copies != 2*log.PartitionBits.All().Len() {
				t.Errorf("the servers hold %d partitions", copies)
			}
			c.Machine("old-lookup-2").Kill() // so that each copy that it shares is the only one
			for _, label := range labels {
				c.must(second(c.lookUp(c.newPhone("old-lookup-1"), label)))
				c.must(second(c.newPhone("old-lookup-1").LookupVersion(ctx, 0, []byte(label), 0)))
			}
		})
	}
}

func TestALookupServerKeepsItsShareWhileANewHolderIsDown(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 2, cells: []int{1}, bits: 3})
	c.haveLookups(3)
	c.Machine("old-lookup-3").Kill()
	c.Sleep(time.Minute)
	c.expectWaiting("old-lookup-1", "old-lookup-3 has not said")
	if room := status(c, protocol.ReadRoom, "old-lookup-1"); room.Share != 8 {
		t.Errorf("it has %d partitions", room.Share)
	}
}

func TestAGainedShareOfASealedLogRevivesNoErasedValue(t *testing.T) {
	c, labels := sealedWithSecrets(t, 1, shape{logs: 2, sequencers: 1, movers: 1, lookups: 3, cells: []int{1}, bits: 4}, 16)
	donor := c.Machine("old-lookup-2")
	stale := donor.Disk.Snapshot()
	c.mustErase(labels...)
	// The donor has an old disk, and cannot read the erasures.
	c.Net.Intercept = func(m sim.Message) bool { return m.From.Name != donor.Name || m.To.Log != "new" }
	donor.Kill()
	donor.Disk.Restore(stale)
	donor.Restart()
	c.awaitServing()
	c.decommission("old-lookup-3")
	c.haveLookups(2)
	c.awaitResharded()
	c.Sleep(2 * time.Second)
	c.checkWithheld(labels...)
	c.decommission(donor.Name)
	c.awaitPurged(purgeTime, labels...)
}

// cutPowerInResharding strikes a server that is copying or changing its partitions, between two of its writes.
// It leaves the power on if spared reports true by then.
func (c *cluster) cutPowerInResharding(spared func() bool) {
	log := c.Layout.Log("old")
	m := pick(c, c.machines(slices.Concat(log.Replicas(), log.Lookups)))
	if state := status(c, protocol.ReplicaStatus, m.Name); state.Phase != protocol.Copying && state.Resharding == "" {
		return
	}
	m.Disk.Before(sim.Write|sim.Sync, c.Rand.IntN(60), func() {
		if spared() {
			return
		}
		c.Logger("nemesis").Info("power cut in resharding", "victim", m.Name)
		m.PowerCut()
		c.After(time.Second, func() {
			if c.Layout.Node(m.Name) != nil {
				c.revive(m)
			}
		})
	})
}

// cutsLast is how much of the three minutes that a resharding is given has power cuts. A step takes several writes,
// so no server can finish while every attempt at one is cut.
const cutsLast = 150 * time.Second

// demandProgress fails if a lookup server has more partitions left to gain or to drop than it once had, as it would if a power cut
// undid finished steps. The layout must stay as it is until the returned crowd is stopped.
func (c *cluster) demandProgress() *crowd {
	watch := &crowd{cluster: c}
	for _, server := range c.Layout.Log("old").Lookups {
		least, from := math.MaxInt, c.Elapsed()+stepTime
		watch.every(time.Second/2, func() {
			var gain, drop int
			said := status(c, protocol.ReplicaStatus, server.Name).Resharding
			if _, err := fmt.Sscanf(said, "it has %d partitions to gain and %d to drop", &gain, &drop); err != nil || c.Elapsed() < from {
				return
			}
			if gain+drop > least {
				c.fail("%s had %d partitions left, and now %s", server.Name, least, said)
			}
			least = gain + drop
		})
	}
	return watch
}

// stepTime outlasts a lookup server's step towards an earlier layout.
const stepTime = 10 * time.Second

// TestReshardSeeds adds, removes and reorders the old log's servers through its move and its seal, amid erasures and power
// cuts. No value may leave the disks unless it is erased, and each that is erased must leave them all.
func TestReshardSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runReshardSeed(t, seed) })
	}
}

func runReshardSeed(t *testing.T, seed uint64) {
	w := sim.New(t, seed)
	reshardUnderFaults(newCluster(t, w, shape{logs: 2, sequencers: 1, movers: 1, lookups: 3 * w.Rand.IntN(2), cells: []int{2 + w.Rand.IntN(2), 1 + w.Rand.IntN(2), 1}, bits: 3}))
}

func reshardUnderFaults(c *cluster) {
	w := c.World
	c.awaitServing()
	labels, secrets := c.accounts(24), c.confide(6)
	load, _ := c.traffic(labels)
	load.every(2*time.Second, c.checkValuesOnDisk)
	const never = time.Duration(math.MaxInt64)
	cutsEnd := never
	load.every(pick(c, []time.Duration{time.Second / 2, 3 * time.Second}), func() {
		c.cutPowerInResharding(func() bool { return c.Elapsed() > cutsEnd })
	})
	var sealed bool
	for round, movesIn := 0, w.Rand.IntN(3); round < 3; round++ {
		if round == movesIn {
			c.Operator.Host.Go(func() { c.migrate("old", operator.Pace{}); sealed = true })
		}
		c.Sleep(c.Between(0, 15*time.Second))
		c.reshardSomehow()
		c.Sleep(c.Between(0, 3*time.Second))
		erased := secrets[2*round:][:2]
		c.persist(func() error { return second(c.erase(erased...)) })
		c.checkWithheld(erased...)
		cutsEnd = c.Elapsed() + cutsLast
		watch := c.demandProgress()
		c.awaitResharded()
		watch.stop()
		cutsEnd = never
		c.checkWithheld(secrets[:2*round+2]...)
	}
	c.eventually(3*time.Minute, "the log is sealed", func() bool { return sealed })
	load.stop()
	c.Sleep(2 * purgeTime)
	for _, label := range secrets {
		if disks := c.disksWith(secretOf(label)); len(disks) > 0 {
			c.fail("%v have the erased value of %s", disks, label)
		}
	}
	for _, m := range c.nodesOf("old") {
		m.Disk.Mend()
	}
	c.finish()
}

// reshardSomehow changes the first cell, and the read tier if there is one. It may take a change back before that has ended.
func (c *cluster) reshardSomehow() {
	if i := slices.IndexFunc(c.Layout.Log("old").Cells, func(cell *layout.Cell) bool { return cell.Lookups }); i >= 0 {
		c.cutCellAs(i, c.grown(c.orderOf(i)))
	}
	if servers := layout.Names(c.Layout.Log("old").Lookups); len(servers) > 2 && c.Chance(0.5) {
		c.decommission(servers[len(servers)-1])
		c.haveLookups(len(servers) - 1)
	} else if len(servers) > 0 {
		c.haveLookups(len(servers) + 1 + c.Rand.IntN(2))
	}
	before := c.orderOf(0)
	switch c.Rand.IntN(3) {
	case 0:
		c.cutAs(c.shuffled(c.orderOf(0))...)
		if c.Sleep(c.Between(0, 4*time.Second)); c.Chance(0.5) {
			c.cutAs(before...)
		}
	case 1:
		if i := c.Rand.IntN(len(before)); len(before) > 1 {
			c.decommission(c.Layout.Log("old").Cells[0].Replicas[i].Name)
			c.cutAs(slices.Delete(before, i, i+1)...)
		}
	default:
		c.cutAs(c.grown(before)...)
		for _, m := range c.machines(c.Layout.Log("old").Replicas()) {
			c.revive(m)
		}
	}
}

// decommission stops a machine and destroys its disk, which no erasure would reach.
func (c *cluster) decommission(name string) {
	m := c.Machine(name)
	m.Disk.Mend()
	m.Kill()
	m.Disk.Wipe()
}
