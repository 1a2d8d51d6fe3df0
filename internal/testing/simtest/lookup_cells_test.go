package simtest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// TestLookupCellSeeds is TestTrailSeeds for logs whose phones call lookup cells, half of the time through an edge.
func TestLookupCellSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			compared, w := compareTrails(t), sim.New(t, seed)
			s := drawShape(w)
			s.followers, s.bits, s.lookupCells = 0, 2, []int{2 + w.Rand.IntN(2), 1 + w.Rand.IntN(2)}
			c := newCluster(t, w, s)
			c.replicaBudget = int64(32<<10) << w.Rand.IntN(5)
			if c.awaitServing(); w.Chance(0.5) {
				c.startEdge()
			}
			c.exerciseTrails(w.Rand.IntN(3) * 5)
			c.moveUnderFaults()
			if *compared == 0 {
				t.Error("no cached path was compared")
			}
		})
	}
}

// TestLookupCellReshardSeeds widens a lookup cell, and re-cuts the cell that it follows, amid erasures and power cuts.
func TestLookupCellReshardSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			compared, w := compareTrails(t), sim.New(t, seed)
			reshardUnderFaults(newCluster(t, w, shape{logs: 2, sequencers: 1, movers: 1, cells: []int{2, 1, 1}, lookupCells: []int{2, 2}, bits: 3}))
			if *compared == 0 {
				t.Error("no cached path was compared")
			}
		})
	}
}

// startLookupCells starts logs whose cells a to c vote, and whose cells d and e answer phones.
func startLookupCells(t *testing.T, replicas int) *cluster {
	c := newCluster(t, sim.New(t, 1), shape{logs: 2, sequencers: 1, movers: 1, cells: []int{2, 2, 2}, lookupCells: []int{replicas, replicas}, bits: 3})
	c.replicaBudget, c.metered = 1<<20, true
	c.awaitServing()
	return c
}

func (c *cluster) inLookupCell(node *sim.Machine) bool {
	return node.Role == layout.Replica && c.Layout.Log(node.Log).CellOf(node.Name).Lookups
}

// forbidVotersWorkForPhones fails if a voter is asked for an answer, a path or the top's feed by a phone or a lookup cell.
func (c *cluster) forbidVotersWorkForPhones() {
	c.Net.Intercept = func(m sim.Message) bool {
		reads := slices.ContainsFunc([]string{"ask", "paths", "roots", "changes", "subtrees"}, func(call string) bool { return strings.HasPrefix(m.Method, call) })
		if reads && !m.Answer && c.inLookupCell(m.From) && m.To.Role == layout.Replica && !c.inLookupCell(m.To) && !c.t.Failed() {
			c.fail("%s made the call %s on %s", m.From.Name, m.Method, m.To.Name)
		}
		return true
	}
}

func TestLookupCellsSpareTheVotersThoughOneOfTheirReplicasIsDead(t *testing.T) {
	c := startLookupCells(t, 4)
	labels := c.accounts(60)
	c.Sleep(3 * time.Second)
	c.Machine("old-e-1").Kill() // the cells after e in the layout are voters
	c.forbidVotersWorkForPhones()
	load, writer := &crowd{cluster: c}, c.newPhone("old-d-1")
	load.every(time.Second/2, func() { c.must(second(c.save(writer, pick(c, labels)))) })
	load.demandService([]string{"old-d-2", "old-e-2", "old-e-4"}, labels, searchLatest, searchFirst)
	c.Sleep(10 * time.Second)
	load.stop()
	if tops, hits := c.count("old-a", cell.TopBuilds, ""), c.count("old-e", cell.TrailProofs, "cached"); tops > 0 || hits == 0 {
		t.Errorf("voters built %d tops, and a lookup cell had %d proofs cached", tops, hits)
	}
}

// topsLag returns the longest that the top of any of some servers lacks a signed head, in ten seconds.
func (c *cluster) topsLag(servers []string) (oldest time.Duration) {
	seen := map[int]time.Duration{} // when the leader first had each size
	for range 500 {
		size := int(status(c, protocol.SequencerStatus, "old-seq-1").Head.Size)
		if _, known := seen[size]; !known {
			seen[size] = c.Elapsed()
		}
		for _, server := range servers {
			if since, known := seen[c.count(server, cell.TopSize, "")+1]; known {
				oldest = max(oldest, c.Elapsed()-since)
			}
		}
		c.Sleep(20 * time.Millisecond)
	}
	return oldest
}

