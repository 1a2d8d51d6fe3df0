package simtest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// compareTrails has every read of the cache gathered too, until the test ends. A prover's answer is a function of
// the parts of the paths that are compared here, so the two answers are then the same to the byte.
func compareTrails(t *testing.T) (compared *int) {
	compared = new(int)
	cell.CompareTrails = func(server string, queries []kt.PathQuery, cached, gathered []kt.Path) {
		for i, q := range queries {
			a, b := &cached[i], &gathered[i]
			known := min(q.Known, len(a.Siblings), len(b.Siblings))
			if *compared++; !slices.Equal(a.Siblings[known:], b.Siblings[known:]) || a.HasLeaf != b.HasLeaf || a.Leaf != b.Leaf {
				t.Errorf("%s has a cached path at entry %d that differs from the gathered one", server, q.Entry)
			}
		}
	}
	t.Cleanup(func() { cell.CompareTrails = nil })
	return compared
}

// meter is the metrics of one process of a replica.
type meter struct {
	server string
	*prometheus.Registry
}

func (c *cluster) meter(env *role.Env) {
	if c.metered {
		m := meter{env.Self.Name, prometheus.NewRegistry()}
		env.Metrics, c.meters = m.Registry, append(c.meters, m)
	}
}

// count sums a metric over all the processes that some servers have had. It takes only the series with a label's value, if one is given.
func (c *cluster) count(servers, name, value string) (sum int) {
	for _, m := range c.meters {
		if !strings.HasPrefix(m.server, servers) {
			continue
		}
		families, err := m.Gather()
		c.must(err)
		for _, family := range families {
			for _, series := range family.Metric {
				if family.GetName() == name && (value == "" || series.Label[0].GetValue() == value) {
					sum += int(series.Counter.GetValue() + series.Gauge.GetValue())
				}
			}
		}
	}
	return sum
}

// TestTrailSeeds compares every read of the top and the trails with a gathered one, through faults, a move and a seal.
// The old log has up to 700 leaves and its caches may be too small for it. The new log is young.
func TestTrailSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			compared, w := compareTrails(t), sim.New(t, seed)
			s := drawShape(w)
			s.cells[0], s.bits = 2+w.Rand.IntN(2), epoch.Bits(2)
			c := newCluster(t, w, s)
			c.replicaBudget, c.metered = int64(32<<10)<<w.Rand.IntN(5), true
			c.awaitServing()
			c.exerciseTrails(w.Rand.IntN(3) * 5)
			c.moveUnderFaults()
			if *compared == 0 {
				t.Error("no cached path was compared")
			}
		})
	}
}

// TestTrailReshardSeeds does the same through reshardings, erasures and power cuts.
func TestTrailReshardSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			compared, w := compareTrails(t), sim.New(t, seed)
			reshardUnderFaults(newCluster(t, w, shape{logs: 2, sequencers: 1, movers: 1, cells: []int{2 + w.Rand.IntN(2), 2, 1}, bits: 3}))
			if *compared == 0 {
				t.Error("no cached path was compared")
			}
		})
	}
}

// exerciseTrails looks some labels up at the first cell while others gain versions, 64 in each of some entries.
func (c *cluster) exerciseTrails(entries int) (labels []string) {
	labels = c.confide(12)
	load, writer := &crowd{cluster: c}, c.newPhone()
	for _, node := range c.Layout.Logs[0].Cells[0].Replicas {
		reader := c.newPhone(node.Name)
		load.every(200*time.Millisecond, func() {
			_, err := reader.Lookup(ctx, []byte(labels[c.Rand.IntN(1+c.Rand.IntN(len(labels)))]))
			c.must(err)
		})
	}
	load.every(time.Second/2, func() { c.must(second(c.save(writer, fmt.Sprint("other-", c.Rand.IntN(4))))) })
	c.must(host.Each(c.Operator.Host, 8, 8, func(i int) error {
		label, value := fmt.Sprint("long-", i), []byte("\x00key")
		_, err := c.operator.Import(ctx, []protocol.Item{{Label: []byte(label), Value: value}})
		c.addVersions(label, entries, value)
		return err
	}))
	c.Sleep(8 * time.Second)
	load.stop()
	return labels
}

