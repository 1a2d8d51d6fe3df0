package store

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/vrf"
)

// model makes up a log, and answers questions about it in the slowest and plainest way.
type model struct {
	bits epoch.Bits
	rand *rand.Rand
	// crowd is how many leading bytes all search keys share, to make the tree deep.
	crowd int

	labels   []*modelLabel
	leaves   []stampedLeaf
	epochs   []*epoch.Epoch
	heads    []*epoch.Head
	entries  []kt.LogEntry
	frontier kt.LogFrontier
	// builders supply the heads' states. The rest of the model checks all but their digests.
	builders []*content

	valueBytes int // by which the next values are longer than usual
}

type stampedLeaf struct {
	kt.Leaf
	added kt.Position
}

type modelLabel struct {
	label      []byte
	hash       epoch.LabelHash
	versions   []modelVersion
	steps      map[kt.Version]kt.Step
	erased     kt.Version
	erasedAt   kt.Position
	tombstoned bool
}

type modelVersion struct {
	stampedLeaf
	epoch.OpenedValue
}

// emptyContent returns a partition that is never saved.
func emptyContent(bits epoch.Bits, p epoch.Partition) *content {
	c, err := (&shelf{host: host.OS{}, config: Config{Bits: bits, Cache: 1 << 40}}).openContent(p, nil)
	if err != nil {
		panic(err)
	}
	return c
}

func newModel(seed uint64, bits epoch.Bits) *model {
	m := &model{bits: bits, rand: rand.New(rand.NewPCG(seed, 0))}
	for p := range bits.All().End {
		m.builders = append(m.builders, emptyContent(bits, p))
	}
	return m
}

func (m *model) size() kt.Size { return kt.Size(len(m.epochs)) }

func (m *model) bytes(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(m.rand.Uint32())
	}
	return b
}

func (m *model) newLabel() *modelLabel {
	l := &modelLabel{label: fmt.Appendf(nil, "user %d", len(m.labels)), steps: map[kt.Version]kt.Step{}}
	if len(m.labels)%50 == 49 {
		l.label = chain.TopicReceipt.Label(kt.Hash(m.bytes(32)))
	}
	l.hash = new(epoch.PlacementKey).Hash(l.label)
	m.labels = append(m.labels, l)
	return l
}

// pickLabel favours the first labels, so that some get many versions.
func (m *model) pickLabel() *modelLabel {
	if len(m.labels) == 0 || m.rand.IntN(3) == 0 {
		return m.newLabel()
	}
	return m.labels[m.rand.IntN(1+m.rand.IntN(1+m.rand.IntN(len(m.labels))))]
}

func (m *model) step(l *modelLabel, v kt.Version) kt.Step {
	key := kt.SearchKey(sha256.Sum256(fmt.Appendf(nil, "%s/%d", l.label, v)))
	clear(key[:m.crowd])
	proof := slices.Concat(key[:], key[:], key[:17])
	if output, _ := vrf.QuickOutput(proof); m.crowd == 0 && v%2 == 1 {
		key = kt.SearchKey(output) // which the store need not keep
	} else if v%4 == 0 {
		proof = proof[:kt.Ed25519.ProofSize()]
	}
	return kt.Step{Version: v, Key: key, Proof: proof}
}

