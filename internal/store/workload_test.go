package store

import (
	"encoding/binary"
	"flag"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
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

// workload makes up writes to one partition, with realistic sizes but no cryptography.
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
	binary.BigEndian.PutUint64(leaf.Commitment[:], w.pick.Uint64())
	w.rand.Read(w.filler[:])
	write := epoch.Write{
		Hash: l.hash, First: l.count, Label: fmt.Appendf(nil, "account-%012d", i),
		Leaves: []kt.Leaf{leaf}, Values: []epoch.OpenedValue{{Value: w.filler[:]}},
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

// merged merges a partition into a file of its own, and opens that.
func merged(b testing.TB, c *content, size kt.Size) *content {
	disk := host.Dir(b.TempDir())
	must(b, c.draft(size, 0).write(disk))
	next, err := openContent(disk, benchBits, 0, []string{PartitionFile(0)})
	must(b, err)
	b.Cleanup(next.release)
	return next
}

// serving returns a store that reads one partition as of a size.
func serving(c *content, size kt.Size) *Store {
	s := &Store{shelf: shelf{config: Config{Bits: benchBits, Range: c.partition.Range()}, partitions: []*partition{{}}}}
	s.partitions[0].content.Store(c)
	s.tip.Store(&tip{head: &epoch.Head{Header: epoch.Header{Position: size.Last()}}})
	return s
}

// frontier returns the entries that a lookup reads at a size, with a monitoring window of a week.
func frontier(size kt.Size) (entries []kt.Position) {
	for level := 19; level >= 0; level-- {
		if end := size >> level << level; end > 0 && (len(entries) == 0 || entries[len(entries)-1] != end.Last()) {
			entries = append(entries, end.Last())
		}
	}
	return entries
}

// nineMonths returns the distinguished entries that a sleeper missed.
func nineMonths() (entries []kt.Position) {
	for week := benchSize >> 20; week <= benchSize>>19; week++ {
		entries = append(entries, (week << 19).Last())
	}
	return entries
}
