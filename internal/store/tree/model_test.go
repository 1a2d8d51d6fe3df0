package tree

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of each test")
	moreSeeds = flag.Uint64("times", 1, "multiplies each test's number of seeds")
)

func eachSeed(t *testing.T, count uint64, test func(*testing.T, uint64)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+count**moreSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(t, seed) })
	}
}

func must(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// model is a whole log, drawn in advance.
type model struct {
	kttest.Trees
	epochs []*epoch.Epoch
	leaves []stamped.Leaf // in order of entry
	window kt.Size
}

// newModel draws a log with idle stretches and bursts. In some, many keys share long prefixes.
func newModel(r *rand.Rand, bits epoch.Bits, size int) *model {
	m, taken := &model{window: 1 << r.IntN(9)}, map[kt.SearchKey]bool{}
	clustered, rate := r.IntN(3) == 0, r.IntN(2)
	for entry := range size {
		if r.IntN(12) == 0 {
			rate = []int{0, 1, 3, 12, 40}[r.IntN(5)]
		}
		e := &epoch.Epoch{Header: epoch.Header{Position: kt.Position(entry)}, Range: bits.All(), Slices: make([]epoch.Slice, 1<<bits)}
		var added []kt.Leaf
		for range r.IntN(rate + 1) {
			l := kt.Leaf{Key: randomKey(r), Commitment: kt.Hash(randomKey(r))}
			if clustered && r.IntN(2) == 0 {
				l.Key = m.nearKey(r)
			}
			if slice := &e.Slices[bits.OfKey(&l.Key)]; !taken[l.Key] {
				taken[l.Key], added, slice.Leaves = true, append(added, l), append(slice.Leaves, l)
				m.leaves = append(m.leaves, stamped.Leaf{Leaf: l, Added: stamp(entry)})
			}
		}
		m.Append(added...)
		m.epochs = append(m.epochs, e)
	}
	return m
}

func randomKey(r *rand.Rand) (key kt.SearchKey) {
	for i := 0; i < len(key); i += 8 {
		le.PutUint64(key[i:], r.Uint64())
	}
	return key
}

// anyKey returns the key of a leaf from any entry, if there is one.
func (m *model) anyKey(r *rand.Rand) kt.SearchKey {
	if len(m.leaves) == 0 {
		return randomKey(r)
	}
	return m.leaves[r.IntN(1+r.IntN(len(m.leaves)))].Key
}

// nearKey returns a key that differs from a leaf's in one bit.
func (m *model) nearKey(r *rand.Rand) kt.SearchKey {
	key, bit := m.anyKey(r), r.IntN([]int{16, 16, 16, 24, 24, 24, 24, 256}[r.IntN(8)])
	key[bit/8] ^= 0x80 >> (bit % 8)
	return key
}

// searchEntries returns the frontier from its last entry that ends a window, as kt.SearchEntries does in a steady log.
func (m *model) searchEntries(size kt.Size) []kt.Position {
	frontier := kt.Frontier(size)
	for len(frontier) > 1 && frontier[1].Size()%m.window == 0 {
		frontier = frontier[1:]
	}
	return frontier
}

func (m *model) under(node int, size kt.Size) (leaves []stamped.Leaf) {
	for _, l := range m.leaves {
		if kt.Size(l.Added) < size && nodeOf(&l.Key, depthOf(node)) == node {
			leaves = append(leaves, l)
		}
	}
	slices.SortFunc(leaves, func(a, b stamped.Leaf) int { return slices.Compare(a.Key[:], b.Key[:]) })
	return leaves
}

// world is a tree on a simulated disk, beside its model.
type world struct {
	*testing.T
	*rand.Rand
	*model
	disk   *sim.Disk
	config Config
	tree   *Tree
	reader *Reader
}

// newWorld draws a log, and every setting of a tree. It leaves the disk empty.
func newWorld(t *testing.T, seed uint64, size int) *world {
	w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 2)), disk: sim.NewDisk(seed)}
	bits := epoch.Bits(w.IntN(3))
	w.model, w.config = newModel(w.Rand, bits, size), Config{
		Bits: bits, Range: bits.All(), Budget: 1 << 40, Cache: int64(w.IntN(2)) << 40, Workers: 1,
		shape: shape{pageLeaves: []int{1, 4, 16, 64}[w.IntN(4)], shardLevels: []int{2, 3, 6, 14}[w.IntN(4)], smallShard: 4 << w.IntN(8)},
	}
	t.Cleanup(w.close)
	return w
}