func TestHeadsStayFreshInAMoveWithBothHoldersOfAPartitionDead(t *testing.T) {
	compared := compareTrails(t)
	c := startLookupCells(t, 4)
	labels, living := c.accounts(200), []string{"old-d-2", "old-d-3", "old-e-2", "old-e-4"}
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 4}))
	c.eventually(time.Minute, "labels move", func() bool { return c.progress().Moved > 0 })
	before, moved := c.topsLag(living), c.progress().Moved
	c.Machine("old-d-1").Kill()
	c.Machine("old-e-1").Kill()
	load := &crowd{cluster: c}
	load.demandService(living, labels, searchLatest)
	after := c.topsLag(living)
	load.stop()
	t.Logf("a top lacked a signed head for at most %v, and then %v", before, after)
	if moved = c.progress().Moved - moved; after > before+100*time.Millisecond || moved < 20 || *compared == 0 {
		t.Errorf("tops were %v behind, and then %v; %d labels moved, and %d paths were compared", before, after, moved, *compared)
	}
	if gathered := c.count("old-d", cell.TrailProofs, "gathered"); gathered > 20 {
		t.Errorf("%d proofs had no top", gathered)
	}
}

func TestTheFenceWaitsForAFrozenReplicaOfALookupCell(t *testing.T) {
	c := start(t, 7, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{1, 1, 1}, lookupCells: []int{1, 2}, bits: 2})
	labels := c.accounts(170)
	c.changeOld(func(l *layout.Log) { l.IdleLease = 12 * time.Second })
	c.Sleep(3 * time.Second)
	if moved := freezeInAMove(c, labels, "old-d-1", 25*time.Second); moved < 100 {
		t.Errorf("%d labels moved while it was frozen", moved)
	}
}

// A log that has outgrown its mirrors gains lookup cells, and then loses its lookup servers.
func TestLookupCellsTakeOverFromLookupServersWithTheirTopsBuilt(t *testing.T) {
	c := newCluster(t, sim.New(t, 1), shape{logs: 1, sequencers: 1, lookups: 2, cells: []int{1, 1, 1}, bits: 2})
	c.replicaBudget, c.metered = 1<<20, true
	c.awaitServing()
	labels := c.accounts(100)
	c.changeOld(func(l *layout.Log) {
		for _, upstream := range []string{"a", "b"} {
			added := newCell(l, upstream, 2)
			added.Lookups, l.Cells = true, append(l.Cells, added)
		}
	})
	c.awaitResharded()
	if entrances := c.Layout.Log("old").Entrances(); entrances[0].Role != layout.Lookup {
		t.Fatalf("phones are sent to %v before the lookup servers have gone", layout.Names(entrances))
	}
	c.haveLookups(0)
	c.forbidVotersWorkForPhones()
	load := &crowd{cluster: c}
	load.demandService(layout.Names(c.Layout.Log("old").Entrances()), labels, searchLatest)
	c.Sleep(3 * time.Second)
	load.stop()
	if gathered, fetched := c.count("old", cell.TrailProofs, "gathered"), c.count("old", cell.TrailProofs, "fetched"); gathered > 0 || fetched == 0 {
		t.Errorf("%d proofs had no top, and %d fetched trails", gathered, fetched)
	}
}

func TestFourTimesTheReplicasInLookupCellsAtLeastHalveEachDisk(t *testing.T) {
	largest := func(replicas int) (bytes int64) {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 1, cells: []int{1}, lookupCells: []int{replicas, replicas}, bits: 5})
			c.accounts(2000)
			c.Sleep(3 * time.Second)
			for _, n := range c.Layout.Log("old").Entrances() {
				bytes = max(bytes, status(c, protocol.ReplicaStatus, n.Name).DiskBytes)
			}
		})
		return bytes
	}
	of16, of64 := largest(8), largest(32)
	if t.Logf("the fullest of 16 holds %d bytes, and of 64 %d", of16, of64); 2*of64 > of16 {
		t.Error("that is not half")
	}
}

