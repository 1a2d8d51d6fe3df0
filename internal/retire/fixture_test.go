package retire_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/kttest"
	"keyferry.example/keyferry/kt/receipt"
)

// cluster is a real registrar in a simulated world, beside logs in memory.
type cluster struct {
	retire.Operator
	t         *testing.T
	ctx       context.Context
	world     *sim.World
	logs      map[string]*kttest.Log
	machine   *sim.Machine
	registrar *retire.Registrar // nil while it is down
	exit      error
	metrics   *prometheus.Registry
	lost      lostCall // of each write to a log
	// delay, unless it is nil, runs before a log takes each write and again before it replies.
	delay func(host.Host) error
}

type lostCall int

const (
	lostRequest lostCall = iota + 1
	lostReply
)

func newCluster(t *testing.T, seed uint64, logs ...string) *cluster {
	w := sim.New(t, seed)
	c := &cluster{t: t, ctx: t.Context(), world: w, logs: map[string]*kttest.Log{}}
	c.Operator = retire.Operator{Host: w.Operator.Host, Net: w.Operator.Net, Layout: w.Operator.Layout, Key: deviceKey("operator", 0), Trial: true}
	w.Layout = &layout.Cluster{Registrar: &layout.Node{Identity: layout.Identity{Name: "registrar", Role: layout.Registrar}}}
	for i, name := range logs {
		c.addLog(name, append([]string{""}, logs...)[i])
	}
	c.machine = w.Add(w.Layout.Registrar.Identity)
	c.machine.OnExit = func(err error) { c.exit = err }
	c.start()
	return c
}

func (c *cluster) addLog(name, predecessor string) {
	log := kttest.New(kt.Ed25519, byte(len(c.logs)), time.Hour)
	log.Advance(10, time.Second)
	replica := &layout.Node{Identity: layout.Identity{Name: name + "-replica", Role: layout.Replica, Log: name}}
	c.logs[name] = log
	c.world.Layout.Logs = append(c.world.Layout.Logs, &layout.Log{
		Name: name, Predecessor: predecessor, Configuration: log.Config.Encode(), Period: time.Second,
		Cells: []*layout.Cell{{Name: "a", Replicas: []*layout.Node{replica}}},
	})
	c.world.Add(replica.Identity).Start(func(ctx context.Context, env *role.Env) error {
		c.serve(env, log)
		return env.Host.Wait(ctx, nil, -1)
	})
}

// serve answers the calls that retirement makes of a replica.
func (c *cluster) serve(env *role.Env, log *kttest.Log) {
	protocol.ReadRecord.Handle(env.Mux, func(_ context.Context, q *protocol.Labels) (*protocol.Item, error) {
		if log.Count(q.Each[0]) == 0 {
			return nil, api.Errorf(api.NotFound, "no record")
		}
		return &protocol.Item{Value: log.Value(q.Each[0], 0)[1:]}, nil
	})
	protocol.Put.Handle(env.Mux, func(_ context.Context, q *protocol.Puts) (*protocol.PutResults, error) {
		if err := c.pause(env.Host); err != nil {
			return nil, err
		}
		results := new(protocol.PutResults)
		for i := 0; i < len(q.Items) && c.lost != lostRequest; i++ {
			results.Each = append(results.Each, protocol.PutResult{Outcome: put(log, q.Items[i])})
		}
		if c.lost != 0 {
			return nil, api.Errorf(api.Unavailable, "the call was lost")
		}
		return results, c.pause(env.Host)
	})
	protocol.Ask.Handle(env.Mux, func(_ context.Context, q *protocol.Question) (*protocol.Answer, error) {
		var answer protocol.Answer
		searches, err := api.ParseBatch(q.Request.Body)
		for _, search := range searches {
			body, absent, _ := log.Answer(string(search.Op), search.Body, false)
			answer.Body = api.AppendBatchResult(answer.Body, api.BatchResult{Reply: api.Reply{Body: body, Absent: absent}})
		}
		return &answer, err
	})
	protocol.Leaves.Handle(env.Mux, func(_ context.Context, q *protocol.Span) (*protocol.Blob, error) {
		var leaves protocol.Blob
		source, _ := log.Readers(nil)
		for i := uint64(q.First); i < uint64(q.End); i++ {
			leaf := source.Log.Subtree(0, i)
			leaves = append(leaves, leaf[:]...)
		}
		return &leaves, nil
	})
}

