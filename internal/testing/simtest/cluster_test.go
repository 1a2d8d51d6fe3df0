package simtest

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/lookup"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/mover"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/replica"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/internal/witness"
	"keyferry.example/keyferry/kt"
)

var showLogs = flag.Bool("logs", false, "print what the simulated nodes log")

var (
	ctx      = context.Background()
	logNames = []string{"old", "new", "third", "fourth", "fifth", "sixth", "seventh", "eighth"}
)

// shape is the size of each log.
type shape struct {
	logs, sequencers, followers, lookups, movers, witnesses int
	cells                                                   []int // replicas in each voting cell
	lookupCells                                             []int // likewise in each lookup cell
	bits                                                    epoch.Bits
	window, maxBehind                                       time.Duration
	auditorLag                                              time.Duration // unless it is zero, each log after the first has an auditor
	closingAuditor                                          bool          // the first log has one
	signers                                                 bool          // each sequencer has one, in place of the key
	hybrid                                                  bool          // the logs after the first have the hybrid suite
	regions                                                 []string      // each role's nodes are dealt to these in turn
}

var usual = shape{logs: 2, sequencers: 3, movers: 1, cells: []int{2, 2, 1}, bits: 2}

// cluster is a deployment whose nodes are restarted when they exit.
type cluster struct {
	*sim.World
	ready    map[string]func() bool // of each replica and lookup server
	t        *testing.T
	operator operator.Operator
	oracle   *oracle
	memo     *kt.Memo
	secrets  map[string][32]byte
	signers  *signers // nil if the sequencers hold the keys
	bases    map[phoneLabel]client.Answer

	vouchesFrom func() *deploy.Folder // nil if the operator has no folder
	vouchedFor  []string              // each log and head that the operator has vouched for from that folder, as a recovery names them

	audited map[headID]kt.Hash // all that auditors have signed

	home string // the region of the phones, their edge and the operator
	edge *edge  // nil unless phones go through one

	unattended bool // no operator vouches for a log
	truthful   bool // the operator vouches only for a log that has lost no head

	batchLimit time.Duration // how long a phone waits for a batch, if not the usual

	lookupBudget int64             // of the lookup servers that start from now on, if not the usual
	mostVersions map[string]uint64 // likewise in a partition of each log
	lastLookup   *lookup.Server    // the latest to start

	replicaBudget int64                       // of the replicas that start from now on, if not the usual
	fileCache     int64                       // likewise
	metered       bool                        // those have metrics
	meters        []meter                     // one for each that has started
	lastReplica   map[string]*replica.Replica // by log, the latest to start
}

func start(t *testing.T, seed uint64, s shape) *cluster {
	c := newCluster(t, sim.New(t, seed), s)
	c.awaitServing()
	return c
}

var memo = kt.NewMemo(1 << 14)

func newCluster(t *testing.T, w *sim.World, s shape) *cluster {
	c := &cluster{World: w, t: t, memo: memo, ready: map[string]func() bool{}, secrets: map[string][32]byte{}, audited: map[headID]kt.Hash{}}
	c.lastReplica = map[string]*replica.Replica{}
	if *showLogs {
		w.Logs = os.Stdout
	}
	if s.signers || *withSigners {
		c.useSigners()
	}
	c.oracle = newOracle(c)
	c.operator = operator.Operator{Host: w.Operator.Host, Net: w.Operator.Net, Layout: w.Operator.Layout}
	w.Layout = &layout.Cluster{}
	for i := range s.logs {
		w.Layout.Logs = append(w.Layout.Logs, c.layOut(i, s))
	}
	dealRegions(w.Layout, s.regions)
	for _, node := range w.Layout.Nodes() {
		c.boot(node)
	}
	c.Operator.Host.Go(c.keepVouching)
	c.Operator.Host.Go(c.keepDeclaringOff)
	return c
}

// keepVouching is an operator who vouches for a log whenever its leader asks, even after a restore.
func (c *cluster) keepVouching() {
	for {
		c.Sleep(500 * time.Millisecond)
		for _, log := range c.Layout.Logs {
			if len(c.Layout.Log(log.Name).Sequencers) == 0 {
				continue
			}
			leader := c.leader(log.Name).Name
			state := status(c, protocol.SequencerStatus, leader)
			if state.Unwitnessed && !c.unattended && (!c.truthful || state.Head.Size == c.oracle.last[log.Name]) {
				if c.vouchesFrom != nil {
					c.vouchedFor = append(c.vouchedFor, fmt.Sprintf("%q at head %d,", log.Name, state.Head.Size))
					c.vouchesFrom().ErasureLog(c.operator).Vouch(ctx, log, state)
				} else {
					protocol.Vouch.Call(ctx, c.Operator.Net, leader, &state.Head.Size, time.Second)
				}
			}
		}
	}
}