// write adds versions to a label. Some of its steps repeat those that the label has.
func (m *model) write(l *modelLabel, kind epoch.Kind, versions int) epoch.Write {
	now := kt.Position(m.size())
	w := epoch.Write{Hash: l.hash, Kind: kind, First: kt.Version(len(l.versions)), Label: l.label}
	if kind == epoch.Erase {
		if versions == 0 {
			w.First--
		}
		l.erased, l.erasedAt = w.First, now
	}
	var stepped []kt.Version
	for v := w.First; v < w.First+kt.Version(versions); v++ {
		value := epoch.OpenedValue{Opening: kt.Opening(m.bytes(16)), Value: m.bytes(16 + m.valueBytes + m.rand.IntN(40))}
		leaf := kt.Leaf{Key: m.step(l, v).Key, Commitment: kt.Commit(value.Opening, l.label, v, value.Value)}
		w.Leaves, w.Values, stepped = append(w.Leaves, leaf), append(w.Values, value), kt.AppendLadder(stepped, v)
		l.versions, l.tombstoned = append(l.versions, modelVersion{stampedLeaf{leaf, now}, value}), kind == epoch.Tombstone
		m.leaves = append(m.leaves, stampedLeaf{leaf, now})
	}
	slices.Sort(stepped)
	for _, v := range slices.Compact(stepped) {
		if _, held := l.steps[v]; !held || m.rand.IntN(8) == 0 {
			l.steps[v] = m.step(l, v)
			w.Steps = append(w.Steps, l.steps[v])
		}
	}
	return w
}

// grow adds epochs with up to the given number of writes each, of every kind.
func (m *model) grow(epochs, writes int) *model {
	for range epochs {
		var chosen []epoch.Write
		for range m.rand.IntN(writes + 1) {
			l := m.pickLabel()
			if slices.ContainsFunc(chosen, func(w epoch.Write) bool { return w.Hash == l.hash }) {
				continue
			}
			switch roll := m.rand.IntN(40); {
			case chain.IsReserved(l.label):
				if len(l.versions) == 0 {
					chosen = append(chosen, m.write(l, epoch.Reserved, 1))
				}
			case l.tombstoned:
				if roll < 4 {
					chosen = append(chosen, m.write(l, epoch.Erase, 0))
				}
			case roll == 0:
				chosen = append(chosen, m.write(l, epoch.Erase, 1))
			case roll < 3 && l != m.labels[0]:
				chosen = append(chosen, m.write(l, epoch.Tombstone, 1))
			default:
				chosen = append(chosen, m.write(l, epoch.Value, 1+roll/36))
			}
		}
		m.commit(chosen...)
	}
	return m
}

// commit makes an epoch and its head.
func (m *model) commit(writes ...epoch.Write) {
	e := &epoch.Epoch{Range: m.bits.All(), Slices: make([]epoch.Slice, len(m.builders))}
	e.Position, e.Timestamp = kt.Position(m.size()), kt.Timestamp(1000*m.size()+7)
	if e.Position > 0 {
		e.Previous = m.epochs[e.Position-1].Chain()
	}
	for _, w := range writes {
		s := &e.Slices[m.bits.OfLabel(w.Hash)]
		s.Writes = append(s.Writes, w)
		for _, leaf := range w.Leaves {
			s := &e.Slices[m.bits.OfKey(&leaf.Key)]
			s.Leaves = append(s.Leaves, leaf)
		}
	}
	head := &epoch.Head{Header: e.Header, Signature: []byte("signed")}
	for p, b := range m.builders {
		if err := b.apply(e.Position, &e.Slices[p]); err != nil {
			panic(err)
		}
		head.States = append(head.States, b.state())
	}
	m.entries = append(m.entries, kt.LogEntry{Timestamp: e.Timestamp, PrefixRoot: head.Top().Root()})
	m.frontier.Append(m.entries[e.Position])
	head.Root = m.frontier.Root()
	m.epochs, m.heads = append(m.epochs, e), append(m.heads, head)
}

// modelTree is a subtree at one entry, built from nothing.
type modelTree struct {
	epoch.Root
	children [2]*modelTree
}

func (m *model) tree(p epoch.Partition, entry kt.Position) *modelTree {
	var leaves []kt.Leaf
	for _, l := range m.leaves {
		if l.added <= entry && m.bits.OfKey(&l.Key) == p {
			leaves = append(leaves, l.Leaf)
		}
	}
	return buildTree(leaves, int(m.bits))
}