var caching = shape{logs: 2, sequencers: 1, movers: 1, cells: []int{2, 2}, bits: 1}

func startCaching(t *testing.T, budget int64) *cluster {
	c := newCluster(t, sim.New(t, 1), caching)
	c.replicaBudget, c.metered = budget, true
	c.awaitServing()
	return c
}

func TestTheSimulationReachesEveryStateOfATrail(t *testing.T) {
	compared := compareTrails(t)
	c := startCaching(t, 64<<10)
	c.exerciseTrails(10)
	c.migrate("old", operator.Pace{})
	for _, event := range []string{"hit", "missed", "patched", "outdated", "evicted", "fetched_ahead"} {
		if n := c.count("old-a", cell.TrailEvents, event); n < 5 {
			t.Errorf("only %d trails were %s", n, event)
		}
	}
	if builds := c.count("old-a-1", cell.TopBuilds, ""); *compared < 500 || builds < 2 {
		t.Errorf("%d paths were compared, and the top was built %d times", *compared, builds)
	}
}

// lookUpAll looks up some labels at their holders in one of the old log's cells, and returns how many of the proofs needed a keeper.
func (c *cluster) lookUpAll(in int, labels []string) (uncached int) {
	count := func() int {
		return c.count("old", cell.TrailProofs, "fetched") + c.count("old", cell.TrailProofs, "gathered")
	}
	before := count()
	for _, label := range labels {
		c.must(c.searchAtHolder(in, label))
	}
	return count() - before
}

func (c *cluster) holderIn(in int, label string) string {
	log, secret := c.Layout.Log("old"), c.secrets["old"]
	return log.Cells[in].Holder(log.PartitionBits.OfLabel(new(epoch.PlacementKey(secret[:])).Hash([]byte(label)))).Name
}

func (c *cluster) searchAtHolder(in int, label string) error {
	return second(c.RoundTrip(ctx, c.holderIn(in, label), new(plainSearch(label))))
}

// startWide starts one cell of four replicas, and returns some labels of the first.
func startWide(t *testing.T) (c *cluster, labels []string) {
	c = newCluster(t, sim.New(t, 1), shape{logs: 1, sequencers: 1, cells: []int{4}, bits: 2})
	c.replicaBudget, c.metered = 1<<20, true
	c.awaitServing()
	labels = slices.DeleteFunc(c.accounts(200), func(label string) bool { return c.holderIn(0, label) != "old-a-1" })
	c.Sleep(20 * time.Second)
	return c, labels
}

// silencePaths keeps some keepers from answering for paths, and from nothing else.
func (c *cluster) silencePaths(keepers ...string) {
	c.Net.Intercept = func(m sim.Message) bool { return m.Method != "paths" || !slices.Contains(keepers, m.To.Name) }
}

func TestAColdReplicaServesItsHitsWhileItsMissesWait(t *testing.T) {
	c, labels := startWide(t)
	hot, cold := labels[:5], labels[5:]
	c.lookUpAll(0, hot)
	c.silencePaths("old-a-2", "old-a-3", "old-a-4")
	failed, flood := 0, &crowd{cluster: c}
	for range 50 {
		flood.every(100*time.Millisecond, func() {
			if c.searchAtHolder(0, pick(c, cold)) != nil {
				failed++
			}
		})
	}
	for range 30 {
		began := c.Elapsed()
		if c.must(c.searchAtHolder(0, pick(c, hot))); c.Elapsed()-began > 50*time.Millisecond {
			t.Errorf("a hit took %v", c.Elapsed()-began)
		}
		c.Sleep(100 * time.Millisecond)
	}
	if flood.stop(); failed < 50 {
		t.Errorf("only %d misses failed", failed)
	}
}

// startWithLongLadder is startWide with a label of 65 versions, and an empty cache.
func startWithLongLadder(t *testing.T) (c *cluster, label string) {
	c, labels := startWide(t)
	c.addVersions(labels[0], 8, []byte("\x00key"))
	c.Machine("old-a-1").Kill()
	c.Machine("old-a-1").Restart()
	c.Sleep(5 * time.Second)
	c.meters = c.meters[len(c.meters)-1:]
	return c, labels[0]
}

