package sequencer_test

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/internal/witness"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

const bits epoch.Bits = 2

var (
	key    = kt.NewSigningKey(kt.Ed25519, [32]byte{1})
	config = newImpostor().Config
)

// newImpostor returns another log that signs with the same key.
func newImpostor() *kttest.Log { return kttest.New(kt.Ed25519, 0, time.Hour) }

// cluster is real sequencers and witnesses, and three voting cells of one fake replica each.
// It fails its test if any two signatures disagree, whether or not they were released.
type cluster struct {
	*sim.World
	t          *testing.T
	log        *layout.Log
	sequencers []*sim.Machine
	voters     []*voter
	witness    *sim.Machine

	signed   map[kt.Size]kt.SignedRoot
	onSign   func(by *sim.Machine) // called just after each first signature of a head
	rotation rpc.Rotation
	labels   uint64

	unattended bool // no operator vouches for the log
}

func newLayout(sequencers int) *layout.Log {
	log := &layout.Log{
		Name: "log", Configuration: config.Encode(), PartitionBits: bits,
		Period: time.Second, IdleLease: 20 * time.Second,
	}
	for i := range sequencers {
		log.Sequencers = append(log.Sequencers, node(fmt.Sprint("seq-", i+1), layout.Sequencer))
	}
	for _, name := range []string{"a", "b", "c"} {
		log.Cells = append(log.Cells, &layout.Cell{Name: name, Replicas: []*layout.Node{node(name, layout.Replica)}})
	}
	return log
}

func node(name string, r layout.Role) *layout.Node {
	return &layout.Node{Identity: layout.Identity{Name: name, Role: r, Log: "log"}, Partitions: bits.All()}
}

// newCluster returns a log that has its first heads.
func newCluster(t *testing.T, seed uint64, sequencers int) *cluster {
	c := prepareCluster(t, seed, sequencers, sequencer.Genesis{})
	c.awaitHeads(2)
	return c
}

func prepareCluster(t *testing.T, seed uint64, sequencers int, genesis sequencer.Genesis) *cluster {
	c := &cluster{World: sim.New(t, seed), t: t, log: newLayout(sequencers), signed: map[kt.Size]kt.SignedRoot{}}
	c.Layout, genesis.Log = &layout.Cluster{Logs: []*layout.Log{c.log}}, c.log
	if os.Getenv("KEYFERRY_SIM_LOGS") != "" {
		c.Logs = t.Output()
	}
	for _, n := range c.log.Sequencers {
		m := c.Add(n.Identity)
		c.must(sequencer.Init(m.Disk, genesis))
		m.Start(func(ctx context.Context, env *role.Env) error { return sequencer.Run(ctx, env, notary{c, m}) })
		c.sequencers = append(c.sequencers, m)
	}
	for _, n := range c.log.Replicas() {
		v := &voter{t: t, Machine: c.Add(n.Identity), store: newStore(genesis), all: &c.voters, patience: 600 * time.Millisecond}
		v.Start(v.run)
		c.voters = append(c.voters, v)
	}
	c.Operator.Host.Go(c.keepVouching)
	return c
}

// keepVouching is an operator who vouches for the log whenever a leader asks, even after a restore.
func (c *cluster) keepVouching() {
	for !c.unattended {
		for _, m := range c.sequencers {
			if state := c.status(m); state.Unwitnessed && !c.unattended {
				protocol.Vouch.Call(context.Background(), c.Operator.Net, m.Name, &state.Head.Size, time.Second)
			}
		}
		c.Sleep(100 * time.Millisecond)
	}
}

func (c *cluster) addWitness() {
	c.log.Witnesses = []*layout.Node{node("witness", layout.Witness)}
	c.witness = c.Add(c.log.Witnesses[0].Identity)
	c.witness.Start(witness.Run)
}

// notary is the signer of one sequencer.
type notary struct {
	c  *cluster
	on *sim.Machine
}

func (notary) Public() []byte { return key.Public() }

func (n notary) Sign(config *kt.Configuration, size kt.Size, root kt.Hash) kt.SignedRoot {
	head, again := n.c.signed[size]
	if again && head.Root != root {
		n.c.t.Errorf("at %v: %s signed a second head of size %d", n.c.Elapsed(), n.on.Name, size)
	}
	if !again {
		head = key.Sign(config, size, root)
		if n.c.signed[size] = head; n.c.onSign != nil {
			n.c.onSign(n.on)
		}
	}
	return head
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("at %v: %v", c.Elapsed(), err)
	}
}

func (c *cluster) await(what string, limit time.Duration, ready func() bool) {
	c.t.Helper()
	if !c.Until(limit, ready) {
		c.t.Fatalf("at %v: waited %v for %s", c.Elapsed(), limit, what)
	}
}

// head returns the latest head that any voter holds.
func (c *cluster) head() *epoch.Head {
	return c.ahead().head
}

func (c *cluster) ahead() *voter {
	return slices.MaxFunc(c.voters, func(a, b *voter) int { return int(a.cursor.Heads) - int(b.cursor.Heads) })
}

