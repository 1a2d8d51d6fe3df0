// Package consensus runs etcd's Raft over a host, a disk and a network. It adds what that library
// leaves out: a node that starts does not trust its disk, and first recovers from its peers.
package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer/wal"
	"keyferry.example/keyferry/internal/transport/incarnation"
)

// A follower stands for election after 0.6 s of silence at the soonest. See standIfDue.
// A leader that hears from no majority stands down within 1.2 s.
const (
	tick          = 100 * time.Millisecond
	electionTicks = 6
)

// Machine is the replicated state. An error from either method stops the node.
type Machine[Result any] interface {
	// Restore replaces the state with a snapshot.
	Restore(snapshot []byte) error
	// Apply carries out a committed command, and may keep it.
	Apply(at Entry, command []byte) (Result, error)
}

// Entry says where a command is in the log.
type Entry struct {
	wal.ID
	// Fresh says that the command cannot have come from a disk: it was proposed by a leader
	// that was running when this node recovered, or by a later one.
	Fresh bool
}

// Node is one member of a log's Raft group.
type Node[Result any] struct {
	// OverlapsNotices, which is set before Run, lets entries go to a follower while a call with none is under way. Across
	// regions that saves a commit which closely follows another up to a round trip. It is off because it makes more calls, and
	// the limits of a log with a key in a file were measured without it. A log with a signer sets it. See journal/signing-outside-the-process.md.
	OverlapsNotices bool
	// FitHeirs, if it is set before Run, names the followers that could do the leader's work. Only those relieve one that is short of processor time.
	FitHeirs func(context.Context) []string

	env     *role.Env
	machine Machine[Result]
	id      uint64
	size    int
	peers   []*peer
	wal     *wal.Writer
	roster  *incarnation.Roster

	writes  queue[write]
	commits queue[commit]
	changed host.Signal // fires when a reign ends or a command is applied

	found *wal.Log // on disk at the start; nil if there was none, and once recovered
	// surveyed says that some peer has stored an ID of this process.
	surveyed    atomic.Bool
	savingTerm  sync.Mutex
	saved       atomic.Uint64                 // the term on disk
	writing     atomic.Pointer[time.Duration] // the uptime at which the present write began
	wroteSlowly atomic.Pointer[time.Duration] // and at which the last slow one ended
	starved     atomic.Bool
	condition   atomic.Uint32

	mu sync.Mutex
	// storage holds what the disk holds. It is nil while a node with no log recovers.
	storage *raft.MemoryStorage
	raft    *raft.RawNode // nil until the node has recovered
	// recovered is the term and the last index that Raft started with.
	recovered wal.ID
	stopped   bool
	silence   silence
	vacancy   vacancy
	tenure    tenure
	reign     *Reign[Result] // nil unless Raft says that this node leads
	// abstaining counts the ticks that remain in which the node lets its lead lapse, and wins no election. See yieldIfStuck.
	abstaining int
}

// Open reads the node's disk, and starts answering its peers from it.
func Open[Result any](env *role.Env, machine Machine[Result]) (*Node[Result], error) {
	names := layout.Names(env.Log().Sequencers)
	n := &Node[Result]{env: env, machine: machine, size: len(names), wal: wal.NewWriter(env.Disk)}
	for i, name := range names {
		if name == env.Self.Name {
			n.id = uint64(i + 1)
		} else {
			n.peers = append(n.peers, &peer{id: uint64(i + 1), name: name})
		}
	}
	if n.id == 0 {
		return nil, fmt.Errorf("%s is not a sequencer of log %s", env.Self.Name, env.Self.Log)
	}
	if err := n.load(); err != nil {
		return nil, err
	}
	var err error
	if n.roster, err = incarnation.Open(env, wal.RosterFile); err != nil {
		return nil, err
	}
	control.HandleFrom(env.Mux, n.receive)
	replicate.HandleFrom(env.Mux, n.receive)
	HandOver.Handle(env.Mux, n.handOver)
	ballast.Handle(env.Mux, n.takeBallast)
	survey.HandleFrom(env.Mux, n.answerSurvey)
	fetch.Handle(env.Mux, n.answerFetch)
	return n, nil
}

func (n *Node[Result]) load() error {
	contents, err := wal.Read(n.env.Disk)
	if lost := errors.Is(err, wal.ErrNoLog) || errors.Is(err, durable.ErrDamaged); lost && len(n.peers) > 0 {
		n.env.Logger.Warn("the log must come from the other sequencers; only init creates one", "cause", err)
		return nil
	} else if err != nil {
		return fmt.Errorf("reading the Raft log: %w", err)
	}
	// The machine sees the snapshot now, so that another log's folder is never offered to a peer.
	if err := n.machine.Restore(contents.Snapshot.Data); err != nil {
		return err
	}
	n.found = &contents.Log
	n.saved.Store(contents.Term)
	n.storage, err = n.newStorage(&contents.Log)
	return err
}

