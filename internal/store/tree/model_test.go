package tree

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/checked"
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
	writes []written      // likewise
	window kt.Size
}

// written is a write, with the least size that has it.
type written struct {
	epoch.Write
	size kt.Size
}

const labels = 200

func labelHash(label int) epoch.LabelHash {
	return new(epoch.PlacementKey).Hash(fmt.Append(nil, label))
}

// follow makes a front of the write's Label, which stands for a value, and a count of the label's writes.
func follow(to, before []byte, w *epoch.Write) ([]byte, error) {
	count := byte(1)
	if before != nil {
		count += before[len(before)-1]
	}
	return append(append(to, w.Label...), count), nil
}

// supersede makes a record of a version's number, which outlasts an erasure, and its value. A write's Values come before its Label.
func supersede(before []byte, w *epoch.Write, add func(kt.Version, []byte)) error {
	if before != nil {
		add(w.First-1, append(le.AppendUint32(nil, uint32(w.First-1)), before[:len(before)-1]...))
	}
	for i, value := range w.Values {
		add(w.First+kt.Version(i), append(le.AppendUint32(nil, uint32(w.First)+uint32(i)), value.Value...))
	}
	return nil
}

func redact(_ []byte, _ kt.Version, record []byte) []byte { return record[:4] }

// versions returns the records of a label's earlier versions at a size, with the erasures of another.
func (m *model) versions(hash epoch.LabelHash, size, erasedBy kt.Size) (records [][]byte) {
	var front []byte
	for _, w := range m.writes {
		if w.Hash == hash && w.size <= size {
			_ = supersede(front, &w.Write, func(_ kt.Version, record []byte) { records = append(records, record) })
			front, _ = follow(nil, front, &w.Write)
		}
		for v := 0; w.Hash == hash && w.Kind == epoch.Erase && w.size <= erasedBy && v < min(len(records), int(w.First)); v++ {
			records[v] = redact(nil, 0, records[v])
		}
	}
	return records
}

// donor is a VersionSource that is some entries ahead, but for its erasures.
func (m *model) donor(ahead kt.Size) VersionSource {
	return func(hash epoch.LabelHash, size kt.Size, add func([]byte)) error {
		for _, record := range m.versions(hash, size+ahead, size) {
			add(record)
		}
		return nil
	}
}

func (m *model) fronts(size kt.Size) map[epoch.LabelHash][]byte {
	fronts := map[epoch.LabelHash][]byte{}
	for _, w := range m.writes {
		if w.size <= size {
			fronts[w.Hash], _ = follow(nil, fronts[w.Hash], &w.Write)
		}
	}
	return fronts
}

// erased reports whether a label was erased after one size and by another.
func (m *model) erased(hash epoch.LabelHash, after, by kt.Size) bool {
	return slices.ContainsFunc(m.writes, func(w written) bool {
		return w.Kind == epoch.Erase && w.Hash == hash && after < w.size && w.size <= by
	})
}

// newModel draws a log with idle stretches and bursts. In some, many keys share long prefixes.
func newModel(r *rand.Rand, bits epoch.Bits, size int) *model {
	m, taken := &model{window: 1 << r.IntN(9)}, map[kt.SearchKey]bool{}
	versions := map[epoch.LabelHash]kt.Version{}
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
		for range r.IntN(rate + 1) {
			write := epoch.Write{Hash: labelHash(r.IntN(1 + r.IntN(labels))), Label: fmt.Appendf(nil, "<%d%*s>", len(m.writes), r.IntN(40), "")}
			if r.IntN(40) == 0 {
				write.Kind = epoch.Erase
			}
			for i := range max(r.IntN(6)-3, 0) << (7 * int(byteOf(r.IntN(60) == 0))) {
				write.Values = append(write.Values, epoch.OpenedValue{Value: fmt.Appendf(nil, "<%d.%d>", len(m.writes), i)})
			}
			write.First = versions[write.Hash]
			versions[write.Hash] += kt.Version(1 + len(write.Values))
			slice := &e.Slices[bits.OfLabel(write.Hash)]
			slice.Writes, m.writes = append(slice.Writes, write), append(m.writes, written{write, kt.Size(entry + 1)})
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
	disk    *sim.Disk
	config  Config
	history int // has a bit for each partition that has history
	tree    *Tree
	reader  *Reader
}

// newWorld draws a log, and every setting of a tree. It leaves the disk empty.
func newWorld(t *testing.T, seed uint64, size int) *world {
	w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 2)), disk: sim.NewDisk(seed)}
	bits := epoch.Bits(w.IntN(3))
	w.model, w.config = newModel(w.Rand, bits, size), Config{
		Bits: bits, Range: bits.All(), Budget: 1 << 40, Cache: int64(w.IntN(2)) << 40, TrailBytes: 1 << 18, Workers: 1, Follow: follow, Supersede: supersede, Redact: redact,
		shape: shape{pageLeaves: []int{1, 4, 16, 64}[w.IntN(4)], shardLevels: []int{2, 3, 6, 14}[w.IntN(4)], smallShard: 4 << w.IntN(8), frontBytes: 512 << w.IntN(6)},
	}
	w.history = w.IntN(16) | w.IntN(16)
	w.config.shape.tableLevels, w.config.shape.tableStep = w.IntN(3), 1<<w.IntN(6)
	w.config.shape.overfill, w.config.shape.leanLevels = int(seed%2)*33, int(seed%3)
	t.Cleanup(w.close)
	return w
}

