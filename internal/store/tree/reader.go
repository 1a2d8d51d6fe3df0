package tree

import (
	"errors"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// Reader reads a tree for one request at a time, and keeps its buffers for the next.
type Reader struct {
	// Prefetched says that Tree.PrefetchPaths comes before each call of Paths, which then need not ask the disk again.
	Prefetched bool
	// Turn, if set, makes the reader a search's: see fetch. Reset unsets it.
	Turn Turn

	admitted bool // the search has passed the queue for the disk

	tree *Tree
	view *view // while it descends

	// These have an element for each path that is being read.
	entries []stamp
	known   []int // see kt.PathQuery

	// These have an element for each key of the batch.
	descents []descent
	spots    []spot
	trails   [batch]stamped.Trail

	plan   stamped.Plan
	lines  lines
	page   page
	found  stamped.Leaf
	leaves stamped.Leaves
	paths  []kt.Path
	past   *rewinder // nil until an earlier entry is read
}

// descent is the searches for one key, from its partition's root down, in entries that ascend.
type descent struct {
	key     *kt.SearchKey
	entries []stamp
	known   []int
	paths   []kt.Path

	root *branch
	hold *hold
}

// NewReader returns a reader of the tree.
func (t *Tree) NewReader() *Reader { return &Reader{tree: t} }

// Reset has r read another tree, or with nil lets go of the one that it has. A zero Reader needs it.
func (r *Reader) Reset(t *Tree) { r.tree, r.Turn, r.admitted = t, nil, false }

var errPartial = errors.New("a tree that lacks some partitions has no paths from the root")

// ReadPaths implements kt.PrefixReader, for kept entries of a tree that has all partitions.
func (r *Reader) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	v, bits := r.tree.view.Load(), r.tree.config.Bits
	if r.tree.config.Range != bits.All() {
		return errPartial
	}
	r.start()
	from := 0 // the first query of the key at hand that goes on into its partition
	for i := range queries {
		q, top := &queries[i], v.top(queries[i].Entry)
		if top == nil {
			return ErrNotKept
		}
		r.entries, r.known = append(r.entries, stamp(q.Entry)), append(r.known, q.Known)
		if skip := q.Known >= int(bits) && (i > from || top.Continues(bits.OfKey(&q.Key))); !skip && top.Descend(&q.Key, &paths[i]) {
			from = i + 1 // trees only grow, so a key's paths that end in the top come before those that do not
			continue
		}
		if i+1 < len(queries) && queries[i+1].Entry >= q.Entry && compareKeys(&queries[i+1].Key, &q.Key) == 0 {
			continue
		}
		r.descents = append(r.descents, descent{key: &q.Key, entries: r.entries[from:], known: r.known[from:], paths: paths[from : i+1]})
		from = i + 1
	}
	return r.finish(v)
}

// keptPaths is Paths for r.entries, which a view keeps. If it fails, the paths are as they were.
func (r *Reader) keptPaths(v *view, key *kt.SearchKey, paths []kt.Path) error {
	whole := r.scratchPaths(len(paths))
	r.descents = append(r.descents, descent{key: key, entries: r.entries, known: r.known, paths: whole})
	if err := r.finish(v); err != nil {
		return err
	}
	extend(paths, whole, int(r.tree.config.Bits), r.known[0])
	return nil
}

func (r *Reader) scratchPaths(count int) []kt.Path {
	r.paths = slices.Grow(r.paths[:0], count)[:count]
	return r.paths
}

// extend ends some paths as others end from a depth on. It only makes room for the siblings above a known depth.
func extend(paths, whole []kt.Path, depth, known int) {
	for i := range whole {
		path, end := &paths[i], &whole[i]
		from := min(max(known, depth), len(end.Siblings))
		path.Siblings = append(slices.Grow(path.Siblings, len(end.Siblings)-depth)[:len(path.Siblings)+from-depth], end.Siblings[from:]...)
		path.Leaf, path.HasLeaf = end.Leaf, end.HasLeaf
	}
}

// Find shows visit the leaf of each key that has one at a size, which may be any that the tree has reached.
// The leaf holds only during the visit.
func (r *Reader) Find(keys []kt.SearchKey, size kt.Size, visit func(i int, leaf *stamped.Leaf)) error {
	if size == 0 || size > r.tree.Size() {
		return ErrNotKept
	}
	r.start()
	for i := range keys {
		r.descents = append(r.descents, descent{key: &keys[i]})
	}
	done := 0
	return r.eachBatch(func(some []descent) {
		for i := range some {
			if l := r.leafAt(&r.spots[i]); l != nil && kt.Size(l.Added) < size {
				visit(done+i, l)
			}
		}
		done += len(some)
	})
}

