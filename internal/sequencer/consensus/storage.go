package consensus

import (
	"context"
	"errors"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sequencer/wal"
)

// write is work for the disk: one of Raft's messages, a marker to close once all before it is done, or a purge.
type write struct {
	message *pb.Message
	done    chan struct{}
	purge   bool
}

func (n *Node[Result]) keepWriting(ctx context.Context) error {
	return n.writes.serve(ctx, n.env.Host, func(batch []write) error {
		n.writing.Store(new(n.env.Host.Uptime()))
		defer func() {
			if n.hasWrittenFor(slowWrite) {
				n.wroteSlowly.Store(new(n.env.Host.Uptime()))
			}
			n.writing.Store(nil)
		}()
		if err := n.save(batch); err != nil {
			return err
		}
		if err := n.acknowledge(batch); err != nil || !slices.ContainsFunc(batch, func(w write) bool { return w.purge }) {
			return err
		}
		return n.wal.Replace(n.stored())
	})
}

// save makes a batch durable, in the usual case with one sync.
func (n *Node[Result]) save(batch []write) error {
	var entries []wal.Entry
	for _, w := range batch {
		if err := n.saveTerm(w.message.GetTerm()); err != nil {
			return err
		}
		if snapshot := w.message.GetSnapshot(); snapshot != nil {
			entries = nil
			if err := n.wal.Replace(&wal.Log{Snapshot: fromSnapshot(snapshot)}); err != nil {
				return err
			}
		}
		entries = appendFromRaft(entries, w.message.GetEntries())
	}
	return n.wal.Append(entries)
}

// saveTerm raises the term on disk.
func (n *Node[Result]) saveTerm(term uint64) error {
	n.savingTerm.Lock()
	defer n.savingTerm.Unlock()
	if term <= n.saved.Load() {
		return nil
	}
	if err := n.wal.SetTerm(term); err != nil {
		return err
	}
	n.saved.Store(term)
	return nil
}

// acknowledge tells Raft and the peers what is now on disk.
func (n *Node[Result]) acknowledge(batch []write) error {
	var responses []*pb.Message
	for _, w := range batch {
		if w.done != nil {
			close(w.done)
		} else if err := n.store(w.message); err != nil {
			return err
		}
		responses = append(responses, w.message.GetResponses()...)
	}
	n.respond(responses)
	return nil
}

func (n *Node[Result]) store(m *pb.Message) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if snapshot := m.GetSnapshot(); snapshot != nil {
		if err := n.storage.ApplySnapshot(snapshot); err != nil {
			return err
		}
		n.commits.push(commit{snapshot: new(fromSnapshot(snapshot))})
	}
	return n.storage.Append(m.GetEntries())
}

// flush returns once everything that Raft holds now is on disk.
func (n *Node[Result]) flush(ctx context.Context) error {
	done := make(chan struct{})
	n.writes.push(write{done: done})
	return n.env.Host.Wait(ctx, done, host.Forever)
}

// Trim drops the log up to an applied entry, given the machine's state just after that entry.
// Raft hears that entries are applied only at the end of their batch, and would look for the
// dropped ones until then, so Trim waits for that.
func (n *Node[Result]) Trim(snapshot wal.Entry) error {
	var stopped bool
	err := n.changed.Until(context.Background(), n.env.Host, host.Forever, func() bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		stopped = n.stopped
		return stopped || n.raft.BasicStatus().Applied >= snapshot.Index
	})
	if err != nil || stopped {
		return err
	}
	if err := n.wal.Trim(snapshot); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	_, err = n.storage.CreateSnapshot(snapshot.Index, nil, snapshot.Data)
	if errors.Is(err, raft.ErrSnapOutOfDate) {
		return nil // the leader has sent a later one
	} else if err != nil {
		return err
	}
	return n.storage.Compact(snapshot.Index)
}

// Purge has the log written afresh, without the trimmed entries that would otherwise go only at a later Trim.
// It is written from memory, since damage to the last frame on disk would pass for a torn write, and drop entries.
func (n *Node[Result]) Purge() { n.writes.push(write{purge: true}) }

// stored returns the log that the disk holds. Only the task that writes may call it.
func (n *Node[Result]) stored() *wal.Log {
	n.mu.Lock()
	defer n.mu.Unlock()
	// None of these fails in memory, but for a log with no entries, which then gives none.
	snapshot, _ := n.storage.Snapshot()
	last, _ := n.storage.LastIndex()
	log := &wal.Log{Snapshot: fromSnapshot(snapshot)}
	entries, _ := n.storage.Entries(log.Snapshot.Index+1, last+1, math.MaxUint64)
	log.Entries = appendFromRaft(nil, entries)
	return log
}

func (n *Node[Result]) newStorage(log *wal.Log) (*raft.MemoryStorage, error) {
	members := &pb.ConfState{}
	for i := range n.size {
		members.Voters = append(members.Voters, uint64(i+1))
	}
	entries := make([]*pb.Entry, len(log.Entries))
	for i, e := range log.Entries {
		entries[i] = &pb.Entry{Term: new(e.Term), Index: new(e.Index), Data: e.Data}
	}
	storage := raft.NewMemoryStorage()
	err := storage.ApplySnapshot(&pb.Snapshot{Data: log.Snapshot.Data, Metadata: &pb.SnapshotMetadata{
		Term: new(log.Snapshot.Term), Index: new(log.Snapshot.Index), ConfState: members,
	}})
	return storage, errors.Join(err, storage.Append(entries))
}

func fromSnapshot(s *pb.Snapshot) wal.Entry {
	return wal.Entry{ID: wal.ID{Term: s.GetMetadata().GetTerm(), Index: s.GetMetadata().GetIndex()}, Data: s.GetData()}
}

func appendFromRaft(out []wal.Entry, entries []*pb.Entry) []wal.Entry {
	for _, e := range entries {
		out = append(out, wal.Entry{ID: wal.ID{Term: e.GetTerm(), Index: e.GetIndex()}, Data: e.GetData()})
	}
	return out
}
