package consensus

import (
	"cmp"
	"context"
	"errors"
	"maps"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sequencer/wal"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// The calls of a node that is recovering. A peer answers them from its disk, even while it is
// recovering too, so that a whole group can start together.
var (
	survey = rpc.Method[question, position]{Name: "raft-survey", Callers: sequencers}
	// fetch returns a page of the entries after the given one, under an empty snapshot with that
	// ID. A peer that lacks that entry answers with its snapshot and the page after it.
	fetch = rpc.Method[wal.ID, wal.Log]{Name: "raft-fetch", Bulk: true, Callers: sequencers}
)

const pageBytes = 8 << 20

// question asks a peer to store the stamp's table, and to raise its term to floor, before it answers.
type question struct {
	floor uint64
	stamp incarnation.Stamp
}

func (q *question) Code(c *wire.Codec) {
	wire.Uint(c, &q.floor)
	q.stamp.Code(c)
}

// position is where a peer's log ends. It has only a stamp if the peer has no log.
type position struct {
	term uint64
	last wal.ID
	// The log has all that the peer will ever take from a sequencer that its stamp supersedes.
	stamp incarnation.Stamp
}

func (p *position) Code(c *wire.Codec) {
	wire.Uint(c, &p.term)
	p.last.Code(c)
	p.stamp.Code(c)
}

func (p *position) hasLog() bool { return p.last != wal.ID{} }

func (n *Node[Result]) answerSurvey(ctx context.Context, caller layout.Identity, q *question) (*position, error) {
	if q.stamp.ID.Legacy() {
		return nil, errOutdated(caller.Name)
	}
	n.roster.Learn(q.stamp.Known)
	n.roster.Hear(caller.Name, q.stamp.ID)
	stamp := n.roster.Stamp()
	if stamp.ID == (incarnation.ID{}) {
		return nil, api.Errorf(api.Unavailable, "%s has yet to be found at its address", n.env.Self.Name)
	}
	if err := cmp.Or(n.roster.Sync(ctx), n.roster.Err()); err != nil {
		return nil, err
	}
	if !n.hasLog() {
		return &position{stamp: stamp}, nil
	}
	running, err := n.raiseTerm(q.floor)
	if running {
		// A leader sends entries before they are on its own disk, and the caller may have had them.
		err = n.flush(ctx)
	}
	if err != nil {
		return nil, err
	}
	// A replica may have joined through this node until the term was raised.
	latest := maps.Clone(n.roster.Stamp().Known)
	for name := range n.ofSequencers(latest) {
		latest[name] = stamp.Known[name]
	}
	stamp.Known = latest
	n.mu.Lock()
	defer n.mu.Unlock()
	index, _ := n.storage.LastIndex() // never fails in memory
	term, err := n.storage.Term(index)
	return &position{n.saved.Load(), wal.ID{Term: term, Index: index}, stamp}, err
}

// errOutdated refuses a sequencer that has no incarnation, and so refuses no replaced process.
func errOutdated(name string) error {
	return api.Errorf(api.Forbidden, "%s runs release 0.5.0 or earlier, which cannot run beside this one: upgrade every node to 0.6.0 first", name)
}

func (n *Node[Result]) hasLog() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.storage != nil
}

func (n *Node[Result]) raiseTerm(floor uint64) (running bool, err error) {
	n.drive(func() {
		switch running = n.raft != nil; {
		case n.storage == nil:
			err = n.noLog()
		case !running:
			err = n.saveTerm(floor)
		case floor > n.raft.BasicStatus().GetTerm():
			if leader := n.raft.BasicStatus().Lead; leader != raft.None { // it is deposed, so there is nobody to wait for
				n.silence = silence{leader: leader, term: floor, ticks: electionTicks}
			}
			// Raft has no call for this, but takes the term of any message from a later one.
			_ = n.raft.Step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(n.id), Term: new(floor)})
		}
	})
	return running, err
}

func (n *Node[Result]) noLog() error {
	return api.Errorf(api.Unavailable, "%s has no log either", n.env.Self.Name)
}

func (n *Node[Result]) answerFetch(_ context.Context, after *wal.ID) (*wal.Log, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.storage == nil {
		return nil, n.noLog()
	}
	page := &wal.Log{Snapshot: wal.Entry{ID: *after}}
	last, err := n.storage.LastIndex()
	if term, missing := n.storage.Term(min(after.Index, last+1)); missing != nil || term != after.Term {
		snapshot, _ := n.storage.Snapshot() // never fails in memory
		page.Snapshot = fromSnapshot(snapshot)
	}
	if page.Snapshot.Index == last {
		return page, err
	}
	entries, unread := n.storage.Entries(page.Snapshot.Index+1, last+1, pageBytes)
	page.Entries = appendFromRaft(nil, entries)
	return page, errors.Join(err, unread)
}
