package consensus

import (
	"context"
	"encoding/binary"
	"sync/atomic"

	"go.etcd.io/raft/v3"

	"keyferry.example/keyferry/internal/host"
)

// Reign is one term in which this node leads.
type Reign[Result any] struct {
	node    *Node[Result]
	term    uint64
	reads   *host.Rounds[struct{}, uint64]
	serials atomic.Uint64

	// The node's mutex guards the rest.
	applied uint64 // the last index of this term that the machine has applied, or zero
	waiters map[uint64]*waiter[Result]
	cancel  context.CancelFunc
}

// waiter is a proposal or a read that Raft has yet to answer.
type waiter[Result any] struct {
	done    chan struct{}
	result  Result // of a proposal
	index   uint64 // of a read
	deposed bool
}

// Propose commits a command, and returns the result of applying it.
// After an error, the command may still be committed.
func (r *Reign[Result]) Propose(ctx context.Context, command []byte) (Result, error) {
	serial := r.serials.Add(1)
	entry := append(binary.AppendUvarint(nil, serial), command...)
	w, err := r.await(ctx, serial, func(node *raft.RawNode) error { return node.Propose(entry) })
	if err != nil {
		return *new(Result), err
	}
	return w.result, nil
}

// Barrier returns once the machine has applied everything that was committed before the call,
// by any leader. Concurrent calls share one round of heartbeats.
func (r *Reign[Result]) Barrier(ctx context.Context) error {
	n := r.node
	index, _, err := r.reads.Join(ctx, struct{}{}, host.Forever)
	if err != nil {
		return err
	}
	reached := false
	err = n.changed.Until(ctx, n.env.Host, host.Forever, func() bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		reached = r.applied >= index
		return reached || n.reign != r
	})
	if err == nil && !reached {
		return n.NotLeader()
	}
	return err
}

// readIndex needs no limit: a leader that cannot get its answer soon stands down.
func (r *Reign[Result]) readIndex([]struct{}) (uint64, error) {
	serial := r.serials.Add(1)
	w, err := r.await(context.Background(), serial, func(node *raft.RawNode) error {
		node.ReadIndex(binary.AppendUvarint(nil, serial))
		return nil
	})
	if err != nil {
		return 0, err
	}
	return w.index, nil
}

func (r *Reign[Result]) confirm(read raft.ReadState) {
	serial, _ := binary.Uvarint(read.RequestCtx)
	r.settle(serial, func(w *waiter[Result]) { w.index = read.Index })
}

// await makes a request of Raft, and waits until settle is called with its serial number.
func (r *Reign[Result]) await(ctx context.Context, serial uint64, request func(*raft.RawNode) error) (*waiter[Result], error) {
	n, w := r.node, &waiter[Result]{done: make(chan struct{})}
	accepted := false
	n.drive(func() {
		if accepted = n.reign == r && request(n.raft) == nil; accepted {
			r.waiters[serial] = w
		}
	})
	if !accepted {
		return nil, n.NotLeader()
	}
	if err := n.env.Host.Wait(ctx, w.done, host.Forever); err != nil {
		return nil, err
	}
	if w.deposed {
		return nil, n.NotLeader()
	}
	return w, nil
}

func (r *Reign[Result]) settle(serial uint64, fill func(*waiter[Result])) {
	if w := r.waiters[serial]; w != nil {
		delete(r.waiters, serial)
		fill(w)
		close(w.done)
	}
}