func (c *cluster) layOut(index int, s shape) *layout.Log {
	name, suite := logNames[index], []kt.Suite{kt.P256, kt.Ed25519}[min(index, 1)]
	if s.hybrid && index > 0 {
		suite = kt.Ed25519MLDSA44
	}
	secret := [32]byte{byte(index), byte(c.Rand.Uint32())}
	c.secrets[name] = secret
	config := kt.Configuration{
		Suite: suite, SignatureKey: kt.NewSigningKey(suite, secret).Public(), VRFKey: kt.NewVRFKey(suite, secret).Public(),
		MaxAhead: time.Minute, MaxBehind: cmp.Or(s.maxBehind, time.Hour), Window: cmp.Or(s.window, 8*time.Second),
	}
	if s.auditorLag > 0 && index > 0 {
		config.Auditor = &kt.Auditing{MaxLag: s.auditorLag, Key: auditorKeys[suite].Public()}
	}
	log := &layout.Log{
		Name: name, Configuration: config.Encode(), PartitionBits: s.bits,
		Period: time.Second, IdleLease: 6 * time.Second,
		Sequencers: nodes(name, layout.Sequencer, "seq", s.sequencers),
		Witnesses:  nodes(name, layout.Witness, "witness", s.witnesses),
	}
	if s.closingAuditor && index == 0 {
		log.ClosingAuditor = auditorKeys[suite].Public()
	}
	if config.Auditor != nil || log.ClosingAuditor != nil {
		log.Auditor = nodes(name, layout.Auditor, "auditor", 1)[0]
	}
	log.Lookups = nodes(name, layout.Lookup, "lookup", s.lookups)
	for _, node := range log.Lookups {
		node.Partitions = s.bits.All()
	}
	if index > 0 {
		log.Predecessor = logNames[index-1]
	}
	if index < s.logs-1 {
		log.Movers = nodes(name, layout.Mover, "mover", s.movers)
	}
	for _, replicas := range s.cells {
		log.Cells = append(log.Cells, newCell(log, "", replicas))
	}
	for range s.followers {
		log.Cells = append(log.Cells, newCell(log, log.Cells[len(log.Cells)-1].Name, 2))
	}
	for i, replicas := range s.lookupCells {
		cell := newCell(log, log.Cells[i%len(s.cells)].Name, replicas)
		cell.Lookups, log.Cells = true, append(log.Cells, cell)
	}
	return log
}

func nodes(log string, job layout.Role, prefix string, n int) []*layout.Node {
	var all []*layout.Node
	for i := range n {
		name := fmt.Sprintf("%s-%s-%d", log, prefix, i+1)
		all = append(all, &layout.Node{Identity: layout.Identity{Name: name, Role: job, Log: log}, Public: name})
	}
	return all
}

func newCell(log *layout.Log, upstream string, replicas int) *layout.Cell {
	return cutCell(log, string(rune('a'+len(log.Cells))), upstream, replicas)
}

func cutCell(log *layout.Log, name, upstream string, replicas int) *layout.Cell {
	cell := &layout.Cell{Name: name, Upstream: upstream, Replicas: nodes(log.Name, layout.Replica, name, replicas)}
	for i, node := range cell.Replicas {
		node.Partitions = log.PartitionBits.All().Cut(i, replicas)
	}
	return cell
}

func (c *cluster) boot(node *layout.Node) {
	m := c.Add(node.Identity)
	if node.Role == layout.Sequencer {
		c.initSequencer(m)
	}
	m.OnExit = func(error) {
		c.After(c.Between(200*time.Millisecond, time.Second), func() { c.revive(m) })
	}
	m.Start(c.program)
}

func (c *cluster) initSequencer(m *sim.Machine) {
	c.must(sequencer.Init(m.Disk, sequencer.Genesis{Log: c.Layout.Log(m.Log)}))
}

