// Package tree stores some partitions of the prefix tree in mapped files, under a heap of a fixed size.
//
// A partition is cut into shards of up to about a million leaves. Each shard has one immutable hot file, with
// its leaves in pages and the values of its nodes. Leaves that came later are fresh: they and the values that
// they have changed are in the heap, and a tail file has a copy for a restart. The sweep keeps the heap within
// its budget by rewriting hot files. One manifest for each partition names the files that count.
//
// Those values are for the entries that searches read, as Settle describes. A partition with history also has cold
// files, from which it serves any other entry more slowly. A partition may keep its labels' fronts and earlier versions
// too, in shards under the same manifest and budget. README.md has the design.
package tree

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

var (
	// ErrNotKept refuses to read an entry that the tree has not reached, or that Settle has let go.
	ErrNotKept = errors.New("the tree does not keep that entry")
	// ErrClosed reports the use of a tree after Close.
	ErrClosed = errors.New("the tree is closed")
	// ErrBadLeaf reports a leaf that repeats a key, or that does not belong where it was given.
	ErrBadLeaf = errors.New("a leaf is repeated or out of place")
)

// Config says what a tree holds, and what it may use.
type Config struct {
	Bits  epoch.Bits
	Range epoch.Range
	// Budget is the most heap, in bytes, for fresh leaves and fronts, and the values that they have changed.
	Budget int64
	// Cache is how many bytes of hot files the system can keep in memory. Single.Warm reads none if they are larger.
	Cache int64
	// TrailBytes is heap, beside the budget, for the lower ends of the paths that are in demand.
	TrailBytes int64
	// Workers is how many cores Open, Apply and urgent sweeps may each keep busy.
	Workers int
	// Pace, if set, is told of each stretch of a file that is written, and of no bytes at each short step between.
	// No lock is then held.
	Pace checked.Pace
	// Each, if set, runs Apply's n steps on up to some cores, in place of the Workers. It may wait between them, since no lock is then held.
	Each func(n, cores int, step func(i int) error) error
	// Follow appends the front that a write leaves, which must not be empty, given the label's last one or nil.
	// A tree that has fronts needs it. Workers call it side by side.
	Follow Follow
	// Takes, if set, is shown the note of each partition that is opened. The partition passes over the writes of labels that fail the test returned.
	Takes func(note []byte) func(epoch.LabelHash) bool
	// Supersede shows add, in order, the records of the versions that a write puts before the label's last, given its
	// last front or nil. Follow needs it.
	Supersede func(before []byte, w *epoch.Write, add func(v kt.Version, record []byte)) error
	// Redact returns what outlasts an erasure of a version's record, given any of its label's fronts. It must leave
	// the record as it is, and return an equal one if that was already redacted.
	Redact func(front []byte, v kt.Version, record []byte) []byte
	// SmallShards has a few dozen labels split a shard, so that the tests of other packages can reach a split.
	SmallShards bool

	shape shape // this package's tests vary it
}

// Follow is the type of Config.Follow.
type Follow func(to, before []byte, w *epoch.Write) ([]byte, error)

func (c Config) withDefaults() Config {
	if c.SmallShards {
		c.shape = smallShape
	}
	if c.shape = cmp.Or(c.shape, usualShape); c.Pace == nil {
		c.Pace = checked.Unpaced
	}
	return c
}

// Tree is an open tree. One task at a time may call Apply and Settle, and one other may call Run, Sweep and
// Save. Any task may read. Damage or a failed write ends the tree's use, and Err then reports it.
type Tree struct {
	host       host.Host
	config     Config
	partitions []partition
	trails     trails
	diskQueue  *host.Slots // see Reader.fetch

	view       atomic.Pointer[view]
	freshBytes atomic.Int64
	grown      atomic.Int64 // the part of freshBytes that the epoch at hand has added
	hotBytes   atomic.Int64
	failure    atomic.Pointer[error]
	tabled     atomic.Pointer[[]kt.Position] // see Tabulate
	withheld   epoch.LabelSet                // has each label given to Withhold
	changed    host.Signal                   // after each Settle, sweep and failure
}

// view says what can be read. It never changes.
type view struct {
	size    kt.Size // that every partition has reached
	horizon horizon
	entries []stamp      // those below the size that the horizon keeps
	tops    []*epoch.Top // of those entries; partitions outside the range are empty in them

	unsettled []int64 // the heap that each entry after the horizon has added
}

