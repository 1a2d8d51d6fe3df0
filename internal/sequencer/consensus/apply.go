package consensus

import (
	"context"
	"encoding/binary"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"keyferry.example/keyferry/internal/sequencer/wal"
)

// commit is work for the machine: Raft's message with committed entries, or a snapshot.
type commit struct {
	message  *pb.Message
	snapshot *wal.Entry
}

func (n *Node[Result]) keepApplying(ctx context.Context) error {
	return n.commits.serve(ctx, n.env.Host, func(batch []commit) error {
		for _, c := range batch {
			if err := n.applyCommit(c); err != nil {
				return err
			}
		}
		return nil
	})
}

func (n *Node[Result]) applyCommit(c commit) error {
	defer n.changed.Fire()
	if c.snapshot != nil {
		return n.machine.Restore(c.snapshot.Data)
	}
	for _, e := range appendFromRaft(nil, c.message.GetEntries()) {
		if err := n.apply(e); err != nil {
			return fmt.Errorf("applying Raft entry %d: %w", e.Index, err)
		}
	}
	n.respond(c.message.GetResponses())
	return nil
}

// SplitEntry returns the serial number that an entry's leader gave it, and its command.
// The entry that starts a term has neither.
func SplitEntry(data []byte) (serial uint64, command []byte) {
	serial, size := binary.Uvarint(data)
	return serial, data[max(size, 0):]
}

// apply gives the machine a command, and its result to whoever proposed it.
func (n *Node[Result]) apply(e wal.Entry) (err error) {
	var result Result
	serial, command := SplitEntry(e.Data)
	if len(command) > 0 {
		at := Entry{ID: e.ID, Fresh: e.Compare(n.recovered) > 0}
		result, err = n.machine.Apply(at, command)
		if err != nil {
			return err
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.reign != nil && n.reign.term == e.Term {
		n.reign.applied = e.Index
		n.reign.settle(serial, func(w *waiter[Result]) { w.result = result })
	}
	return nil
}
