package simtest

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

func feedsTop(method string) bool { return method == "changes-1" || method == "subtrees-1" }

// topWatch is one replica, whose metrics are read and whose calls for its top may be tampered with.
type topWatch struct {
	*cluster
	rpc.Network
	name    string
	metrics *prometheus.Registry
	tamper  func(keeper string, answer []byte) ([]byte, error) // may be nil
}

// watchTop restarts a replica, and waits for its top.
func (c *cluster) watchTop(name string) *topWatch {
	w := &topWatch{cluster: c, name: name}
	c.Machine(name).Kill()
	c.Machine(name).Start(func(ctx context.Context, env *role.Env) error {
		w.metrics, w.Network = prometheus.NewRegistry(), env.Net
		env.Metrics, env.Net = w.metrics, w
		return c.program(ctx, env)
	})
	c.awaitServing()
	w.awaitTop(10 * time.Second)
	return w
}

func (w *topWatch) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	answer, err := w.Network.Call(ctx, node, method, request, limit)
	if err == nil && w.tamper != nil && feedsTop(method) {
		return w.tamper(node, answer)
	}
	return answer, err
}

func (w *topWatch) metric(name string) int {
	families, err := w.metrics.Gather()
	w.must(err)
	for _, f := range families {
		if f.GetName() == name {
			return int(f.Metric[0].GetGauge().GetValue() + f.Metric[0].GetCounter().GetValue())
		}
	}
	return 0
}

func (w *topWatch) size() kt.Size { return status(w.cluster, protocol.ReplicaStatus, w.name).Head.Size }

func (w *topWatch) awaitTop(limit time.Duration) {
	w.t.Helper()
	size := w.size()
	w.eventually(limit, w.name+" has a top at its head", func() bool { return kt.Size(w.metric(cell.TopSize)) >= size })
}

// demandTop has the top keep up with the replica's heads for a while, with no new build.
func (w *topWatch) demandTop(span time.Duration) {
	w.t.Helper()
	builds, first := w.metric(cell.TopBuilds), w.size()
	for end := w.Elapsed() + span; w.Elapsed() < end; {
		size := w.size()
		if w.Sleep(time.Second); kt.Size(w.metric(cell.TopSize)) < size {
			w.fail("the top is at %d, a second after head %d", w.metric(cell.TopSize), size)
		}
	}
	if w.size() == first || w.metric(cell.TopBuilds) != builds {
		w.fail("from head %d to %d, the top was built %d times", first, w.size(), w.metric(cell.TopBuilds)-builds)
	}
}

// startWithTop starts a log whose top is deeper than its partitions, amid updates and lookups at the watched replica.
func startWithTop(t *testing.T) (*topWatch, *crowd) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, cells: []int{3, 2, 1}, bits: 2})
	labels, load, phone := c.accounts(160), &crowd{cluster: c}, c.newPhone("old-c-1")
	w := c.watchTop("old-a-1")
	load.every(200*time.Millisecond, func() { c.save(phone, pick(c, labels)) })
	reader := c.newPhone(w.name)
	load.every(200*time.Millisecond, func() { c.lookUp(reader.Clone(), pick(c, labels)) })
	return w, load
}

func TestATopFollowsWithOneCallToEachKeeperOfItsCell(t *testing.T) {
	w, load := startWithTop(t)
	calls, first := 0, w.size()
	w.tamper = func(keeper string, answer []byte) ([]byte, error) {
		if calls++; !strings.HasPrefix(keeper, "old-a-") {
			t.Errorf("it asked %s", keeper)
		}
		return answer, nil
	}
	w.demandTop(20 * time.Second)
	if heads := int(w.size() - first); calls == 0 || calls > 2*heads {
		t.Errorf("%d heads took %d calls to two keepers", heads, calls)
	}
	load.stop()
	w.Sleep(3 * time.Second)
	calls = 0
	if w.demandTop(20 * time.Second); calls > 0 {
		t.Errorf("an idle log took %d calls", calls)
	}
	w.finish()
}

func TestATopOutlastsTheLossOfItsKeepers(t *testing.T) {
	for name, lose := range map[string]func(*sim.Machine){"killed": (*sim.Machine).Kill, "paused": (*sim.Machine).Pause} {
		t.Run(name, func(t *testing.T) {
			w, load := startWithTop(t)
			for _, keeper := range []string{"old-a-2", "old-a-3"} {
				lose(w.Machine(keeper))
				w.demandTop(10 * time.Second)
			}
			w.Machine("old-a-2").Resume()
			w.Machine("old-a-3").Resume()
			load.stop()
			w.reviveAll()
			w.finish()
		})
	}
}

func TestATopFollowsThroughAResharding(t *testing.T) {
	w, load := startWithTop(t)
	for _, order := range [][]int{{1, 4, 2, 3}, {3, 1}} {
		w.cutAs(order...)
		w.demandTop(15 * time.Second)
		w.awaitResharded()
	}
	load.stop()
	w.finish()
}