func buildTree(leaves []kt.Leaf, depth int) *modelTree {
	switch len(leaves) {
	case 0:
		return &modelTree{}
	case 1:
		return &modelTree{Root: epoch.Root{Population: 1, Hash: leaves[0].Value(), Lone: leaves[0]}}
	}
	var sides [2][]kt.Leaf
	for _, l := range leaves {
		sides[l.Key.Bit(depth)] = append(sides[l.Key.Bit(depth)], l)
	}
	left, right := buildTree(sides[0], depth+1), buildTree(sides[1], depth+1)
	return &modelTree{epoch.Root{Population: 2, Hash: kt.PrefixParent(&left.Hash, &right.Hash)}, [2]*modelTree{left, right}}
}

func (t *modelTree) path(key *kt.SearchKey, depth int) (path kt.Path) {
	for ; t.Population > 1; depth++ {
		path.Siblings, t = append(path.Siblings, t.children[1-key.Bit(depth)].Hash), t.children[key.Bit(depth)]
	}
	path.Leaf, path.HasLeaf = t.Lone, t.Population == 1
	return path
}

func (l *modelLabel) countAt(size kt.Size) (count int) {
	for count < len(l.versions) && l.versions[count].added.Size() <= size {
		count++
	}
	return count
}

func (l *modelLabel) tombstonedAt(size kt.Size) bool {
	return l.tombstoned && l.countAt(size) == len(l.versions)
}

// compare checks a store's answers against the model's, at its last head and some before.
// It returns the store's first error, unless an answer before that was wrong.
func (m *model) compare(t testing.TB, s *Store, samples int) error {
	t.Helper()
	size := s.Cursor().Heads
	if size == 0 {
		return nil
	}
	entries := []kt.Position{size.Last()}
	for range samples {
		level := m.rand.IntN(6)
		entries = append(entries, kt.Position(m.rand.Uint64N(uint64(size))), max(size>>level<<level, 1).Last())
	}
	slices.Sort(entries)
	for p := s.Range().First; p < s.Range().End; p++ {
		if err := m.compareTree(t, s, p, entries); err != nil {
			return err
		}
		for _, at := range []kt.Size{entries[len(entries)/2].Size(), size} {
			if err := m.compareLabels(t, s, p, at); err != nil {
				return err
			}
		}
	}
	for _, entry := range entries {
		got, root := s.Log().Entry(entry), kt.LogRoot(s.Log(), entry.Size())
		if s.Err() == nil && (got != m.entries[entry] || root != m.heads[entry].Root) {
			t.Fatalf("the log tree is wrong at entry %d", entry)
		}
	}
	return s.Err()
}

func (m *model) compareTree(t testing.TB, s *Store, p epoch.Partition, entries []kt.Position) error {
	var trees []*modelTree
	roots := make([]epoch.Root, len(entries))
	if err := s.Roots(p, entries, func(i int, root epoch.Root) {
		copy(roots[i:], slices.Repeat([]epoch.Root{root}, len(entries)-i))
	}); err != nil {
		return err
	}
	for i, entry := range entries {
		trees = append(trees, m.tree(p, entry))
		if want := trees[i].Root; roots[i] != want || m.heads[entry].States[p].Root != want {
			t.Fatalf("partition %d has a wrong root at entry %d", p, entry)
		}
	}
	for i := 0; i < 2*len(m.leaves); i += 1 + len(m.leaves)/100 {
		key := m.leaves[i/2].Key
		key[min(m.crowd+1, 31)] ^= byte(i % 2 * i) // an absent key, now and then beside a present one
		if m.bits.OfKey(&key) != p {
			continue
		}
		paths := make([]kt.Path, len(entries))
		if err := s.Paths(&key, entries, paths); err != nil {
			return err
		}
		for k, got := range paths {
			want := trees[k].path(&key, int(m.bits))
			if !slices.Equal(got.Siblings, want.Siblings) || got.Leaf != want.Leaf || got.HasLeaf != want.HasLeaf {
				t.Fatalf("the path to %x is wrong at entry %d", key, entries[k])
			}
		}
	}
	return nil
}

