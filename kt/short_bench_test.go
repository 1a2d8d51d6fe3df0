package kt

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
)

// busyLog has the shape of a log of 240 million leaves, but its hashes add up to nothing. An entry
// adds 1,200 leaves, or 36,000 during a move. Paths are drawn once, so that reading them costs nothing.
type busyLog struct {
	*largeLog
	size, moving Size // the last entries, which are of a move
	random       *rand.Rand
	drawn        map[SearchKey][]Path
}

func (l *busyLog) Subtree(level int, index uint64) (head Hash) {
	var r rand.PCG
	r.Seed(uint64(level), index)
	for i := 0; i < hashSize; i += 8 {
		binary.LittleEndian.PutUint64(head[i:], r.Uint64())
	}
	return head
}

func (l *busyLog) Entry(p Position) LogEntry {
	return LogEntry{1_700_000_000_000 + 1000*Timestamp(p), l.Subtree(-1, uint64(p))}
}

func (l *busyLog) leavesAt(p Position) float64 {
	after := l.size - p.Size()
	return max(240e6-1200*float64(after)-34800*float64(min(after, l.moving)), 100e6)
}

func (l *busyLog) ReadPaths(queries []PathQuery, paths []Path) error {
	for i := 0; i < len(queries); {
		if l.drawn[queries[i].Key] == nil {
			l.draw(queries[i:])
		}
		i += copy(paths[i:], l.drawn[queries[i].Key])
	}
	return nil
}

// draw makes the first key's paths. A sibling changes if one of the leaves added falls under it.
func (l *busyLog) draw(queries []PathQuery) {
	key, hash := queries[0].Key, func() Hash { return l.Subtree(-2, l.random.Uint64()) }
	path, leaves := Path{Siblings: make([]Hash, 27+l.random.IntN(4))}, 0.0
	if path.HasLeaf = l.random.IntN(10) < 7; path.HasLeaf {
		path.Leaf = Leaf{SearchKey(hash()), hash()}
	}
	if slices.ContainsFunc(l.steps[:l.count], func(s Step) bool { return s.Key == key }) {
		path.Leaf.Key, path.HasLeaf = key, true
	}
	for _, q := range queries {
		if q.Key != key {
			return
		}
		path.Siblings = slices.Clone(path.Siblings)
		for depth := range path.Siblings {
			if l.random.Float64() > math.Exp(-(l.leavesAt(q.Entry)-leaves)/math.Exp2(float64(depth+1))) {
				path.Siblings[depth] = hash()
			}
		}
		l.drawn[key], leaves = append(l.drawn[key], path), l.leavesAt(q.Entry)
	}
}

// blankTops returns tops of zeros, as deep as a busy edge server would hold them but at most to depth.
func (l *busyLog) blankTops(depth uint8) (tops []*Top) {
	for full := range fullSubtrees(l.size) {
		shape := TopShape{min(depth, uint8(12+full.level)), min(depth+1, uint8(full.level)), true}
		top := &Top{name: nameOf(l.Subtree(full.level, full.index)), shape: shape, prefix: make([]Hash, 2<<shape.Depth)}
		for level := range full.level + 1 {
			top.log = append(top.log, make([]Hash, max(1<<shape.Span>>level, 2)))
		}
		tops = append(tops, top)
	}
	return tops
}

// busySearch is a search by a phone whose head is from a second to a day old.
type busySearch struct {
	log    *busyLog
	source *Source
	q      SearchRequest
}

func busySearches(versions int, moving Size) (searches []busySearch) {
	r, label := rand.New(rand.NewPCG(1, 1)), newLargeLog(P256, versions)
	for range 64 {
		log := &busyLog{label, largeSize + Size(r.IntN(1<<20)), moving, r, map[SearchKey][]Path{}}
		source := &Source{Head: TreeHead{log.size, make([]byte, 64)}, Window: label.config.Window, Log: log, Prefix: log}
		searches = append(searches, busySearch{log, source, SearchRequest{Last: log.size - Size(math.Pow(86400, r.Float64()))}})
	}
	return searches
}

// BenchmarkSearchForms compares the forms of a response at full size: the time to prove and
// encode one from paths that are at hand, its length, and the time to expand it.
func BenchmarkSearchForms(b *testing.B) {
	for _, moving := range []Size{0, 600} {
		for _, versions := range []int{0, 1, 6} {
			searches := busySearches(versions, moving)
			for _, form := range []string{"plain", "snappy", "short", "tops8", "tops12", "tops16"} {
				b.Run(fmt.Sprintf("moving=%d/versions=%d/%s", moving, versions, form), func(b *testing.B) { benchmarkForm(b, searches, form) })
			}
		}
	}
}