// In a move at full pace the keepers' hashes take a good part of a period, and some take longer than one.
func TestLookupsAreAnsweredAtTheHeadThatTheTopHasReached(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			c, labels := startWide(t)
			writer, load, slowed := c.newPhone(), &crowd{cluster: c}, map[string]time.Duration{}
			c.Net.Delay = func(m sim.Message) time.Duration {
				if now := c.Elapsed(); m.Method == "changes-1" && m.Answer && now-slowed[m.To.Name] > 5*time.Second {
					c.After(delay, func() { slowed[m.To.Name] = now })
					return delay
				}
				return 0
			}
			load.every(time.Second/4, func() { c.must(second(c.save(writer, fmt.Sprint("other-", c.Rand.IntN(1000))))) })
			var slowest, oldest time.Duration
			for i := range 600 {
				search := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Last: kt.Size(i % 2), Label: []byte(pick(c, labels))}.Encode()}
				held := status(c, protocol.ReplicaStatus, "old-a-1").Head.Size // first, since a head may come while the answer travels
				began := c.Elapsed()
				reply, err := c.RoundTrip(ctx, "old-a-1", &search)
				c.must(err)
				slowest = max(slowest, c.Elapsed()-began)
				oldest = max(oldest, time.Duration(held-min(kt.UnverifiedSize(reply.Body), held))*time.Second)
				c.Sleep(20 * time.Millisecond)
			}
			if load.stop(); slowest > 45*time.Millisecond || oldest > 2*time.Second {
				t.Errorf("a lookup took %v, and one's head was %v behind its server's", slowest, oldest)
			}
		})
	}
}

func TestALookupCellGivesTheWaveAVotersAnswers(t *testing.T) {
	const window = 8 * time.Second
	c := start(t, 1, shape{logs: 2, sequencers: 1, movers: 1, cells: []int{1}, lookupCells: []int{3, 2}, bits: 2, window: window})
	labels := c.accounts(300)[:6]
	for _, label := range labels {
		c.addVersions(label, 1, []byte("\x00key"))
		c.Sleep(window / 2)
	}
	c.migrate("old", operator.Pace{})
	c.Sleep(3 * time.Second)
	gathered := func(method string, request api.Request) int {
		want, err := c.RoundTrip(ctx, "old-a-1", new(request))
		c.must(err)
		return c.gatheredBytes(method, func() {
			if got, err := c.RoundTrip(ctx, "old-b-1", new(request)); err != nil || !slices.Equal(got.Body, want.Body) {
				t.Errorf("an answer to %s differs, or gave %v", request.Op, err)
			}
		})
	}
	closing := func(label []byte) api.Request {
		return api.Request{Op: api.OpOwnerClose, Closing: true, Body: kt.OwnerCloseRequest{Label: label}.Encode()}
	}
	for _, label := range labels {
		gathered("paths", closing([]byte(label)))
	}
	reserved := closing(chain.Topics[0].Label(c.Layout.Log("old").ID()))
	if first, again := gathered("paths", reserved), gathered("paths", reserved); again > 0 {
		t.Errorf("closing a record of the log gathered %d bytes, and then %d", first, again)
	}
	v, err := c.lastReplica["old"].Router().Follower.Await(ctx, 0, 0)
	c.must(err)
	last := v.Store.Log().Entry(v.Head.Position).Value()
	if gathered("levels", api.Request{Op: api.OpTop, Closing: true, Body: kt.TopRequest{Name: kt.TopName(last[:])}.Encode()}) == 0 {
		t.Error("a landmark was read by its paths")
	}
}

// A head needs only most of the voters, so any of them may be late to pass it on.
func TestLateVotersDelayNoLookupCell(t *testing.T) {
	c := startLookupCells(t, 2)
	labels, writer, load := c.accounts(20), c.newPhone(), &crowd{cluster: c}
	load.every(time.Second/4, func() { c.must(second(c.save(writer, pick(c, labels)))) })
	c.Net.Delay = func(m sim.Message) (d time.Duration) {
		if m.Method == protocol.Pull.Name && m.Answer && m.From.Role == layout.Replica {
			d = 150 * time.Millisecond
		}
		return d
	}
	c.Sleep(5 * time.Second)
	if lag := c.topsLag([]string{"old-d-1", "old-d-2"}); lag > 100*time.Millisecond {
		t.Errorf("a top lacked a signed head for %v", lag)
	}
	load.stop()
}

// missesAtFirstHolders looks up each label once where an edge would, and returns how many of those proofs needed a keeper.
func (c *cluster) missesAtFirstHolders(name string, labels []string) int {
	return c.missesAtHolders(name, labels, 0)
}

