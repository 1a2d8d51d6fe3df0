package present

import (
	"context"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/prefix"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// pagedTree is the contender of package tree. The partitions that the trial does not fill are empty.
type pagedTree struct {
	*trial
	tree   *tree.Tree
	reader *tree.Reader
}

func (c *pagedTree) config() tree.Config {
	config := tree.Config{Bits: 8, Range: epoch.Bits(8).All(), Budget: c.budget(), Cache: 1 << 60, Workers: 4, Pace: c.paced}
	if *treesCold {
		config.Cache = 0
	}
	return config
}

func (c *pagedTree) build() {
	c.each(func(p epoch.Partition) {
		rest := c.leaves(p)
		slices.SortFunc(rest, func(a, b leaf) int { return compareLeaves(&a, &b) })
		source := func(to stamped.Leaves, node int) (stamped.Leaves, error) {
			for depth := bits.Len(uint(node)) - 1; len(rest) > 0 && int(start(&rest[0].Key)>>(64-depth)) == node-1<<depth; rest = rest[1:] {
				to = append(to, &rest[0])
			}
			return to, nil
		}
		must(0, tree.Build(c.disk, c.config(), p, tree.Content{Entries: searchEntries(grownSize), Leaves: len(rest), Source: source, History: *treesPast}))
	})
	for p := c.held.End; p < 256; p++ {
		must(0, tree.Build(c.disk, c.config(), p, tree.Content{Entries: searchEntries(grownSize)}))
	}
}

func (c *pagedTree) open() {
	c.tree = must(tree.Open(host.OS{}, tree.On(c.disk), c.config()))
	c.reader = c.tree.NewReader()
	c.size.Store(uint64(c.tree.Size()))
}

func (c *pagedTree) apply(e *epoch.Epoch) time.Duration {
	began := processorTime()
	must(0, c.tree.Apply(context.Background(), e))
	must(0, c.tree.Settle(searchEntries(e.Position.Size()-lag+1)))
	return processorTime() - began
}

func (c *pagedTree) upkeep() {
	for c.tree.SweepIsDue() {
		c.rewrite()
	}
	if c.tree.Size()%1000 == 0 { // Run saves more often, and writes the same tails
		must(0, c.tree.Save())
	}
}

func (c *pagedTree) rewrite() { must(0, c.tree.Sweep()) }

func (c *pagedTree) search(size kt.Size, keys []kt.SearchKey, queries []kt.PathQuery, paths []kt.Path) error {
	must(0, c.reader.Find(keys, size, func(int, *stamped.Leaf) {}))
	return c.reader.ReadPaths(queries, paths)
}

func (c *pagedTree) paths(key *kt.SearchKey, entries []kt.Position, paths []kt.Path) {
	must(0, c.reader.Paths(key, entries, paths))
}

func (c *pagedTree) close() {
	must(0, c.tree.Settle(searchEntries(c.tree.Size())))
	must(0, c.tree.Save())
	c.tree.Close()
}

// prefixTrees is the contender of package prefix, without a replica's labels, journal or deltas.
type prefixTrees struct {
	*trial
	mu      sync.RWMutex
	trees   [256]*prefix.Tree
	files   [256]host.File
	recent  []*epoch.Epoch // since the last rewrite began
	entries []kt.Position
}

func (c *prefixTrees) build() {
	c.each(func(p epoch.Partition) {
		t := prefix.New(8)
		for rest := c.leaves(p); len(rest) > 0; {
			entry, added := rest[0].Added, []kt.Leaf(nil)
			for ; len(rest) > 0 && rest[0].Added == entry; rest = rest[1:] {
				added = append(added, rest[0].Leaf)
			}
			must(0, t.Insert(kt.Position(entry), added))
		}
		c.write(p, t)
	})
}

// write ends the file with its layout, the offset of that, and the log's size.
func (c *prefixTrees) write(p epoch.Partition, t *prefix.Tree) {
	snapshot, size := t.Snapshot(), c.size.Load()
	must(0, checked.Replace(c.disk, fmt.Sprint(p), func(w *checked.Writer) error {
		w.Pace = c.paced
		layout, err := snapshot.Write(w, kt.Size(size), 0)
		w.Add(be.AppendUint64(be.AppendUint64(wire.Append(nil, &layout), uint64(w.Offset())), size))
		return err
	}))
}

func (c *prefixTrees) read(p epoch.Partition) (*prefix.Tree, host.File, kt.Size) {
	var layout prefix.Layout
	t, file := prefix.New(8), must(c.disk.Open(fmt.Sprint(p)))
	mapped := must(file.Map(int(must(file.Size()))))
	end := len(mapped) - 16
	size := kt.Size(be.Uint64(mapped[end+8:]))
	must(0, wire.Parse(mapped[be.Uint64(mapped[end:]):end], &layout))
	t.Stack(mapped, &layout, size)
	_, nodes, _ := layout.Offsets()
	if host.Prefetch(mapped[nodes:]); *treesCold { // a replica lacks this advice, so each of its faults may read megabytes
		must(0, unix.Madvise(mapped, unix.MADV_RANDOM))
	}
	return t, file, size
}

func (c *prefixTrees) open() {
	for p := range c.held.End {
		var size kt.Size
		if c.trees[p], c.files[p], size = c.read(p); size != grownSize {
			panic("this contender keeps no journal, so each run needs a copy of the folder as it was built")
		}
	}
}

func (c *prefixTrees) apply(e *epoch.Epoch) time.Duration {
	began := processorTime()
	for p, t := range c.trees[:c.held.End] {
		t.Prefetch(e.Slices[p].Leaves)
		must(0, t.Insert(e.Position, e.Slices[p].Leaves))
		t.Root(e.Position)
	}
	c.recent = append(c.recent, e)
	return processorTime() - began
}

func (c *prefixTrees) fullest() (fullest epoch.Partition, total int64) {
	for p := range c.held.End {
		if total += c.trees[p].Memory(); c.trees[p].Memory() > c.trees[fullest].Memory() {
			fullest = p
		}
	}
	return fullest, total
}

func (c *prefixTrees) upkeep() {
	for _, total := c.fullest(); total > c.budget()*7/8; _, total = c.fullest() {
		c.rewrite()
	}
	c.recent = nil
}

func (c *prefixTrees) rewrite() {
	p, _ := c.fullest()
	c.recent = nil
	must(io.Copy(io.Discard, io.NewSectionReader(c.files[p], 0, 1<<40))) // as a merge's scrub does
	c.write(p, c.trees[p])
	t, file, _ := c.read(p)
	for _, e := range c.recent {
		must(0, t.Insert(e.Position, e.Slices[p].Leaves))
	}
	c.mu.Lock()
	c.trees[p], c.files[p], file = t, file, c.files[p]
	c.mu.Unlock()
	must(0, file.Close())
}

func (c *prefixTrees) search(_ kt.Size, _ []kt.SearchKey, queries []kt.PathQuery, paths []kt.Path) error {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for i := range queries {
		c.entries, paths[i].Siblings = append(c.entries, queries[i].Entry), slices.Grow(paths[i].Siblings, 8)[:8]
		if key := &queries[i].Key; i+1 == len(queries) || queries[i+1].Key != *key {
			c.trees[key[0]].Paths(key, c.entries, paths[i+1-len(c.entries):i+1])
			c.entries = c.entries[:0]
		}
	}
	return nil
}

func (c *prefixTrees) paths(key *kt.SearchKey, entries []kt.Position, paths []kt.Path) {
	c.trees[key[0]].Paths(key, entries, paths)
}

func (c *prefixTrees) close() {
	for _, file := range c.files[:c.held.End] {
		must(0, file.Close())
	}
}

// presentTree is the contender of this package. It has no files, so opening it builds it from leaves at hand.
type presentTree struct {
	*trial
	store  *benchStore
	reader Reader
}

func (*presentTree) build()   {}
func (*presentTree) upkeep()  {}
func (*presentTree) rewrite() {}
func (*presentTree) close()   {}

func (c *presentTree) open() {
	config := Config{Bits: 8, Window: week, Budget: fixed(29 << 30), TrailBytes: 192 << 20 / 256 * int64(c.held.Len())}
	b := &benchStore{Store: newStore(host.OS{}, config), roots: map[kt.Position]kt.Hash{}}
	b.bytes.Store(23 << 30) // so it has large buckets, as at full size
	first := &confirmed{head: new(epoch.Head), log: fullLog{size: grownSize}.log(nil)}
	first.kept = b.keptAt(&first.log, grownSize)
	c.each(func(p epoch.Partition) {
		var byShard [16][]leaf
		for _, l := range c.leaves(p) {
			byShard[l.Key[1]>>4] = append(byShard[l.Key[1]>>4], l)
		}
		for i, leaves := range byShard {
			b.seeded(i).fill(16*int(p)+i, leaves, first.kept, stamp(grownSize))
		}
	})
	for _, entry := range first.kept {
		first.tops = append(first.tops, b.topAt(entry))
	}
	b.floor.Store(uint64(grownSize))
	b.confirmed.Store(first)
	c.store = b
}

func (c *presentTree) apply(e *epoch.Epoch) time.Duration { return c.store.add(e) }

func (c *presentTree) search(size kt.Size, keys []kt.SearchKey, queries []kt.PathQuery, paths []kt.Path) error {
	r := &c.reader
	must(0, r.OpenTree(c.store.Store, size))
	defer r.Close()
	for i := 0; i < len(queries); i += len(queries) / (presentKeys + absentKeys) {
		r.found = append(r.found, foundRung{step: kt.Step{Key: queries[i].Key}})
	}
	r.touchLadder() // as Complete does
	var room leaf
	for i := range keys {
		c.store.find(&keys[i], &room)
	}
	return r.ReadPaths(queries, paths)
}
