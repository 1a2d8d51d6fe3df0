package site

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
)

// This file breaks the nodes of a cluster on this machine, and mends them.

// FaultKind is what happens to a node.
type FaultKind string

// The kinds.
const (
	Kill  FaultKind = "kill"
	Pause FaultKind = "pause"
	Cut   FaultKind = "cut"  // from other nodes, while phones still reach it
	Wipe  FaultKind = "wipe" // killed, and back with an empty disk
	// Starve pauses a node for most of the time, but never for long enough to seem dead.
	Starve FaultKind = "starve"
)

// Target is "old" or "new", a hyphen, and one of the choices below.
type Target string

// The choices.
const (
	leader     = "leader"
	follower   = "follower"   // one of the other sequencers, at random
	replica    = "replica"    // one, at random
	lookup     = "lookup"     // likewise
	mover      = "mover"      // likewise
	anyNode    = "any"        // one sequencer, replica or lookup server, at random
	sequencers = "sequencers" // every one
	all        = "all"        // every sequencer, replica and lookup server
)

var (
	kinds   = []FaultKind{Kill, Pause, Cut, Wipe, Starve}
	logs    = []string{"old", "new"}
	choices = []string{leader, follower, replica, lookup, mover, anyNode, sequencers, all}
)

func (t Target) parts() (log int, choice string) {
	name, choice, _ := strings.Cut(string(t), "-")
	return slices.Index(logs, name), choice
}

// Fault is one thing to break.
type Fault struct {
	Kind   FaultKind `json:"kind"`
	Target Target    `json:"target"`
}

func (f Fault) String() string { return string(f.Kind) + " " + string(f.Target) }

// Check refuses a fault that is not one.
func (f Fault) Check() error {
	if !slices.Contains(kinds, f.Kind) {
		return fmt.Errorf("a fault's kind is one of %v, not %q", kinds, f.Kind)
	}
	if log, choice := f.Target.parts(); log < 0 || !slices.Contains(choices, choice) {
		return fmt.Errorf("a fault's target is old- or new- and one of %v, not %q", choices, f.Target)
	}
	return nil
}

// Injector applies faults, which may overlap. A node that one fault holds is left alone by others.
type Injector struct {
	Cluster *local.Cluster
	Random  *rand.Rand

	mu   sync.Mutex
	held map[string]bool
}

// Hit is a fault in force.
type Hit struct {
	Fault
	Nodes []*layout.Node
	// Leader is the log whose leader is among the nodes, if one is.
	Leader string

	feed []func() error // each ends the starving of a node
}

// Apply breaks the target. Mend must follow, even after an error.
func (in *Injector) Apply(ctx context.Context, f Fault) (*Hit, error) {
	hit := &Hit{Fault: f}
	index, choice := f.Target.parts()
	if index >= len(in.Cluster.Layout().Logs) {
		return hit, fmt.Errorf("%v: the cluster has only one log", f)
	}
	log := in.Cluster.Layout().Logs[index]
	leading := leaderOf(ctx, in.Cluster, log, choice == leader || choice == follower)
	hit.Nodes = in.hold(candidates(log, choice, leading), choice == all || choice == sequencers)
	var err error
	for _, node := range hit.Nodes {
		if node.Name == leading {
			hit.Leader = log.Name
		}
		err = errors.Join(err, in.strike(hit, kindFor(f.Kind, node), node.Name))
	}
	return hit, err
}

// AwaitLeader returns the name of a log's leader, or none if an election has not given it one in time.
func (s *Site) AwaitLeader(ctx context.Context, log *layout.Log) string {
	return leaderOf(ctx, s.Cluster, log, true)
}

// leaderOf returns the name of the log's leader, if it has one. If one is needed, it outlasts an election.
func leaderOf(ctx context.Context, cluster *local.Cluster, log *layout.Log, needed bool) string {
	for deadline := time.Now().Add(5 * time.Second); ; {
		name, _ := cluster.Leader(ctx, log.Name)
		if name != "" || !needed || time.Now().After(deadline) || host.Sleep(ctx, host.OS{}, 100*time.Millisecond) != nil {
			return name
		}
	}
}

