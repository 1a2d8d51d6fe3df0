package tree

import (
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/testing/benchsize"
	"keyferry.example/keyferry/kt"
)

var (
	benchPartitions = flag.Int("partitions", 4, "how many of a full-size tree's 256 partitions BenchmarkEarlier builds")
	benchTables     = flag.Bool("tables", true, "whether BenchmarkEarlier's tree has tables")
	benchPrefetch   = flag.Bool("prefetch", true, "whether BenchmarkEarlier asks the disk for all of a phone's reads first")
)

// A log of 200 million versions and 18 months, whose 40 million labels then move. Every 2^19th entry is distinguished.
const (
	movedFrom, movedSize = 47_304_000, movedFrom + 1300
	distinguishedLevel   = 19
)

// movedLeaves returns a partition's leaves in order of key. Each account's versions are spread evenly from its birth on.
func movedLeaves(p epoch.Partition) (leaves stamped.Leaves) {
	r, labels := rand.New(rand.NewPCG(uint64(p), 0)), benchsize.Of(40_000_000>>8, 1000)
	for i := range 6 * labels {
		l := &stamped.Leaf{Leaf: kt.Leaf{Key: randomKey(r)}, Added: movedFrom + r.Uint32N(movedSize-movedFrom)}
		if l.Key[0] = byte(p); i >= labels {
			l.Added = stamp((movedFrom - 1) * (1 - r.Float64()*r.Float64()))
		}
		leaves = append(leaves, l)
	}
	slices.SortFunc(leaves, func(a, b *stamped.Leaf) int { return compareKeys(&a.Key, &b.Key) })
	return leaves
}

func movedTree(b *testing.B, tabled []kt.Position) *Tree {
	disk, config := host.Dir(b.TempDir()), Config{Bits: 8, Range: epoch.Range{End: epoch.Partition(*benchPartitions)}, Budget: 1 << 30}
	var building time.Duration
	for p := range config.Range.End {
		leaves := movedLeaves(p)
		source := func(to stamped.Leaves, node int) (stamped.Leaves, error) {
			for ; len(leaves) > 0 && nodeOf(&leaves[0].Key, depthOf(node)) == node; leaves = leaves[1:] {
				to = append(to, leaves[0])
			}
			return to, nil
		}
		searched := slices.DeleteFunc(kt.Frontier(movedSize), func(e kt.Position) bool { return e+1<<distinguishedLevel < movedSize })
		began := time.Now()
		must(b, Build(disk, config, p, Content{Entries: searched, Leaves: len(leaves), Source: source, History: true, Tabled: tabled}))
		building += time.Since(began)
	}
	tree, err := Open(host.OS{}, allOn(disk), config)
	must(b, err)
	b.Cleanup(tree.Close)
	u := tree.Usage()
	b.Logf("a leaf takes %d bytes of hot files, %d of history, and %v to build", u.HotBytes/u.Leaves, u.ColdBytes/u.Leaves, building/time.Duration(u.Leaves))
	return tree
}

// BenchmarkEarlier reads the paths below the partitions' roots that one phone asks for, in the shapes that a drill's have.
func BenchmarkEarlier(b *testing.B) {
	var distinguished, tabled []kt.Position
	for i := range kt.Position(48) {
		distinguished = append(distinguished, (movedSize>>distinguishedLevel-47+i)<<distinguishedLevel-1)
	}
	if *benchTables {
		tabled = distinguished
	}
	tree, r := movedTree(b, tabled), rand.New(rand.NewPCG(1, 2))
	reader, paths := tree.NewReader(), make([]kt.Path, 64)
	reader.Prefetched = *benchPrefetch
	for _, shape := range []struct {
		name    string
		keys    int
		entries func() []kt.Position
	}{
		{"closing", 6, func() []kt.Position { return distinguished[45-r.IntN(30) : 47] }},
		{"missed", 4, func() []kt.Position { e := distinguished[45-r.IntN(30)]; return []kt.Position{e - 1<<18, e - 1<<17} }},
		{"contact", 4, func() []kt.Position { return []kt.Position{kt.Position(movedFrom - 4096 - r.IntN(80_000))} }},
		{"tombstone", 2, func() []kt.Position {
			return slices.DeleteFunc(kt.Frontier(kt.Size(movedSize-r.IntN(1300))), func(e kt.Position) bool { return e < movedFrom })
		}},
	} {
		inEachCache(b, shape.name, tree, func() {
			entries, keys := shape.entries(), make([]kt.SearchKey, shape.keys)
			for i := range keys {
				keys[i] = randomKey(r)
				if keys[i][0] = byte(r.IntN(*benchPartitions)); *benchPrefetch {
					tree.PrefetchPaths(&keys[i], entries)
				}
			}
			for _, key := range keys {
				for i := range paths {
					paths[i].Siblings = paths[i].Siblings[:0]
				}
				must(b, reader.Paths(&key, entries, paths[:len(entries)]))
			}
		})
	}
	inEachCache(b, "top", tree, func() {
		var entries [256]kt.Position // a few partitions at many entries stand for many at one
		for p := range entries {
			if entries[p] = kt.Position(r.IntN(movedSize)); *benchPrefetch {
				tree.PrefetchRoots(epoch.Partition(p%*benchPartitions), entries[p:p+1])
			}
		}
		for p := range entries {
			must(b, reader.Roots(epoch.Partition(p%*benchPartitions), entries[p:p+1], func(int, epoch.Root) {}))
		}
	})
}