func (w *world) content(p epoch.Partition, size kt.Size) Content {
	source := func(to stamped.Leaves, node int) (stamped.Leaves, error) {
		for _, l := range w.under(node, size) {
			to = append(to, &l)
		}
		return to, nil
	}
	return Content{w.searchEntries(size), len(w.under(1<<w.config.Bits|int(p), size)), source}
}

// build builds each partition at a size of its own, from least to most, and opens the tree.
func (w *world) build(least, most kt.Size) {
	for p := w.config.Range.First; p < w.config.Range.End; p++ {
		must(w, Build(w.disk, w.config, p, w.content(p, least+kt.Size(w.IntN(int(most-least)+1)))))
	}
	must(w, w.open())
}

func (w *world) open() (err error) {
	if w.tree, err = Open(host.OS{}, w.disk, w.config); err == nil {
		w.reader = w.tree.NewReader()
	}
	return err
}

func (w *world) close() {
	if w.tree != nil {
		w.tree.Close()
	}
}

// advance applies the epochs up to a size, and settles each a few entries late.
func (w *world) advance(to kt.Size) error {
	for size := w.tree.Size(); size < min(to, kt.Size(len(w.epochs))); size++ {
		if err := w.tree.Apply(w.Context(), w.epochs[size]); err != nil {
			return err
		}
		if err := w.tree.Settle(w.searchEntries(size + 1 - min(size, kt.Size(w.IntN(6))))); err != nil {
			return err
		}
	}
	return nil
}

// search draws what a prover would ask at a size.
func (m *model) search(r *rand.Rand, size kt.Size, keys int) (queries []kt.PathQuery) {
	for range keys {
		key := []func(*rand.Rand) kt.SearchKey{m.anyKey, m.nearKey, randomKey}[r.IntN(3)](r)
		for _, entry := range m.searchEntries(size) {
			for range []int{0, 1, 1, 1, 1, 2}[r.IntN(6)] {
				queries = append(queries, kt.PathQuery{Key: key, Entry: entry, Known: r.IntN(2) * r.IntN(14)})
			}
		}
	}
	return queries
}

// comparePaths fails the test if a reader gives a wrong path. It returns the reader's error.
func (m *model) comparePaths(t *testing.T, reader *Reader, queries []kt.PathQuery) error {
	got, want := make([]kt.Path, len(queries)), make([]kt.Path, len(queries))
	for i := range got { // as if left by an earlier request
		got[i] = kt.Path{Siblings: slices.Repeat([]kt.Hash{{1}}, i%20), Leaf: kt.Leaf{Key: kt.SearchKey{1}}, HasLeaf: true}
	}
	if err := reader.ReadPaths(queries, got); err != nil {
		return err
	}
	must(t, m.ReadPaths(queries, want))
	for i, q := range queries {
		if clear(got[i].Siblings[:min(q.Known, len(got[i].Siblings))]); !samePath(got[i], want[i]) {
			t.Errorf("the path of %x in entry %d is\n%v, not\n%v", q.Key, q.Entry, got[i], want[i])
			break
		}
	}
	return nil
}

func samePath(a, b kt.Path) bool {
	return slices.Equal(a.Siblings, b.Siblings) && a.HasLeaf == b.HasLeaf && a.Leaf == b.Leaf
}

// compare reads the tree in each way, at some size that it serves. It fails the test for a wrong answer, and
// returns the tree's first error.
func (w *world) compare() error {
	least, most := max(w.tree.Settled(), 1), w.tree.Size()
	if least > most {
		return nil
	}
	size := least + kt.Size(w.IntN(int(most-least)+1))
	for _, read := range []func(kt.Size) error{w.compareWhole, w.comparePartition, w.compareLeaves} {
		if err := read(size); err != nil {
			return err
		}
		if w.Failed() {
			w.FailNow()
		}
	}
	return nil
}