// leafAt returns the leaf of a spot's key, or nil. It leaves the page's head unverified, since a wrong count there
// leads to a bucket whose checksum fails.
func (r *Reader) leafAt(at *spot) *stamped.Leaf {
	if at.cached && at.slot.find(at.key, &r.found) {
		return &r.found
	}
	for l := range at.freshLeaves {
		if compareKeys(&l.Key, at.key) == 0 {
			return &l.Leaf
		}
	}
	page := at.storedPage()
	stored := page.leaves(at.bucket)
	for i := range stored {
		if compareKeys(&stored[i].Key, at.key) == 0 {
			return &stored[i]
		}
	}
	return nil
}

// storedPage returns a reader's page, unverified. Unless its trail was cached, its head and its bucket have just been touched.
func (at *spot) storedPage() storedPage {
	if at.cached {
		return at.shard.splitPage(at.page, at.shard.pieces(at.page, 1))
	}
	return at.shard.splitPage(at.page, at.shard.unfetched(at.page, 1))
}

// freshLeaves yields those that the page had at the touch, from the last.
func (at *spot) freshLeaves(yield func(*freshLeaf) bool) {
	for number := at.state.fresh; number != 0; {
		l := at.fresh.at(number)
		if number = int(l.previous); !yield(l) {
			return
		}
	}
}

// openSpot is open for a reader of one bucket. It takes no lock.
func (p *page) openSpot(at *spot) {
	p.storedPage, p.fresh = at.storedPage(), p.fresh[:0]
	p.head = checked.Open(p.head, p.tag)
	for l := range at.freshLeaves {
		p.fresh = append(p.fresh, l)
	}
	slices.Reverse(p.fresh)
}

func (r *Reader) start() { r.entries, r.known, r.descents = r.entries[:0], r.known[:0], r.descents[:0] }

// finish completes the descents, whose entries a view keeps. It fails if Settle has let one go meanwhile.
func (r *Reader) finish(v *view) error {
	r.view = v
	err := r.eachBatch(r.descend)
	if r.view = nil; err != nil {
		return err
	}
	if now := r.tree.view.Load(); now != v && !now.horizon.keepsAll(r.entries) {
		return ErrNotKept
	}
	return r.tree.Err()
}

// eachBatch shows read the descents, a batch at a time, with their files held and r.spots set.
func (r *Reader) eachBatch(read func([]descent)) error {
	for some := range slices.Chunk(r.descents, batch) {
		var partitions [batch]epoch.Partition
		for i := range some {
			partitions[i] = r.tree.config.Bits.OfKey(some[i].key)
		}
		if err := guard(func() error { return r.readBatch(some, read) }); errors.Is(err, ErrDiskBusy) {
			return err // before any plan was begun
		} else if err != nil {
			*r = Reader{tree: r.tree} // its plan may be half made
			return r.tree.failIfDamaged(blameAll(partitions[:len(some)], err))
		}
	}
	return nil
}

// blameAll blames damage on each partition of a batch, whose reads are interleaved. It returns any other error as it is.
func blameAll(partitions []epoch.Partition, cause error) error {
	if !errors.Is(cause, checked.ErrDamaged) {
		return cause
	}
	slices.Sort(partitions)
	var errs []error
	for _, p := range slices.Compact(partitions) {
		errs = append(errs, &PartitionError{p, cause})
	}
	return errors.Join(errs...)
}

func (r *Reader) readBatch(some []descent, read func([]descent)) (err error) {
	defer func() {
		for i := range some {
			some[i].hold.release()
		}
		clear(some) // or an idle reader would keep a swept shard's heap
		clear(r.spots)
	}()
	r.spots = r.spots[:0]
	for i := range some {
		d := &some[i]
		if _, d.root, d.hold, err = r.tree.acquire(r.tree.config.Bits.OfKey(d.key)); err != nil {
			return err
		}
		at := spot{shard: d.root.find(nodeOf(d.key, deepestPage)).shard, key: d.key, slot: r.tree.trails.slotOf(d.key)}
		at.page, at.bucket = at.shard.place(d.key)
		if len(d.entries) > 0 {
			at.earliest = d.entries[0]
		}
		for k, known := range d.known {
			if at.siblings = max(at.siblings, min(at.shard.levels, at.shard.pageDepth()-known)); kt.Size(d.entries[k]) < at.shard.entries.size() {
				at.stored = at.siblings
			}
		}
		r.spots = append(r.spots, at)
	}
	if err := r.lines.touchBuckets(r.spots, r); err != nil {
		return err
	}
	read(some)
	return nil
}