func candidates(log *layout.Log, choice, leading string) []*layout.Node {
	switch choice {
	case leader:
		return slices.DeleteFunc(slices.Clone(log.Sequencers), func(n *layout.Node) bool { return n.Name != leading })
	case follower:
		return slices.DeleteFunc(slices.Clone(log.Sequencers), func(n *layout.Node) bool { return n.Name == leading })
	case sequencers:
		return slices.Clone(log.Sequencers)
	case replica:
		return log.WithoutReadTier().Replicas()
	case lookup:
		return slices.Clone(log.ReadTier())
	case mover:
		return slices.Clone(log.Movers)
	}
	return slices.Concat(log.Sequencers, log.Replicas(), log.Lookups)
}

// hold takes one or all of the nodes that no other fault holds. One lookup server is always a whole process.
func (in *Injector) hold(nodes []*layout.Node, every bool) []*layout.Node {
	in.mu.Lock()
	defer in.mu.Unlock()
	nodes = slices.DeleteFunc(nodes, func(n *layout.Node) bool { return in.held[n.Name] || in.held[n.Process()] })
	if !every && len(nodes) > 0 {
		nodes = []*layout.Node{in.Cluster.Node(nodes[in.Random.IntN(len(nodes))].Process())}
	}
	if in.held == nil {
		in.held = map[string]bool{}
	}
	for _, n := range nodes {
		in.held[n.Name] = true
	}
	return nodes
}

// kindFor returns what a fault does to a node. An instance is hit only when its whole log is, and pausing
// or cutting off its process would take the other log too. So the instance is stopped instead.
func kindFor(kind FaultKind, node *layout.Node) FaultKind {
	if node.Server != "" && kind != Wipe {
		return Kill
	}
	return kind
}

func (in *Injector) strike(hit *Hit, kind FaultKind, node string) error {
	if in.Cluster.PID(node) == 0 {
		return fmt.Errorf("cannot %s %s, which is not running on this machine", kind, node)
	}
	switch kind {
	case Pause:
		return in.Cluster.Pause(node)
	case Cut:
		return in.Cluster.Cut(node, local.Cut{Deaf: true, Mute: true})
	case Wipe:
		return in.Cluster.Wipe(node)
	case Starve:
		hit.feed = append(hit.feed, in.starve(node))
		return nil
	}
	return in.Cluster.Kill(node)
}

// A starved node is paused for spells of up to longestSpell, which is less than an election's timeout. It runs for starvedRun between them.
const longestSpell, starvedRun = 300 * time.Millisecond, 2 * time.Millisecond

// starve pauses a node again and again, until feed is called.
func (in *Injector) starve(node string) (feed func() error) {
	in.mu.Lock()
	random := rand.New(rand.NewPCG(in.Random.Uint64(), 0))
	in.mu.Unlock()
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() {
		var err error
		for err == nil && ctx.Err() == nil {
			err = in.Cluster.Pause(node)
			_ = host.Sleep(ctx, host.OS{}, time.Duration(random.Int64N(int64(longestSpell)))) // the loop sees ctx end
			err = errors.Join(err, in.Cluster.Resume(node))
			time.Sleep(starvedRun)
		}
		ended <- err
	}()
	return func() error { stop(); return <-ended }
}

// Mend undoes a fault. It does not wait for the nodes to be ready.
func (in *Injector) Mend(ctx context.Context, hit *Hit) (err error) {
	for _, feed := range hit.feed {
		err = errors.Join(err, feed())
	}
	for _, node := range hit.Nodes {
		switch kindFor(hit.Kind, node) {
		case Starve:
		case Pause:
			err = errors.Join(err, in.Cluster.Resume(node.Name))
		case Cut:
			err = errors.Join(err, in.Cluster.Cut(node.Name, local.Cut{}))
		default:
			err = errors.Join(err, in.Cluster.Start(ctx, node.Name))
		}
		in.mu.Lock()
		delete(in.held, node.Name)
		in.mu.Unlock()
	}
	return err
}
