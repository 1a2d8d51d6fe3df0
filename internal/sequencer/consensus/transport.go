package consensus

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
)

var sequencers = []layout.Role{layout.Sequencer}

// Each method has a connection of its own, so heartbeats and votes never queue behind entries.
var (
	control   = rpc.Method[envelope, receipt]{Name: "raft-control", Callers: sequencers}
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

	// Its wall clock read clock when this node's uptime was heard. The node's mutex guards both.
	clock time.Time
	heard time.Duration
}

// envelope is Raft's messages from one node to another, and the time by the sender's wall clock.
type envelope struct {
	unixMilli int64
	messages  []byte // a Raft message that has them as its Responses
	// trial, unless it is zero, asks in place of any message whether the receiver could commit so many bytes without
	// the sender. It goes the way of the heartbeats, since a bad link may let no new connection be made.
	trial uint32
	// within is how many milliseconds it has for that, or zero for trialLimit.
	within uint32
}

func (e *envelope) Code(c *wire.Codec) {
	wire.Uint(c, &e.unixMilli)
	c.Bytes(&e.messages)
	if !c.Reading() || c.Unread() > 0 {
		wire.Uint(c, &e.trial)
	}
	if !c.Reading() || c.Unread() > 0 {
		wire.Uint(c, &e.within)
	}
}

// receipt answers an envelope.
type receipt struct{ fit bool } // the outcome of its trial

func (r *receipt) Code(c *wire.Codec) {
	if !c.Reading() || c.Unread() > 0 {
		c.Bool(&r.fit)
	}
}

func carriesEntries(m *pb.Message) bool { return m.GetType() == pb.MsgApp || m.GetType() == pb.MsgSnap }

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
	ctx = rpc.WhileHeard(ctx, longestCall)
	return p.entries.serve(ctx, n.env.Host, func(messages []*pb.Message) error {
		err := n.deliver(ctx, replicate, p, messages)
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
	e := &envelope{unixMilli: max(n.env.Host.Now().UnixMilli(), 0), messages: encoded}
	_, err = method.Call(ctx, n.env.Net, p.name, e, callLimit+time.Duration(len(encoded))*timePerByte)
	return err
}

func (n *Node[Result]) receive(ctx context.Context, caller layout.Identity, e *envelope) (_ *receipt, err error) {
	if e.trial > 0 {
		return &receipt{fit: n.couldCommit(ctx, e, caller.Name)}, nil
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
		for _, m := range all.GetResponses() {
			from := n.peer(m.GetFrom())
			from.clock, from.heard = time.UnixMilli(e.unixMilli), n.env.Host.Uptime()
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

func (n *Node[Result]) clockOf(p *peer) (_ time.Time, known bool) {
	age := n.env.Host.Uptime() - p.heard
	return p.clock.Add(age), !p.clock.IsZero() && age < clockMemory
}
