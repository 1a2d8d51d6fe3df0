package present

import (
	"bytes"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/vrf"
)

const (
	week = 7 * 24 * time.Hour
	// The benchmarks fill a sixteenth of a full-size store's shards, which is far more than any cache holds.
	// The others repeat those.
	filledShards = 256
	moveRate     = 40_000 // leaves an entry
)

// fullLog is a log late in the move of 40 million labels.
type fullLog struct {
	name         string
	size, moving kt.Size              // the last entries are the move's
	before       int                  // leaves
	held         int64                // of a budget of 29 GiB
	versions     func(*rand.Rand) int // that a label had before the move
}

// Both sizes have a frontier of the average length.
var fullLogs = []fullLog{
	{"old", 45<<20 | 0b1010_0101_1010_0101_1010, 900, 200_000_000, 26 << 30, func(r *rand.Rand) int {
		return 1 + int(min(2.26*(math.Pow(1-r.Float64(), -1/1.5)-1), 7999))
	}},
	{"new", 0b11_1001_1010, 922, 0, 12 << 30, func(*rand.Rand) int { return 0 }},
}

type benchStore struct {
	*Store
	*rand.Rand
	random *rand.ChaCha8
	labels int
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
		if key, _ := vrf.QuickOutput(proof); key[0] < filledShards>>4 {
			return kt.Step{Version: v, Key: kt.SearchKey(key), Proof: proof}
		}
	}
}

// addLabels writes records, and returns the leaves of their ladders by shard.
func (b *benchStore) addLabels(l fullLog) (leaves [filledShards][]leaf) {
	space, began := new(workspace), l.size-l.moving
	for i := range b.labels {
		versions := l.versions(b.Rand)
		r := Record{count: kt.Version(versions + 1), value: make([]byte, 40)}
		r.layOutRungs()
		for k := range r.rungs {
			v := r.rungs[k].version
			step := b.step(v)
			r.rungs[k].setStep(&step)
			added := stamp(began) + stamp(b.Uint64N(uint64(l.moving)))
			if int(v) < versions {
				added = stamp((float64(v) + b.Float64()) / float64(versions) * float64(began))
			}
			if shard := b.bits.OfKey(&step.Key); v < r.count {
				leaves[shard] = append(leaves[shard], leaf{Leaf: kt.Leaf{Key: step.Key, Commitment: kt.Commit(r.opening, name(i), v, r.value)}, Added: added})
			}
		}
		b.tables[b.bits.OfLabel(hashOf(i))].set(hashOf(i), item{record: wire.Append(nil, &r)}, space)
	}
	return leaves
}

func newBenchStore(l fullLog) *benchStore {
	b := &benchStore{Store: newStore(host.OS{}, Config{Bits: 8, Window: week, Budget: 29 << 30}), random: rand.NewChaCha8([32]byte{}), labels: 200_000}
	b.Rand = rand.New(b.random)
	b.bytes.Store(l.held)
	roots := map[kt.Position]kt.Hash{}
	c := &confirmed{head: new(epoch.Head), log: l.log(roots)}
	c.kept = b.keptAt(&c.log, l.size)
	began, named := stamp(l.size-l.moving), b.addLabels(l)
	for shard, leaves := range named {
		for range l.before >> 12 {
			leaves = append(leaves, leaf{Leaf: b.leaf(shard), Added: stamp(b.Uint64N(uint64(began)))})
		}
		for range int(l.moving) * moveRate >> 12 {
			leaves = append(leaves, leaf{Leaf: b.leaf(shard), Added: began + stamp(b.Uint64N(uint64(l.moving)))})
		}
		b.fill(shard, leaves, c.kept, max(began, stamp(l.size)*5/6))
	}
	for shard := range b.shards {
		b.shards[shard].subtree = b.shards[shard%filledShards].subtree
	}
	for _, entry := range c.kept {
		top := epoch.EmptyTop(len(b.shards))
		for i := range b.shards {
			top.Set(len(b.shards)+i, new(b.shards[i].root(entry)))
		}
		roots[kt.Position(entry)], c.tops = top.Root(), append(c.tops, top)
	}
	c.log = l.log(roots)
	b.confirmed.Store(c)
	return b
}

