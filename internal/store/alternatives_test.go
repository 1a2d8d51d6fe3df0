package store

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/kt"
)

// The layouts that journal/storage-layout.md compares with the one in use.

func init() {
	flag.Func("complete", "the levels that keep every hash, such as 0,5,10", func(levels string) error {
		policy.Complete = 0
		for level := range strings.SplitSeq(levels, ",") {
			if n, err := strconv.Atoi(level); err == nil {
				policy.Complete |= 1 << n
			}
		}
		return nil
	})
	flag.Func("checkpointed", "the leaves from which a node keeps its hashes at checkpoints", func(leaves string) error {
		n, err := strconv.ParseUint(leaves, 10, 32)
		policy.Checkpointed = uint32(n)
		return err
	})
}

// copied is a persistent tree in append-only arrays: each entry copies the paths that it changes.
type copied struct {
	nodes  []copiedNode // 0 is no node
	leaves []kt.Leaf
	roots  []copiedRoot
}

type copiedNode struct {
	hashes   [2]kt.Hash
	children [2]int32 // a leaf if negative
}

type copiedRoot struct {
	entry uint32
	node  int32
}

func (c *copied) insert(at int32, depth int, added []int32) (int32, kt.Hash) {
	if at < 0 {
		at, added = 0, append(added[:len(added):len(added)], at)
	}
	if at == 0 && len(added) == 1 {
		return added[0], c.leaves[^added[0]].Value()
	}
	var sides [2][]int32
	for _, leaf := range added {
		side := c.leaves[^leaf].Key.Bit(depth)
		sides[side] = append(sides[side], leaf)
	}
	n := c.nodes[at]
	for side, leaves := range sides {
		if len(leaves) > 0 {
			n.children[side], n.hashes[side] = c.insert(n.children[side], depth+1, leaves)
		}
	}
	c.nodes = append(c.nodes, n)
	return int32(len(c.nodes) - 1), kt.PrefixParent(&n.hashes[0], &n.hashes[1])
}

func (c *copied) add(entry kt.Position, s *epoch.Slice) {
	var added []int32
	for _, leaf := range s.Leaves {
		added, c.leaves = append(added, ^int32(len(c.leaves))), append(c.leaves, leaf)
	}
	if len(added) > 0 {
		root, _ := c.insert(c.roots[len(c.roots)-1].node, int(benchBits), added)
		c.roots = append(c.roots, copiedRoot{uint32(entry), root})
	}
}

func (c *copied) path(key *kt.SearchKey, entry kt.Position, path *kt.Path) {
	low, high := 0, len(c.roots)
	for high-low > 1 {
		if middle := (low + high) / 2; c.roots[middle].entry <= uint32(entry) {
			low = middle
		} else {
			high = middle
		}
	}
	at := c.roots[low].node
	path.Siblings = path.Siblings[:0]
	for depth := int(benchBits); at > 0; depth++ {
		n, side := &c.nodes[at], key.Bit(depth)
		path.Siblings, at = append(path.Siblings, n.hashes[1-side]), n.children[side]
	}
	if path.HasLeaf = at < 0; path.HasLeaf {
		path.Leaf = c.leaves[^at]
	}
}

// BenchmarkPathCopying flatters that layout: it is on the heap, and has no checksums.
func BenchmarkPathCopying(b *testing.B) {
	w, c := newWorkload(), &copied{nodes: make([]copiedNode, 1), roots: make([]copiedRoot, 1)}
	for entry, slice := range w.past(*benchVersions) {
		c.add(entry, slice)
	}
	report(b, "build", map[string]float64{"tree-B/version": float64(72*len(c.nodes)+64*len(c.leaves)+8*len(c.roots)) / float64(len(c.leaves))})
	run := func(name string, choose func() []kt.Position) {
		b.Run(name, func(b *testing.B) {
			var path kt.Path
			for i := 0; b.Loop(); i++ {
				for _, entry := range choose() {
					c.path(&w.keys[i*7919%len(w.keys)], entry, &path)
				}
			}
		})
	}
	lookup, monitor := frontier(benchSize), nineMonths()
	run("lookup", func() []kt.Position { return lookup })
	run("monitor", func() []kt.Position { return monitor })
	run("any-entry", func() []kt.Position { return []kt.Position{kt.Position(w.pick.Uint64N(uint64(benchSize)))} })
	for entry, slice := range w.move(benchSize, len(w.labels)) {
		c.add(entry, slice)
	}
	run("update-proof", func() []kt.Position { return frontier(benchSize + kt.Size(1+w.pick.IntN(moveEpochs))) })
}

// BenchmarkPebble keeps the label records in Pebble, a key for each version and step, all cached.
func BenchmarkPebble(b *testing.B) {
	dir, w := b.TempDir(), newWorkload()
	options := &pebble.Options{CacheSize: 1 << 30, MemTableSize: 64 << 20, DisableWAL: true}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(dir, options)
	must(b, err)
	defer db.Close()
	key := func(hash epoch.LabelHash, kind byte, v kt.Version) []byte {
		return binary.BigEndian.AppendUint32(append(hash[:], kind), uint32(v))
	}
	random := rand.NewChaCha8([32]byte{1})
	noise := func(n int) []byte { b := make([]byte, n); random.Read(b); return b }
	var spent time.Duration
	for _, slice := range w.past(*benchVersions) {
		write, batch := &slice.Writes[0], db.NewBatch()
		batch.Set(key(write.Hash, 0, 0), binary.BigEndian.AppendUint32(write.Label, uint32(write.First)), nil)
		batch.Set(key(write.Hash, 1, write.First), noise(4+32+16+benchValue), nil)
		for _, step := range write.Steps {
			batch.Set(key(write.Hash, 2, step.Version), noise(32+len(step.Proof)), nil)
		}
		start := time.Now()
		must(b, batch.Commit(pebble.NoSync))
		spent += time.Since(start)
	}
	must(b, db.Compact(b.Context(), []byte{0}, []byte{1}, true))
	files, _ := os.ReadDir(dir)
	versions := float64(*benchVersions)
	report(b, "build", map[string]float64{
		"records-B/version": float64(db.Metrics().Total().TablesSize)/versions - benchValue,
		"ns/write":          float64(spent) / versions, "files": float64(len(files)),
	})
	get := func(key []byte) {
		_, closer, err := db.Get(key)
		if err != nil {
			b.Fatal(err)
		}
		closer.Close()
	}
	read := func(l *benchLabel) {
		get(key(l.hash, 0, 0))
		get(key(l.hash, 1, l.count-1))
		for _, v := range kt.AppendLadder(nil, l.count-1) {
			if get(key(l.hash, 2, v)); v < l.count-1 {
				get(key(l.hash, 1, v))
			}
		}
	}
	for i := range w.labels {
		read(&w.labels[i])
	}
	for name, choose := range map[string]func() int{"label": func() int { return w.pick.IntN(len(w.labels)) }, "longest-label": func() int { return 0 }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				read(&w.labels[choose()])
			}
		})
	}
}
