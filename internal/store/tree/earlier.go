package tree

import (
	"cmp"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// Paths appends to paths[i] the part of the search for a key, in entries[i], that lies below the root of the
// key's partition. The entries must ascend, and must be kept unless the partition has history.
func (r *Reader) Paths(key *kt.SearchKey, entries []kt.Position, paths []kt.Path) error {
	return r.PathsBelow(key, 0, entries, paths)
}

// PathsBelow is Paths, but the first few siblings that it appends to each path may hold anything.
func (r *Reader) PathsBelow(key *kt.SearchKey, unread int, entries []kt.Position, paths []kt.Path) error {
	v := r.tree.view.Load()
	if err := v.admit(entries); err != nil {
		return err
	}
	known := int(r.tree.config.Bits) + unread
	for len(entries) > 0 {
		kept, count := v.horizon.keeps(stamp(entries[0])), 1
		for count < len(entries) && kept == v.horizon.keeps(stamp(entries[count])) {
			count++
		}
		r.start()
		for _, entry := range entries[:count] {
			r.entries, r.known = append(r.entries, stamp(entry)), append(r.known, known)
		}
		if !kept || r.keptPaths(v, key, paths[:count]) != nil { // any failure but ErrNotKept will be met again
			if err := r.readEarlier(r.tree.config.Bits.OfKey(key), func(root *branch) { r.earlierPaths(root, key, paths[:count]) }); err != nil {
				return err
			}
		}
		entries, paths = entries[count:], paths[count:]
	}
	return nil
}

// Roots shows visit a partition's root at the first of some entries, and at each of the others by which it has
// changed. The entries must ascend, and must be kept unless the partition has history.
func (r *Reader) Roots(p epoch.Partition, entries []kt.Position, visit func(i int, root epoch.Root)) error {
	v := r.tree.view.Load()
	if err := cmp.Or(v.admit(entries), r.tree.holds(p)); err != nil {
		return err
	}
	// rootAt also returns an entry before which the root stays as it is.
	visitAll := func(rootAt func(kt.Position) (epoch.Root, stamp)) {
		var last epoch.Root
		for i := 0; i < len(entries); {
			root, until := rootAt(entries[i])
			if i == 0 || root != last {
				visit(i, root)
			}
			same, _ := slices.BinarySearch(entries[i+1:], kt.Position(until))
			i, last = i+1+same, root
		}
	}
	if !slices.ContainsFunc(entries, func(entry kt.Position) bool { return v.top(entry) == nil }) {
		visitAll(func(entry kt.Position) (epoch.Root, stamp) {
			return v.top(entry).Node(1<<r.tree.config.Bits + int(p)), 0
		})
		return r.tree.Err()
	}
	return r.readEarlier(p, func(b *branch) {
		visitAll(func(entry kt.Position) (epoch.Root, stamp) { return r.earlierRoot(b, stamp(entry)) })
	})
}

// Level sets nodes to the level of a partition that has so many, at any entry. The partition must have history.
func (r *Reader) Level(p epoch.Partition, entry kt.Position, nodes []kt.Hash) error {
	if err := r.tree.view.Load().admit([]kt.Position{entry}); err != nil {
		return err
	}
	return r.readEarlier(p, func(root *branch) {
		values := make([]stamped.Change, len(nodes))
		r.earlierLevel(root, stamp(entry), values)
		copyHashes(nodes, values)
	})
}

func (r *Reader) earlierLevel(b *branch, entry stamp, nodes []stamped.Change) {
	switch s, half := b.shard, len(nodes)/2; {
	case half == 0:
		nodes[0], _ = b.earlierValue(entry)
	case s == nil:
		r.earlierLevel(b.children[0], entry, nodes[:half])
		r.earlierLevel(b.children[1], entry, nodes[half:])
	case len(nodes) <= s.slots(upperTile):
		r.tileLevel(s, upperTile, entry, nodes)
	case len(nodes) <= s.pages():
		each := len(nodes) / s.slots(upperTile)
		for i := range s.slots(upperTile) {
			r.tileLevel(s, firstLowerTile+i, entry, nodes[i*each:][:each])
		}
	default:
		r.levelInPages(b, entry, nodes)
	}
}

// levelInPages is earlierLevel for a level below one shard's pages, which have values only at kept entries. It starts from
// the next of those, and hashes the leaves of only the nodes that have gained some since. At a recent entry few have.
func (r *Reader) levelInPages(b *branch, entry stamp, nodes []stamped.Change) {
	s, later := b.shard, r.tree.view.Load().horizon.next(entry)
	for done := 0; done < len(nodes); {
		done += r.readRun(b, later, b.node*len(nodes)+done, nodes[done:])
	}
	kept := r.tree.view.Load().horizon.keeps(later) // or it has been let go meanwhile
	for i := range nodes {
		r.leaves = s.appendUnder(r.leaves[:0], len(nodes)+i, later, &r.page)
		all := len(r.leaves)
		if r.leaves = slices.DeleteFunc(r.leaves, func(l *stamped.Leaf) bool { return l.Added > entry }); !kept || len(r.leaves) < all {
			nodes[i] = stamped.Change{Hash: r.leaves.Root(s.depth() + depthOf(len(nodes))).Hash, Many: len(r.leaves) > 1}
		}
	}
}

func (r *Reader) tileLevel(s *shard, tile int, entry stamp, nodes []stamped.Change) {
	slots, hashed := r.past.slots[:s.slots(tile)], &r.past.lower
	s.readTile(slots, tile, entry)
	hashed.set(slots, &r.plan)
	copy(nodes, hashed.nodes[len(nodes):])
}

func (v *view) admit(entries []kt.Position) error {
	switch {
	case !slices.IsSorted(entries):
		return fmt.Errorf("entries %d do not ascend", entries)
	case len(entries) > 0 && kt.Size(entries[len(entries)-1]) >= v.size:
		return ErrNotKept
	}
	return nil
}

// HasHistory reports whether a partition in the tree's range serves every entry.
func (t *Tree) HasHistory(index epoch.Partition) bool {
	return t.partitions[index-t.config.Range.First].root.Load().hasHistory()
}

func (b *branch) hasHistory() bool { return b.eachShard(func(s *shard) bool { return s.history }) }

// DropHistory durably frees the disk that a partition's history takes. It may run beside any other use of the tree.
func (t *Tree) DropHistory(index epoch.Partition) error {
	if err := t.holds(index); err != nil {
		return err
	}
	for p := &t.partitions[index-t.config.Range.First]; t.Size() >= t.Settled(); {
		shards := slices.Collect(p.root.Load().shards)
		i := slices.IndexFunc(shards, func(s *shard) bool { return s.history })
		if i < 0 {
			return nil
		}
		if err := t.saveWith(p, rewriting{part: shards[i], dropsHistory: true}); err != nil {
			return err
		}
	}
	return ErrNotKept
}

// readEarlier is Tree.read for a reader of history.
func (r *Reader) readEarlier(p epoch.Partition, reader func(root *branch)) error {
	history := false
	if r.past == nil {
		r.past = new(rewinder)
	}
	err := r.tree.read(p, func(root *branch) {
		if history = root.hasHistory(); history {
			r.past.upper.block, r.past.lower.block = nil, nil
			reader(root)
		}
	})
	if err != nil {
		*r = Reader{tree: r.tree} // its plan may be half made
	} else if !history {
		return ErrNotKept
	}
	return err
}

// rewinder is the memory in which a Reader reads earlier entries.
type rewinder struct {
	upper, lower hashedTile
	slots        [mostSlots]stamped.Change
	way          tabledWay
}

// hashedTile is a tile's nodes at the last entry that was read, by their numbers within it.
type hashedTile struct {
	block []byte // the last that this read of the tree has verified
	slots int
	nodes [2 * mostSlots]stamped.Change
}

// set gives the tile other slots, and hashes only the nodes above those that differ. Most of a proof's entries are near
// each other, so few do.
func (t *hashedTile) set(slots []stamped.Change, plan *stamped.Plan) {
	var stale [2 * mostSlots]bool
	for i := range slots {
		node := len(slots) + i
		stale[node], t.nodes[node] = t.slots != len(slots) || t.nodes[node].Hash != slots[i].Hash, slots[i]
	}
	t.slots = len(slots)
	for first := t.slots / 2; first > 0; first /= 2 {
		for node := first; node < 2*first; node++ {
			if stale[node] = stale[2*node] || stale[2*node+1]; stale[node] {
				planParent(plan, &t.nodes[node], &t.nodes[2*node], &t.nodes[2*node+1])
			}
		}
		plan.Run()
	}
}

func (r *Reader) earlierRoot(b *branch, entry stamp) (_ epoch.Root, until stamp) {
	value, until := b.earlierValue(entry)
	root := epoch.Root{Population: cappedLeafCount(&value), Hash: value.Hash}
	if root.Population == 1 {
		var path kt.Path
		r.walk(b, &walker{path: &path, ended: true}, entry)
		root.Lone = path.Leaf
	}
	return root, until
}

// earlierValue returns a branch's value at any entry, from the tables or the root tiles of its shards.
// The branch keeps that value at least until just before the entry that is returned.
func (b *branch) earlierValue(entry stamp) (_ stamped.Change, until stamp) {
	switch s := b.shard; {
	case s == nil:
		left, leftUntil := b.children[0].earlierValue(entry)
		right, rightUntil := b.children[1].earlierValue(entry)
		joined := epoch.Join(epoch.Root{Population: cappedLeafCount(&left), Hash: left.Hash}, epoch.Root{Population: cappedLeafCount(&right), Hash: right.Hash})
		return stamped.Change{Hash: joined.Hash, Many: joined.Population > 1}, min(leftUntil, rightUntil)
	case s.table.has(entry):
		return *s.table.root.upTo(entry).latest(), entry + 1
	default:
		var root [1]stamped.Change
		until = s.readTile(root[:], rootTile, entry)
		if fresh := s.freshSoFar(); kt.Size(until) >= s.entries.size() {
			if before := fresh.below(kt.Size(entry) + 1); before < fresh.count {
				until = fresh.at(before + 1).Added
			}
		}
		return root[0], until
	}
}

// walker goes down towards a key, and collects the siblings. Once the search has ended, it goes on towards the
// lone leaf that the last node has, if that has any.
type walker struct {
	key   *kt.SearchKey
	path  *kt.Path
	ended bool
}

// step returns the side to take from a node at a depth, given its children.
func (w *walker) step(children []stamped.Change, depth int) (side int) {
	if w.ended = w.ended || cappedLeafCount(&children[0])+cappedLeafCount(&children[1]) < 2; w.ended {
		return int(min(cappedLeafCount(&children[1]), 1))
	}
	side = w.key.Bit(depth)
	w.path.Siblings = append(w.path.Siblings, children[1-side].Hash)
	return side
}

// descend takes a walker from a branch down to a shard.
func (w *walker) descend(b *branch, entry stamp) *shard {
	for b.shard == nil {
		var children [2]stamped.Change
		for side, child := range b.children {
			children[side], _ = child.earlierValue(entry)
		}
		b = b.children[w.step(children[:], depthOf(b.node))]
	}
	return b.shard
}

// walk takes a walker from a branch down to a page, through tiles. It completes the path if the search has ended above the page.
func (r *Reader) walk(b *branch, w *walker, entry stamp) {
	s := w.descend(b, entry)
	depth := s.depth()
	cross := func(tile int, hashed *hashedTile) (slot int) {
		slots, node := r.past.slots[:s.slots(tile)], 1
		if block, tag := s.locate(tile, entry); len(block) != len(hashed.block)+checked.Overhead || len(hashed.block) == 0 || &block[0] != &hashed.block[0] {
			hashed.block = checked.Open(block, tag)
		}
		s.readBlock(slots, hashed.block, tile, entry)
		for hashed.set(slots, &r.plan); node < len(slots); depth++ {
			node += node + w.step(hashed.nodes[2*node:], depth)
		}
		return node - len(slots)
	}
	lower := cross(upperTile, &r.past.upper)
	page := lower*s.slots(firstLowerTile) + cross(firstLowerTile+lower, &r.past.lower)
	if w.path.Leaf, w.path.HasLeaf = (kt.Leaf{}), false; w.ended {
		if r.leaves = s.appendUnder(r.leaves[:0], s.pages()+page, entry, &r.page); len(r.leaves) > 0 {
			w.path.Leaf, w.path.HasLeaf = r.leaves[0].Leaf, true
		}
	}
}

// earlierPaths is Paths for r.entries, through the table or else tiles. It hashes the key's page from its leaves,
// once for all entries.
func (r *Reader) earlierPaths(root *branch, key *kt.SearchKey, paths []kt.Path) {
	s := root.find(nodeOf(key, deepestPage)).shard
	page, _ := s.place(key)
	if !r.Prefetched && host.Missing() {
		s.askWay(page, r.entries)
	}
	way := &r.past.way
	if first := slices.IndexFunc(r.entries, s.table.has); first >= 0 {
		way.read(s, page, r.entries[first], r.entries[len(r.entries)-1], &r.plan)
	}
	ended := 0 // trees only grow, so the searches that end above the page are the first
	for i, entry := range r.entries {
		if w := (walker{key: key, path: &paths[i]}); s.table.has(entry) && way.reaches(entry) {
			w.descend(root, entry)
			paths[i].Siblings = way.appendSiblings(paths[i].Siblings, entry)
		} else if r.walk(root, &w, entry); w.ended {
			ended = i + 1
		}
	}
	entries, trail := r.entries[ended:], &r.trails[0]
	if len(entries) == 0 {
		return
	}
	trail.Reset()
	r.plan.Entries, r.leaves = entries, s.appendUnder(r.leaves[:0], s.pages()+page, entries[len(entries)-1], &r.page)
	r.plan.Trace(trail, r.leaves, key, s.pageDepth())
	r.plan.Run()
	whole := r.scratchPaths(len(entries))
	trail.SetEnds(entries, whole, 0)
	trail.SetSiblings(entries, whole)
	extend(paths[ended:], whole, s.pageDepth(), 0)
}

// PrefetchPaths has the disk start to read what Reader.Paths will need of a partition with history, if that is not cached.
func (t *Tree) PrefetchPaths(key *kt.SearchKey, entries []kt.Position) {
	t.prefetch(t.config.Bits.OfKey(key), entries, func(root *branch, entries []stamp) {
		s := root.find(nodeOf(key, deepestPage)).shard
		page, _ := s.place(key)
		earlier := slices.DeleteFunc(entries, t.view.Load().horizon.keeps)
		if len(earlier) < len(entries) {
			s.ask(page)
		}
		if entries = earlier; len(entries) == 0 {
			return
		}
		s.askWay(page, entries)
		if root.shard == nil { // the way down to the shard has the other shards' roots
			root.askRoots(entries)
		}
	})
}

// PrefetchRoots is PrefetchPaths for Reader.Roots.
func (t *Tree) PrefetchRoots(p epoch.Partition, entries []kt.Position) {
	t.prefetch(p, entries, (*branch).askRoots)
}

// prefetch does nothing while few pages are missing, since finding a root's pages costs as much as reading a cached one.
func (t *Tree) prefetch(p epoch.Partition, entries []kt.Position, ask func(root *branch, entries []stamp)) {
	if !host.Missing() || t.holds(p) != nil || t.view.Load().admit(entries) != nil {
		return
	}
	stamps := make([]stamp, len(entries))
	for i, entry := range entries {
		stamps[i] = stamp(entry)
	}
	_ = t.read(p, func(root *branch) { // the read that follows will meet any failure again
		if root.hasHistory() {
			ask(root, stamps)
		}
	})
}

func (b *branch) askRoots(entries []stamp) {
	for s := range b.shards {
		s.askTile(rootTile, entries)
	}
}

// askWay has the disk start to read a page, and the way down to it at some entries.
func (s *shard) askWay(page int, entries []stamp) {
	host.Prefetch(s.unfetched(page, 1))
	if slices.ContainsFunc(entries, s.table.has) {
		s.askTable(page)
	}
	s.askTile(upperTile, entries)
	s.askTile(firstLowerTile+page/s.slots(firstLowerTile), entries)
}

// askTile has the disk start to read a tile's blocks for those of some entries that the table lacks.
func (s *shard) askTile(tile int, entries []stamp) {
	var asked *byte
	for _, entry := range entries {
		if s.table.has(entry) {
			continue
		}
		if block, _ := s.unfetchedBlock(tile, entry); len(block) > 0 && &block[0] != asked {
			asked = &block[0]
			host.Prefetch(block)
			if last, _ := s.unfetchedBlock(tile, entries[len(entries)-1]); len(last) > 0 && &last[0] == asked {
				return
			}
		}
	}
}
