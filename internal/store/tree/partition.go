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
	index  epoch.Partition
	root   atomic.Pointer[branch]
	fronts atomic.Pointer[[]*frontShard] // in order of hash
	hold   atomic.Pointer[hold]          // nil unless the partition is open

	// mu makes its holder the partition's writer, and guards the fields below. Readers never take it.
	mu    sync.Mutex
	saved horizon // the manifest's
	// pinned is the horizon that is being saved, or nil. Apply keeps its entries, even if Settle has let them go.
	pinned    horizon
	takes     func(epoch.LabelHash) bool // see Config.Takes; nil for all
	given     kt.Size                    // that Apply has brought it to, or zero before the first
	recording *recording                 // nil unless it is being replaced

	saving   *host.Slots // has one place, for the task that saves the partition
	disk     host.Disk   // only that task uses this and the next two
	note     []byte      // see Content.Note
	nextFile uint64
	sweeping atomic.Bool // a call of Sweep has chosen one of its shards
	filling  atomic.Bool // a backfill may keep that place for long

	checking atomic.Pointer[string] // the name of the hot file that Check has open, or nil
	checked  host.Signal            // fires when Check has closed a shard
}

// part is a shard of leaves or of fronts.
type part interface {
	// growth returns what a sweep would free over what it would write, or zero if nothing fresh is settled.
	// The shard counts as larger by a small number of leaves or labels.
	growth(settled kt.Size, small int) float64
	// freshBytes returns the heap that the budget counts. Only the partition's writer may call it.
	freshBytes() int64
	hotView() []byte
	files(epoch.Partition) []string
	close()
}

func (p *partition) parts(yield func(part) bool) {
	for s := range p.root.Load().shards {
		if !yield(s) {
			return
		}
	}
	for _, s := range *p.fronts.Load() {
		if !yield(s) {
			return
		}
	}
}

// hold keeps open the files that a partition had at some moment, and all that it has had since.
type hold struct {
	users   atomic.Int32 // readers, the hold before this one, and the partition until the next replaces it
	retired []part       // those that the next hold lacks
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

func closeAll[S part](shards []S) {
	for _, s := range shards {
		s.close()
	}
}

// retire has some shards closed once their readers have finished. The next hold is nil if the partition is closing.
func (p *partition) retire(shards []part, next *hold) {
	last := p.hold.Swap(next)
	last.retired, last.next = shards, next
	last.release()
}

func (t *Tree) holds(index epoch.Partition) error {
	if !t.config.Range.Contains(index) {
		return fmt.Errorf("this tree does not hold partition %d", index)
	}
	return nil
}

// acquire returns a partition and its root, whose files stay open until the caller releases the hold.
func (t *Tree) acquire(index epoch.Partition) (*partition, *branch, *hold, error) {
	if err := t.holds(index); err != nil {
		return nil, nil, nil, err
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

// neededFrom is savedSize, unless a replacement may yet take the partition's files back to an earlier size.
func (p *partition) neededFrom() kt.Size {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.recording != nil {
		return min(p.saved.size(), p.recording.from)
	}
	return p.saved.size()
}

// PartitionError is a failure that was met in one partition.
// If it is checked.ErrDamaged, that partition must be built again.
type PartitionError struct {
	Partition epoch.Partition
	Err       error
}

func (e *PartitionError) Error() string {
	return fmt.Sprintf("partition %d of the tree: %v", e.Partition, e.Err)
}

func (e *PartitionError) Unwrap() error { return e.Err }

// Damaged returns the partitions that an error from this package says must be built again.
func Damaged(err error) (partitions []epoch.Partition) {
	switch err := err.(type) { //nolint:errorlint // this function does the unwrapping, to find every match
	case *PartitionError:
		if errors.Is(err, checked.ErrDamaged) {
			return []epoch.Partition{err.Partition}
		}
	case interface{ Unwrap() error }:
		return Damaged(err.Unwrap())
	case interface{ Unwrap() []error }:
		for _, joined := range err.Unwrap() {
			partitions = append(partitions, Damaged(joined)...)
		}
	}
	return partitions
}

func (p *partition) blame(err error) error {
	if err == nil {
		return nil
	}
	return &PartitionError{p.index, err}
}

// openPartition opens the files that a manifest lists, and removes the partition's other files among some names.
func (t *Tree) openPartition(p *partition, names []string) error {
	m, err := readManifest(p.disk, t.config.Bits, p.index)
	if err != nil {
		return p.blame(err)
	}
	root, err := openShards(p.disk, p.index, 1<<t.config.Bits|int(p.index), m.shards, m.entries)
	if err != nil {
		return p.blame(err)
	}
	fronts, err := openFronts(p.disk, p.index, m.fronts)
	if err != nil {
		root.close()
		return p.blame(err)
	}
	p.fronts.Store(&fronts)
	p.saved, p.nextFile, p.note = m.entries, m.nextFile, m.note
	if t.config.Takes != nil {
		p.takes = t.config.Takes(m.note)
	}
	p.root.Store(root)
	p.hold.Store(newHold(1))
	if !slices.Equal(root.valuesAt(m.entries), m.root) {
		return p.blame(checked.Damaged("its files do not add up to the root in its manifest"))
	}
	for s := range p.parts {
		t.count(s, 1)
	}
	return p.blame(m.removeUnlisted(p.disk, names))
}

// count adds a shard's bytes to the tree's, or with a negative sign takes them away.
func (t *Tree) count(s part, sign int64) {
	t.freshBytes.Add(sign * s.freshBytes())
	t.hotBytes.Add(sign * int64(len(s.hotView())))
}

// openShards opens the shards that cover a node, with the fresh leaves that their tails have up to a horizon.
func openShards(disk host.Disk, p epoch.Partition, node int, listed []listing, h horizon) (root *branch, err error) {
	var shards []*shard
	err = work(func(w *workspace) (err error) {
		for i := range listed {
			s := new(shard)
			shards = append(shards, s)
			if err := s.open(disk, p, &listed[i]); err != nil {
				return err
			}
			host.Prefetch(s.afterPages())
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
