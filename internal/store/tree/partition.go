package tree

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

type partition struct {
	index epoch.Partition
	root  atomic.Pointer[branch]
	hold  atomic.Pointer[hold] // nil unless the partition is open

	// mu makes its holder the partition's writer, and guards the fields below. Readers never take it.
	mu    sync.Mutex
	saved horizon // the manifest's
	// pinned is the horizon that is being saved, or nil. Apply keeps its entries, even if Settle has let them go.
	pinned horizon

	nextFile uint64 // only the task that saves uses it
}

// hold keeps open the files that a partition had at some moment, and all that it has had since.
type hold struct {
	users   atomic.Int32 // readers, the hold before this one, and the partition until the next replaces it
	retired []*shard     // those that the next hold lacks
	next    *hold
}

func newHold(users int32) *hold {
	h := new(hold)
	h.users.Store(users)
	return h
}

func (h *hold) release() {
	for ; h != nil && h.users.Add(-1) == 0; h = h.next {
		closeAll(h.retired)
	}
}

func closeAll(shards []*shard) {
	for _, s := range shards {
		s.close()
	}
}

// retire has some shards closed once their readers have finished. The next hold is nil if the partition is closing.
func (p *partition) retire(shards []*shard, next *hold) {
	last := p.hold.Swap(next)
	last.retired, last.next = shards, next
	last.release()
}

// acquire returns a partition and its root, whose files stay open until the caller releases the hold.
func (t *Tree) acquire(index epoch.Partition) (*partition, *branch, *hold, error) {
	if !t.config.Range.Contains(index) {
		return nil, nil, nil, fmt.Errorf("this tree does not hold partition %d", index)
	}
	for p := &t.partitions[index-t.config.Range.First]; t.Err() == nil; {
		if h := p.hold.Load(); h != nil {
			if users := h.users.Load(); users > 0 && h.users.CompareAndSwap(users, users+1) {
				return p, p.root.Load(), h, nil // the root is read second, so it has no shard that an earlier hold retired
			}
		}
	}
	return nil, nil, nil, t.Err()
}

func (p *partition) savedSize() kt.Size {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.saved.size()
}

// PartitionError is a failure that Open, Check or a write has met in one partition.
// If it is checked.ErrDamaged, that partition must be built again.
type PartitionError struct {
	Partition epoch.Partition
	Err       error
}

func (e *PartitionError) Error() string {
	return fmt.Sprintf("partition %d of the tree: %v", e.Partition, e.Err)
}

func (e *PartitionError) Unwrap() error { return e.Err }

func (p *partition) blame(err error) error {
	if err == nil {
		return nil
	}
	return &PartitionError{p.index, err}
}

// openPartition opens the files that a manifest lists, and removes the partition's other files among some names.
func (t *Tree) openPartition(p *partition, names []string) error {
	m, err := readManifest(t.disk, t.config.Bits, p.index)
	if err != nil {
		return p.blame(err)
	}
	root, err := openShards(t.disk, p.index, 1<<t.config.Bits|int(p.index), m.shards, m.entries)
	if err != nil {
		return p.blame(err)
	}
	p.saved, p.nextFile = m.entries, m.nextFile
	p.root.Store(root)
	p.hold.Store(newHold(1))
	if !slices.Equal(root.valuesAt(m.entries), m.root) {
		return p.blame(checked.Damaged("its files do not add up to the root in its manifest"))
	}
	for s := range root.shards {
		t.count(s, 1)
	}
	return p.blame(removeUnlisted(t.disk, p.index, names, m.shards))
}

// count adds a shard's bytes to the tree's, or with a negative sign takes them away.
func (t *Tree) count(s *shard, sign int64) {
	t.freshBytes.Add(sign * s.freshBytes())
	t.hotBytes.Add(sign * int64(len(s.mapped)))
}

// openShards opens the shards that cover a node, with the fresh leaves that their tails have up to a horizon.
func openShards(disk host.Disk, p epoch.Partition, node int, listed []listing, h horizon) (root *branch, err error) {
	var shards []*shard
	err = work(func(w *workspace) (err error) {
		for i := range listed {
			s, l := new(shard), &listed[i]
			if err := s.open(disk, hotName(p, l.number), l); err != nil {
				return err
			}
			if s.tail, err = openListed(disk, tailName(p, l.number), l.header(tailFormat), tailLength(l.fresh)); err != nil {
				return errors.Join(err, s.file.Close())
			}
			shards, s.saved = append(shards, s), l.fresh
			host.Prefetch(s.nodes())
			if err := w.loadTail(s, h); err != nil {
				return err
			}
		}
		root = join(node, shards, &w.plan)
		return nil
	})
	if err != nil {
		closeAll(shards)
	}
	return root, err
}