func (c *cluster) pause(h host.Host) error {
	if c.delay == nil {
		return nil
	}
	return c.delay(h)
}

func put(log *kttest.Log, item protocol.Item) protocol.Outcome {
	if log.Count(item.Label) == 0 {
		if log.Count(chain.TopicSealed.Label(log.Config.Hash())) > 0 {
			return protocol.Refused
		}
		log.Put(item.Label, item.Value)
		log.Commit(time.Second)
	} else if string(log.Value(item.Label, 0)) != string(item.Value) {
		return protocol.Differs
	}
	return protocol.Saved
}

// start starts the registrar, and waits until it serves or has failed to.
func (c *cluster) start() {
	c.registrar, c.exit = nil, nil
	c.machine.Start(func(ctx context.Context, env *role.Env) error {
		c.metrics = prometheus.NewRegistry()
		env.Metrics = c.metrics
		r, err := retire.NewRegistrar(env)
		if err != nil {
			return err
		}
		c.registrar = r
		return r.Run(ctx)
	})
	c.world.Until(time.Minute, func() bool { return c.registrar != nil || !c.machine.Up() })
}

// seal ends a log as a move does, and carries the records about the earlier logs forward.
func (c *cluster) seal(name string) {
	from, to := c.logs[name], c.logs[c.world.Layout.Successor(name).Name]
	id, next := from.Config.Hash(), to.Config.Hash()
	introduction, _ := chain.Successor{Configuration: to.Config.Encode()}.Encode()
	put(from, protocol.RecordItem(chain.TopicSuccessor, id, introduction))
	put(from, protocol.RecordItem(chain.TopicSealed, id, next[:]))
	for _, about := range c.world.Layout.Logs {
		for _, topic := range chain.Topics {
			if label := topic.Label(about.ID()); from.Count(label) > 0 {
				put(to, protocol.Item{Label: label, Value: from.Value(label, 0)})
			}
		}
	}
	put(to, protocol.RecordItem(chain.TopicFinal, id, chain.EncodeFinal(from.Head())))
}

func deviceKey(cohort string, i int) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, cohort, i))
	return ed25519.NewKeyFromSeed(seed[:])
}

func roster(cohort string, devices int) (keys []receipt.DeviceKey) {
	for i := range devices {
		keys = append(keys, receipt.KeyOf(deviceKey(cohort, i)))
	}
	return keys
}

func (c *cluster) enrol(cohort string, devices int) error {
	_, err := c.Enrol(c.ctx, "old", cohort, retire.Keys(roster(cohort, devices)))
	return err
}

func (c *cluster) statement(cohort string, i int) receipt.Statement {
	return receipt.Sign(deviceKey(cohort, i), c.logs["old"].Config.Hash(), c.logs["old"].Head())
}

// ask makes a phone's request. It gives up if the registrar's machine goes down meanwhile.
func (c *cluster) ask(op api.Op, body []byte) (reply api.Reply, err error) {
	if err = api.Errorf(api.Unavailable, "the registrar is down"); c.registrar == nil || !c.machine.Up() {
		return reply, err
	}
	done := false
	c.machine.Env().Host.Go(func() {
		got, refusal := c.registrar.Answer(context.Background(), &api.Request{Op: op, Body: body})
		if done = true; c.machine.Up() {
			reply, err = got, refusal
		}
	})
	c.world.Until(time.Minute, func() bool { return done || !c.machine.Up() })
	return reply, err
}

func (c *cluster) send(s receipt.Statement) error {
	_, err := c.ask(api.OpStatement, s.Encode())
	return err
}

func (c *cluster) progress(cohort string) protocol.Cohort {
	c.t.Helper()
	status, err := c.Status(c.ctx, "old")
	c.must(err)
	for _, listed := range status.Cohorts {
		if listed.Name == cohort {
			return listed
		}
	}
	return protocol.Cohort{}
}

func (c *cluster) configs() (configs []*kt.Configuration) {
	for _, log := range c.logs {
		configs = append(configs, log.Config)
	}
	return configs
}

func (c *cluster) must(err error) {
	if c.t.Helper(); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) wantMissingRosters(want float64) {
	c.t.Helper()
	families, err := c.metrics.Gather()
	c.must(err)
	for _, family := range families {
		if family.GetName() == "keyferry_registrar_missing_rosters" && family.Metric[0].GetGauge().GetValue() == want {
			return
		}
	}
	c.t.Errorf("no metric counts %v missing rosters", want)
}
