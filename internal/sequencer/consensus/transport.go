package consensus

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

var sequencers = []layout.Role{layout.Sequencer}

// The first has the urgent connection, so heartbeats and votes never queue behind entries.
var (
	control   = rpc.Method[envelope, receipt]{Name: protocol.RaftControl, Callers: sequencers}
	replicate = rpc.Method[envelope, receipt]{Name: "raft-replicate", Callers: sequencers}
)

const (
	callLimit = 500 * time.Millisecond
	// timePerByte stretches the limit of a large call, for a link as slow as 4 MB/s.
	timePerByte = 250 * time.Nanosecond
	// longestCall is the limit for a peer that is heard to be taking the entries in.
	longestCall = 30 * time.Second
	// Raft sends a peer so much before it waits for an acknowledgement.
	inflightBytes, inflightMessages = 8 << 20, 1024
	// clockMemory is how long a peer's reading of its clock is used.
	clockMemory = 2 * time.Second
)

type peer struct {
	id      uint64
	name    string
	entries queue[*pb.Message]
	told    atomic.Uint64 // a version of this node's roster that the peer has received whole

	// Its wall clock read clock when this node's uptime was heard. The node's mutex guards these.
	clock     time.Time
	heard     time.Duration
	condition condition
}

// envelope is Raft's messages from one node to another, and the time by the sender's wall clock.
type envelope struct {
	unixMilli int64
	messages  []byte // a Raft message that has them as its Responses
	// trial, unless it is zero, asks in place of any message whether the receiver could commit so many bytes without
	// the sender. It goes the way of the heartbeats, since a bad link may let no new connection be made.
	trial uint32
	// within is how many milliseconds it has for that.
	within uint32
	// stamp has the sequencers' incarnations, so that whoever counts these messages refuses every process that
	// the sender refuses. It has the replicas' too, unless the receiver has had those already.
	stamp incarnation.Stamp
	// guarded takes the place of messages once the receiver is known to check stamps. A superseded process of
	// release 0.5.0, at the end of an old connection, then sees nothing that is meant for its successor.
	guarded   []byte
	condition condition
}

func (e *envelope) Code(c *wire.Codec) {
	wire.Uint(c, &e.unixMilli)
	c.Bytes(&e.messages)
	wire.Uint(c, &e.trial)
	wire.Uint(c, &e.within)
	if !c.Reading() || c.Unread() > 0 {
		e.stamp.Code(c)
		c.Bytes(&e.guarded)
	}
	if !c.Reading() || c.Unread() > 0 {
		wire.Uint(c, &e.condition)
	}
}

// receipt answers an envelope.
type receipt struct{ fit bool } // the outcome of its trial

func (r *receipt) Code(c *wire.Codec) { c.Bool(&r.fit) }

func carriesEntries(m *pb.Message) bool { return m.GetType() == pb.MsgApp || m.GetType() == pb.MsgSnap }

// hasContent tells such a message from a notice, which only says where the leader's log ends and what is committed.
func hasContent(m *pb.Message) bool { return m.GetType() == pb.MsgSnap || len(m.GetEntries()) > 0 }

// send starts the messages that are for peers on their way. Entries go in order, one call at a
// time. The rest go at once, so that one lost call holds up no other.
func (n *Node[Result]) send(messages []*pb.Message) {
	for _, p := range n.peers {
		var urgent []*pb.Message
		for _, m := range messages {
			if m.GetTo() == p.id && carriesEntries(m) {
				p.entries.pushIf(m, func(queued []*pb.Message) bool { return hasRoom(queued, m) })
			} else if m.GetTo() == p.id {
				urgent = append(urgent, m)
			}
		}
		if len(urgent) > 0 {
			n.env.Host.Go(func() { _ = n.deliver(context.Background(), control, p, urgent) }) // Raft repeats what is lost
		}
	}
}

// hasRoom reports whether a message should join those that wait for a peer. Raft bounds what it sends to a peer
// that keeps up. But it sends one that has fallen behind the same entries again for each heartbeat that it answers,
// and every lease is a heartbeat. It repeats whatever is dropped here.
func hasRoom(queued []*pb.Message, m *pb.Message) bool {
	if m.GetType() == pb.MsgSnap { // Raft sends nothing more until it is told how that went
		return true
	}
	bytes := 0
	for _, q := range queued {
		if len(m.GetEntries()) > 0 && len(q.GetEntries()) > 0 && q.GetTerm() == m.GetTerm() && q.GetIndex() == m.GetIndex() {
			return false
		}
		for _, e := range q.GetEntries() {
			bytes += len(e.GetData())
		}
	}
	return bytes < 2*inflightBytes && len(queued) < 2*inflightMessages
}

