package simtest

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

var (
	beforeDrop = &tokenkey.Set{Revision: 1, Keys: []tokenkey.ID{"leaked", "kept"}}
	afterDrop  = &tokenkey.Set{Revision: 2, Keys: []tokenkey.ID{"kept"}}
	keyedShape = shape{logs: 2, sequencers: 3, movers: 1, followers: 2, lookups: 1, cells: []int{1, 1, 1}, bits: 2}
)

// keyed is a cluster whose nodes have files that name token keys.
type keyed struct {
	*cluster
	files map[string]*tokenkey.Set
}

func startKeyed(t *testing.T, w *sim.World, s shape) keyed {
	k := keyed{newCluster(t, w, s), map[string]*tokenkey.Set{}}
	for _, m := range k.machines(k.Layout.Nodes()) {
		k.files[m.Name] = beforeDrop
		m.Start(func(ctx context.Context, env *role.Env) error {
			env.TokenKeys = tokenkey.NewLatest(func() *tokenkey.Set { return k.files[m.Name] })
			return k.program(ctx, env)
		})
	}
	k.awaitServing()
	return k
}

// drop gives the revision without the leaked key to all nodes but some.
func (k keyed) drop(except ...string) {
	for name := range k.files {
		if !slices.Contains(except, name) {
			k.files[name] = afterDrop
		}
	}
}

func (k keyed) restartWithOldFiles(name string) {
	k.Machine(name).Kill()
	k.files[name] = beforeDrop
	k.Machine(name).Restart()
}

// askWithKey sends a request whose token the first revision has accepted.
func (c *cluster) askWithKey(server string, key tokenkey.ID, request api.Request) (*protocol.Answer, error) {
	question := &protocol.Question{Request: request, TokenKey: tokenkey.Use{Revision: 1, Key: key}}
	return protocol.Ask.Call(ctx, c.Operator.Net, server, question, 10*time.Second)
}

// showsFirstValue asks both alone and in a batch.
func (c *cluster) showsFirstValue(server string, key tokenkey.ID, label string) bool {
	search := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label), Version: kt.Some[kt.Version](0)}.Encode()}
	batch := api.Request{Op: api.OpBatch, Body: api.EncodeBatch([]api.Request{search})}
	return slices.ContainsFunc([]api.Request{search, batch}, func(request api.Request) bool {
		answer, err := c.askWithKey(server, key, request)
		return err == nil && bytes.Contains(answer.Body, []byte(secretOf(label)))
	})
}

// signsUp reports whether the log saved a new label, whatever the server answered.
func (k keyed) signsUp(server string, key tokenkey.ID) bool {
	label := fmt.Sprint(server, key, k.Elapsed())
	k.askWithKey(server, key, api.Request{Op: api.OpUpdate, Body: kt.UpdateRequest{Label: []byte(label), Values: [][]byte{[]byte("\x00" + secretOf(label))}}.Encode()})
	k.Sleep(3 * time.Second)
	return k.showsFirstValue("old-a-1", "kept", label)
}

// The last follower reaches no sequencer. The lookup server is also asked while it loads, and relays.
func TestAServerWithOldFilesHonoursNoDroppedKey(t *testing.T) {
	for _, name := range []string{"old-c-1", "old-e-1", "old-lookup-1"} {
		t.Run(name, func(t *testing.T) {
			k := startKeyed(t, sim.New(t, 1), keyedShape)
			label := k.confide(1)[0]
			if k.drop(); name == "old-e-1" {
				k.Net.Partition([]*sim.Machine{k.Machine(name)}, k.machines(k.Layout.Log("old").Sequencers))
			}
			k.restartWithOldFiles(name)
			for until := k.Elapsed() + 3*time.Second; k.Elapsed() < until; {
				if k.showsFirstValue(name, "leaked", label) {
					t.Fatal("a dropped key read a value")
				}
			}
			k.awaitServing()
			if k.signsUp(name, "leaked") || !k.signsUp(name, "kept") || !k.showsFirstValue(name, "kept", label) {
				t.Error("it did not refuse the dropped key alone")
			}
		})
	}
}

