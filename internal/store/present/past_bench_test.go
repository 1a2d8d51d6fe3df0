package present

import (
	"cmp"
	"context"
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/past"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/testing/benchsize"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

var pastBits = flag.Int("shard-bits", 6, "BenchmarkPast's trees have 2 to this power of full-size shards, and the whole has 12")

// The entries before the move stand for 64 each, so that the log tree is quickly made.
const (
	pastWindow     = week / 64
	movingEntries  = 1300
	distinctShards = 64 // the others repeat those
)

// movedLog is a sealed log just after the move of 40 million labels.
type movedLog struct {
	name   string
	began  stamp // the move
	before int   // leaves in a shard
	held   int64 // of a budget of 29 GiB
	reach  past.Reach
}

var movedLogs = []movedLog{
	{"old", 47_304_000 / 64, 200_000_000 >> 12, 26 << 30, past.Reach{Distinguished: 48, Stride: 32, Recent: 2048 + movingEntries}},
	{"new", 60, 0, 12 << 30, past.Reach{Stride: 1, Recent: 1 << 17}},
}

// fill spreads each account's versions evenly from its birth on, as the fleet does, and returns the root's changes.
func (l movedLog) fill(s *Store, shard int, kept []stamp) []stamped.Change {
	random := rand.NewChaCha8([32]byte{byte(shard)})
	draw, leaves := rand.New(random), make([]leaf, l.before+benchsize.Of(40_000_000>>12, 200))
	for i := range leaves {
		random.Read(leaves[i].Key[:])
		for bit := range *pastBits {
			leaves[i].Key[bit/8] &^= 0x80 >> (bit % 8)
		}
		if leaves[i].Added = l.began + draw.Uint32N(movingEntries); i < l.before {
			leaves[i].Added = stamp(float64(l.began-1) * (1 - draw.Float64()*draw.Float64()))
		}
	}
	slices.SortFunc(leaves, func(a, b leaf) int {
		return cmp.Or(cmp.Compare(max(a.Added+1, l.began), max(b.Added+1, l.began)), compareLeaves(&a, &b))
	})
	done, _ := slices.BinarySearch(kept, l.began)
	sorted := append(allocate[leaf](0, l.before), leaves[:l.before]...)
	s.shards[shard].subtree = *newSubtree(&s.cells, *pastBits, s.bucketSize(shard), sorted, append(kept[:done:done], l.began-1))
	for late := leaves[l.before:]; len(late) > 0; {
		entry, added := late[0].Added, []kt.Leaf(nil)
		for ; len(late) > 0 && late[0].Added == entry; late = late[1:] {
			added = append(added, late[0].Leaf)
		}
		done, _ := slices.BinarySearch(kept, entry)
		must(0, s.insert(shard, entry, added, slices.Compact(append(kept[:done:done], entry-1))))
	}
	var plan stamped.Plan
	for entry := range l.began + movingEntries {
		plan.Entries = append(plan.Entries, entry)
	}
	return plan.AppendChanges(nil, s.AppendLeaves(nil, len(s.shards)+shard, kt.Position(kept[len(kept)-1])), *pastBits)
}

func (l movedLog) store() *Store {
	s := newStore(host.OS{}, Config{Bits: epoch.Bits(*pastBits - 4), Window: pastWindow, Budget: fixed(29 << 30)})
	s.bytes.Store(l.held)
	size := kt.Size(l.began + movingEntries)
	c := &confirmed{head: &epoch.Head{Header: epoch.Header{Position: size.Last(), Final: true}}, log: fullLog{size: size}.log(nil)}
	c.kept = s.keptAt(&c.log, size)
	changes := make([][]stamped.Change, min(distinctShards, len(s.shards)))
	_ = host.Each(host.OS{}, len(changes), runtime.GOMAXPROCS(0), func(i int) error {
		changes[i] = l.fill(s, i, c.kept)
		return nil
	})
	for shard := range s.shards {
		s.shards[shard].subtree = s.shards[shard%len(changes)].subtree
	}
	c.log = newLogTail(new(logEdge))
	for top := epoch.EmptyTop(len(changes)); c.log.size() < size; {
		for i, next := range changes {
			if len(next) > 0 && kt.Size(next[0].Entry) == c.log.size() {
				top.Set(len(changes)+i, &epoch.Root{Population: map[bool]uint8{false: 1, true: 2}[next[0].Many], Hash: next[0].Hash})
				changes[i] = next[1:]
			}
		}
		root := top.Node(1)
		for range *pastBits - 6 {
			root = epoch.Join(root, root)
		}
		c.log.append(kt.LogEntry{Timestamp: kt.Timestamp(1e12 + 1000*c.log.size()), PrefixRoot: root.Hash})
	}
	for _, entry := range c.kept {
		roots := make([]epoch.Root, len(s.shards))
		for i := range roots {
			roots[i] = s.shards[i].root(entry)
		}
		c.tops = append(c.tops, epoch.NewTop(roots))
	}
	s.confirmed.Store(c)
	return s
}

// build returns the store's past, and reports what that of the whole tree would take.
func (l movedLog) build(b *testing.B, s *Store, disk host.Disk) *past.Past {
	workers, began := runtime.GOMAXPROCS(0), time.Now()
	config := past.Config{
		Host: host.OS{}, Disk: disk, Scheduler: admission.New(host.OS{}, workers, admission.Unlimited),
		Workers: workers, Window: pastWindow, Reach: l.reach,
	}
	p := must(past.Build(b.Context(), s, config, func(_ context.Context, from, to kt.Size, add func(kt.LogEntry) error) error {
		for ; from < to; from++ {
			must(0, add(s.Log().Entry(kt.Position(from))))
		}
		return nil
	}))
	b.Cleanup(p.Close)
	b.Logf("a whole past would take %v and %d MB of disk", time.Since(began)<<(12-*pastBits), p.DiskBytes()<<(12-*pastBits)/1e6)
	return p
}

// asker makes up one phone's questions, in the shapes that a drill's have. It leaves out those about the present.
type asker struct {
	*rand.Rand
	movedLog
	size          kt.Size
	distinguished []kt.Position
	frontier      []kt.Position
	queries       []kt.PathQuery
}

// ask adds a key at some entries.
func (a *asker) ask(entries ...kt.Position) {
	var key kt.SearchKey
	be.PutUint64(key[:], a.Uint64())
	slices.Sort(entries)
	for _, entry := range slices.Compact(entries) {
		if !slices.Contains(a.frontier, entry) {
			a.queries = append(a.queries, kt.PathQuery{Key: key, Entry: entry})
		}
	}
}

// closing is an owner's, who slept from two weeks to six months.
func (a *asker) closing() {
	entries := a.distinguished[len(a.distinguished)-3-a.IntN(30):]
	for range 6 {
		a.ask(entries...)
	}
}

// missed tells apart two versions that were added months ago, within a window. A sleeper needs about a fifth of this.
func (a *asker) missed() {
	entry := a.distinguished[len(a.distinguished)-3-a.IntN(30)]
	for range 4 {
		a.ask(entry-2048, entry-4096)
	}
}

// contact climbs from a head of the day before the move.
func (a *asker) contact() {
	entry := kt.Position(a.began-64-a.Uint32N(1300)) | 31
	for range 4 {
		a.ask(entry)
	}
}

// update shows the version that the move added, and returns its entry.
func (a *asker) update() kt.Position {
	added := kt.Position(a.began + a.Uint32N(movingEntries))
	before := kt.Frontier(kt.Size(added))[1:]
	a.ask(append(slices.DeleteFunc(before, func(p kt.Position) bool { return p < a.frontier[0] && a.before > 0 }), added)...)
	a.ask(added)
	return added
}

// copied is an owner's first visit to the new log.
func (a *asker) copied() {
	entries := slices.Clone(a.distinguished)
	for p := a.update(); p|(p+1) < kt.Position(a.size); {
		p |= p + 1
		entries = append(entries, p)
	}
	a.ask(entries...)
}

// BenchmarkPast reads the earlier paths that one phone asks for. A cold one finds nothing in the system's cache.
func BenchmarkPast(b *testing.B) {
	shapes := map[string][]struct {
		name string
		ask  func(*asker)
	}{
		"old": {{"closing", (*asker).closing}, {"missed", (*asker).missed}, {"contact", (*asker).contact}, {"tombstone", func(a *asker) { a.update() }}},
		"new": {{"copy", (*asker).copied}},
	}
	for _, l := range movedLogs {
		b.Run(l.name, func(b *testing.B) {
			l.before = benchsize.Of(l.before, 1000)
			s, disk := l.store(), &keptFiles{Disk: host.Dir(b.TempDir())}
			p, size := l.build(b, s, disk), s.Head().Size()
			a := &asker{
				Rand: rand.New(rand.NewPCG(1, 2)), movedLog: l, size: size,
				distinguished: kt.LastDistinguished(s.Log(), size, pastWindow, 48), frontier: kt.SearchEntries(s.Log(), size, pastWindow),
			}
			var (
				now     Reader
				earlier past.Reader
				paths   [256]kt.Path
			)
			now.OpenTree(s, size)
			read := func(ask func(*asker)) {
				a.queries = a.queries[:0]
				ask(a)
				must(0, cmp.Or(earlier.Open(p, size, &now, nil), earlier.ReadPaths(a.queries, paths[:len(a.queries)])))
			}
			for _, shape := range shapes[l.name] {
				b.Run(shape.name+"/warm", func(b *testing.B) {
					for range 10 << *pastBits {
						read(shape.ask)
					}
					for b.Loop() {
						read(shape.ask)
					}
				})
				b.Run(shape.name+"/cold", func(b *testing.B) {
					for b.Loop() {
						b.StopTimer()
						for _, file := range disk.files {
							file.Evict(0, p.DiskBytes())
						}
						b.StartTimer()
						read(shape.ask)
					}
				})
			}
		})
	}
}