func (c *cluster) revive(m *sim.Machine) {
	if !m.Up() {
		m.Restart()
	}
}

func (c *cluster) program(ctx context.Context, env *role.Env) error {
	secret := c.secrets[env.Self.Log]
	env.Logger = slog.New(panicWatch{env.Logger.Handler(), c})
	switch env.Self.Role {
	case layout.Sequencer:
		return c.runSequencer(ctx, env, watchedKey{kt.NewSigningKey(c.config(env.Self.Log).Suite, secret), c.oracle, env.Self.Log})
	case layout.Mover:
		return mover.Run(ctx, env)
	case layout.Auditor:
		return c.runAuditor(ctx, env)
	case layout.Witness:
		return witness.Run(ctx, env)
	case layout.Lookup:
		// The second server mirrors all history, and the others gather it.
		s, err := lookup.New(env, lookup.Options{Gathers: env.Self.Name != env.Self.Log+"-lookup-2", VRFSeed: secret, Placement: epoch.PlacementKey(secret[:]), Budget: cmp.Or(c.lookupBudget, 16<<20), Workers: 2})
		if err != nil {
			return err
		}
		c.ready[env.Self.Name], c.lastLookup = s.Ready, s
		serveCrossing(env.Mux, s.Router())
		serveRoutes(env, s.Router(), s.Ready)
		return s.Run(ctx)
	}
	c.meter(env)
	// The usual budget is so small that the store merges all the time.
	r, err := replica.New(env, replica.Options{
		VRFSeed: secret, Placement: epoch.PlacementKey(secret[:]), Budget: cmp.Or(c.replicaBudget, 32<<10), FileCache: c.fileCache, Workers: 2, MostVersions: c.mostVersions[env.Self.Log],
	})
	if err != nil {
		return err
	}
	c.ready[env.Self.Name], c.lastReplica[env.Self.Log] = r.Ready, r
	serveCrossing(env.Mux, r.Router())
	serveRoutes(env, r.Router(), r.Ready)
	return r.Run(ctx)
}

func (c *cluster) config(log string) *kt.Configuration {
	config, err := kt.ParseConfiguration(c.Layout.Log(log).Configuration)
	c.must(err)
	return config
}

// must may be called from any task, so it cannot stop the test.
func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.fail("%v", err)
	}
}

func (c *cluster) fail(format string, args ...any) {
	c.t.Helper()
	c.t.Errorf("at %v: %s", c.Elapsed().Round(time.Millisecond), fmt.Sprintf(format, args...))
}

// eventually stops the test unless done reports true in time. Only the test's own task may call it.
func (c *cluster) eventually(limit time.Duration, what string, done func() bool) {
	c.t.Helper()
	for deadline := c.Elapsed() + limit; !done(); c.Sleep(200 * time.Millisecond) {
		if c.Elapsed() > deadline {
			c.t.Fatalf("at %v: waited %v until %s", c.Elapsed(), limit, what)
		}
	}
}

func (c *cluster) machines(nodes []*layout.Node) []*sim.Machine {
	var all []*sim.Machine
	for _, node := range nodes {
		all = append(all, c.Machine(node.Name))
	}
	return all
}

// status returns the zero state if the node does not answer.
func status[A any](c *cluster, m rpc.Method[rpc.None, A], node string) *A {
	state, err := m.Call(ctx, c.Operator.Net, node, &rpc.None{}, 100*time.Millisecond)
	if err != nil {
		return new(A)
	}
	return state
}

func (c *cluster) awaitServing() {
	c.t.Helper()
	for _, log := range c.Layout.Logs {
		for _, node := range slices.Concat(log.Replicas(), log.Lookups) {
			c.eventually(time.Minute, node.Name+" serves", func() bool {
				return status(c, protocol.ReplicaStatus, node.Name).Phase == protocol.Serving
			})
		}
	}
}

// leader returns the sequencer that leads in the highest term, or else the first.
func (c *cluster) leader(log string) *sim.Machine {
	sequencers := c.Layout.Log(log).Sequencers
	best, term := sequencers[0].Name, uint64(0)
	for _, node := range sequencers {
		if state := status(c, protocol.SequencerStatus, node.Name); state.Leader == node.Name && state.Term > term {
			best, term = node.Name, state.Term
		}
	}
	return c.Machine(best)
}

func pick[T any](c *cluster, from []T) T { return from[c.Rand.IntN(len(from))] }
