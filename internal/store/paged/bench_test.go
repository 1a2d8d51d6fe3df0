package paged

import (
	"bytes"
	"context"
	"flag"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/internal/testing/benchsize"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/vrf"
)

const (
	week         = 7 * 24 * time.Hour
	moveRate     = 40_000         // leaves an entry
	searchRate   = 37_000         // an entry
	heldAccounts = 40_000_000 / 3 // by one server
)

var shardsFlag = flag.Int("shards", 512, "how many of a full-size store's 4096 shards the benchmarks fill, a multiple of 16")

var partitionBits = flag.Int("partition-bits", 8, "more spread the filled shards over more partitions, as a whole store has")

var guardFlag = flag.Bool("guard", false, "ends BenchmarkFullSize with searches on a guarded disk, which then stays guarded")

// filledShards is usually an eighth of the shards, which is far more than any processor's cache holds. The others have a few leaves.
func filledShards() int { return benchsize.Of(*shardsFlag, 16) }

// benchLabels is how many of the most popular held accounts have records.
func benchLabels() int { return benchsize.Of(500_000, 2000) }

// fullLog is a log late in the move of 40 million labels.
type fullLog struct {
	name         string
	size, moving kt.Size              // the last entries are the move's
	before       int                  // leaves
	versions     func(*rand.Rand) int // that a label had before the move
	updated      float64              // for how many seconds its owner has sent updates here
}

// Both sizes have a frontier of the average length.
var fullLogs = []fullLog{
	{"old", 45<<20 | 0b1010_0101_1010_0101_1010, 900, 200_000_000, func(r *rand.Rand) int {
		return 1 + int(min(2.26*(math.Pow(1-r.Float64(), -1/1.5)-1), 7999))
	}, 30},
	{"new", 0b11_1001_1010, 922, 0, func(*rand.Rand) int { return 0 }, 600},
}

type benchStore struct {
	*Store
	*rand.Rand
	random *rand.ChaCha8
	roots  map[kt.Position]kt.Hash
}

func (b *benchStore) seeded(seed int) *benchStore {
	random := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
	return &benchStore{b.Store, rand.New(random), random, b.roots}
}

// popular draws a label by a Zipf law of exponent 0.9. The rarer half of the records stand in for all rarer labels.
func (b *benchStore) popular() int {
	rank := int(math.Pow(1+b.Float64()*(math.Pow(3*heldAccounts, 0.1)-1), 10) / 3)
	return min(rank, benchLabels()/2+rank%(benchLabels()/2))
}

func (b *benchStore) leaf(shard int) (l kt.Leaf) {
	b.random.Read(l.Key[:])
	l.Key[0], l.Key[1] = byte(shard>>4), byte(shard<<4)|l.Key[1]&0xf
	return l
}

// step has a proof that gives its key, as those of P-256 do.
func (b *benchStore) step(v kt.Version) kt.Step {
	for proof := make([]byte, 81); ; {
		b.random.Read(proof)
		if key, _ := vrf.QuickOutput(proof); int(key[0]) < filledShards()>>4 {
			return kt.Step{Version: v, Key: kt.SearchKey(key), Proof: proof}
		}
	}
}

// drawLabels returns the leaves of the labels' ladders, and their records, by shard.
func (b *benchStore) drawLabels(l fullLog) ([][]stamped.Leaf, []shardCopy) {
	leaves, records, began := make([][]stamped.Leaf, 1<<12), make([]shardCopy, 1<<12), l.size-l.moving
	for i := range benchLabels() {
		versions, updates := l.versions(b.Rand), int(l.updated*min(0.5, 80*math.Pow(float64(3*i+1), -0.9)))
		r := Record{count: kt.Version(versions + updates + 1), value: make([]byte, 40)}
		r.layOutRungs()
		for k := range r.rungs {
			v := r.rungs[k].version
			step := b.step(v)
			r.rungs[k].setStep(&step)
			added := uint32(began) + uint32((float64(int(v)-versions)+b.Float64())/float64(updates+1)*float64(l.moving))
			if int(v) < versions {
				added = uint32((float64(v) + b.Float64()) / float64(versions) * float64(began))
			}
			if shard := epoch.MaxBits.OfKey(&step.Key); v < r.count {
				leaves[shard] = append(leaves[shard], stamped.Leaf{Leaf: kt.Leaf{Key: step.Key, Commitment: kt.Commit(r.opening, name(i), v, r.value)}, Added: added})
			}
		}
		records[epoch.MaxBits.OfLabel(hashOf(i))].addRecord(hashOf(i), wire.Append(nil, &r))
	}
	return leaves, records
}