// withoutFronts is the partition that is only mirrored.
const withoutFronts = 3

func (w *world) content(p epoch.Partition, size kt.Size) Content {
	source := func(to stamped.Leaves, node int) (stamped.Leaves, error) {
		for _, l := range w.under(node, size) {
			to = append(to, &l)
		}
		return to, nil
	}
	c := Content{Entries: w.searchEntries(size), Leaves: len(w.under(1<<w.config.Bits|int(p), size)), Source: source, History: w.hasHistory(p), Tabled: tabled(size)}
	if fronts := w.fronts(size); p != withoutFronts {
		c.Labels, c.FrontBytes = w.IntN(1+len(fronts)), int64(w.IntN(1+20*len(fronts)))
		c.Fronts = func(node int, add func(epoch.LabelHash, []byte) error) (err error) {
			for _, hash := range slices.SortedFunc(maps.Keys(fronts), func(a, b epoch.LabelHash) int { return slices.Compare(a[:], b[:]) }) {
				if err == nil && labelNode(hash, depthOf(node)) == node {
					err = add(hash, fronts[hash])
				}
			}
			return err
		}
	}
	return c
}

// tabled returns every third of the last entries.
func tabled(size kt.Size) (entries []kt.Position) {
	for entry := (size - min(size, 90)) / 3 * 3; entry < size; entry += 3 {
		entries = append(entries, kt.Position(entry))
	}
	return entries
}

func (w *world) hasHistory(p epoch.Partition) bool { return w.history>>p&1 == 1 }

// build builds each partition at a size of its own, from least to most, and opens the tree.
func (w *world) build(least, most kt.Size) {
	for p := w.config.Range.First; p < w.config.Range.End; p++ {
		must(w, Build(w.disk, w.config, p, w.content(p, least+kt.Size(w.IntN(int(most-least)+1)))))
	}
	must(w, w.open())
}