// The replica is not due to renew its lease, as when a snapshot of its memory has been restored.
func TestTheLeaderSavesNoWriteUnderADroppedKey(t *testing.T) {
	for _, name := range []string{"old-c-1", "old-e-1"} {
		k := startKeyed(t, sim.New(t, 2), keyedShape)
		k.changeOld(func(l *layout.Log) { l.IdleLease = 10 * time.Minute })
		k.Sleep(10 * time.Second)
		k.drop("old-c-1", "old-d-1", "old-d-2", "old-e-1", "old-e-2")
		keys := []tokenkey.ID{"kept", "leaked", "kept", "leaked"} // which share calls to the leader
		k.must(host.Each(k.Operator.Host, len(keys), len(keys), func(i int) error {
			if saved := k.signsUp(name, keys[i]); saved != (keys[i] == "kept") {
				return fmt.Errorf("at %s, with the %s key, saved is %t", name, keys[i], saved)
			}
			return nil
		}))
	}
}

func TestALeaderWithOldFilesVouchesForNoDroppedKey(t *testing.T) {
	const restored, replica = "old-seq-1", "old-c-1"
	k := startKeyed(t, sim.New(t, 3), keyedShape)
	label := k.confide(1)[0]
	k.drop()
	k.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.TokenKeys.Name }
	k.restartWithOldFiles(restored)
	k.eventually(10*time.Minute, "the restored sequencer leads", func() bool {
		k.Sleep(5 * time.Second)
		leader := k.leader("old")
		if leader.Name != restored {
			leader.Pause()
			k.Sleep(5 * time.Second)
			leader.Resume()
		}
		return leader.Name == restored
	})
	k.restartWithOldFiles(replica)
	if k.Sleep(5 * time.Second); k.showsFirstValue(replica, "leaked", label) {
		t.Error("a dropped key read a value before the leader had heard from its peers")
	}
	k.Net.Intercept = nil
	if k.awaitServing(); k.showsFirstValue(replica, "leaked", label) || k.signsUp(replica, "leaked") || !k.signsUp(replica, "kept") {
		t.Error("the replica did not refuse the dropped key alone")
	}
}

// Every server of the sealed log goes back, and it has no sequencers.
func TestASealedLogWithOldFilesShowsNoValueToADroppedKey(t *testing.T) {
	k := startKeyed(t, sim.New(t, 4), keyedShape)
	label := k.confide(1)[0]
	k.migrate("old", operator.Pace{})
	k.dismissSequencers()
	k.drop()
	old := k.Layout.Log("old")
	servers := slices.Concat(old.Replicas(), old.Lookups)
	for _, cutOff := range [][]*layout.Node{servers, old.Lookups, nil} {
		k.Net.Heal()
		k.Net.Partition(k.machines(cutOff), k.machines(k.Layout.Log("new").Replicas()))
		for _, server := range servers {
			k.restartWithOldFiles(server.Name)
		}
		k.awaitServing()
		k.Sleep(5 * time.Second)
		for _, server := range servers {
			if k.showsFirstValue(server.Name, "leaked", label) || cutOff == nil && !k.showsFirstValue(server.Name, "kept", label) {
				t.Errorf("with %d servers cut off, %s did not refuse the dropped key alone", len(cutOff), server.Name)
			}
		}
	}
}