func (n *Node[Result]) keepReplicating(ctx context.Context, p *peer) error {
	// A call that was given up would stay in the connection's queue, ahead of its own repeat.
	patient := rpc.WhileHeard(ctx, longestCall)
	return p.entries.serve(ctx, n.env.Host, func(messages []*pb.Message) error {
		if n.OverlapsNotices && !slices.ContainsFunc(messages, hasContent) {
			n.env.Host.Go(func() { _ = n.deliver(ctx, replicate, p, messages) }) // Raft repeats what is lost
			return nil
		}
		err := n.deliver(patient, replicate, p, messages)
		snapshot := slices.ContainsFunc(messages, func(m *pb.Message) bool { return m.GetType() == pb.MsgSnap })
		n.drive(func() {
			if err != nil {
				n.raft.ReportUnreachable(p.id)
			}
			if snapshot && err != nil {
				n.raft.ReportSnapshot(p.id, raft.SnapshotFailure)
			} else if snapshot {
				n.raft.ReportSnapshot(p.id, raft.SnapshotFinish)
			}
		})
		return nil
	})
}

func (n *Node[Result]) deliver(ctx context.Context, method rpc.Method[envelope, receipt], p *peer, messages []*pb.Message) error {
	encoded, err := proto.Marshal(&pb.Message{Responses: messages})
	if err != nil {
		return err
	}
	version := n.roster.Version()
	e := &envelope{unixMilli: max(n.env.Host.Now().UnixMilli(), 0), stamp: n.roster.Stamp(), condition: condition(n.condition.Load())}
	if p.told.Load() == version {
		e.stamp.Known = n.ofSequencers(e.stamp.Known)
	}
	if e.stamp.Known[p.name].Legacy() {
		e.messages = encoded
	} else {
		e.guarded = encoded
	}
	_, err = method.Call(ctx, n.env.Net, p.name, e, callLimit+time.Duration(len(encoded))*timePerByte)
	if err == nil {
		p.told.Store(version)
	}
	return err
}

func (n *Node[Result]) ofSequencers(t incarnation.Table) incarnation.Table {
	return t.Only(layout.Names(n.env.Log().Sequencers)...)
}

func (n *Node[Result]) receive(ctx context.Context, caller layout.Identity, e *envelope) (_ *receipt, err error) {
	if e.trial > 0 {
		return &receipt{fit: n.couldCommit(ctx, e, caller.Name)}, nil
	}
	if len(e.guarded) > 0 {
		e.messages = e.guarded
	}
	var all pb.Message
	stray := func(m *pb.Message) bool { return m.GetTo() != n.id || n.peer(m.GetFrom()) == nil }
	if proto.Unmarshal(e.messages, &all) != nil || slices.ContainsFunc(all.GetResponses(), stray) {
		return nil, api.Errorf(api.Invalid, "not a Raft message for %s: do the sequencers' layouts agree?", n.env.Self.Name)
	}
	n.drive(func() {
		if n.raft == nil || n.stopped {
			err = api.Errorf(api.Unavailable, "%s is recovering or stopping", n.env.Self.Name)
			return
		}
		// This is under the node's mutex, so a survey's answer covers all that the caller's predecessor got in.
		n.roster.Learn(e.stamp.Known)
		if err = cmp.Or(n.roster.Err(), n.roster.Admit(caller.Name, e.stamp.ID)); err != nil {
			return
		}
		for _, m := range all.GetResponses() {
			from := n.peer(m.GetFrom())
			from.noteClock(time.UnixMilli(e.unixMilli), n.env.Host.Uptime())
			from.condition = e.condition
			n.step(m)
		}
	})
	return &receipt{}, err
}

// Clocks returns the time by this node's wall clock, and then by that of each peer heard from lately.
// Delay on the way can only make a peer's seem earlier than it is.
func (n *Node[Result]) Clocks() []time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	clocks := []time.Time{n.env.Host.Now()}
	for _, p := range n.peers {
		if clock, known := n.clockOf(p); known {
			clocks = append(clocks, clock)
		}
	}
	return clocks
}

// PeersNear names the peers whose clocks are known to be within slack of a time.
func (n *Node[Result]) PeersNear(t time.Time, slack time.Duration) (names []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range n.peers {
		if clock, known := n.clockOf(p); known && clock.Sub(t).Abs() <= slack {
			names = append(names, p.name)
		}
	}
	return names
}

// noteClock passes over a reading that a much later one has just overtaken. A clock that was set back is believed a moment later.
func (p *peer) noteClock(reading time.Time, uptime time.Duration) {
	if overtaken := uptime-p.heard < clockMemory/2 && p.clock.Sub(reading) > time.Second; !overtaken {
		p.clock, p.heard = reading, uptime
	}
}

func (n *Node[Result]) clockOf(p *peer) (_ time.Time, known bool) {
	age := n.env.Host.Uptime() - p.heard
	return p.clock.Add(age), !p.clock.IsZero() && age < clockMemory
}