// drawnShards is the part of a Source that loadPartition uses.
type drawnShards struct {
	Source
	draw func(shard int) shardCopy
}

func (d drawnShards) shards(context.Context, epoch.Partition) func(*shardsRequest) (shardCopies, error) {
	return func(q *shardsRequest) (shardCopies, error) { return shardCopies{d.draw(int(q.first))}, nil }
}

// newBenchStore returns a store with a tree and the end of a log tree, and no other file.
func newBenchStore(t *testing.B, l fullLog) *benchStore {
	config := Config{Bits: epoch.Bits(*partitionBits), Window: week, Memory: 29 << 30, Disk: host.Dir(t.TempDir())}
	b := (&benchStore{Store: &Store{host: host.OS{}, config: config, life: context.Background()}, roots: map[kt.Position]kt.Hash{}}).seeded(filledShards())
	for p := range config.Bits.All().End {
		b.config.Share.Partitions = append(b.config.Share.Partitions, p)
	}
	named, records := b.drawLabels(l)
	from := drawnShards{draw: func(shard int) shardCopy {
		b, leaves, began := b.seeded(shard), named[shard], uint32(l.size-l.moving)
		old, moved := l.before>>12, int(l.moving)*moveRate>>12-len(leaves)/2
		if shard >= filledShards() {
			old, moved = min(old, 8), 8
		}
		for range old {
			leaves = append(leaves, stamped.Leaf{Leaf: b.leaf(shard), Added: b.Uint32N(began)})
		}
		for range moved {
			leaves = append(leaves, stamped.Leaf{Leaf: b.leaf(shard), Added: began + b.Uint32N(uint32(l.moving))})
		}
		slices.SortFunc(leaves, func(a, b stamped.Leaf) int { return bytes.Compare(a.Key[:], b.Key[:]) })
		copied := records[shard]
		for i := range leaves {
			copied.addLeaf(&leaves[i])
		}
		return copied
	}}
	c := &confirmed{head: &epoch.Head{Header: epoch.Header{Position: l.size.Last()}}, log: logTree{file: b, first: l.size - min(l.size, longestSpan)}}
	loader := loader{host: b.host, config: b.config, from: from, size: c.head.Size(), entries: kt.SearchEntries(b, l.size, week)}
	must(0, host.Each(b.host, 1<<config.Bits, 4, func(p int) error { return loader.loadPartition(t.Context(), epoch.Partition(p)) }))
	b.tree = must(tree.Open(b.host, b.config.diskOf, tree.Config{
		Bits: config.Bits, Range: config.Bits.All(), Budget: mostHeap * int64(filledShards()) >> 12, TrailBytes: config.trailBytes(), Workers: 1,
	}))
	t.Cleanup(b.tree.Close)
	for _, entry := range loader.entries {
		b.roots[entry] = b.tree.Top(entry).Root()
	}
	for c.log.size() < l.size {
		c.log.append(b.Entry(kt.Position(c.log.size())))
	}
	b.confirmed.Store(c)
	for range benchsize.Of(64, 1) { // until the heap is as full as it gets
		b.move()
	}
	return b
}

// Entry and Subtree stand in for the log tree's file.
func (b *benchStore) Entry(p kt.Position) kt.LogEntry {
	return kt.LogEntry{Timestamp: kt.Timestamp(1e12 + 1000*p), PrefixRoot: b.roots[p]}
}

func (*benchStore) Subtree(int, uint64) kt.Hash { return kt.Hash{} }

// move adds an entry of the move, and returns its leaves' number and the processor time that inserting and sweeping them took.
func (b *benchStore) move() (count int, took time.Duration) {
	c := *b.confirmed.Load()
	e := &epoch.Epoch{Header: epoch.Header{Position: kt.Position(c.log.size())}, Range: b.config.Bits.All(), Slices: make([]epoch.Slice, 1<<b.config.Bits)}
	for ; count < filledShards()*moveRate>>12; count++ {
		l := b.leaf(b.IntN(filledShards()))
		slice := &e.Slices[b.config.Bits.OfKey(&l.Key)]
		slice.Leaves = append(slice.Leaves, l)
	}
	began := processorTime()
	for b.tree.SweepIsDue() {
		must(0, b.tree.Sweep())
	}
	must(0, b.tree.Apply(b.life, e))
	took, b.roots[e.Position] = processorTime()-began, b.tree.Top(e.Position).Root()
	c.log.append(b.Entry(e.Position))
	must(0, b.tree.Settle(kt.SearchEntries(&c.log, c.log.size()-lag+1, week)))
	b.confirmed.Store(&c)
	return count, took
}