func (w *world) compareWhole(size kt.Size) error {
	if w.config.Range != w.config.Bits.All() {
		return nil
	}
	under, nodes := 1+w.IntN(15), make([]kt.Hash, 2<<w.IntN(4))
	want := make([]kt.Hash, len(nodes))
	for i := range want { // a node is the last sibling on the way to its own sibling
		sibling, paths := (under*len(nodes)+i)^1, make([]kt.Path, 1)
		depth := depthOf(sibling)
		must(w, w.ReadPaths([]kt.PathQuery{{Key: kt.SearchKey{byte(sibling << (8 - depth))}, Entry: size.Last()}}, paths))
		if len(paths[0].Siblings) >= depth {
			want[i] = paths[0].Siblings[depth-1]
		}
	}
	read := w.reader.ReadLevel(size.Last(), under, nodes)
	if read && !slices.Equal(nodes, want) || w.tree.Err() == nil && read == slices.Contains(want, kt.Hash{}) {
		w.Errorf("the level of %d under node %d is %x (%v), not %x", len(nodes), under, nodes, read, want)
	}
	return w.comparePaths(w.T, w.reader, w.search(w.Rand, size, 1+w.IntN(2*batch)))
}

func (w *world) comparePartition(size kt.Size) error {
	key, entries, bits := w.nearKey(w.Rand), w.searchEntries(size), w.config.Bits
	if !w.config.Range.Contains(bits.OfKey(&key)) {
		return nil
	}
	got, want := make([]kt.Path, len(entries)), make([]kt.Path, 1)
	if err := w.reader.Paths(&key, entries, got); err != nil {
		return err
	}
	for i, entry := range entries {
		root, err := w.tree.Subtree(nodeOf(&key, int(bits)), entry)
		if err != nil {
			return err
		}
		if must(w, w.ReadPaths([]kt.PathQuery{{Key: key, Entry: entry}}, want)); root.Population > 1 {
			want[0].Siblings = want[0].Siblings[bits:]
		} else if len(want[0].Siblings) <= int(bits) {
			want[0] = kt.Path{Leaf: root.Lone, HasLeaf: root.Population == 1}
		}
		if !samePath(got[i], want[0]) {
			w.Errorf("the lower path of %x in entry %d is %v, not %v", key, entry, got[i], want[0])
		}
	}
	return nil
}

func (w *world) compareLeaves(size kt.Size) error {
	size = 1 + kt.Size(w.IntN(int(size))) // leaves can be read at any size
	below := w.IntN(9)
	node := (1<<w.config.Bits+int(w.config.Range.First)+w.IntN(w.config.Range.Len()))<<below | w.IntN(1<<below)
	want := w.under(node, size)
	got, err := w.tree.AppendLeaves(nil, node, size)
	if err != nil {
		return err
	}
	var keys []kt.SearchKey
	for _, l := range w.under(node, MaxSize) {
		keys = append(keys, l.Key)
	}
	var found []stamped.Leaf
	err = w.reader.Find(keys, size, func(i int, l *stamped.Leaf) {
		if l.Key == keys[i] {
			found = append(found, *l)
		}
	})
	if err == nil && (!slices.Equal(got, want) || !slices.Equal(found, want)) {
		w.Errorf("node %d lists %d leaves at size %d and finds %d, which are not its %d", node, len(got), size, len(found), len(want))
	}
	return err
}

func (w *world) check() error {
	for p := w.config.Range.First; p < w.config.Range.End; p++ {
		if err := w.tree.Check(p); err != nil {
			return err
		}
	}
	return nil
}

// step does something that an open tree may be asked to, and compares it with the model.
func (w *world) step() (err error) {
	switch w.IntN(10) {
	case 0:
		err = w.tree.Save()
	case 1, 2:
		err = w.tree.Sweep()
	default:
		err = w.advance(w.tree.Size() + 1 + kt.Size(w.IntN(6)))
	}
	if err != nil {
		return err
	}
	return w.compare()
}

// restart opens the tree again, perhaps after a power cut. It must have what it called saved, and leave no litter.
func (w *world) restart(saved kt.Size) {
	w.close()
	if w.disk.Mend(); w.IntN(2) == 0 {
		w.disk.PowerCut()
	}
	must(w, w.open())
	if w.tree.Size() < saved {
		w.Fatalf("the tree had saved size %d, and opened at %d", saved, w.tree.Size())
	}
	if names, _ := w.disk.List(); len(names) != w.config.Range.Len()+2*w.tree.Usage().Shards {
		w.Fatalf("%d shards have the files %v", w.tree.Usage().Shards, names)
	}
	must(w, w.compare())
}

func (w *world) finished() bool { return w.tree.Size() == kt.Size(len(w.epochs)) }