func benchmarkForm(b *testing.B, searches []busySearch, form string) {
	tops, held := make([][]*Top, len(searches)), make([]HeldTops, len(searches))
	var depth uint8
	if _, err := fmt.Sscanf(form, "tops%d", &depth); err == nil {
		for i, s := range searches {
			tops[i] = s.log.blankTops(depth)
			held[i] = ListTops(tops[i])
		}
	}
	prover, plain, responses := new(Prover), []byte(nil), make([][]byte, len(searches))
	encode := func(i int) {
		var err error
		switch s := &searches[i]; form {
		case "plain":
			responses[i], _, err = prover.Search(responses[i][:0], s.source, s.q, s.log)
		case "snappy":
			plain, _, err = prover.Search(plain[:0], s.source, s.q, s.log)
			responses[i] = s2.EncodeSnappy(responses[i][:cap(responses[i])], plain)
		default:
			responses[i], _, err = prover.SearchShort(responses[i][:0], s.source, s.q, s.log, held[i])
		}
		noError(b, err)
	}
	b.Run("prove", func(b *testing.B) {
		total := 0
		for i := 0; b.Loop(); i++ {
			encode(i % len(searches))
			total += len(responses[i%len(searches)])
		}
		b.ReportMetric(float64(total)/float64(b.N), "bytes")
	})
	if form == "plain" {
		return
	}
	for i := range searches {
		encode(i)
	}
	b.Run("expand", func(b *testing.B) {
		for n := 0; b.Loop(); n++ {
			var err error
			if i := n % len(searches); form == "snappy" {
				_, err = s2.Decode(nil, responses[i])
			} else {
				_, err = ExpandSearch(responses[i], tops[i], 1<<20)
			}
			noError(b, err)
		}
	})
}

// BenchmarkSyncForms gives the bytes of a sync of 500 labels, 450 of them absent and the rest with six
// versions, in each form. All but the plain one go through Snappy, as a batch does.
func BenchmarkSyncForms(b *testing.B) {
	for _, moving := range []Size{0, 600} {
		absent, present := busySearches(0, moving), busySearches(6, moving)
		for _, form := range []string{"plain", "snappy", "short", "tops8", "tops9", "tops10"} {
			b.Run(fmt.Sprintf("moving=%d/%s", moving, form), func(b *testing.B) {
				total := 0
				for n := 0; b.Loop(); n++ {
					total += syncBytes(b, absent[n%len(absent)], present[0].log.largeLog, form)
				}
				b.ReportMetric(float64(total)/float64(b.N), "bytes")
			})
		}
	}
}

func syncBytes(b *testing.B, s busySearch, present *largeLog, form string) int {
	var (
		out   []byte
		held  HeldTops
		depth uint8
		tops  int
	)
	if _, err := fmt.Sscanf(form, "tops%d", &depth); err == nil {
		blank := s.log.blankTops(depth)
		blank = blank[len(blank)-len(SearchEntries(s.log, s.log.size, s.source.Window)):]
		for _, top := range blank {
			top.shape.Span, tops = 0, tops+(1<<depth+len(top.log))*hashSize
		}
		held = ListTops(blank)
	}
	prover := new(Prover)
	for i := range 500 {
		log, source := *s.log, *s.source
		if i >= 450 {
			log.largeLog = present
		}
		log.largeLog, log.drawn, source.Prefix = withOtherKeys(*log.largeLog, log.random), map[SearchKey][]Path{}, &log
		var err error
		if form == "plain" || form == "snappy" {
			out, _, err = prover.Search(out, &source, s.q, &log)
		} else {
			out, _, err = prover.SearchShort(out, &source, s.q, &log, held)
		}
		noError(b, err)
	}
	if form == "plain" {
		return len(out)
	}
	return tops + len(s2.EncodeSnappy(nil, out))
}

func withOtherKeys(l largeLog, r *rand.Rand) *largeLog {
	l.steps = slices.Clone(l.steps)
	for i := range l.steps {
		random := rand.NewChaCha8(sha256.Sum256(binary.BigEndian.AppendUint64(nil, r.Uint64())))
		l.steps[i].Proof = make([]byte, len(l.steps[i].Proof))
		_, _ = random.Read(l.steps[i].Key[:])
		_, _ = random.Read(l.steps[i].Proof)
	}
	return &l
}

// BenchmarkHeldTops times an edge's work on searches for many labels, whose paths through its tops are in no cache.
func BenchmarkHeldTops(b *testing.B) {
	s := busySearches(6, 0)[0]
	tops, responses := s.log.blankTops(20), make([][]byte, 8192)
	for _, top := range tops {
		for _, level := range append(top.log, top.prefix) {
			for i := range level {
				binary.LittleEndian.PutUint64(level[i][:], s.log.random.Uint64())
			}
		}
	}
	for i := range responses {
		log, source := *s.log, *s.source
		log.largeLog, log.drawn, source.Prefix = withOtherKeys(*log.largeLog, log.random), map[SearchKey][]Path{}, &log
		q := SearchRequest{Last: log.size - Size(math.Pow(86400, log.random.Float64()))}
		var err error
		responses[i], _, err = new(Prover).SearchShort(nil, &source, q, &log, ListTops(tops))
		noError(b, err)
	}
	var out []byte
	for name, rewrite := range map[string]func(short []byte) ([]byte, error){
		"expand":  func(short []byte) ([]byte, error) { return ExpandSearch(short, tops, 1<<20) },
		"restore": func(short []byte) ([]byte, error) { return RestoreTops(out[:0], short, tops, 1<<20) },
	} {
		b.Run(name, func(b *testing.B) {
			for n := 0; b.Loop(); n++ {
				var err error
				out, err = rewrite(responses[n%len(responses)])
				noError(b, err)
			}
			b.ReportMetric(float64(len(out)), "bytes")
		})
	}
}