func (m *model) compareLabels(t testing.TB, s *Store, p epoch.Partition, size kt.Size) error {
	var census epoch.Census
	var live []*modelLabel
	from, to := epoch.Rank(m.rand.Uint32()/4), epoch.EndRank-epoch.Rank(m.rand.Uint32()/4*m.rand.Uint32N(2))
	for _, l := range m.labels {
		if m.bits.OfLabel(l.hash) != p {
			continue
		}
		if err := l.compare(t, s, size); err != nil {
			return err
		}
		if census.Versions += uint64(l.countAt(size)); l.countAt(size) == 0 || chain.IsReserved(l.label) {
			continue
		}
		if census.Labels++; !l.tombstonedAt(size) {
			census.Live++
			if rank := m.bits.Rank(l.hash); from <= rank && rank < to {
				live = append(live, l)
			}
		}
	}
	if got := m.heads[size-1].States[p].Census; got != census {
		t.Fatalf("partition %d at size %d has census %+v, want %+v", p, size, got, census)
	}
	slices.SortFunc(live, func(a, b *modelLabel) int { return bytes.Compare(a.hash[:], b.hash[:]) })
	epochs := s.Cursor().Epochs
	err := s.ScanLive(p, from, to, size, func(label, value []byte, opening kt.Opening, _ epoch.Publication) bool {
		if len(live) == 0 || !bytes.Equal(label, live[0].label) {
			t.Fatalf("the scan came to %q out of turn", label)
		}
		last := live[0].countAt(size) - 1
		if !live[0].allows(epochs, kt.Version(last), value != nil) || value != nil && !bytes.Equal(value, live[0].versions[last].Value) {
			t.Fatalf("the scan has a wrong value for %q", label)
		}
		if value != nil && opening != live[0].versions[last].Opening {
			t.Fatalf("the scan has a wrong opening for %q", label)
		}
		live = live[1:]
		return true
	})
	if err == nil && len(live) > 0 {
		t.Fatalf("the scan missed %q", live[0].label)
	}
	return err
}

// allows reports whether a read that began after so many epochs may, or may not, be able to open a version.
func (l *modelLabel) allows(epochs kt.Size, v kt.Version, opened bool) bool {
	if v >= l.erased {
		return opened
	}
	return !opened || l.erasedAt.Size() > epochs
}

func (l *modelLabel) compare(t testing.TB, s *Store, size kt.Size) error {
	var r Record
	epochs := s.Cursor().Epochs
	if err := s.Label(l.hash, size, &r); err != nil {
		return err
	}
	defer r.Release()
	right := r.Count() == l.countAt(size) && r.Tombstoned() == l.tombstonedAt(size)
	for v := range kt.Version(min(r.Count(), len(l.versions))) {
		want := l.versions[v]
		opening, value, opened := r.Value(v)
		right = right && r.Position(v) == want.added && r.Commitment(v) == want.Commitment &&
			l.allows(epochs, v, opened) && (!opened || opening == want.Opening && bytes.Equal(value, want.Value))
	}
	var ladder []kt.Version
	if r.Count() > 0 {
		ladder = kt.AppendLadder(nil, kt.Version(r.Count()-1))
	}
	for v := range kt.Version(2*len(l.versions) + 2) {
		got, ok := r.StoredStep(v)
		want, exists := l.steps[v]
		if ok {
			right = right && exists && got.Version == v && got.Key == want.Key && bytes.Equal(got.Proof, want.Proof)
		} else {
			right = right && int(v) >= r.Count() && !slices.Contains(ladder, v)
		}
	}
	if s.Err() == nil && !right {
		t.Fatalf("the record of %q is wrong at size %d", l.label, size)
	}
	return s.Err()
}
