package top_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/top"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

// world is a log whose keepers answer from the reference trees.
type world struct {
	*rand.Rand
	top.Shape
	t     *testing.T
	trees kttest.Trees
	added [][]kt.Leaf // by entry, in order of key
	all   [][]kt.Leaf // likewise, with those of the entries before
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 1)), t: t}
	w.Bits = epoch.Bits(w.IntN(4))
	w.Depth = int(w.Bits) + w.IntN(9)
	return w
}

// key draws one that often shares a long start with a leaf's.
func (w *world) key() (key kt.SearchKey) {
	start := w.Uint64()
	if n := len(w.all); n > 0 && len(w.all[n-1]) > 0 && w.IntN(3) == 0 {
		all := w.all[n-1]
		start = top.Start(&all[w.IntN(len(all))].Key) ^ start>>w.IntN(70)
	}
	binary.BigEndian.PutUint64(key[:], start)
	binary.BigEndian.PutUint64(key[8:], w.Uint64())
	return key
}

func (w *world) grow() {
	leaves := make([]kt.Leaf, max(w.IntN(4+len(w.added)/4)-2, 0))
	for i := range leaves {
		leaves[i] = kt.Leaf{Key: w.key(), Commitment: kt.Hash{byte(w.Uint32())}}
	}
	byKey := func(a, b kt.Leaf) int { return bytes.Compare(a.Key[:], b.Key[:]) }
	w.trees.Append(leaves...)
	w.added = append(w.added, slices.SortedFunc(slices.Values(leaves), byKey))
	w.all = append(w.all, slices.SortedFunc(slices.Values(slices.Concat(w.added...)), byKey))
}

func (w *world) path(key *kt.SearchKey, entry kt.Position) kt.Path {
	paths := make([]kt.Path, 1)
	w.must(w.trees.ReadPaths([]kt.PathQuery{{Key: *key, Entry: entry}}, paths))
	return paths[0]
}

func (w *world) must(err error) {
	if w.t.Helper(); err != nil {
		w.t.Fatal(err)
	}
}

// node hashes the node at a depth that has some bits.
func (w *world) node(start uint64, depth int, entry kt.Position) epoch.Root {
	var join func(leaves []kt.Leaf, depth int) epoch.Root
	join = func(leaves []kt.Leaf, depth int) epoch.Root {
		if len(leaves) == 0 {
			return epoch.Root{}
		} else if len(leaves) == 1 {
			return epoch.Root{Population: 1, Hash: leaves[0].Value(), Lone: leaves[0]}
		}
		right := sort.Search(len(leaves), func(i int) bool { return leaves[i].Key.Bit(depth) == 1 })
		return epoch.Join(join(leaves[:right], depth+1), join(leaves[right:], depth+1))
	}
	all, shift := w.all[entry], 64-depth
	first := sort.Search(len(all), func(i int) bool { return top.Start(&all[i].Key)>>shift >= start>>shift })
	end := sort.Search(len(all), func(i int) bool { return top.Start(&all[i].Key)>>shift > start>>shift })
	return join(all[first:end], depth)
}

func (w *world) encodeChanges(p epoch.Partition, entry kt.Position) (out []byte) {
	for _, l := range w.added[entry] {
		if w.Bits.OfKey(&l.Key) == p {
			path := w.path(&l.Key, entry)
			path.Siblings = path.Siblings[min(int(w.Bits), len(path.Siblings)):]
			var err error
			out, err = w.AppendChange(out, &l.Key, &path)
			w.must(err)
		}
	}
	return out
}

func (w *world) step(v *top.View, entries []kt.Position) *top.View {
	var deltas []top.Delta
	var changes []top.Change
	entry := entries[len(entries)-1]
	for p := range w.Bits.All().End {
		parsed, err := w.ParseChanges(p, w.encodeChanges(p, entry))
		w.must(err)
		deltas, changes = append(deltas, parsed.Delta), append(changes, parsed.Leaves...)
	}
	for i, l := range w.added[entry] {
		var want []kt.Hash
		for depth := w.Depth; depth <= max(min(len(w.path(&l.Key, entry).Siblings), top.Reach), w.Depth); depth++ {
			want = append(want, w.node(top.Start(&l.Key), depth, entry).Hash)
		}
		if changes[i].Start != top.Start(&l.Key) || !slices.Equal(changes[i].Hashes, want) {
			w.t.Fatalf("change %d of entry %d is wrong", i, entry)
		}
	}
	return v.Next(entries, deltas, func() {})
}

func (w *world) encodeDeltas(p epoch.Partition, entries []kt.Position) (out []byte) {
	before := make([]epoch.Root, w.Subtrees())
	for _, entry := range entries {
		after := make([]epoch.Root, w.Subtrees())
		for i := range after {
			after[i] = w.node(uint64(int(p)*len(after)+i)<<(64-w.Depth), w.Depth, entry)
		}
		out, before = w.AppendDelta(out, p, before, after), after
	}
	return out
}

func (w *world) build(entries []kt.Position) *top.View {
	deltas, v := make([][]top.Delta, len(entries)), top.Empty(w.Depth)
	for p := range w.Bits.All().End {
		each, err := w.ParseDeltas(p, w.encodeDeltas(p, entries), len(entries))
		w.must(err)
		for i := range each {
			deltas[i] = append(deltas[i], each[i])
		}
	}
	for i := range entries {
		v = v.Next(entries[:i+1], deltas[i], func() {})
	}
	return v
}

