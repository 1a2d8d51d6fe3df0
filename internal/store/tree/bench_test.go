package tree

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/benchsize"
	"keyferry.example/keyferry/kt"
)

func benchLabel(p epoch.Partition, i int) (hash epoch.LabelHash) {
	le.PutUint64(hash[1:], rand.NewPCG(uint64(p), uint64(i)).Uint64())
	hash[0] = byte(p)
	return hash
}

// usualRecord is the length of a VRF proof, an opening and a value of 141 bytes, with their lengths.
const usualRecord = 240

// BenchmarkFronts writes and reads fronts of the usual length, drawn evenly from a sixteenth of 40 million labels.
// Give it enough writes for several sweeps, such as -benchtime 1000000x. Package present has the benchmark of leaves.
func BenchmarkFronts(b *testing.B) {
	disk, front, each := host.Dir(b.TempDir()), make([]byte, usualFront), benchsize.Of(40_000_000/256, 1000)
	record, versions := make([]byte, usualRecord), map[epoch.LabelHash]kt.Version{}
	config := Config{
		Bits: 8, Range: epoch.Range{End: benchsize.Of[epoch.Partition](16, 1)}, Budget: 16 * 12 << 20, Cache: 1 << 40,
		Follow: func(to, before []byte, _ *epoch.Write) ([]byte, error) { return append(to, before...), nil },
		Supersede: func(_ []byte, w *epoch.Write, add func(kt.Version, []byte)) error {
			add(w.First, record)
			return nil
		},
	}
	for p := range config.Range.End {
		hashes := make([]epoch.LabelHash, each)
		for i := range hashes {
			hashes[i] = benchLabel(p, i)
		}
		slices.SortFunc(hashes, func(a, b epoch.LabelHash) int { return bytes.Compare(a[:], b[:]) })
		source := func(node int, add func(epoch.LabelHash, []byte) error) (err error) {
			for ; err == nil && len(hashes) > 0 && labelNode(hashes[0], depthOf(node)) == node; hashes = hashes[1:] {
				err = add(hashes[0], front)
			}
			return err
		}
		must(b, Build(disk, config, p, Content{Entries: []kt.Position{0}, Fronts: source, Labels: each, FrontBytes: int64(each * len(front))}))
	}
	written := 0
	config.Pace = func(bytes int) error { written += bytes; return nil }
	tree, err := Open(host.OS{}, allOn(disk), config)
	must(b, err)
	defer tree.Close()
	anyLabel := func() epoch.LabelHash { return benchLabel(rand.N(config.Range.End), rand.IntN(each)) }
	b.Run("write", func(b *testing.B) {
		slices := make([]epoch.Slice, config.Range.Len())
		for i := 0; b.Loop(); i++ {
			hash := anyLabel()
			versions[hash]++
			if slices[hash[0]].Writes = append(slices[hash[0]].Writes, epoch.Write{Hash: hash, First: versions[hash] - 1}); i%200 != 0 {
				continue
			}
			entry := kt.Position(tree.Size())
			must(b, tree.Apply(b.Context(), &epoch.Epoch{Header: epoch.Header{Position: entry}, Range: config.Range, Slices: slices}))
			must(b, tree.Settle([]kt.Position{entry}))
			for clear(slices); tree.SweepIsDue(); b.StartTimer() {
				b.StopTimer()
				must(b, tree.Sweep())
			}
		}
		versions = nil
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/float64(tree.Usage().FreshBytes), "heap/counted")
		b.ReportMetric(float64(written)/float64(b.N), "swept-B/op")
		b.ReportMetric(float64(tree.Usage().HotBytes)/float64(each*config.Range.Len()), "disk-B/label")
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			if front, err = tree.AppendFront(front[:0], anyLabel(), tree.Size()); len(front) != usualFront {
				b.Fatal(len(front), err)
			}
		}
	})
}