// Keepers of 0.6.1 lack the calls. No head may wait for a top, and lookups go on without one.
func TestAReplicaGathersWhileNoKeeperFeedsItsTop(t *testing.T) {
	w, load := startWithTop(t)
	upgraded := []string{"old-b-1", "old-b-2"}
	w.tamper = func(keeper string, answer []byte) ([]byte, error) {
		if slices.Contains(upgraded, keeper) {
			return answer, nil
		}
		return nil, api.UnknownCall.Refusal("changes-1")
	}
	w.demandTop(10 * time.Second)
	w.Machine("old-b-1").Kill() // so that each head needs the replica's vote
	w.Machine("old-b-2").Kill()
	w.Sleep(5 * time.Second)
	builds, first := w.metric(cell.TopBuilds), w.size()
	load.demandService([]string{w.name}, []string{"user-0", "user-1", "user-2", "user-3", "absent"}, searchLatest)
	if w.Sleep(100 * time.Second); w.size() < first+80 || kt.Size(w.metric(cell.TopSize)) > first {
		t.Errorf("in 100 s the head went from %d to %d, and the top to %d", first, w.size(), w.metric(cell.TopSize))
	}
	w.tamper = nil
	if w.awaitTop(10 * time.Second); w.metric(cell.TopBuilds) != builds+1 {
		t.Error("a top that was far behind was not built again")
	}
	load.stop()
	w.reviveAll()
	w.finish()
}

func TestATopCatchesUpOnMissedEpochs(t *testing.T) {
	w, load := startWithTop(t)
	builds := w.metric(cell.TopBuilds)
	w.Machine(w.name).Pause()
	w.Sleep(20 * time.Second)
	w.Machine(w.name).Resume()
	w.Sleep(3 * time.Second)
	if w.demandTop(5 * time.Second); w.metric(cell.TopBuilds) != builds {
		t.Error("the top was built again")
	}
	load.stop()
	w.finish()
}

// The oracle fails the test if a phone meets a wrong proof.
func TestATopTakesNoWrongHashFromAKeeper(t *testing.T) {
	w, load := startWithTop(t)
	w.tamper = func(_ string, answer []byte) ([]byte, error) {
		if w.Rand.IntN(3) == 0 {
			answer[w.Rand.IntN(len(answer))] ^= 1 << w.Rand.IntN(8)
		}
		return answer, nil
	}
	w.Sleep(60 * time.Second)
	w.tamper = nil
	w.awaitTop(10 * time.Second)
	// Most of those bits were in hashes below the top, which only the trails check.
	builds := w.metric(cell.TopBuilds)
	w.tamper = func(_ string, answer []byte) ([]byte, error) {
		const firstHash = 20 // is within that of the first leaf's subtree
		if len(answer) > firstHash {
			answer[firstHash] ^= 1
			w.tamper = nil
		}
		return answer, nil
	}
	w.eventually(10*time.Second, "a wrong subtree is noticed", func() bool { return w.metric(cell.TopBuilds) > builds })
	w.demandTop(5 * time.Second)
	load.stop()
	w.finish()
}

func TestATopIsBuiltAgainAfterALargeImportAndReachesTheSeal(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{2, 1, 1}, bits: 1})
	w := c.watchTop("old-a-1")
	builds := w.metric(cell.TopBuilds)
	labels := c.accounts(700)
	c.Sleep(2 * time.Second)
	if w.awaitTop(5 * time.Second); w.metric(cell.TopBuilds) == builds {
		t.Error("the top of an empty log was kept")
	}
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(time.Minute, "all has moved", func() bool { return c.progress().Done })
	_, err := c.operator.SealNow(ctx, "old")
	c.must(err)
	c.Sleep(2 * time.Second)
	w.awaitTop(time.Second)
	c.watchTop("old-a-2")
	for _, label := range labels[:40] {
		c.must(second(c.lookUp(c.newPhone("old-a-1", "new-a-1"), label)))
	}
	c.oracle.checkHeads()
}

// A replica passes over a holder that has lately been slow, so a few go elsewhere. Within each cell, two thirds would.
func TestReplicasPassALabelsLookupsToOneHolder(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, cells: []int{2, 2, 2}, bits: 2})
	labels, used, strayed := c.accounts(40), map[string]bool{}, 0
	c.Sleep(3 * time.Second)
	for _, label := range labels {
		asked := map[string]int{}
		c.Net.Intercept = func(m sim.Message) bool {
			if m.Method == protocol.Ask.Name && !m.Answer && m.From.Role == layout.Replica {
				asked[m.To.Name], used[m.To.Name] = asked[m.To.Name]+1, true
			}
			return true
		}
		for _, replica := range c.Layout.Log("old").Replicas() { // of which three lack the label
			c.must(second(c.RoundTrip(ctx, replica.Name, new(searchLatest(label)))))
		}
		strayed += 3 - slices.Max(slices.Collect(maps.Values(asked)))
	}
	if strayed > 3*len(labels)/8 || len(used) != 6 {
		t.Errorf("%d of %d lookups missed their label's holder, and %d replicas got any", strayed, 3*len(labels), len(used))
	}
}