func (c *cluster) size() kt.Size { return c.ahead().cursor.Heads }

func (c *cluster) awaitHeads(n kt.Size) {
	c.t.Helper()
	want := c.size() + n
	c.await("new heads", time.Duration(n)*time.Second+10*time.Second, func() bool { return c.size() >= want })
}

// expectSilence checks that nothing new is signed, once what is under way has finished.
func (c *cluster) expectSilence() {
	c.t.Helper()
	before := len(c.signed)
	if c.Sleep(10 * time.Second); len(c.signed) != before {
		c.t.Fatalf("%d more heads were signed", len(c.signed)-before)
	}
}

func (c *cluster) status(m *sim.Machine) *protocol.SequencerState {
	state, err := protocol.SequencerStatus.Call(context.Background(), c.Operator.Net, m.Name, &rpc.None{}, 50*time.Millisecond)
	if err != nil {
		return &protocol.SequencerState{Recovering: true}
	}
	return state
}

func (c *cluster) leader() (leader *sim.Machine) {
	c.t.Helper()
	c.await("a leader", 10*time.Second, func() bool {
		i := slices.IndexFunc(c.sequencers, func(m *sim.Machine) bool { return c.status(m).Leader == m.Name })
		leader = c.sequencers[max(i, 0)]
		return i >= 0
	})
	return leader
}

func (c *cluster) followers() []*sim.Machine { return c.except(c.leader()) }

func (c *cluster) except(these ...*sim.Machine) []*sim.Machine {
	return slices.DeleteFunc(slices.Clone(c.sequencers), func(m *sim.Machine) bool { return slices.Contains(these, m) })
}

func (c *cluster) awaitCaughtUp(m *sim.Machine) {
	c.t.Helper()
	want := c.size()
	c.await(m.Name+" to catch up", 10*time.Second, func() bool {
		state := c.status(m)
		return !state.Recovering && state.Head.Size >= want
	})
}

func (c *cluster) awaitHalt() {
	c.t.Helper()
	c.await("the log to halt", 20*time.Second, func() bool {
		return !slices.ContainsFunc(c.sequencers, func(m *sim.Machine) bool { return c.status(m).Halted == "" })
	})
	if _, err := call(c, protocol.Lease, &rpc.None{}); !api.Is(err, api.Halted) {
		c.t.Fatalf("a halted log answered a lease with %v", err)
	}
}

// call asks the leader, as the operator.
func call[Q, A any](c *cluster, m rpc.Method[Q, A], q *Q) (*A, error) {
	return m.CallAny(c.t.Context(), c.Operator.Net, &c.rotation, layout.Names(c.log.Sequencers), q, 500*time.Millisecond)
}

// newWrite returns the first version of a new label, checked at the latest head.
func (c *cluster) newWrite(value []byte) epoch.Write {
	c.labels++
	return labelWrite(c.labels, c.size(), value)
}

func labelWrite(label uint64, checked kt.Size, value []byte) epoch.Write {
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, label))
	return epoch.Write{
		Hash: epoch.LabelHash(hash[16:]), Checked: checked,
		Leaves: []kt.Leaf{{Key: hash}}, Values: []epoch.OpenedValue{{Value: value}},
	}
}

// submit repeats a write until the leader answers.
func (c *cluster) submit(w epoch.Write) (verdicts *protocol.Verdicts) {
	c.t.Helper()
	c.await("a verdict", 20*time.Second, func() bool {
		verdicts, _ = call(c, protocol.Submit, &protocol.Writes{w})
		return verdicts != nil
	})
	return verdicts
}

// save returns once a signed head has the write in it.
func (c *cluster) save(w epoch.Write) {
	c.t.Helper()
	verdicts := c.submit(w)
	c.await("a head", 20*time.Second, func() bool { return c.size() > kt.Size(verdicts.Position) })
	if c.ahead().labels[w.Hash].writes == 0 {
		c.t.Fatalf("the write is not in the head of its verdict, %v", verdicts.Each[0])
	}
}

// backup copies the disks of some machines, and returns what cuts their power and restores them.
func backup(machines ...*sim.Machine) (restore func()) {
	var disks []sim.Snapshot
	for _, m := range machines {
		disks = append(disks, m.Disk.Snapshot())
	}
	return func() {
		for i, m := range machines {
			m.PowerCut()
			m.Disk.Restore(disks[i])
			m.Restart()
		}
	}
}

func restart(machines ...*sim.Machine) {
	for _, m := range machines {
		m.PowerCut()
		m.Restart()
	}
}

// seeds runs a story a few times, or as many times as KEYFERRY_SEEDS says.
func seeds(t *testing.T, few uint64, story func(t *testing.T, seed uint64)) {
	fmt.Sscan(os.Getenv("KEYFERRY_SEEDS"), &few)
	for seed := range few {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { story(t, seed) })
	}
}

// groupSize alternates between the two usual sizes.
func groupSize(seed uint64) int { return 3 + 2*int(seed%2) }