func inEachCache(b *testing.B, name string, tree *Tree, read func()) {
	for _, cache := range []string{"warm", "cold"} {
		b.Run(name+"/"+cache, func(b *testing.B) {
			tree.cacheHistory()
			var before, after unix.Rusage
			must(b, unix.Getrusage(unix.RUSAGE_SELF, &before))
			for b.Loop() {
				if cache == "cold" {
					b.StopTimer()
					tree.evictHistory()
					b.StartTimer()
				}
				read()
			}
			must(b, unix.Getrusage(unix.RUSAGE_SELF, &after))
			b.ReportMetric(float64(after.Inblock-before.Inblock)/8/float64(b.N), "pages/op")
		})
	}
}

func (t *Tree) cacheHistory() {
	for i := range t.partitions {
		for s := range t.partitions[i].root.Load().shards {
			for _, file := range [...][]byte{s.mapped, s.coldMapped, s.table.mapped} {
				crc32.ChecksumIEEE(file)
			}
		}
	}
}

// evictHistory leaves only the tables' offsets and upper levels, which are about a byte for each leaf.
func (t *Tree) evictHistory() {
	for i := range t.partitions {
		for s := range t.partitions[i].root.Load().shards {
			if s.cold.Evict(0, int64(len(s.coldMapped))); s.table.file != nil {
				from := int64(le.Uint32(s.table.offsets[4*s.ordinal(max(2<<s.groupDepth()>>askedLevels, 1)):]))
				s.table.file.Evict(from, s.table.length-int64(len(s.table.offsets))-from)
			}
		}
	}
}

// BenchmarkVersions reads one earlier version of a label that has 3,550, which came a few at a time.
func BenchmarkVersions(b *testing.B) {
	labels, versions, record, written := benchsize.Of(400, 4), benchsize.Of(3550, 300), make([]byte, usualRecord), 0
	disk, config := unsynced{host.Dir(b.TempDir())}, Config{
		Range: epoch.Range{End: 1}, Budget: 4 << 20, Pace: func(bytes int) error { written += bytes; return nil },
		Follow: func(to, _ []byte, _ *epoch.Write) ([]byte, error) { return append(to, make([]byte, 2000)...), nil },
		Supersede: func(_ []byte, w *epoch.Write, add func(kt.Version, []byte)) error {
			add(w.First, record)
			return nil
		},
	}
	must(b, Build(disk, config, 0, Content{Fronts: func(int, func(epoch.LabelHash, []byte) error) error { return nil }}))
	tree, err := Open(host.OS{}, allOn(disk), config)
	must(b, err)
	defer tree.Close()
	for entry := range kt.Position(versions) {
		e := &epoch.Epoch{Header: epoch.Header{Position: entry}, Range: config.Range, Slices: make([]epoch.Slice, 1)}
		for i := range labels {
			e.Slices[0].Writes = append(e.Slices[0].Writes, epoch.Write{Hash: labelHash(i), First: kt.Version(entry)})
		}
		for must(b, errors.Join(tree.Apply(b.Context(), e), tree.Settle([]kt.Position{entry}))); tree.SweepIsDue(); {
			must(b, tree.Sweep())
		}
	}
	var r Versions
	for b.Loop() {
		must(b, r.Open(tree, labelHash(rand.IntN(labels)), tree.Size()))
		record, err = r.Append(record[:0], kt.Version(rand.IntN(versions)))
		must(b, err)
		r.Close()
	}
	b.ReportMetric(float64(tree.Extent(0).VersionBytes)/float64(labels*versions)-usualRecord, "index-B/version")
	b.ReportMetric(float64(written)/float64(labels*versions), "swept-B/version")
}

// BenchmarkWave reads what 20,000 sleepers need of each partition, from a cold disk. That is a hundredth of a full wave.
func BenchmarkWave(b *testing.B) {
	var tabled []kt.Position
	for i := range kt.Position(48) {
		tabled = append(tabled, (movedSize>>distinguishedLevel-47+i)<<distinguishedLevel-1)
	}
	tree, r := movedTree(b, tabled), rand.New(rand.NewPCG(1, 2))
	reader, paths := tree.NewReader(), make([]kt.Path, len(tabled))
	for _, warmed := range []bool{false, true} {
		b.Run(fmt.Sprint("warmed=", warmed), func(b *testing.B) {
			for b.Loop() {
				tree.evictHistory()
				for p := range epoch.Partition(*benchPartitions) {
					if warmed {
						must(b, tree.WarmHistory([]epoch.Partition{p}, checked.Unpaced))
					}
					for sleeper := range benchsize.Of(20_000, 256) {
						key, entries := randomKey(r), []kt.Position{kt.Position(movedFrom - r.IntN(movedFrom/2))}
						switch key[0] = byte(p); {
						case sleeper%256 < 6: // its own keys
							entries = tabled[45-r.IntN(40) : 47]
						case sleeper%256 < 8: // its contacts', and those of the versions that it missed
						case sleeper%3 == 0:
							must(b, reader.Roots(p, entries, func(int, epoch.Root) {}))
							fallthrough
						default:
							continue
						}
						for i := range paths {
							paths[i].Siblings = paths[i].Siblings[:0]
						}
						must(b, reader.Paths(&key, entries, paths[:len(entries)]))
					}
				}
			}
		})
	}
}
