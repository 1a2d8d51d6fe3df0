package simtest

import (
	"bytes"
	"context"
	"crypto/elliptic"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

var withSigners = flag.Bool("signers", false, "give every simulated sequencer a signer in place of its key")

// signers are those beside a cluster's sequencers.
type signers struct {
	ailments map[string]ailment // by sequencer
	// negates says whether the next P-256 signature takes the other of its two forms.
	negates func() bool
	// onHead, unless it is nil, is told of each sequencer that is about to get a head's signature.
	onHead func(*sim.Machine)
}

// ailment is how a signer departs from a prompt and right one.
type ailment struct {
	delay         time.Duration
	absent, wrong bool
}

var ailments = map[string]ailment{
	"absent": {absent: true}, "wrong": {wrong: true}, "slow": {delay: 3 * time.Second}, "hung": {delay: time.Hour},
}

func (c *cluster) useSigners() {
	c.signers = &signers{ailments: map[string]ailment{}, negates: func() bool { return c.Chance(0.5) }}
}

// simSigner signs with a watched key, so the oracle sees every head that it is asked for.
type simSigner struct {
	key watchedKey
	env *role.Env
}

func (s simSigner) Sign(ctx context.Context, message []byte, limit time.Duration) ([]byte, error) {
	c, config := s.key.oracle.cluster, s.env.Log().Config()
	ails := c.signers.ailments[s.env.Self.Name]
	if ails.absent {
		return nil, errors.New("connection refused")
	}
	var signature []byte
	rest, isHead := bytes.CutPrefix(message, config.Encode())
	if isHead {
		signature = s.key.Sign(config, kt.Size(binary.BigEndian.Uint64(rest)), kt.Hash(rest[8:])).Signature
	} else {
		signature = s.key.Endorse(bytes.TrimPrefix(message, kt.EndorsementMessage(nil)))
	}
	if config.Suite == kt.P256 && c.signers.negates() {
		negate(signature)
	}
	if ails.wrong {
		signature[0]++
	}
	if err := host.Sleep(ctx, s.env.Host, min(time.Millisecond+ails.delay, limit)); err != nil || ails.delay >= limit {
		return nil, errors.Join(err, host.ErrTimeout)
	}
	if isHead && c.signers.onHead != nil {
		c.signers.onHead(c.Machine(s.env.Self.Name))
	}
	return signature, nil
}

// negate gives a P-256 signature the other of its two forms.
func negate(signature []byte) {
	half := new(big.Int).SetBytes(signature[32:])
	half.Sub(elliptic.P256().Params().N, half).FillBytes(signature[32:])
}

func (c *cluster) runSequencer(ctx context.Context, env *role.Env, key watchedKey) error {
	if env.Metrics == nil {
		env.Metrics = prometheus.NewRegistry()
	}
	if c.signers == nil {
		return sequencer.Run(ctx, env, key)
	}
	return sequencer.RunWithSigner(ctx, env, simSigner{key, env})
}

// watchSignatures fails the test if any node shows a signature that is invalid, or not the only one of its size.
func (c *cluster) watchSignatures() {
	shown := map[headID][]byte{}
	for _, log := range c.Layout.Logs {
		for _, n := range slices.Concat(log.Sequencers, log.Replicas(), log.Lookups) {
			c.Operator.Host.Go(func() {
				for ; !c.t.Failed(); c.Sleep(400 * time.Millisecond) {
					var head kt.SignedRoot
					if n.Role == layout.Sequencer {
						head = status(c, protocol.SequencerStatus, n.Name).Head
					} else {
						head = status(c, protocol.ReplicaStatus, n.Name).Head
					}
					switch id := (headID{log.Name, head.Size}); {
					case head.Size == 0, bytes.Equal(shown[id], head.Signature):
					case log.Config().VerifyHead(head) != nil:
						c.fail("%s shows a signature that is invalid", n.Name)
					case shown[id] != nil:
						c.fail("%s shows a signature that is not the committed one of size %d", n.Name, head.Size)
					default:
						shown[id] = head.Signature
					}
				}
			})
		}
	}
}

var signerFaults = []fault{
	{"ailing signer", func(n *nemesis, _ *sim.Machine) func() { return n.ail(n.leader(pick(n.cluster, n.Layout.Logs).Name)) }},
	{"ailing key service", func(n *nemesis, _ *sim.Machine) func() {
		return n.ail(n.machines(pick(n.cluster, n.Layout.Logs).Sequencers)...)
	}},
	{"fault at a signature", func(n *nemesis, _ *sim.Machine) func() {
		undo := harmless
		if !n.take("signature") {
			return undo
		}
		n.signers.onHead = func(m *sim.Machine) {
			n.signers.onHead, undo = nil, n.cutFromKind(m)
			if n.Chance(0.5) {
				mend := undo
				undo = func() { mend(); n.revive(m) }
				n.After(n.Between(0, 50*time.Millisecond), m.PowerCut)
			}
		}
		return func() {
			n.signers.onHead, n.taken["signature"] = nil, false
			n.Sleep(50 * time.Millisecond)
			undo()
		}
	}},
}

func (n *nemesis) ail(sequencers ...*sim.Machine) func() {
	kind := ailments[pick(n.cluster, []string{"absent", "wrong", "slow", "hung"})]
	for _, m := range sequencers {
		n.signers.ailments[m.Name] = kind
	}
	return func() {
		for _, m := range sequencers {
			delete(n.signers.ailments, m.Name)
		}
	}
}

// TestSignerSeeds is TestSeeds with signers that sign at random, and that are at times slow, absent or wrong.
func TestSignerSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := sim.New(t, seed)
			s := drawShape(w)
			s.signers = true
			c := newCluster(t, w, s)
			c.watchSignatures()
			c.Operator.Host.Go(func() {
				c.Sleep(3 * time.Second)
				nemesis := c.unleashSome(signerFaults, 2)
				c.Sleep(c.Between(15*time.Second, 40*time.Second))
				nemesis.stopped = true
			})
			c.moveUnderFaults()
		})
	}
}

