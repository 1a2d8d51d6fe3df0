package tree

import (
	"cmp"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// Paths appends to paths[i] the part of the search for a key, in entries[i], that lies below the root of the
// key's partition. The entries must ascend, and must be kept unless the partition has history.
func (r *Reader) Paths(key *kt.SearchKey, entries []kt.Position, paths []kt.Path) error {
	v := r.tree.view.Load()
	if err := v.admit(entries); err != nil {
		return err
	}
	for len(entries) > 0 {
		kept, count := v.top(entries[0]) != nil, 1
		for count < len(entries) && kept == (v.top(entries[count]) != nil) {
			count++
		}
		r.start()
		for _, entry := range entries[:count] {
			r.entries, r.known = append(r.entries, stamp(entry)), append(r.known, 0)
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
	var last epoch.Root
	for i, entry := range entries {
		root, err := r.tree.Subtree(1<<r.tree.config.Bits+int(p), entry)
		if err != nil {
			err = r.readEarlier(p, func(b *branch) { root = r.earlierRoot(b, stamp(entry)) })
		}
		if err != nil {
			return err
		}
		if i == 0 || root != last {
			visit(i, root)
		}
		last = root
	}
	return nil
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

// readEarlier is Tree.read for a reader of history.
func (r *Reader) readEarlier(p epoch.Partition, reader func(root *branch)) error {
	history := false
	err := r.tree.read(p, func(root *branch) {
		if history = root.find(root.node << (deepestPage - depthOf(root.node))).shard.history; history {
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

func (r *Reader) earlierRoot(b *branch, entry stamp) epoch.Root {
	value := r.earlierValue(b, entry)
	root := epoch.Root{Population: population(&value), Hash: value.Hash}
	if root.Population == 1 {
		var path kt.Path
		r.walk(b, &walker{path: &path, ended: true}, entry)
		root.Lone = path.Leaf
	}
	return root
}

// earlierValue returns a branch's value at any entry, from the root tiles of its shards.
func (r *Reader) earlierValue(b *branch, entry stamp) stamped.Change {
	if b.shard != nil {
		block, _ := b.shard.locate(rootTile, entry)
		host.Prefetch(block)
		b.shard.readTile(r.tile[1:2], rootTile, entry)
	} else {
		left, right := r.earlierValue(b.children[0], entry), r.earlierValue(b.children[1], entry)
		r.tile[2], r.tile[3] = left, right
		r.hashTile(2)
	}
	return r.tile[1]
}

// hashTile gives the nodes of r.tile their values, from the level that has so many up.
func (r *Reader) hashTile(slots int) {
	for first := slots / 2; first > 0; first /= 2 {
		for node := first; node < 2*first; node++ {
			planParent(&r.plan, &r.tile[node], &r.tile[2*node], &r.tile[2*node+1])
		}
		r.plan.Run()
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
	if w.ended = w.ended || population(&children[0])+population(&children[1]) < 2; w.ended {
		return int(min(population(&children[1]), 1))
	}
	side = w.key.Bit(depth)
	w.path.Siblings = append(w.path.Siblings, children[1-side].Hash)
	return side
}

// walk takes a walker from a branch down to a page. It completes the path if the search has ended above the page.
func (r *Reader) walk(b *branch, w *walker, entry stamp) {
	for b.shard == nil {
		children := [...]stamped.Change{r.earlierValue(b.children[0], entry), r.earlierValue(b.children[1], entry)}
		b = b.children[w.step(children[:], depthOf(b.node))]
	}
	s, depth := b.shard, depthOf(b.node)
	cross := func(tile int) (slot int) {
		slots, node := s.slots(tile), 1
		s.readTile(r.tile[slots:2*slots], tile, entry)
		for r.hashTile(slots); node < slots; depth++ {
			node += node + w.step(r.tile[2*node:], depth)
		}
		return node - slots
	}
	lower := cross(upperTile)
	page := lower*s.slots(firstLowerTile) + cross(firstLowerTile+lower)
	if w.path.Leaf, w.path.HasLeaf = (kt.Leaf{}), false; w.ended {
		if r.leaves = s.appendUnder(r.leaves[:0], s.pages()+page, entry, &r.page); len(r.leaves) > 0 {
			w.path.Leaf, w.path.HasLeaf = r.leaves[0].Leaf, true
		}
	}
}

// earlierPaths is Paths for r.entries, through tiles. It hashes the key's page from its leaves, once for all entries.
func (r *Reader) earlierPaths(root *branch, key *kt.SearchKey, paths []kt.Path) {
	s := root.find(nodeOf(key, deepestPage)).shard
	page, _ := s.place(key)
	s.askHistory(page, r.entries)
	ended := 0 // trees only grow, so the searches that end above the page are the first
	for i, entry := range r.entries {
		w := walker{key: key, path: &paths[i]}
		if r.walk(root, &w, entry); w.ended {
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
	extend(paths[ended:], whole, s.pageDepth())
}

// askHistory has the disk start to read a page, and the blocks above it at some entries.
func (s *shard) askHistory(page int, entries []stamp) {
	s.ask(page)
	for _, tile := range [...]int{upperTile, firstLowerTile + page/s.slots(firstLowerTile)} {
		var asked *byte
		for _, entry := range entries {
			if block, _ := s.locate(tile, entry); len(block) > 0 && &block[0] != asked {
				asked = &block[0]
				host.Prefetch(block)
			}
		}
	}
}
