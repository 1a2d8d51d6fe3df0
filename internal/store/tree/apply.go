package tree

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// leavesPerWorker is about as many as repay starting a task.
const leavesPerWorker = 256

// Apply adds the leaves and writes of the epoch at Size, which must cover the tree's range. It passes over partitions that
// were saved with that entry, and neither changes nor keeps the epoch.
//
// While the heap is over its budget, Apply first waits for Run to sweep. It does not wait if sweeps could
// free less than half of the budget, since the rest is unsettled.
func (t *Tree) Apply(ctx context.Context, e *epoch.Epoch) error {
	v := *t.view.Load()
	if kt.Size(e.Position) != v.size || v.size == MaxSize || !e.Range.Covers(t.config.Range) {
		return fmt.Errorf("epoch %d does not follow a tree of size %d, or lacks some of its partitions", e.Position, v.size)
	}
	if t.pressure() > t.config.Budget {
		t.changed.Fire() // so that Run looks
	}
	err := t.changed.Until(ctx, t.host, host.Forever, func() bool {
		return t.Err() != nil || t.pressure() <= t.config.Budget || t.fullest(everyPartition).shard == nil
	})
	if err := cmp.Or(err, t.Err()); err != nil {
		return err
	}
	own, leaves := e.Within(t.config.Range).Slices, 0
	for i := range own {
		leaves += len(own[i].Leaves)
	}
	each := t.config.Each
	if each == nil {
		each = func(n, cores int, step func(int) error) error {
			return host.Each(t.host, n, min(cores, t.config.Workers), step)
		}
	}
	err = each(len(own), 1+leaves/leavesPerWorker, func(i int) error {
		p := &t.partitions[i]
		return p.blame(t.applyTo(p, stamp(e.Position), &own[i], v.horizon))
	})
	if err != nil {
		return t.fail(err)
	}
	if grown := t.grown.Swap(0); v.size >= v.horizon.size() {
		v.unsettled = append(slices.Clip(v.unsettled), grown)
	}
	v.size++
	if err := t.show(&v, stamp(e.Position)); err != nil {
		return err
	}
	t.view.Store(&v)
	return nil
}

func (t *Tree) applyTo(p *partition, entry stamp, slice *epoch.Slice, h horizon) error {
	leaves := slice.Leaves
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.record(entry, slice); kt.Size(entry) < p.saved.size() || len(leaves)+len(slice.Writes) == 0 {
		return nil
	}
	if p.pinned != nil {
		h = p.pinned
	}
	return work(func(w *workspace) error {
		if err := t.applyWrites(p, entry, slice.Writes, w); err != nil || len(leaves) == 0 {
			return err
		}
		w.sorted = append(w.sorted[:0], leaves...)
		slices.SortFunc(w.sorted, func(a, b kt.Leaf) int { return compareKeys(&a.Key, &b.Key) })
		if bits := t.config.Bits; bits.OfKey(&w.sorted[0].Key) != p.index || bits.OfKey(&w.sorted[len(leaves)-1].Key) != p.index {
			return ErrBadLeaf
		}
		w.grown = 0
		root, err := w.insert(p.root.Load(), entry, w.sorted, h)
		if err == nil {
			p.root.Store(root)
			t.grow(w.grown)
		}
		return err
	})
}

func (t *Tree) grow(bytes int64) {
	t.freshBytes.Add(bytes)
	t.grown.Add(bytes)
}

// pressure is the heap that counts against the budget: all that is fresh, but at most twice what is settled.
// Otherwise a few epochs that filled the budget between them would have every shard rewritten for each epoch.
func (t *Tree) pressure() int64 {
	fresh := t.freshBytes.Load()
	settled := fresh
	for _, bytes := range t.view.Load().unsettled {
		settled -= bytes
	}
	return min(fresh, 2*settled)
}