func startWithSigners(t *testing.T, s shape) *cluster {
	s.signers, s.witnesses = true, 3
	c := start(t, 1, s)
	c.accounts(3)
	return c
}

func TestALeaderGivesWayToOneWhoseSignerWorks(t *testing.T) {
	for name, kind := range ailments {
		t.Run(name, func(t *testing.T) {
			s := lone
			s.sequencers = 5
			c := startWithSigners(t, s)
			c.watchSignatures()
			sequencers := c.machines(c.Layout.Log("old").Sequencers)
			sound := sequencers[(slices.Index(sequencers, c.leader("old"))+3)%5]
			for _, m := range sequencers {
				if m != sound {
					c.signers.ailments[m.Name] = kind
				}
			}
			c.eventually(6*time.Second, "the one with a sound signer leads", func() bool { return c.leader("old") == sound })
			c.saveAndWait("user-1", 30*time.Second)
			for _, m := range sequencers {
				if state := status(c, protocol.SequencerStatus, m.Name); state.Signer.Troubled() == (m == sound) || state.Leader != sound.Name {
					t.Errorf("%s follows %q, and its signer is %+v", m.Name, state.Leader, state.Signer)
				}
			}
			c.finish()
		})
	}
}

func TestAKeyServiceInTroubleOnlyDelaysUpdates(t *testing.T) {
	for name, kind := range ailments {
		t.Run(name, func(t *testing.T) {
			c := startWithSigners(t, lone)
			c.watchSignatures()
			for _, n := range c.Layout.Log("old").Sequencers {
				c.signers.ailments[n.Name] = kind
			}
			c.Sleep(2 * time.Second)
			before := c.logState("old")
			c.Operator.Host.Go(func() { _, _ = c.save(c.newPhone(), "meanwhile") }) // the oracle judges its outcome
			c.Sleep(time.Minute)
			after := c.logState("old")
			if grew := after.Head.Size > before.Head.Size+5; grew != (name == "slow") || !after.Signer.Troubled() || after.Term > before.Term+1 {
				t.Errorf("size %d in term %d became %d in term %d, and the signer is %+v", before.Head.Size, before.Term, after.Head.Size, after.Term, after.Signer)
			}
			_, err := c.newPhone().Lookup(ctx, []byte("user-1"))
			c.must(err)
			clear(c.signers.ailments)
			c.eventually(12*time.Second, "heads resume", func() bool { return c.logState("old").Head.Size > after.Head.Size+1 })
			c.saveAndWait("user-1", 0)
			c.finish()
		})
	}
}

