package consensus

import (
	"context"
	"encoding/binary"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// batchBytes is the size at which a batch waits for no more, since its bytes cost more than its round.
const batchBytes = 256 << 10

// proposalBatch holds the proposals that will share the next round of Raft. A round costs every sequencer a
// sync, and the leader several calls for each follower, however little it carries.
type proposalBatch struct {
	entries []*pb.Entry
	bytes   int
}

// Propose commits a command, and returns the result of applying it. The command may wait up to linger
// for others to share its round, but is never overtaken by one. After an error, it may still be committed.
func (r *Reign[Result]) Propose(ctx context.Context, command []byte, linger time.Duration) (Result, error) {
	serial, first := r.serials.Add(1), false
	entry := &pb.Entry{Data: append(binary.AppendUvarint(nil, serial), command...)}
	w := r.request(serial, func() {
		r.batch = proposalBatch{append(r.batch.entries, entry), r.batch.bytes + len(command)}
		if linger == 0 || r.batch.bytes >= batchBytes {
			r.startRound()
		}
		first = len(r.batch.entries) == 1
	})
	if first && r.node.env.Host.Wait(ctx, w.done, linger) != nil {
		r.node.drive(r.startRound)
	}
	if err := r.await(ctx, w); err != nil {
		return *new(Result), err
	}
	return w.result, nil
}

// startRound hands the batch to Raft. The caller holds the node's mutex.
func (r *Reign[Result]) startRound() {
	n, entries := r.node, r.batch.entries
	r.batch = proposalBatch{}
	if n.reign != r || len(entries) == 0 {
		return
	}
	if n.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(n.id), Entries: entries}) != nil {
		for _, e := range entries {
			serial, _ := SplitEntry(e.GetData())
			r.refuse(serial)
		}
	}
}
