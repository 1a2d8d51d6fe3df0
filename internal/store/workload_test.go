package store

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/internal/testing/benchsize"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/vrf"
)

var versionsFlag = flag.Int("versions", 780_000, "versions in the partition that the benchmarks build (200 million over 256)")

func benchVersions() int { return benchsize.Of(*versionsFlag, 12_000) }

const (
	benchBits  epoch.Bits = 8
	benchSize  kt.Size    = 47_304_029 // 18 months of seconds
	benchValue            = 128
	moveEpochs            = 1200
)

// workload makes up writes to one partition, with realistic sizes but no VRF.
type workload struct {
	suite     kt.Suite
	size      kt.Size // of the log, at the end of its past
	partition byte
	rand      *rand.ChaCha8
	pick      *rand.Rand
	labels    []benchLabel
	keys      []kt.SearchKey
	steps     int
	filler    [benchValue]byte
}

type benchLabel struct {
	hash    epoch.LabelHash
	count   kt.Version
	written kt.Size
	name    []byte // unless it is named after its index
}

func newWorkload() *workload {
	source := rand.NewChaCha8([32]byte{})
	return &workload{suite: kt.P256, size: benchSize, rand: source, pick: rand.New(source)}
}

func (w *workload) fill(b []byte) { w.rand.Read(b); b[0] = w.partition }

func (w *workload) newLabel() int {
	w.labels = append(w.labels, benchLabel{})
	w.fill(w.labels[len(w.labels)-1].hash[:])
	return len(w.labels) - 1
}

// skewed gives five versions a label on average, and thousands to the first.
func (w *workload) skewed() int {
	if len(w.labels) == 0 || w.pick.IntN(5) == 0 {
		return w.newLabel()
	}
	return int(math.Pow(w.pick.Float64(), 2) * float64(len(w.labels)))
}

// add adds a version of the i-th label to a slice, unless the slice has one.
func (w *workload) add(s *epoch.Slice, i int, entry kt.Position) {
	l := &w.labels[i]
	if l.written == entry.Size() {
		return
	}
	var leaf kt.Leaf
	w.fill(leaf.Key[:])
	w.rand.Read(w.filler[:])
	label, value := fmt.Appendf(nil, "account-%012d", i), slices.Clone(w.filler[:])
	if l.name != nil {
		label = l.name
	}
	leaf.Commitment = kt.Commit(kt.Opening{}, label, l.count, value)
	write := epoch.Write{
		Hash: l.hash, First: l.count, Label: label,
		Leaves: []kt.Leaf{leaf}, Values: []epoch.OpenedValue{{Value: value}},
	}
	for _, v := range kt.AppendNewSteps(nil, int(l.count), 1) {
		step := kt.Step{Version: v, Proof: slices.Clone(w.filler[:w.suite.ProofSize()])}
		key, _ := vrf.QuickOutput(step.Proof)
		step.Key = kt.SearchKey(key)
		write.Steps = append(write.Steps, step)
	}
	l.count, l.written, w.steps = l.count+1, entry.Size(), w.steps+len(write.Steps)
	s.Writes, s.Leaves, w.keys = append(s.Writes, write), append(s.Leaves, leaf), append(w.keys, leaf.Key)
}

// past yields 18 months of history, a version at a time.
func (w *workload) past(versions int) iter.Seq2[kt.Position, *epoch.Slice] {
	return func(yield func(kt.Position, *epoch.Slice) bool) {
		for i := range versions {
			entry, s := kt.Position(i*int(w.size)/versions), new(epoch.Slice)
			if w.add(s, w.skewed(), entry); !yield(entry, s) {
				return
			}
		}
	}
}

// move yields the epochs, from a size on, that give each of so many labels one more version.
func (w *workload) move(from kt.Size, labels int) iter.Seq2[kt.Position, *epoch.Slice] {
	return func(yield func(kt.Position, *epoch.Slice) bool) {
		for len(w.labels) < labels {
			w.newLabel()
		}
		for entry := kt.Position(from); entry < kt.Position(from+moveEpochs); entry++ {
			if !yield(entry, w.moveEpoch(from, entry)) {
				return
			}
		}
	}
}