// top returns nil unless the entry can be read.
func (v *view) top(entry kt.Position) *epoch.Top {
	if i, found := slices.BinarySearch(v.entries, stamp(entry)); found && kt.Size(entry) < v.size {
		return v.tops[i]
	}
	return nil
}

// Disks returns the folder that has a partition's files.
type Disks func(epoch.Partition) host.Disk

// Open opens a tree, all of whose partitions Build has made. It reads the tails, but no page of leaves.
//
// Partitions are saved one by one, so they may open at different sizes. The caller applies the entries from
// Size on, and must compare the roots with a signed head's before it serves them.
func Open(h host.Host, disks Disks, config Config) (*Tree, error) {
	t := &Tree{host: h, config: config.withDefaults(), trails: newTrails(config.TrailBytes), partitions: make([]partition, config.Range.Len())}
	t.diskQueue = host.NewSlots(h, diskPlaces, diskQueueLength)
	if err := t.open(disks); err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

func (t *Tree) open(disks Disks) (err error) {
	names := map[host.Disk][]string{}
	for i := range t.partitions {
		p := &t.partitions[i]
		p.index, p.saving = t.config.Range.First+epoch.Partition(i), host.NewSlots(t.host, 1, math.MaxInt)
		if p.disk = disks(p.index); names[p.disk] != nil {
			continue
		}
		// A killed process may have left a manifest that a power cut would still undo. No litter may go before it is durable.
		if err := p.disk.Sync(); err != nil {
			return err
		}
		if names[p.disk], err = p.disk.List(); err != nil {
			return err
		}
	}
	errs := make([]error, len(t.partitions))
	_ = host.Each(t.host, len(t.partitions), t.config.Workers, func(i int) error { // the caller is told of every damaged partition
		errs[i] = t.openPartition(&t.partitions[i], names[t.partitions[i].disk])
		return nil
	})
	if err := errors.Join(errs...); err != nil {
		return err
	}
	v := &view{size: t.Saved()}
	for i := range t.partitions {
		if saved := t.partitions[i].saved; saved.size() > v.horizon.size() {
			v.horizon = saved
		}
	}
	for i := range t.partitions {
		if p := &t.partitions[i]; !p.saved.keepsAll(v.horizon) {
			return p.blame(checked.Damaged("it lacks an entry that another partition keeps"))
		}
	}
	for _, entry := range v.horizon {
		if err := t.show(v, entry); err != nil {
			return err
		}
	}
	t.view.Store(v)
	return nil
}

// show adds an entry to a view that is not yet in use, if the view has reached the entry and keeps it.
func (t *Tree) show(v *view, entry stamp) error {
	if kt.Size(entry) >= v.size || !v.horizon.keeps(entry) {
		return nil
	}
	roots := make([]epoch.Root, 1<<t.config.Bits)
	for p := t.config.Range.First; p < t.config.Range.End; p++ {
		if err := t.read(p, func(root *branch) { roots[p] = root.subtree(root.node, entry) }); err != nil {
			return err
		}
	}
	v.entries, v.tops = append(slices.Clip(v.entries), entry), append(slices.Clip(v.tops), epoch.NewTop(roots))
	return nil
}

// Size returns how many entries every partition has. Apply takes the next.
func (t *Tree) Size() kt.Size { return t.view.Load().size }

// Settled returns the least size at which searches can be read. After Open it may exceed Size for a while.
func (t *Tree) Settled() kt.Size { return t.view.Load().horizon.size() }

// Saved returns a size that every partition would have after a power cut.
// The caller must be able to get the entries from there on again.
func (t *Tree) Saved() kt.Size {
	least := MaxSize
	for i := range t.partitions {
		least = min(least, t.partitions[i].neededFrom())
	}
	return least
}

// Settle takes kt.SearchEntries of the oldest head that is still to be read, which must be signed. The tree
// keeps those entries and all later ones, and lets the others go. Only entries up to that head reach the disk,
// so reopening the tree takes back any that follow. Settle ignores a head that is no later than Settled.
func (t *Tree) Settle(entries []kt.Position) error {
	before := t.view.Load()
	h, err := horizonOf(entries)
	switch {
	case err != nil || h.size() <= before.horizon.size():
		return err
	case h.size() > before.size || !before.horizon.keepsAll(h):
		return ErrNotKept
	}
	v := &view{size: before.size, horizon: h, unsettled: before.unsettled[h.size()-before.horizon.size():]}
	for i, entry := range before.entries {
		if h.keeps(entry) {
			v.entries, v.tops = append(v.entries, entry), append(v.tops, before.tops[i])
		}
	}
	t.view.Store(v)
	t.changed.Fire()
	return nil
}

// keeps fails unless an entry can be read. Readers take no lock against Settle, so they call it before reading
// and again after: the view always changes before any value is dropped.
func (t *Tree) keeps(entry kt.Position) error {
	if t.view.Load().top(entry) == nil {
		return ErrNotKept
	}
	return nil
}

// Top returns a kept entry's tree down to the partitions, or else nil. The caller must not change it.
func (t *Tree) Top(entry kt.Position) *epoch.Top { return t.view.Load().top(entry) }

// Subtree returns a node as it was at a kept entry. Nodes are numbered as an epoch.Top's are.
// The node must be the root of a partition in the range, or below one.
func (t *Tree) Subtree(node int, entry kt.Position) (subtree epoch.Root, err error) {
	if err := t.keeps(entry); err != nil {
		return subtree, err
	}
	err = t.readNode(node, func(root *branch) { subtree = root.subtree(node, stamp(entry)) })
	return subtree, cmp.Or(err, t.keeps(entry))
}

// AppendLeaves appends, in order of key, the leaves that were under such a node at any size that the tree has reached.
func (t *Tree) AppendLeaves(to []stamped.Leaf, node int, size kt.Size) ([]stamped.Leaf, error) {
	if size == 0 || size > t.Size() {
		return to, ErrNotKept
	}
	err := t.readNode(node, func(root *branch) { to = root.appendLeaves(to, node, stamp(size.Last())) })
	return to, err
}

func (t *Tree) readNode(node int, reader func(root *branch)) error {
	below := depthOf(node) - int(t.config.Bits)
	if node < 1 || below < 0 {
		return fmt.Errorf("node %d is in no partition", node)
	}
	return t.read(epoch.Partition(node>>below-1<<t.config.Bits), reader)
}

// read shows a partition to a reader, and ends the tree's use if that meets damage.
func (t *Tree) read(index epoch.Partition, reader func(root *branch)) error {
	p, root, hold, err := t.acquire(index)
	if err != nil {
		return err
	}
	defer hold.release()
	return t.fail(p.blame(guard(func() error { reader(root); return nil })))
}

// guard runs something that reads mapped files, and returns any damage as an error.
func guard(run func() error) (err error) {
	defer checked.Catch(checked.Watch(), &err)
	return run()
}

// Usage is what a tree takes.
type Usage struct {
	Shards        int
	Leaves, Fresh int64 // the fresh leaves are among the leaves
	// FreshBytes is the heap that the budget bounds. IndexBytes is what finds the fresh leaves, which grows with all the leaves.
	FreshBytes, IndexBytes         int64
	HotBytes, TailBytes, ColdBytes int64
}

// Usage returns what the tree now takes.
func (t *Tree) Usage() Usage {
	u := Usage{FreshBytes: t.freshBytes.Load(), HotBytes: t.hotBytes.Load()}
	for i := range t.partitions {
		for s := range t.partitions[i].root.Load().shards {
			s.mu.RLock()
			u.Shards++
			u.Leaves += int64(s.leaves + s.fresh.count)
			u.Fresh += int64(s.fresh.count)
			u.IndexBytes += 4 * int64(len(s.latest)+len(s.changed))
			u.TailBytes += tailLength(s.saved)
			u.ColdBytes += int64(len(s.coldMapped)) + s.table.length
			s.mu.RUnlock()
		}
	}
	return u
}

// Fullness returns the part of the budget that is in use.
func (t *Tree) Fullness() float64 { return float64(t.pressure()) / float64(t.config.Budget) }

// Err returns the failure that has ended the tree's use, if any has.
func (t *Tree) Err() error {
	if failure := t.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// fail ends the tree's use if err is not nil, and returns err.
func (t *Tree) fail(err error) error {
	if err == nil {
		return nil
	}
	if t.failure.CompareAndSwap(nil, new(err)) {
		t.changed.Fire()
	}
	return err
}

// failIfDamaged is fail for a reader, whose other errors do no harm to the tree.
func (t *Tree) failIfDamaged(err error) error {
	if errors.Is(err, checked.ErrDamaged) {
		return t.fail(err)
	}
	return err
}

// Close ends the tree's use, and saves nothing. Run, Sweep, Save and Apply must have returned.
// The files stay open for reads that are under way.
func (t *Tree) Close() {
	_ = t.fail(ErrClosed) // an earlier failure stands
	for i := range t.partitions {
		if p := &t.partitions[i]; p.hold.Load() != nil {
			p.retire(slices.Collect(p.parts), nil)
		}
	}
}