// Any reply but one refusal tells the key something, since a label that never existed gets a different one.
func TestASealedServerWithOldFilesShowsNoTombstoneToADroppedKey(t *testing.T) {
	k := startKeyed(t, sim.New(t, 4), keyedShape)
	label := []byte(k.confide(1)[0])
	slept := status(k.cluster, protocol.ReplicaStatus, "old-a-1").Head.Size
	k.migrate("old", operator.Pace{})
	k.dismissSequencers()
	k.drop()
	old := k.Layout.Log("old")
	search := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: label}.Encode()}
	seal := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Last: slept, Label: chain.TopicSealed.Label(old.ID())}.Encode()}
	private := []api.Request{
		search,
		{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte("nobody")}.Encode()},
		{Op: api.OpUpdate, Body: kt.UpdateRequest{Label: []byte("nobody"), Values: [][]byte{{0}}}.Encode()},
		{Op: api.OpOwnerClose, Body: kt.OwnerCloseRequest{Last: slept, Label: label, Start: kt.Some(slept.Last()), Greatest: kt.Some[kt.Version](1)}.Encode()},
	}
	public := []api.Request{seal, {Op: api.OpHead, Body: kt.HeadRequest{Last: slept}.Encode()}}
	for _, servers := range [][]*layout.Node{{k.Layout.Node("old-c-1")}, old.Lookups, slices.Concat(old.Replicas(), old.Lookups)} {
		k.Net.Partition(k.machines(servers), k.machines(k.Layout.Log("new").Replicas()))
		for _, server := range servers {
			k.restartWithOldFiles(server.Name)
		}
		k.awaitServing()
		for _, name := range layout.Names(servers) {
			for _, request := range private {
				if _, err := k.askWithKey(name, "leaked", request); !api.Is(err, api.Unavailable) {
					t.Errorf("%s answered a dropped key's %s: %v", name, request.Op, err)
				}
			}
			for _, request := range public {
				if _, err := k.askWithKey(name, "kept", request); err != nil {
					t.Errorf("%s did not let a sleeper prove its head by %s: %v", name, request.Op, err)
				}
			}
			answer, err := k.askWithKey(name, "leaked", api.Request{Op: api.OpBatch, Body: api.EncodeBatch([]api.Request{search, seal})})
			k.must(err)
			results, err := api.ParseBatchResults(answer.Body)
			if k.must(err); results[0].Err == nil || results[1].Err != nil {
				t.Errorf("in a batch, %s refused the label with %v and the seal with %v", name, results[0].Err, results[1].Err)
			}
		}
		k.Net.Heal()
		for _, name := range layout.Names(servers) {
			k.eventually(time.Minute, name+" shows the other key the tombstone", func() bool {
				_, err := k.askWithKey(name, "kept", search)
				return err == nil
			})
			if _, err := k.askWithKey(name, "leaked", search); err == nil {
				t.Errorf("%s showed a dropped key that the label has moved", name)
			}
		}
	}
}

// The lease that named the keys has long ended.
func TestASealedLogThatHasHeardTheTokenKeysClosesASleeperWhileTheRunningLogIsDown(t *testing.T) {
	k := startKeyed(t, sim.New(t, 7), keyedShape)
	label := []byte(k.confide(1)[0])
	k.Sleep(10 * time.Second)
	slept := status(k.cluster, protocol.ReplicaStatus, "old-a-1").Head.Size
	k.migrate("old", operator.Pace{})
	k.dismissSequencers()
	k.drop()
	servers := []string{"old-a-1", "old-lookup-1"}
	for _, name := range servers {
		k.restartWithOldFiles(name)
	}
	k.awaitServing()
	k.Sleep(10 * time.Second)
	for _, m := range k.machines(k.Layout.Log("new").Replicas()) {
		m.PowerCut()
	}
	k.Sleep(3 * k.Layout.Log("old").IdleLease)
	closing := kt.OwnerCloseRequest{Last: slept, Label: label, Start: kt.Some(slept.Last()), Greatest: kt.Some[kt.Version](1)}
	for _, name := range servers {
		for _, key := range beforeDrop.Keys {
			if _, err := k.askWithKey(name, key, api.Request{Op: api.OpOwnerClose, Body: closing.Encode()}); (err == nil) != (key == "kept") {
				t.Errorf("%s answered the %s key with %v", name, key, err)
			}
		}
	}
}

func TestASealedLogThatIsCutOffShowsAnErasedValueForOneLeaseAtMost(t *testing.T) {
	eraseWhileCutOff(t, func(old *layout.Log) []*layout.Node { return slices.Concat(old.Replicas(), old.Lookups) })
}

// A lookup server's lease reads no erasures, so the replica that gives it past values must have a lease too.
func TestALeasedLookupServerGetsNoErasedValueFromAReplicaThatIsCutOff(t *testing.T) {
	eraseWhileCutOff(t, (*layout.Log).Replicas)
}