func (w *world) open() (err error) {
	if w.tree, err = Open(host.OS{}, allOn(w.disk), w.config); err == nil {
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
		if err := errors.Join(w.tree.Apply(w.Context(), w.epochs[size]), w.tree.Tabulate(tabled(size+1))); err != nil {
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
	for _, read := range []func(kt.Size) error{w.compareWhole, w.comparePartition, w.compareLeaves, w.compareFronts, w.compareVersions} {
		if err := read(size); err != nil {
			return err
		}
		if w.Failed() {
			return errors.New("an answer was wrong")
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
	if read && !slices.Equal(nodes, want) || errors.Join(w.tree.Err(), w.tree.keeps(size.Last())) == nil && read == slices.Contains(want, kt.Hash{}) {
		w.Errorf("the level of %d under node %d is %x (%v), not %x", len(nodes), under, nodes, read, want)
	}
	return w.comparePaths(w.T, w.reader, w.search(w.Rand, size, 1+w.IntN(2*batch)))
}

func (w *world) comparePartition(size kt.Size) error {
	key, entries, bits := w.nearKey(w.Rand), w.searchEntries(size), w.config.Bits
	if !w.config.Range.Contains(bits.OfKey(&key)) {
		return nil
	}
	for range w.IntN(6) * int(byteOf(w.hasHistory(bits.OfKey(&key)))) {
		entries = append(entries, kt.Position(w.IntN(int(size))), size.Last()-kt.Position(w.IntN(min(int(size), 20))))
	}
	slices.Sort(entries)
	got, want, roots := make([]kt.Path, len(entries)), make([]kt.Path, 1), map[int]epoch.Root{}
	if err := w.reader.Paths(&key, entries, got); err != nil {
		return err
	}
	if err := w.reader.Roots(bits.OfKey(&key), entries, func(i int, root epoch.Root) { roots[i] = root }); err != nil {
		return err
	}
	var root epoch.Root
	for i, entry := range entries {
		if next, changed := roots[i]; changed {
			root = next
		}
		if root != rootOf(&key, got[i], int(bits)) {
			w.Errorf("the lower path of %x in entry %d does not lead to the root %v", key, entry, root)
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

// rootOf hashes a path that starts at a depth.
func rootOf(key *kt.SearchKey, path kt.Path, depth int) (root epoch.Root) {
	if path.HasLeaf {
		root = epoch.Root{Population: 1, Hash: path.Leaf.Value(), Lone: path.Leaf}
	}
	for i, sibling := range slices.Backward(path.Siblings) {
		children := [2]kt.Hash{sibling, sibling}
		children[key.Bit(depth+i)] = root.Hash
		root = epoch.Root{Population: 2, Hash: kt.PrefixParent(&children[0], &children[1])}
	}
	return root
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

func (w *world) compareFronts(size kt.Size) error {
	want := w.fronts(size)
	for range 10 {
		hash := labelHash(w.IntN(1 + w.IntN(labels)))
		got, err := w.tree.AppendFront(nil, hash, size)
		switch p := w.config.Bits.OfLabel(hash); {
		case !w.config.Range.Contains(p) || p == withoutFronts:
			if err == nil {
				w.Errorf("a label that is not held has the front %q", got)
			}
		case errors.Is(err, ErrNotKept) && w.erased(hash, size, w.tree.Size()):
		case err != nil:
			return err
		case !slices.Equal(got, want[hash]):
			w.Errorf("a label's front at size %d is %q, not %q", size, got, want[hash])
		}
	}
	return w.compareListedFronts(want, size)
}

func (w *world) compareListedFronts(all map[epoch.LabelHash][]byte, size kt.Size) error {
	some, depth := labelHash(w.IntN(labels)), int(w.config.Bits)+w.IntN(8)
	if p := w.config.Bits.OfLabel(some); !w.config.Range.Contains(p) || p == withoutFronts {
		return nil
	}
	var got, want []string
	for _, hash := range slices.SortedFunc(maps.Keys(all), epoch.LabelHash.Compare) {
		if labelNode(hash, depth) == labelNode(some, depth) {
			want = append(want, string(hash[:])+string(all[hash]))
		}
	}
	err := w.tree.EachFront(labelNode(some, depth), size, func(hash epoch.LabelHash, front []byte) { got = append(got, string(hash[:])+string(front)) })
	if err == nil && !slices.Equal(got, want) {
		w.Errorf("a node lists %d fronts at size %d, which are not its %d", len(got), size, len(want))
	}
	return err
}

func (w *world) check() error {
	for p := w.config.Range.First; p < w.config.Range.End; p++ {
		if err := w.tree.Check(p, checked.Unpaced); err != nil {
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
	case 3:
		if w.tree.Size() >= w.tree.Settled() {
			err = w.tree.Backfill(w.config.Range.First+epoch.Partition(w.IntN(w.config.Range.Len())), w.donor(kt.Size(w.IntN(9))))
		}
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
	files := len(w.tree.partitions)
	for i := range w.tree.partitions {
		for s := range w.tree.partitions[i].root.Load().shards {
			files += 2 + int(byteOf(s.history)+byteOf(len(s.table.columns) > 0))
		}
		for _, s := range *w.tree.partitions[i].fronts.Load() {
			files += 2 + int(byteOf(s.versions.file != nil))
		}
	}
	if names, _ := w.disk.List(); len(names) != files {
		w.Fatalf("%d shards have the files %v", w.tree.Usage().Shards, names)
	}
	must(w, w.compare())
}

func (w *world) finished() bool { return w.tree.Size() == kt.Size(len(w.epochs)) }

// allOn puts every partition on one disk.
func allOn(disk host.Disk) Disks { return func(epoch.Partition) host.Disk { return disk } }
