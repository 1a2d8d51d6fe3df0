package past

import (
	"bytes"
	"context"
	"flag"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

var benchBits = flag.Int("shard-bits", 6, "the benchmarks' trees have 2 to this power of full-size shards, and the whole has 12")

// fullLog is a log just after the move of 40 million labels. Its shards repeat one set of leaves.
type fullLog struct {
	Tree
	name           string
	size, moving   kt.Size // the last entries are the move's
	before, during int     // leaves in a shard
	leaves         []stamped.Leaf
	roots          map[kt.Position]kt.Hash
}

func fullLogs() []*fullLog {
	return []*fullLog{
		{name: "old", size: 47_300_000, moving: 1200, before: 200_000_000 >> 12, during: 40_000_000 >> 12},
		{name: "new", size: 1300, moving: 1200, during: 40_000_000 >> 12},
	}
}

func (l *fullLog) ShardBits() epoch.Bits { return epoch.Bits(*benchBits) }
func (l *fullLog) Leaves() int           { return len(l.leaves) << *benchBits }

func (l *fullLog) Tail() (kt.LogReader, kt.Size) { return l, 0 }
func (l *fullLog) Subtree(int, uint64) kt.Hash   { return kt.Hash{} }

func (l *fullLog) Entry(p kt.Position) kt.LogEntry {
	return kt.LogEntry{Timestamp: kt.Timestamp(1e12 + 1000*p), PrefixRoot: l.roots[p]}
}

func (l *fullLog) AppendLeaves(to stamped.Leaves, node int, entry kt.Position) stamped.Leaves {
	depth := bits.Len(uint(node)) - 1
	inShard := 1<<(depth-*benchBits) - 1
	first := sort.Search(len(l.leaves), func(i int) bool { return nodeOf(&l.leaves[i].Key, depth)&inShard >= node&inShard })
	for i := first; i < len(l.leaves) && nodeOf(&l.leaves[i].Key, depth)&inShard == node&inShard; i++ {
		if l.leaves[i].Added <= uint32(entry) {
			to = append(to, &l.leaves[i])
		}
	}
	return to
}

// ReadPaths stands for the present, which has its own benchmarks.
func (l *fullLog) ReadPaths([]kt.PathQuery, []kt.Path) error { return nil }

func (l *fullLog) config(b *testing.B) Config {
	workers := runtime.GOMAXPROCS(0)
	return Config{
		Host: host.OS{}, Disk: host.Dir(b.TempDir()), Scheduler: admission.New(host.OS{}, workers, admission.Unlimited),
		Workers: workers, Window: 7 * 24 * time.Hour, Reach: UsualReach,
	}
}

// build spreads each account's versions evenly from its birth on, as the fleet does.
func (l *fullLog) build(b *testing.B) *Past {
	random := rand.NewChaCha8([32]byte{})
	draw, began := rand.New(random), float64(l.size-l.moving)
	l.leaves, l.roots = make([]stamped.Leaf, l.before+l.during), map[kt.Position]kt.Hash{}
	for i := range l.leaves {
		leaf := &l.leaves[i]
		random.Read(leaf.Key[:])
		for bit := range *benchBits {
			leaf.Key[bit/8] &^= 0x80 >> (bit % 8)
		}
		if leaf.Added = uint32(began + draw.Float64()*float64(l.moving)); i < l.before {
			leaf.Added = uint32(began * (1 - draw.Float64()*draw.Float64()))
		}
	}
	slices.SortFunc(l.leaves, func(a, b stamped.Leaf) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	p := newPast(l, l.config(b))
	b.Cleanup(p.closeFiles)
	p.start, p.end = l.size, func(err error) { b.Fatal(err) }
	if err := p.hashTree(b.Context(), l); err != nil {
		b.Fatal(err)
	}
	return p
}

// BenchmarkBuild reports what the whole tree would take.
func BenchmarkBuild(b *testing.B) {
	for _, l := range fullLogs() {
		b.Run(l.name, func(b *testing.B) {
			var p *Past
			for b.Loop() {
				p = l.build(b)
			}
			parts := float64(int(1) << (12 - *benchBits))
			b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)*parts, "s/tree")
			b.ReportMetric(float64(p.DiskBytes())*parts/1e9, "GB/tree")
			b.ReportMetric(float64(p.built.bytes()+p.table.bytes())*parts/1e6, "heap-MB/tree")
		})
	}
}

// BenchmarkPaths reads one key's: through the later half of the distinguished entries, and in four others.
// A cold one finds nothing in the system's cache.
func BenchmarkPaths(b *testing.B) {
	for _, l := range fullLogs() {
		p := l.build(b)
		distinguished := p.table.entries[len(p.table.entries)/2 : len(p.table.entries)-1]
		other := uint32(l.size-l.moving/2) &^ 15
		for _, c := range []struct {
			name    string
			entries []uint32
		}{{"distinguished", distinguished}, {"other", []uint32{other + 2, other + 3, other + 5, other + 6}}} {
			b.Run(l.name+"/"+c.name, func(b *testing.B) { l.benchmarkPaths(b, p, c.entries, false) })
			b.Run(l.name+"/"+c.name+"/cold", func(b *testing.B) { l.benchmarkPaths(b, p, c.entries, true) })
		}
	}
}

func (l *fullLog) benchmarkPaths(b *testing.B, p *Past, entries []uint32, cold bool) {
	var r Reader
	queries, paths := make([]kt.PathQuery, len(entries)), make([]kt.Path, len(entries))
	for i, entry := range entries {
		_ = r.tile.load(p.built, 1, p.depths[1], entry) // which finds the root that the log must have
		queries[i].Entry, l.roots[kt.Position(entry)] = kt.Position(entry), r.tile.view.hashes[1]
	}
	random := rand.NewChaCha8([32]byte{1})
	for key := new(kt.SearchKey); b.Loop(); {
		if cold {
			b.StopTimer()
			p.table.file.Evict(0, p.DiskBytes())
			p.built.file.Evict(0, p.DiskBytes())
			b.StartTimer()
		}
		random.Read(key[:])
		for i := range queries {
			queries[i].Key = *key
		}
		if err := r.Open(p, l.size, l, nil); err != nil || r.ReadPaths(queries, paths) != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkOldHead proves the latest head to a phone that holds one from before the tail.
func BenchmarkOldHead(b *testing.B) {
	const size = 1<<21 - 1
	l := &fullLog{size: size}
	p := newPast(l, l.config(b))
	b.Cleanup(p.closeFiles)
	p.start = size
	_ = p.copyArchive(b.Context(), func(_ context.Context, from, to kt.Size, add func(kt.LogEntry) error) error {
		for ; from < to; from++ {
			_ = add(l.Entry(kt.Position(from)))
		}
		return nil
	}) // it is whole, though l has no root to match
	var (
		prover kt.Prover
		out    []byte
		err    error
	)
	log := &logReader{past: p, tail: l, first: p.archive.size()}
	for random := rand.New(rand.NewPCG(1, 2)); b.Loop(); {
		source := kt.Source{Head: kt.TreeHead{Size: size}, Log: log}
		if out, err = prover.Head(out[:0], &source, kt.HeadRequest{Last: 1 + kt.Size(random.IntN(size))}); err != nil || log.err != nil {
			b.Fatal(err, log.err)
		}
	}
}