// workspace is the memory in which one task changes shards.
type workspace struct {
	grown int64 // the heap that insert has added to shards

	plan    stamped.Plan
	lines   lines
	sorted  []kt.Leaf
	leaves  stamped.Leaves
	fresh   []freshLeaf
	spots   []spot
	pages   []int
	page    page
	levels  [2][]nodeValue // rehash's changed nodes, and their parents
	encoded []byte
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// work runs a job under guard. The workspace of a failed job is dropped, since its plan may be half made.
func work(job func(*workspace) error) error {
	w := workspaces.Get().(*workspace)
	err := guard(func() error { return job(w) })
	if err == nil {
		clear(w.spots[:cap(w.spots)]) // or they would keep a swept shard's heap
		workspaces.Put(w)
	}
	return err
}

// batch is how many keys are read together. Their waits for memory overlap, and they stay in the cache.
const batch = 16

// pagesTogether is the same for the pages that gain leaves. It is more, so that few of their nodes are left over from the hash's lanes.
const pagesTogether = 32

// insert adds an entry's leaves, which are in order of key, to the shards of a branch. It returns the branch's successor.
func (w *workspace) insert(b *branch, entry stamp, leaves []kt.Leaf, h horizon) (_ *branch, err error) {
	if len(leaves) == 0 {
		return b, nil
	}
	next := *b
	if b.shard != nil {
		if err := w.insertInShard(b.shard, entry, leaves, h); err != nil {
			return nil, err
		}
		next.values = b.shard.rootValues()
		return &next, nil
	}
	right := sort.Search(len(leaves), func(i int) bool { return leaves[i].Key.Bit(depthOf(b.node)) == 1 })
	for side, half := range [2][]kt.Leaf{leaves[:right], leaves[right:]} {
		if next.children[side], err = w.insert(b.children[side], entry, half, h); err != nil {
			return nil, err
		}
	}
	next.values = make(series, 0, len(b.values)+1).with(h, b.values...).with(h, stamped.Change{Entry: entry})
	planParent(&w.plan, next.values.latest(), next.children[0].values.latest(), next.children[1].values.latest())
	w.plan.Run()
	return &next, nil
}

func (w *workspace) insertInShard(s *shard, entry stamp, leaves []kt.Leaf, h horizon) error {
	w.fresh, w.spots, w.pages = w.fresh[:0], w.spots[:0], w.pages[:0]
	for i := range leaves {
		page, bucket := s.place(&leaves[i].Key)
		w.fresh = append(w.fresh, freshLeaf{Leaf: stamped.Leaf{Leaf: leaves[i], Added: entry}, bucket: uint8(bucket)})
		w.spots = append(w.spots, spot{shard: s, page: page, bucket: bucket})
		if i == 0 || page != w.spots[i-1].page {
			w.pages = append(w.pages, page)
		}
	}
	s.ask(w.pages...)
	w.plan.Entries = append(w.plan.Entries[:0], entry)
	for from := 0; from < len(leaves); {
		to := w.endOfPage(min(from+pagesTogether, len(leaves)) - 1)
		if err := w.hashPages(s, from, to); err != nil {
			return err
		}
		from = to
	}
	before := s.freshBytes()
	s.add(w.fresh)
	w.rehash(s, w.pages, entry, h)
	for i := range leaves { // no reader looks at these fields before the entry is shown
		l := s.fresh.at(s.fresh.count - len(leaves) + 1 + i)
		middle, root := s.lastValue((s.pages()+w.spots[i].page)>>(s.levels-s.middle())), s.lastValue(1)
		l.middleHash, l.middleMany, l.rootHash, l.rootMany = middle.Hash, middle.Many, root.Hash, root.Many
	}
	w.grown += s.freshBytes() - before
	return nil
}

// endOfPage returns the index after the last new leaf that is in the same page as the i-th.
func (w *workspace) endOfPage(i int) int {
	for page := w.spots[i].page; i < len(w.spots) && w.spots[i].page == page; {
		i++
	}
	return i
}

// hashPages gives some of w.fresh their hashes. They must be all the new leaves of at most pagesTogether pages.
func (w *workspace) hashPages(s *shard, from, to int) error {
	var planned [pagesTogether][pageBuckets + 1]*kt.Hash // each page's buckets, and then itself
	_ = w.lines.touchBuckets(w.spots[from:to], nil)      // only a reader is refused
	for i, first := 0, from; first < to; i++ {
		added := w.fresh[first:w.endOfPage(first)]
		first += len(added)
		if w.page.open(s, w.spots[first-1].page); !w.pushPage(added, s.pageDepth()+bucketLevels, &planned[i]) {
			return ErrBadLeaf
		}
	}
	w.plan.Run()
	for i, first := 0, from; first < to; i++ {
		for end := w.endOfPage(first); first < end; first++ {
			l := &w.fresh[first]
			l.bucketHash, l.pageHash = *planned[i][l.bucket], *planned[i][pageBuckets]
		}
	}
	return nil
}

// pushPage plans w.page with some leaves added. It hashes their buckets, which are at some depth, again, and notes where
// those hashes and the page's will be. It reports false if a key is repeated.
func (w *workspace) pushPage(added []freshLeaf, depth int, planned *[pageBuckets + 1]*kt.Hash) bool {
	var marks [pageBuckets]int
	var last [pageBuckets]*freshLeaf
	for _, l := range w.page.fresh {
		last[l.bucket%pageBuckets] = l
	}
	rest, entry := added, added[0].Added
	for bucket := range pageBuckets {
		marks[bucket] = w.plan.Mark()
		count := 0
		for ; count < len(rest) && int(rest[count].bucket) == bucket; count++ {
			w.page.fresh = append(w.page.fresh, &rest[count])
		}
		if l := last[bucket]; count > 0 {
			if w.leaves = w.page.appendLeaves(w.leaves[:0], bucket, entry); !ascend(w.leaves) {
				return false
			}
			w.plan.Push(w.leaves, depth)
			for ; count > 0; count, rest = count-1, rest[1:] {
				planned[bucket], rest[0].bucketMany = w.plan.Latest()
			}
		} else if l != nil {
			w.plan.PushValue(marks[bucket], &l.bucketHash, entry, l.bucketMany)
		} else if stored := w.page.values(bucket); len(stored) > 0 {
			w.plan.PushValue(marks[bucket], &stored.latest().Hash, entry, stored.latest().Many)
		}
		for half := 1; bucket&half != 0; half *= 2 { // the nodes that end with this bucket
			w.plan.Join(marks[bucket+1-2*half], marks[bucket+1-half])
		}
	}
	for i := range added {
		planned[pageBuckets], added[i].pageMany = w.plan.Latest()
	}
	return true
}

// planParent has a plan give a node its value from its children's. It leaves the node's entry as it is.
func planParent(plan *stamped.Plan, parent, left, right *stamped.Change) {
	switch parent.Many = left.Many || right.Many || cappedLeafCount(left)+cappedLeafCount(right) > 1; {
	case parent.Many:
		plan.Parent(1, &parent.Hash, &left.Hash, &right.Hash)
	case cappedLeafCount(left) == 1: // a lone leaf rises to take its parent's place
		parent.Hash = left.Hash
	default:
		parent.Hash = right.Hash
	}
}
