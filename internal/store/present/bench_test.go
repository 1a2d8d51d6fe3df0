package present

import (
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

var shardsFlag = flag.Int("shards", 1024, "how many of a full-size store's 4096 shards the benchmarks fill, a multiple of 16")

// filledShards is usually a quarter of the shards, which is far more than any cache holds. The others repeat those.
func filledShards() int { return benchsize.Of(*shardsFlag, 16) }

// benchLabels is how many of the most popular held accounts have records.
func benchLabels() int { return benchsize.Of(500_000, 2000) }

// fullLog is a log late in the move of 40 million labels.
type fullLog struct {
	name         string
	size, moving kt.Size              // the last entries are the move's
	before       int                  // leaves
	held         int64                // of a budget of 29 GiB
	versions     func(*rand.Rand) int // that a label had before the move
	updated      float64              // for how many seconds its owner has sent updates here
}

// Both sizes have a frontier of the average length.
var fullLogs = []fullLog{
	{"old", 45<<20 | 0b1010_0101_1010_0101_1010, 900, 200_000_000, 26 << 30, func(r *rand.Rand) int {
		return 1 + int(min(2.26*(math.Pow(1-r.Float64(), -1/1.5)-1), 7999))
	}, 30},
	{"new", 0b11_1001_1010, 922, 0, 12 << 30, func(*rand.Rand) int { return 0 }, 600},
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

// addLabels writes records, and returns the leaves of their ladders by shard.
func (b *benchStore) addLabels(l fullLog) [][]leaf {
	leaves := make([][]leaf, filledShards())
	space, began := new(workspace), l.size-l.moving
	for i := range benchLabels() {
		versions, updates := l.versions(b.Rand), int(l.updated*min(0.5, 80*math.Pow(float64(3*i+1), -0.9)))
		r := Record{count: kt.Version(versions + updates + 1), value: make([]byte, 40)}
		r.layOutRungs()
		for k := range r.rungs {
			v := r.rungs[k].version
			step := b.step(v)
			r.rungs[k].setStep(&step)
			added := stamp(began) + stamp((float64(int(v)-versions)+b.Float64())/float64(updates+1)*float64(l.moving))
			if int(v) < versions {
				added = stamp((float64(v) + b.Float64()) / float64(versions) * float64(began))
			}
			if shard := b.bits.OfKey(&step.Key); v < r.count {
				leaves[shard] = append(leaves[shard], leaf{Leaf: kt.Leaf{Key: step.Key, Commitment: kt.Commit(r.opening, name(i), v, r.value)}, Added: added})
			}
		}
		b.tables[b.bits.OfLabel(hashOf(i))].set(item{hash: hashOf(i), record: wire.Append(nil, &r)}, space)
	}
	return leaves
}

func newBenchStore(l fullLog) *benchStore {
	config := Config{Bits: 8, Window: week, Budget: fixed(29 << 30), TrailBytes: 192 << 20}
	for p := range config.Bits.All().End {
		config.Share.Partitions = append(config.Share.Partitions, p)
	}
	b := (&benchStore{Store: newStore(host.OS{}, config), roots: map[kt.Position]kt.Hash{}}).seeded(filledShards())
	b.bytes.Store(l.held)
	c := &confirmed{head: new(epoch.Head), log: l.log(b.roots)}
	c.kept = b.keptAt(&c.log, l.size)
	began, named := stamp(l.size-l.moving), b.addLabels(l)
	must(0, host.Each(b.host, filledShards(), 8, func(shard int) error {
		b, leaves := b.seeded(shard), named[shard]
		for range l.before >> 12 {
			leaves = append(leaves, leaf{Leaf: b.leaf(shard), Added: stamp(b.Uint64N(uint64(began)))})
		}
		for range int(l.moving)*moveRate>>12 - len(named[shard])/2 {
			leaves = append(leaves, leaf{Leaf: b.leaf(shard), Added: began + stamp(b.Uint64N(uint64(l.moving)))})
		}
		b.fill(shard, leaves, c.kept, max(began, stamp(l.size)*5/6))
		return nil
	}))
	for _, entry := range c.kept {
		c.tops = append(c.tops, b.topAt(entry))
	}
	c.log = l.log(b.roots)
	b.floor.Store(uint64(l.size))
	b.confirmed.Store(c)
	return b
}

func (b *benchStore) topAt(entry stamp) *epoch.Top {
	top := epoch.EmptyTop(len(b.shards))
	for i := range b.shards {
		b.shards[i].subtree = b.shards[i%filledShards()].subtree
		top.Set(len(b.shards)+i, new(b.shards[i].root(entry)))
	}
	b.roots[kt.Position(entry)] = top.Root()
	return top
}

// fill lays a shard out with the leaves from before an entry, and inserts the others.
func (b *benchStore) fill(shard int, leaves []leaf, kept []stamp, laidOut stamp) {
	slices.SortFunc(leaves, func(a, b leaf) int { return compareLeaves(&a, &b) })
	sorted := slices.DeleteFunc(slices.Clone(leaves), func(l leaf) bool { return l.Added >= laidOut })
	done, _ := slices.BinarySearch(kept, laidOut)
	b.shards[shard].replace(newSubtree(&b.cells, 12, b.bucketSize(shard), append(allocate[leaf](0, len(sorted)), sorted...), append(kept[:done:done], laidOut-1)))
	for from, i := laidOut, done; i < len(kept); from, i = kept[i]+1, i+1 {
		var late []kt.Leaf
		for _, l := range leaves {
			if from <= l.Added && l.Added <= kept[i] {
				late = append(late, l.Leaf)
			}
		}
		must(0, b.shards[shard].insert(kept[i], late, kept[:i]))
	}
	b.shards[shard].pack(horizonOf(kept))
	b.shards[shard].older.packed -= b.IntN(b.shards[shard].older.packed / 6) // as if each had been packed at a time of its own
}

func (l fullLog) log(roots map[kt.Position]kt.Hash) logTail {
	entry := func(p kt.Position) kt.LogEntry {
		return kt.LogEntry{Timestamp: kt.Timestamp(1e12 + 1000*p), PrefixRoot: roots[p]}
	}
	edge := &logEdge{size: l.size - min(l.size, LogSpan)}
	for _, p := range kt.Frontier(edge.size) {
		edge.entries = append(edge.entries, edgeEntry{entry(p), make([]kt.Hash, bits.TrailingZeros64(uint64(p.Size())))})
	}
	log := newLogTail(edge)
	for log.size() < l.size {
		log.append(entry(kt.Position(log.size())))
	}
	return log
}

// move adds an entry of the move, and returns its leaves' number and the processor time that inserting them took.
func (b *benchStore) move() (count int, took time.Duration) {
	leaves := make([]kt.Leaf, filledShards()*moveRate>>12)
	for i := range leaves {
		leaves[i] = b.leaf(b.IntN(filledShards()))
	}
	e := &epoch.Epoch{Header: epoch.Header{Position: kt.Position(b.confirmed.Load().log.size())}, Slices: make([]epoch.Slice, 256)}
	for _, l := range leaves {
		e.Slices[l.Key[0]].Leaves = append(e.Slices[l.Key[0]].Leaves, l)
	}
	return len(leaves), b.add(e)
}

// add adds the next entry, and returns the processor time that inserting its leaves took.
func (b *benchStore) add(e *epoch.Epoch) (took time.Duration) {
	before, entry, began := b.confirmed.Load(), stamp(e.Position), processorTime()
	for p := range e.Slices {
		must(b.applyLeaves(epoch.Partition(p), e, before.kept))
	}
	took = processorTime() - began
	c, top := &confirmed{head: before.head, log: before.log}, b.topAt(entry)
	c.log.append(kt.LogEntry{Timestamp: kt.Timestamp(1e12 + 1000*uint64(entry)), PrefixRoot: top.Root()})
	b.floor.Store(max(b.floor.Load(), uint64(c.log.size()-lag+1)))
	c.kept = b.keptAt(&c.log, kt.Size(b.floor.Load()))
	for _, entry := range c.kept[:len(c.kept)-1] {
		c.tops = append(c.tops, before.top(entry))
	}
	c.tops = append(c.tops, top)
	b.confirmed.Store(c)
	return took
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
			s := newBenchStore(l)
			b.Run("warm", func(b *testing.B) { s.search(b, true) })
			b.Run("edge", func(b *testing.B) { s.search(b, true) })
			b.Run("phone", func(b *testing.B) { s.search(b, false) })
			b.Run("apply", s.apply)
			b.Run("load", s.load)
		})
	}
}

// search looks up labels that have moved, from heads up to a day old.
func (s *benchStore) search(b *testing.B, holdsTops bool) {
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
	b.ReportMetric(float64(s.shards[0].bytes())/float64(s.shards[0].leaves()), "bytes/leaf")
}

// load copies shards, as a server that starts does from another. An operation is one leaf.
func (s *benchStore) load(b *testing.B) {
	l, kept := &loader{Store: newStore(s.host, s.config)}, s.confirmed.Load().kept
	began, loaded, shard := processorTime(), 0, epoch.Partition(0)
	for i := 0; b.Loop(); i++ {
		if i == loaded {
			var copied shardCopy
			s.shards[shard].copyLeaves(&copied, kept[len(kept)-1])
			must(0, l.loadLeaves(shard, copied.leaves, kept))
			loaded, shard = loaded+len(copied.leaves)/leafSize, (shard+1)%epoch.Partition(filledShards())
		}
	}
	b.ReportMetric(float64(processorTime()-began)/float64(loaded), "ns/op")
}