func (w *workload) moveEpoch(from kt.Size, entry kt.Position) *epoch.Slice {
	e, s := int(kt.Size(entry)-from), new(epoch.Slice)
	for i := e * len(w.labels) / moveEpochs; i < (e+1)*len(w.labels)/moveEpochs; i++ {
		w.add(s, i, entry)
	}
	return s
}

// sweep takes all of a partition's changes out of memory.
func sweep(t testing.TB, c *content, size kt.Size) {
	started, err := drafts([]plan{{c, tree.SweepAll}}, size)
	must(t, err)
	must(t, (&shelf{host: host.OS{}}).save(started, func(do func() error) error { return do() }))
}

// sourceOf returns the partition that some epochs make. It goes through no code of the store's.
func sourceOf(size kt.Size, epochs iter.Seq2[kt.Position, *epoch.Slice]) PartitionSource {
	var leaves []*stamped.Leaf
	from, byHash := PartitionSource{Size: size}, map[epoch.LabelHash]*record.Whole{}
	for entry, slice := range epochs {
		for _, l := range slice.Leaves {
			leaves = append(leaves, &stamped.Leaf{Leaf: l, Added: stamped.Stamp(entry)})
		}
		for _, w := range slice.Writes {
			byHash[w.Hash] = followWhole(cmp.Or(byHash[w.Hash], &record.Whole{Hash: w.Hash, Label: w.Label}), entry, &w)
			for _, v := range w.Values {
				from.Versions, from.ValueBytes = from.Versions+1, from.ValueBytes+int64(len(v.Value))
			}
		}
	}
	slices.SortFunc(leaves, func(a, b *stamped.Leaf) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	labels := slices.SortedFunc(maps.Values(byHash), func(a, b *record.Whole) int { return a.Hash.Compare(b.Hash) })
	from.Leaves, from.Labels, from.NextLeaf, from.NextLabel = len(leaves), len(labels), oneByOne(leaves), oneByOne(labels)
	return from
}

// followWhole states plainly what a write does to a label.
func followWhole(l *record.Whole, entry kt.Position, w *epoch.Write) *record.Whole {
	before := l.Summary
	for i, v := range w.Values {
		l.Versions = append(l.Versions, record.Version{Position: entry, Commitment: w.Leaves[i].Commitment, Opening: v.Opening, Value: bytes.Clone(v.Value)})
		l.Count, l.Tombstoned = l.Count+1, w.Kind == epoch.Tombstone
	}
	if w.Kind == epoch.Erase {
		l.Erased = max(l.Erased, w.First)
	}
	if !w.Published.IsZero() {
		l.Published, l.PublishedAt = w.Published, entry.Size()
	}
	for _, step := range w.Steps {
		at, held := slices.BinarySearchFunc(l.Steps, step.Version, func(s kt.Step, v kt.Version) int { return cmp.Compare(s.Version, v) })
		if !held && l.Summary != before && (step.Version < l.Count || slices.Contains(kt.AppendLadder(nil, l.Count-1), step.Version)) {
			l.Steps = slices.Insert(l.Steps, at, step)
		}
	}
	return l
}

func oneByOne[T any](list []*T) func() (*T, error) {
	return func() (next *T, _ error) {
		if len(list) > 0 {
			next, list = list[0], list[1:]
		}
		return next, nil
	}
}

// openIn opens partition 0 of the benchmarks' log.
func openIn(t testing.TB, disk host.Disk, cache int64) *content {
	names, err := disk.List()
	must(t, err)
	c, err := (&shelf{host: host.OS{}, disk: disk, config: Config{Bits: benchBits, Cache: cache}.withDefaults()}).openContent(0, names)
	must(t, err)
	t.Cleanup(c.close)
	return c
}

// serving returns a store that reads one partition as of a size.
func serving(c *content, size kt.Size) *Store {
	s := &Store{shelf: shelf{config: Config{Bits: benchBits, Range: c.partition.Range()}, partitions: []*content{c}}}
	s.publish(s.config.Range, s.config.Range)
	s.tip.Store(&tip{head: &epoch.Head{Header: epoch.Header{Position: size.Last()}}})
	return s
}

// nineMonths returns the distinguished entries that a sleeper missed.
func nineMonths() (entries []kt.Position) {
	for week := benchSize >> 20; week <= benchSize>>19; week++ {
		entries = append(entries, (week << 19).Last())
	}
	return entries
}