// missesAtHolders is missesAtFirstHolders for an edge that passes over some of each label's holders.
func (c *cluster) missesAtHolders(name string, labels []string, passed int) int {
	count := func() int {
		return c.count(name, cell.TrailProofs, "fetched") + c.count(name, cell.TrailProofs, "gathered")
	}
	log, secret, before := c.Layout.Log(name), c.secrets[name], count()
	for _, label := range labels {
		hash := new(epoch.PlacementKey(secret[:])).Hash([]byte(label))
		holders := layout.Names(log.EntranceHolders()[log.PartitionBits.OfLabel(hash)])
		c.must(second(c.RoundTrip(ctx, route.AppendPreferred(nil, holders, log.PartitionBits, &hash, 0)[passed], new(plainSearch(label)))))
	}
	return count() - before
}

func TestALabelsFirstLookupInALookupCellNeedsNoKeeper(t *testing.T) {
	compared := compareTrails(t)
	c := startLookupCells(t, 2)
	labels := c.accounts(400)
	for _, label := range labels[:20] {
		c.must(second(c.save(c.newPhone(), label)))
	}
	c.Sleep(5 * time.Second)
	written := c.missesAtFirstHolders("old", labels[10:200])

	servers := layout.Names(c.Layout.Log("old").Entrances())
	for _, name := range servers {
		c.Machine(name).Kill()
	}
	for _, name := range servers {
		c.Machine(name).Restart()
	}
	c.awaitServing()
	c.eventually(time.Minute, "the caches are filled", func() bool { return c.count("old", cell.TrailsFilling, "") == 0 })
	restarted := c.missesAtFirstHolders("old", slices.Concat(labels[:10], labels[200:]))

	c.migrate("old", operator.Pace{})
	c.Sleep(5 * time.Second)
	left, moved := c.missesAtFirstHolders("old", labels), c.missesAtFirstHolders("new", labels)
	t.Logf("misses: %d after the writes, %d after a restart, and after the move %d in the old log and %d in the new", written, restarted, left, moved)
	if max(written, restarted, left, moved) > 10 || *compared < 1000 {
		t.Errorf("that is too many, or %d paths are too few to compare", *compared)
	}
}

func TestAFillStopsOnceTheCacheIsFull(t *testing.T) {
	c := newCluster(t, sim.New(t, 1), shape{logs: 1, sequencers: 1, cells: []int{1}, lookupCells: []int{2}, bits: 2})
	c.replicaBudget, c.metered = 64<<10, true
	c.awaitServing()
	c.accounts(600)
	c.Sleep(5 * time.Second)
	before := c.count("old", cell.TrailEvents, "fetched_ahead")
	c.accounts(1200) // the first half are there already
	c.Sleep(5 * time.Second)
	if evicted, fetched := c.count("old", cell.TrailEvents, "evicted"), c.count("old", cell.TrailEvents, "fetched_ahead")-before; evicted == 0 || fetched > 300 {
		t.Errorf("%d trails were evicted, and then %d more fetched unasked", evicted, fetched)
	}
}

// One keeper's machine withholds its processor for a third of its calls, while its peers are asked for labels that are in no cache.
func TestAStarvedKeepersCallsAreDividedAmongItsCounterparts(t *testing.T) {
	const starved, lookups = "old-b-1", 1500
	c := newCluster(t, sim.New(t, 1), shape{logs: 1, sequencers: 1, cells: []int{1}, lookupCells: []int{4, 4, 4, 4}, bits: 2})
	c.replicaBudget = 1 << 20
	c.awaitServing()
	c.accounts(400)
	c.Sleep(5 * time.Second)
	calls, delayed := map[string]int{}, 0
	c.Net.Delay = func(m sim.Message) time.Duration {
		if m.Method != "paths" || m.Answer {
			return 0
		}
		if calls[m.To.Name]++; m.To.Name == starved && c.Chance(1.0/3) {
			return 150 * time.Millisecond
		}
		return 0
	}
	for i := range lookups {
		label := fmt.Sprint("nobody-", i)
		holder := c.Layout.Log("old").CellOf(starved).Holder(c.Layout.Log("old").PartitionBits.OfLabel(c.placementHash(label))).Name
		began := c.Elapsed()
		c.must(second(c.RoundTrip(ctx, holder, new(searchLatest(label)))))
		if c.Elapsed()-began > 70*time.Millisecond {
			delayed++
		}
	}
	t.Logf("%d of %d lookups waited for it; calls: %v", delayed, lookups, calls)
	if least := min(calls["old-c-1"], calls["old-d-1"], calls["old-e-1"]); least == 0 || calls[starved] > calls["old-b-2"]*2/3 {
		t.Error("it kept most of its calls, or some counterpart took none")
	}
}