// Run recovers, and then takes part in Raft until ctx ends or the disk fails. Each time that the
// node leads, it calls lead with a context that ends when it no longer does.
func (n *Node[Result]) Run(ctx context.Context, lead func(context.Context, *Reign[Result])) error {
	defer n.wal.Close()
	if err := n.recover(ctx); err != nil {
		return err
	}
	tasks := []func(context.Context) error{n.keepTime, n.watchDelays, n.keepWriting, n.keepApplying, n.watchRoster, func(ctx context.Context) error {
		return n.keepLeading(ctx, lead)
	}}
	for _, p := range n.peers {
		tasks = append(tasks, func(ctx context.Context) error { return n.keepReplicating(ctx, p) })
	}
	return host.All(ctx, n.env.Host, tasks...)
}

func (n *Node[Result]) watchRoster(ctx context.Context) error {
	return n.roster.Watch(ctx, func() bool { return true })
}

// Roster returns the node's record of which processes count. A leader's holds
// all that any earlier leader knew when it began a Barrier that succeeded.
func (n *Node[Result]) Roster() *incarnation.Roster { return n.roster }

// start hands the recovered log to Raft. The caller holds mu.
func (n *Node[Result]) start(log *wal.Log) (err error) {
	n.storage, err = n.newStorage(log)
	if err != nil {
		return err
	}
	// A vote for itself is a vote spent: the node may have cast another in this term, and forgotten.
	hard := &pb.HardState{Term: new(n.saved.Load()), Vote: new(n.id), Commit: new(log.Snapshot.Index)}
	if err := n.storage.SetHardState(hard); err != nil {
		return err
	}
	n.recovered = wal.ID{Term: hard.GetTerm(), Index: log.Last().Index}
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID: n.id, Storage: n.storage, Applied: log.Snapshot.Index, Logger: newRaftLogger(n.env.Logger),
		ElectionTick: electionTicks, HeartbeatTick: 1, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: 1 << 20, MaxCommittedSizePerReady: 64 << 20, MaxInflightMsgs: inflightMessages, MaxInflightBytes: inflightBytes,
	})
	return err
}

func (n *Node[Result]) keepTime(ctx context.Context) error {
	// Nodes that start together tick apart, or their elections would often tie.
	for pause := tick * time.Duration(n.id) / time.Duration(n.size); ; pause = tick {
		if err := host.Sleep(ctx, n.env.Host, pause); err != nil {
			return err
		}
		n.drive(func() {
			n.tickRaft()
			n.standIfDue()
			n.tenure.tick(n.raft.BasicStatus().Lead)
			n.yieldIfDiskIsSlow()
			n.yieldIfStuck()
		})
	}
}

// drive calls into Raft, and passes on whatever that gives the node to do.
// It never waits for the disk or the network, so neither can delay a heartbeat.
func (n *Node[Result]) drive(call func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	call()
	if n.raft == nil || n.stopped || !n.raft.HasReady() {
		return
	}
	ready := n.raft.Ready()
	n.followLeadership()
	for _, read := range ready.ReadStates {
		if n.reign != nil {
			n.reign.confirm(read)
		}
	}
	for _, m := range ready.Messages {
		switch m.GetTo() {
		case raft.LocalAppendThread:
			n.writes.push(write{message: m})
		case raft.LocalApplyThread:
			n.commits.push(commit{message: m})
		}
	}
	n.send(ready.Messages)
}

// respond delivers the messages that were waiting for a write or a commit to finish.
func (n *Node[Result]) respond(responses []*pb.Message) {
	n.drive(func() {
		for _, m := range responses {
			if m.GetTo() == n.id {
				_ = n.raft.Step(m) // only a proposal or a stranger's message can fail
			}
		}
		n.send(responses)
	})
}

// Status is a node's view of its group.
type Status struct {
	Recovering bool
	Term       uint64
	Leader     string // empty if none is known
}

// Status may be called at any time.
func (n *Node[Result]) Status() Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.raft == nil {
		return Status{Recovering: true, Term: n.saved.Load()}
	}
	basic := n.raft.BasicStatus()
	status := Status{Term: basic.GetTerm()}
	if p := n.peer(basic.Lead); p != nil {
		status.Leader = p.name
	} else if basic.Lead == n.id {
		status.Leader = n.env.Self.Name
	}
	return status
}

func (n *Node[Result]) peer(id uint64) *peer {
	if i := slices.IndexFunc(n.peers, func(p *peer) bool { return p.id == id }); i >= 0 {
		return n.peers[i]
	}
	return nil
}