func (r *Reader) descend(some []descent) {
	for i := range some {
		d, at := &some[i], &r.spots[i]
		depth := at.shard.pageDepth()
		for k := range d.paths {
			siblings := d.paths[k].Siblings
			d.paths[k].Siblings = slices.Grow(siblings, max(depth-len(siblings), 0))[:depth]
		}
		d.readAbovePage(at)
		if recalled, wanted := at.slot.recall(&r.trails[i], d.key, at.state); !recalled {
			// A page that a later epoch has reached would give a trail that lacks some of its state's leaves.
			if r.page.openSpot(at); wanted && r.page.endsBy(r.view.entries[len(r.view.entries)-1]) {
				r.plan.Entries, at.keep = r.view.entries, true
			} else {
				r.plan.Entries = d.entries
			}
			r.planPage(&r.trails[i], at)
		}
		r.trails[i].SetEnds(d.entries, d.paths, depth)
	}
	r.plan.Run()
	for i := range some {
		d := &some[i]
		if at := &r.spots[i]; at.keep && r.tree.view.Load() == r.view { // or some of its entries may have been let go
			at.slot.keep(&r.trails[i], d.key, at.state)
		}
		r.trails[i].SetSiblings(d.entries, d.paths)
		for k := 0; k < len(d.paths) && len(d.paths[k].Siblings) == r.spots[i].shard.pageDepth()+bucketLevels; k++ {
			d.raise(k)
		}
	}
}

// readAbovePage sets the siblings from the partition's root down to the key's page.
func (d *descent) readAbovePage(at *spot) {
	for b := d.root; b.shard == nil; {
		side := d.key.Bit(depthOf(b.node))
		d.setSiblings(depthOf(b.node), len(d.paths), b.children[1-side].values)
		b = b.children[side]
	}
	s := at.shard
	s.mu.RLock()
	defer s.mu.RUnlock()
	for level := range at.siblings {
		depth, ordinal := s.pageDepth()-1-level, s.ordinal((s.pages()+at.page)>>level^1)
		recent := s.recent(ordinal)
		switch earlier := d.setRecentSiblings(depth, len(d.paths), recent); {
		case earlier == 0:
		case len(recent) == 0 || level < at.stored: // as in wantSeries
			d.setSiblings(depth, earlier, s.touched(ordinal))
		default:
			d.setSiblings(depth, earlier, s.stored(ordinal))
		}
	}
}

// setSiblings gives the first few paths their siblings at a depth, from a node's series.
func (d *descent) setSiblings(depth, count int, values series) {
	for i := range d.setRecentSiblings(depth, count, values) {
		if depth >= d.known[i] {
			d.paths[i].Siblings[depth] = kt.Hash{}
		}
	}
}

// setRecentSiblings is setSiblings for the end of a series. It returns how many of the first paths it has left, since
// they need earlier values.
func (d *descent) setRecentSiblings(depth, count int, values series) (left int) {
	for i := count - 1; i >= 0; i-- {
		if depth < d.known[i] {
			continue
		}
		if values = values.upTo(d.entries[i]); len(values) == 0 {
			return i + 1
		}
		d.paths[i].Siblings[depth] = values[len(values)-1].Hash
	}
	return 0
}

// planPage plans the trail through r.page, at the plan's entries. It hashes the key's own bucket, and joins the other seven.
func (r *Reader) planPage(trail *stamped.Trail, at *spot) {
	trail.Reset()
	depth := at.shard.pageDepth()
	for count := pageBuckets / 2; count > 0; count, depth = count/2, depth+1 {
		r.page.push(&r.plan, at.bucket&^(count-1)^count, count)
		r.plan.PopSibling(trail, depth)
	}
	r.leaves = r.page.appendLeaves(r.leaves[:0], at.bucket, r.plan.Entries[len(r.plan.Entries)-1])
	r.plan.Trace(trail, r.leaves, at.key, depth)
}

// raise shortens the i-th path, which has ended at its bucket. A search ends at the highest node that has fewer
// than two leaves, and that node may be above the bucket.
func (d *descent) raise(i int) {
	path := &d.paths[i]
	for depth := len(path.Siblings); depth > depthOf(d.root.node); depth-- {
		isSet := depth > d.known[i]
		if !isSet || path.Siblings[depth-1] != (kt.Hash{}) {
			if isSet && path.HasLeaf {
				return
			}
			switch sibling := d.root.subtree(nodeOf(d.key, depth)^1, d.entries[i]); {
			case sibling.Population > 1, sibling.Population == 1 && path.HasLeaf:
				return
			case sibling.Population == 1:
				path.Leaf, path.HasLeaf = sibling.Lone, true
			}
		}
		path.Siblings = path.Siblings[:depth-1]
	}
}