func TestASignerDelaysAHeadLittle(t *testing.T) {
	for name, begin := range map[string]func(*testing.T, shape) *cluster{
		"one site":      func(t *testing.T, s shape) *cluster { s.regions = nil; return newCluster(t, sim.New(t, 1), s) },
		"three regions": func(t *testing.T, s shape) *cluster { return newRegions(t, sim.New(t, 1), s) },
	} {
		var waits [2]time.Duration
		for i := range waits {
			t.Run(fmt.Sprint(name, i), func(t *testing.T) {
				s := threeRegions
				s.logs, s.lookups, s.signers = 1, 0, i == 1
				c := begin(t, s)
				c.awaitServing()
				c.Sleep(time.Minute)
				waits[i] = c.meanHeadWait("old")
			})
		}
		if t.Log(name, waits); waits[0] == 0 || waits[1] > waits[0]+20*time.Millisecond {
			t.Errorf("in %s a head takes %v with a key, and %v with a signer", name, waits[0], waits[1])
		}
	}
}

// meanHeadWait watches a log's leader for half a minute.
func (c *cluster) meanHeadWait(log string) time.Duration {
	leader := c.leader(log)
	read := func() (sum, count float64) {
		families, err := leader.Env().Metrics.(prometheus.Gatherer).Gather()
		c.must(err)
		for _, family := range families {
			if strings.HasSuffix(family.GetName(), "sequencer_head_wait_seconds") {
				waits := family.GetMetric()[0].GetHistogram()
				sum, count = waits.GetSampleSum(), float64(waits.GetSampleCount())
			}
		}
		return sum, count
	}
	sum, count := read()
	c.Sleep(30 * time.Second)
	laterSum, laterCount := read()
	return time.Duration((laterSum - sum) / (laterCount - count) * float64(time.Second))
}

func TestAReseededLogMayGiveItsHeadAnotherSignature(t *testing.T) {
	s := lone
	s.signers = true
	c, size := reseedBehindALookupServer(t, s)
	first := status(c, protocol.ReplicaStatus, "old-lookup-1").Head
	plain := kt.NewSigningKey(kt.P256, c.secrets["old"]).Sign(c.config("old"), size, first.Root)
	c.signers.negates = func() bool { return bytes.Equal(first.Signature, plain.Signature) }
	c.Net.Intercept = nil
	c.signers.onHead = func(m *sim.Machine) { c.signers.ailments[m.Name] = ailments["absent"] } // so that this head stays the latest
	c.eventually(time.Minute, "the head is signed again", func() bool { return c.logState("old").Head.Size >= size })
	if again := c.logState("old").Head; again.Size != size || again.Root != first.Root || bytes.Equal(again.Signature, first.Signature) {
		t.Fatalf("%+v was signed again as %+v", first, again)
	}
	c.signers.onHead = nil
	clear(c.signers.ailments)
	c.saveAndWait("after the reseeding", 0)
	c.finish()
}

func TestAFinalHeadIsRecordedOnceWhateverItsSignature(t *testing.T) {
	c := startWithSigners(t, usual)
	c.signers.negates = func() bool { return true }
	c.migrate("old", operator.Pace{Rate: 8})
	recorded := c.logState("old").Head
	key, config := kt.NewSigningKey(kt.P256, c.secrets["old"]), c.config("old")
	for head, want := range map[*kt.SignedRoot]protocol.Outcome{
		new(key.Sign(config, recorded.Size, recorded.Root)):   protocol.Saved,
		new(key.Sign(config, recorded.Size, kt.Hash{1})):      protocol.Differs,
		new(key.Sign(config, recorded.Size+1, recorded.Root)): protocol.Differs,
	} {
		item := protocol.RecordItem(chain.TopicFinal, config.Hash(), chain.EncodeFinal(*head))
		results, err := c.operator.Put(ctx, "new", protocol.Record, []protocol.Item{item})
		if err != nil || results.Each[0].Outcome != want {
			t.Errorf("recording %+v gave %+v and %v, not %v", head, results, err, want)
		}
	}
	held, err := c.operator.Read(ctx, "new", chain.TopicFinal.Label(config.Hash()))
	if err != nil || !bytes.Equal(held, chain.EncodeFinal(recorded)) {
		t.Errorf("the record has become %x: %v", held, err)
	}
}