// check compares a view's paths with the reference, for queries such as a prover makes.
func (w *world) check(v *top.View) {
	if v.Root() != w.trees.Root(v.Size().Last()) {
		w.t.Fatalf("the root at size %d is wrong", v.Size())
	}
	var queries []kt.PathQuery
	for range 12 {
		key := w.key()
		for _, entry := range v.Entries() {
			if w.IntN(4) > 0 {
				queries = append(queries, kt.PathQuery{Key: key, Entry: entry, Known: max(w.IntN(w.Depth+6)-3, 0)})
			}
		}
	}
	paths, below := make([]kt.Path, len(queries)), make([]kt.Hash, len(queries))
	if !v.StartPaths(queries, paths, below) || v.StartPaths([]kt.PathQuery{{Entry: kt.Position(v.Size())}}, paths, below) {
		w.t.Fatal("the view does not have just its entries")
	}
	for i, q := range queries {
		want, subtree := w.path(&q.Key, q.Entry), kt.Hash{}
		if len(want.Siblings) > w.Depth {
			want, subtree = kt.Path{Siblings: want.Siblings[:w.Depth]}, w.node(top.Start(&q.Key), w.Depth, q.Entry).Hash
		}
		got, known := paths[i], min(q.Known, len(want.Siblings))
		if len(got.Siblings) != len(want.Siblings) || !slices.Equal(got.Siblings[known:], want.Siblings[known:]) ||
			got.Leaf != want.Leaf || got.HasLeaf != want.HasLeaf || below[i] != subtree {
			w.t.Fatalf("at size %d, the path in entry %d is %v, not %v", v.Size(), q.Entry, got, want)
		}
	}
	readsAll := func(depth int) bool { return v.ReadLevel(v.Entries()[0], 1, make([]kt.Hash, 1<<depth)) }
	if full := v.FullDepth(); full > 0 && !readsAll(full) || readsAll(full+1) {
		w.t.Fatalf("level %d is not the lowest full one", full)
	}
	depth, entry := w.IntN(w.Depth+2), v.Entries()[w.IntN(len(v.Entries()))]
	got, want := make([]kt.Hash, 1<<depth), make([]kt.Hash, 1<<depth)
	for i := range want {
		want[i] = w.node(uint64(i)<<(64-depth), depth, entry).Hash
	}
	if ok := v.ReadLevel(entry, 1, got); ok != (depth <= w.Depth && !slices.Contains(want, kt.Hash{})) || ok && !slices.Equal(got, want) {
		w.t.Fatalf("level %d of entry %d is wrong", depth, entry)
	}
}

func TestViewsEqualTheReferenceAsALogGrows(t *testing.T) {
	for seed := range uint64(24) {
		w := newWorld(t, seed)
		views, start := []*top.View{top.Empty(w.Depth)}, kt.Position(0)
		for size := kt.Size(1); size <= 40; size++ {
			w.grow()
			entries := slices.DeleteFunc(kt.Frontier(size), func(entry kt.Position) bool { return entry < start })
			if len(entries) > 1 && w.IntN(12) == 0 { // a later entry has become distinguished
				entries = entries[1:]
			}
			start = entries[0]
			if w.IntN(15) == 0 {
				views = append(views, w.build(entries))
			} else {
				views = append(views, w.step(views[size-1], entries))
			}
			if !slices.Equal(views[size].Entries(), entries) {
				t.Fatalf("seed %d: the view has entries %d, not %d", seed, views[size].Entries(), entries)
			}
			w.check(views[size])
			w.check(views[1+w.IntN(int(size))]) // later steps have left it alone
		}
	}
}

// A spoilt answer must be refused, or change the root, or else leave every path through the top as it was.
func TestASpoiltAnswerGivesNoWrongPath(t *testing.T) {
	for seed := range uint64(8) {
		w := newWorld(t, seed)
		w.Bits = 0
		for len(slices.Concat(w.added...)) < 6 {
			w.grow()
		}
		entries := []kt.Position{kt.Position(len(w.added) - 1)}
		honest := w.encodeDeltas(0, entries)
		for i := range honest {
			if _, err := w.ParseDeltas(0, honest[:i], 1); err == nil {
				t.Fatalf("%d of %d bytes were accepted", i, len(honest))
			}
			spoilt := slices.Clone(honest)
			spoilt[i] ^= 1 << w.IntN(8)
			if deltas, err := w.ParseDeltas(0, spoilt, 1); err == nil {
				if v := top.Empty(w.Depth).Next(entries, deltas, func() {}); v.Root() == w.trees.Root(entries[0]) {
					w.check(v)
				}
			}
		}
	}
}

func TestChangesThatAreCutShortOrElsewhereAreRefused(t *testing.T) {
	w := newWorld(t, 1)
	w.Shape = top.Shape{Bits: 1, Depth: 4}
	w.added = [][]kt.Leaf{{{Key: kt.SearchKey{1}}}}
	w.trees.Append(w.added[0]...)
	honest := w.encodeChanges(0, 0)
	for i := 1; i < len(honest); i++ {
		if _, err := w.ParseChanges(0, honest[:i]); err == nil {
			t.Errorf("%d of %d bytes were accepted", i, len(honest))
		}
	}
	if _, err := w.ParseChanges(1, honest); err == nil {
		t.Error("another partition's leaf was accepted")
	}
}
