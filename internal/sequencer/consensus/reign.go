package consensus

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
)

// Reign is one term in which this node leads.
type Reign[Result any] struct {
	node    *Node[Result]
	term    uint64
	reads   *host.Rounds[struct{}, *waiter[Result]]
	serials atomic.Uint64

	// The node's mutex guards the rest.
	applied uint64 // the last index of this term that the machine has applied, or zero
	waiters map[uint64]*waiter[Result]
	cancel  context.CancelFunc
	batch   proposalBatch

	lag         lag
	diskLag     diskLag
	inheritance inheritance
}

// waiter is a proposal or a read that Raft has yet to answer.
type waiter[Result any] struct {
	done    chan struct{}
	result  Result // of a proposal
	index   uint64 // of a read
	deposed bool
}

// Barrier returns once the machine has applied everything that was committed before the call,
// by any leader. Concurrent calls share one round of heartbeats.
func (r *Reign[Result]) Barrier(ctx context.Context) error {
	n := r.node
	read, _, err := r.reads.Join(ctx, struct{}{}, host.Forever)
	if err == nil {
		err = r.await(ctx, read) // with no limit: a leader that cannot get its answer soon stands down
	}
	if err != nil {
		return err
	}
	reached := false
	err = n.changed.Until(ctx, n.env.Host, host.Forever, func() bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		reached = r.applied >= read.index
		return reached || n.reign != r
	})
	if err == nil && !reached {
		return n.NotLeader()
	}
	return err
}

// readGap is how long a read that is under way holds up the next. Between regions reads thus overlap,
// and a call that has just missed one does not wait for two round trips.
const readGap = 10 * time.Millisecond

// readRest returns the least time between reads. Each costs four calls, so on a quick network a busy log's reads would otherwise fill a core.
// The leases of hundreds of servers keep reads going all the time, and those servers' own calls need that core.
func readRest(log *layout.Log) time.Duration {
	const least, most, fewServers, perServer = time.Millisecond, 20 * time.Millisecond, 100, 50 * time.Microsecond
	servers := len(log.Lookups)
	for _, c := range log.Cells {
		servers += len(c.Replicas)
	}
	return min(least+perServer*time.Duration(max(servers-fewServers, 0)), most)
}

// readIndex starts a read, and returns when the next may start.
func (r *Reign[Result]) readIndex([]struct{}) (*waiter[Result], error) {
	serial := r.serials.Add(1)
	w := r.request(serial, func() { r.node.raft.ReadIndex(binary.AppendUvarint(nil, serial)) })
	_ = r.node.env.Host.Wait(context.Background(), w.done, readGap) // the callers wait for the rest
	return w, nil
}

func (r *Reign[Result]) confirm(read raft.ReadState) {
	serial, _ := binary.Uvarint(read.RequestCtx)
	r.settle(serial, func(w *waiter[Result]) { w.index = read.Index })
}

// request makes a request of Raft, if the reign has not ended. Its waiter is done when settle is
// called with its serial number.
func (r *Reign[Result]) request(serial uint64, ask func()) *waiter[Result] {
	w := &waiter[Result]{done: make(chan struct{})}
	r.node.drive(func() {
		r.waiters[serial] = w
		if r.node.reign == r {
			ask()
		} else {
			r.refuse(serial)
		}
	})
	return w
}

func (r *Reign[Result]) await(ctx context.Context, w *waiter[Result]) error {
	if err := r.node.env.Host.Wait(ctx, w.done, host.Forever); err != nil {
		return err
	}
	if w.deposed {
		return r.node.NotLeader()
	}
	return nil
}

func (r *Reign[Result]) refuse(serial uint64) {
	r.settle(serial, func(w *waiter[Result]) { w.deposed = true })
}

func (r *Reign[Result]) settle(serial uint64, fill func(*waiter[Result])) {
	if w := r.waiters[serial]; w != nil {
		delete(r.waiters, serial)
		fill(w)
		close(w.done)
	}
}