// fill lays a shard out with the leaves from before an entry, and inserts the others.
func (b *benchStore) fill(shard int, leaves []leaf, kept []stamp, laidOut stamp) {
	slices.SortFunc(leaves, func(a, b leaf) int { return compareLeaves(&a, &b) })
	sorted := slices.DeleteFunc(slices.Clone(leaves), func(l leaf) bool { return l.Added >= laidOut })
	done, _ := slices.BinarySearch(kept, laidOut)
	b.shards[shard].subtree = *must(newSubtree(12, b.bucketSize(shard), append(allocate[leaf](0, len(sorted)), sorted...), append(kept[:done:done], laidOut-1)))
	for from, i := laidOut, done; i < len(kept); from, i = kept[i]+1, i+1 {
		var late []kt.Leaf
		for _, l := range leaves {
			if from <= l.Added && l.Added <= kept[i] {
				late = append(late, l.Leaf)
			}
		}
		must(0, b.shards[shard].insert(kept[i], late, kept[:i]))
	}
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

// edgeTops returns the tops that an edge server holds if it makes 5,000 searches a second.
func (b *benchStore) edgeTops(source *kt.Source, cache *kt.TopCache) (tops []*kt.Top) {
	frontier := kt.Frontier(source.Head.Size)
	for i, name := range kt.TopNamesAt(source.Log, source.Head.Size) {
		uses := 5000*uint64(source.Head.Size-frontier[i].Size()) + 2500
		depth := uint8(min(bits.Len64(uses)&^1, kt.MaxTopDepth))
		q := kt.TopRequest{Name: name, TopShape: kt.TopShape{Depth: depth, Span: min(depth+1, kt.MaxTopSpan)}}
		tops = append(tops, must(kt.ParseTop(must(new(kt.Prover).Top(nil, source, q, cache)))))
	}
	return tops
}

// BenchmarkFullSize searches for labels that have just moved, none of them twice in a while, from heads up to a day old.
func BenchmarkFullSize(b *testing.B) {
	for _, l := range fullLogs {
		b.Run(l.name, func(b *testing.B) {
			s := newBenchStore(l)
			var r Reader
			source := &kt.Source{Head: kt.TreeHead{Size: l.size, Signature: make([]byte, 64)}, Window: week, Log: s.Log(), Prefix: &r}
			r.OpenTree(s.Store, l.size)
			b.Run("tops", func(b *testing.B) {
				for b.Loop() {
					s.edgeTops(source, kt.NewTopCache(kt.MaxTopDepth))
				}
			})
			for _, to := range []struct {
				name string
				held kt.HeldTops
			}{{"edge", kt.ListTops(s.edgeTops(source, kt.NewTopCache(kt.MaxTopDepth)))}, {"phone", nil}} {
				b.Run(to.name, func(b *testing.B) { s.search(b, source, &r, to.held) })
			}
			b.Run("apply", s.apply)
		})
	}
}

func (s *benchStore) search(b *testing.B, source *kt.Source, r *Reader, held kt.HeldTops) {
	var (
		prover kt.Prover
		out    []byte
		sent   int
	)
	for i := 0; b.Loop(); i++ {
		label, size := name(i%s.labels), source.Head.Size
		must(0, r.Open(s.Store, new(epoch.PlacementKey).Hash(label), size))
		must(0, r.Complete(label, nil))
		q := kt.SearchRequest{Label: label, Last: size - min(size, kt.Size(2*math.Pow(43200, s.Float64())))}
		var err error
		out, _, err = prover.SearchShort(out[:0], source, q, r, held)
		sent += len(must(out, err))
		r.Close()
	}
	b.ReportMetric(float64(sent)/float64(b.N), "bytes/op")
}

// apply goes on with the move. An operation is one leaf.
func (s *benchStore) apply(b *testing.B) {
	const perShard = moveRate>>12 + 1
	c := s.confirmed.Load()
	kept, leaves := c.kept, make([]kt.Leaf, 0, perShard)
	for i, size := 0, c.log.size(); b.Loop(); i++ {
		shard := i / perShard % filledShards
		if leaves = append(leaves, s.leaf(shard)); len(leaves) < perShard {
			continue
		}
		slices.SortFunc(leaves, func(a, b kt.Leaf) int { return bytes.Compare(a.Key[:], b.Key[:]) })
		must(0, s.insert(shard, stamp(size), leaves, kept))
		if leaves = leaves[:0]; shard == filledShards-1 {
			c.log.append(kt.LogEntry{Timestamp: kt.Timestamp(1e12 + 1000*size)})
			size++
			kept = s.keptAt(&c.log, size-lag+1)
		}
	}
	b.ReportMetric(float64(s.shards[0].bytes())/float64(s.shards[0].leaves()), "bytes/leaf")
}