func TestALookupThatFailsKeepsTheTrailsThatItGot(t *testing.T) {
	c, label := startWithLongLadder(t)
	c.silencePaths("old-a-2", "old-a-3")
	if c.searchAtHolder(0, label) == nil {
		t.Fatal("no trail needed a silent keeper")
	}
	if held := c.count("old-a-1", cell.TrailsHeld, ""); held == 0 {
		t.Error("the cache has no trail of the keeper that answered")
	}
}

func TestAKeepersWrongPathIsNeverServed(t *testing.T) {
	c, label := startWithLongLadder(t)
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == "paths" && m.Answer {
			m.Body[len(m.Body)/2]++
		}
		return true
	}
	for range 3 {
		if c.searchAtHolder(0, label) == nil {
			t.Fatal("it answered with a wrong path")
		}
	}
	c.Net.Intercept = nil
	c.Sleep(2 * time.Second)
	c.must(second(c.newPhone("old-a-1").Lookup(ctx, []byte(label))))
}

func TestLabelsInDemandNeedNoKeeperAsTheLogGrows(t *testing.T) {
	c := startCaching(t, 1<<20)
	labels, phone := c.accounts(100)[:20], c.newPhone()
	c.Sleep(2 * time.Second)
	if c.lookUpAll(0, labels) != len(labels) {
		t.Fatal("an empty cache had trails")
	}
	// The updates change ladders, and the rounds pass several distinguished entries.
	for round := range 20 {
		c.must(second(c.save(phone, labels[round%3])))
		c.Sleep(1500 * time.Millisecond)
		if uncached := c.lookUpAll(0, labels); uncached > 0 {
			t.Errorf("in round %d, %d lookups waited for a keeper", round, uncached)
		}
	}
}

// restartSlowly restarts some servers, whose calls for trails ahead of lookups then take two seconds. It returns once all are ready.
func (c *cluster) restartSlowly(servers ...string) {
	c.Net.Delay = func(m sim.Message) (d time.Duration) {
		if m.Method == "paths-background" && m.Answer {
			d = 2 * time.Second
		}
		return d
	}
	for _, name := range servers {
		c.Machine(name).Kill()
		c.Machine(name).Restart()
		c.ready[name] = func() bool { return false }
	}
	c.eventually(time.Minute, "they are ready", func() bool {
		return !slices.ContainsFunc(servers, func(name string) bool { return !c.ready[name]() })
	})
}

// askOften makes some labels hot in some cells, and waits until their servers have saved their lists.
func (c *cluster) askOften(cells ...int) (labels []string) {
	labels = c.accounts(100)[:30]
	for range 3 {
		c.Sleep(3 * time.Second)
		for _, in := range cells {
			c.lookUpAll(in, labels)
		}
	}
	c.Sleep(time.Minute)
	return labels
}

func TestAServerWarmsBeforeItTakesItsShare(t *testing.T) {
	for asked, source := range []string{"own list", "peer's list"} {
		t.Run(source, func(t *testing.T) {
			c := startCaching(t, 1<<20)
			labels := c.askOften(asked)
			if list := string(c.Machine(c.Layout.Logs[0].Cells[asked].Replicas[0].Name).Disk.Snapshot()["hot-trails"]); list == "" || strings.Contains(list, "user-") {
				t.Errorf("the list should have keys and no label, and is %q", list)
			}
			c.restartSlowly("old-a-1", "old-a-2")
			if uncached := c.lookUpAll(0, labels); uncached > 0 {
				t.Errorf("%d lookups found the cache cold", uncached)
			}
		})
	}
}

func TestNoServerWaitsToWarmIfNoneIsWarm(t *testing.T) {
	c := startCaching(t, 1<<20)
	c.askOften(0, 1)
	c.restartSlowly("old-a-1", "old-a-2", "old-b-1", "old-b-2")
	if c.count("old", cell.TrailsWarming, "") == 0 {
		t.Error("the servers were ready only once they were warm")
	}
}