// eraseWhileCutOff erases a label while some of a sealed log's servers cannot reach the running log.
func eraseWhileCutOff(t *testing.T, cutOff func(*layout.Log) []*layout.Node) {
	c, labels := sealedWithSecrets(t, 5, keyedShape, 2)
	old := c.Layout.Log("old")
	servers := slices.Concat(old.Replicas(), old.Lookups)
	c.Sleep(10 * time.Second)
	c.Net.Partition(c.machines(cutOff(old)), c.machines(c.Layout.Log("new").Replicas()))
	c.Operator.Host.Go(func() { c.erase(labels[0]) })
	c.Sleep(old.IdleLease)
	c.must(host.Each(c.Operator.Host, len(servers), len(servers), func(i int) error {
		if name := servers[i].Name; c.showsFirstValue(name, "", labels[0]) || c.reveals(name, labels[0]) {
			return fmt.Errorf("%s serves the erased value", name)
		}
		return nil
	}))
	c.Net.Heal()
	for _, server := range servers {
		c.eventually(time.Minute, server.Name+" shows the other value", func() bool { return c.reveals(server.Name, labels[1]) })
	}
	c.checkWithheld(labels[0])
}

func TestASealedLogWithNoLeaseStillLetsASleeperProveItsHead(t *testing.T) {
	c := start(t, 6, keyedShape)
	label := []byte(c.confide(1)[0])
	c.Sleep(10 * time.Second)
	slept := status(c, protocol.ReplicaStatus, "old-a-1").Head.Size
	c.migrate("old", operator.Pace{})
	c.dismissSequencers()
	c.Sleep(10 * time.Second)
	for _, m := range c.machines(c.Layout.Log("new").Replicas()) {
		m.PowerCut()
	}
	c.Sleep(3 * c.Layout.Log("old").IdleLease)
	closing := kt.OwnerCloseRequest{Last: slept, Label: label, Start: kt.Some(slept.Last()), Greatest: kt.Some[kt.Version](1)}
	for _, server := range []string{"old-a-1", "old-lookup-1"} {
		for _, request := range []api.Request{
			{Op: api.OpHead, Body: kt.HeadRequest{Last: slept}.Encode()},
			{Op: api.OpSearch, Body: kt.SearchRequest{Last: slept, Label: label}.Encode()},
			{Op: api.OpOwnerClose, Body: closing.Encode()},
		} {
			if _, err := c.RoundTrip(ctx, server, &request); err != nil {
				t.Errorf("%s refused %s: %v", server, request.Op, err)
			}
		}
		if c.reveals(server, string(label)) {
			t.Errorf("%s showed a past value with no lease", server)
		}
	}
}

// TestTokenKeySeeds restarts servers, and one sequencer of three or more, with files from before a key was dropped.
// Meanwhile the log moves and is sealed, amid other faults.
func TestTokenKeySeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := sim.New(t, seed)
			s := drawShape(w)
			s.lookups, s.followers = w.Rand.IntN(2), w.Rand.IntN(3)
			k := startKeyed(t, w, s)
			labels, old, load := k.confide(4), k.Layout.Log("old"), &crowd{cluster: k.cluster}
			servers := layout.Names(slices.Concat(old.Replicas(), old.Lookups))
			if k.drop(); len(old.Sequencers) >= 3 {
				k.restartWithOldFiles(pick(k.cluster, old.Sequencers).Name)
			}
			for _, name := range servers {
				k.restartWithOldFiles(name)
			}
			for _, name := range servers {
				load.every(500*time.Millisecond, func() {
					if k.showsFirstValue(name, "leaked", pick(k.cluster, labels)) {
						k.fail("%s showed a value to a dropped key", name)
					}
					search := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(labels[0])}.Encode()}
					if _, err := k.askWithKey(name, "leaked", search); err == nil {
						k.fail("%s told a dropped key where a label lives", name)
					}
				})
			}
			faults, sealed := k.unleash(2), false
			k.Operator.Host.Go(func() { k.migrate("old", operator.Pace{}); sealed = true })
			k.Sleep(50 * time.Second)
			faults.stop()
			k.eventually(3*time.Minute, "the log is sealed", func() bool { return sealed })
			for _, name := range servers {
				k.eventually(time.Minute, name+" serves the other key", func() bool { return k.showsFirstValue(name, "kept", labels[0]) })
			}
			load.stop()
		})
	}
}