// processorTime is what the benchmarks report, since it counts the collector and not other programs.
func processorTime() time.Duration {
	var used syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

func (b *benchStore) source(r *Reader) *kt.Source {
	log := &b.confirmed.Load().log
	return &kt.Source{Head: kt.TreeHead{Size: log.size(), Signature: make([]byte, 64)}, Window: week, Log: log, Prefix: r}
}

// edgeTops returns the tops that an edge server holds if it makes 5,000 searches a second.
func edgeTops(source *kt.Source) (tops []kt.TopRequest) {
	frontier := kt.Frontier(source.Head.Size)
	for i, name := range kt.TopNamesAt(source.Log, source.Head.Size) {
		uses := 5000*uint64(source.Head.Size-frontier[i].Size()) + 2500
		depth := uint8(min(bits.Len64(uses), kt.MaxTopDepth))
		tops = append(tops, kt.TopRequest{Name: name, TopShape: kt.TopShape{Depth: depth, Span: min(depth+1, kt.MaxTopSpan, uint8(bits.TrailingZeros64(uint64(frontier[i].Size()))))}})
	}
	return tops
}

// BenchmarkFullSize goes on with the move. Give it a number of operations, such as -benchtime 300000x.
func BenchmarkFullSize(b *testing.B) {
	for _, l := range fullLogs {
		b.Run(l.name, func(b *testing.B) {
			s := newBenchStore(b, l)
			b.Run("warm", func(b *testing.B) { s.search(b, true, nil) })
			b.Run("edge", func(b *testing.B) { s.search(b, true, nil) })
			b.Run("cold", func(b *testing.B) { s.search(b, true, bytes.Repeat([]byte{1}, 16<<20)) })
			b.Run("phone", func(b *testing.B) { s.search(b, false, nil) })
			b.Run("apply", s.apply)
			if *guardFlag {
				s.config.Disk.(host.Dir).Guard()
				b.Run("guarded", func(b *testing.B) { s.search(b, true, nil) })
			}
		})
	}
}

// search looks up labels that have moved, from heads up to a day old. After each packet of searches it reads some other
// memory, untimed, as a server's other work would.
func (s *benchStore) search(b *testing.B, holdsTops bool, other []byte) {
	var (
		prover kt.Prover
		r      Reader
		source *kt.Source
		held   kt.HeldTops
		out    []byte
		sent   int
		began  time.Duration
		cache  = kt.NewProofCache(64 << 20)
	)
	for i := 0; b.Loop(); i++ {
		if i%searchRate == 0 {
			began -= processorTime()
			s.move()
			source = s.source(&r)
			if source.Cache = cache; holdsTops {
				held = kt.HeldTops{0}
				for _, top := range edgeTops(source) {
					held[0]++
					held = append(held, top.Encode()...)
				}
			}
			began += processorTime()
		}
		if i == 0 {
			began = processorTime()
		}
		if other != nil && i%8 == 0 {
			began -= processorTime()
			bytes.IndexByte(other, 0)
			began += processorTime()
		}
		label, size := name(s.popular()), source.Head.Size
		must(0, r.Open(s.Store, new(epoch.PlacementKey).Hash(label), size))
		must(0, r.Complete(label, nil))
		q := kt.SearchRequest{Label: label, Last: size - min(size, kt.Size(2*math.Pow(43200, s.Float64())))}
		var err error
		out, _, err = prover.SearchShort(out[:0], source, q, &r, held)
		sent += len(must(out, err))
		r.Close()
	}
	b.ReportMetric(float64(processorTime()-began)/float64(b.N), "ns/op")
	b.ReportMetric(float64(sent)/float64(b.N), "bytes/op")
}

// apply counts a leaf as an operation.
func (s *benchStore) apply(b *testing.B) {
	var (
		applied int
		total   time.Duration
	)
	for i := 0; b.Loop(); i++ {
		if i == applied {
			count, took := s.move()
			applied, total = applied+count, total+took
		}
	}
	b.ReportMetric(float64(total)/float64(applied), "ns/op")
}
