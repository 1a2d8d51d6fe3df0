package trail

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/serve/top"
	"keyferry.example/keyferry/kt"
)

var benchTrails = flag.Int("trails", 20_000, "in the benchmarks' cache")

// madeUp is a cache of trails with nine siblings and three states each, about five to a subtree.
type madeUp struct {
	*world
	nodes [][3]kt.Hash // by key
}

func makeUp(b *testing.B) *madeUp {
	m := &madeUp{world: newWorld(b, 1, int64(*benchTrails)*1200, 0, 0)}
	m.kept = Kept{Entries: []kt.Position{7, 11, 13}, Starts: 1}
	for m.depth = 1; 5<<m.depth < *benchTrails; {
		m.depth++
	}
	for range *benchTrails {
		key, paths, nodes := kt.SearchKey(m.hash()), make([]kt.Path, 3), [3]kt.Hash{}
		path := kt.Path{Siblings: make([]kt.Hash, m.depth+9), Leaf: kt.Leaf{Key: kt.SearchKey(m.hash())}, HasLeaf: true}
		for i, changed := range []int{9, 4, 2} {
			for d := range changed {
				path.Siblings[m.depth+d] = m.hash()
			}
			paths[i], nodes[i], path.Siblings = path, nodeOn(key, path, m.depth), slices.Clone(path.Siblings)
		}
		m.cache.Put(&m.work, m.depth, &m.kept, &key, m.kept.Entries, paths, true)
		m.keys, m.nodes = append(m.keys, key), append(m.nodes, nodes)
	}
	return m
}

// ladders returns a function that reads 16 trails at three entries each, from some key on.
func (m *madeUp) ladders() func(first int) {
	var work Workspace
	queries, nodes, paths := make([]kt.PathQuery, 48), make([]kt.Hash, 48), make([]kt.Path, 48)
	for i := range paths {
		paths[i].Siblings = make([]kt.Hash, mostDepth)
	}
	return func(first int) {
		for i := range queries {
			key := (first + i/3) % len(m.keys)
			queries[i], nodes[i] = kt.PathQuery{Key: m.keys[key], Entry: m.kept.Entries[i%3]}, m.nodes[key][i%3]
		}
		if len(m.cache.Read(&work, m.depth, queries, nodes, paths)) > 0 {
			m.Error("a miss")
		}
	}
}

func BenchmarkReadLadder(b *testing.B) {
	m := makeUp(b)
	for read, first := m.ladders(), 0; first < len(m.keys); first += 16 {
		read(first) // which checks and marks each state
	}
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for read := m.ladders(); pb.Next(); {
			read(rand.IntN(len(m.keys)))
		}
	})
	b.ReportMetric(float64(m.cache.Stats().Bytes)/float64(len(m.keys)), "B/trail")
}

func BenchmarkFollow(b *testing.B) {
	m := makeUp(b)
	e := &Epoch{Entry: 13, Depth: m.depth, Kept: &m.kept, Changes: make([]top.Change, len(m.keys)/256)}
	hashes := slices.Repeat([]kt.Hash{m.hash()}, 10)
	for b.Loop() {
		e.Entry++
		m.kept.Entries = kt.Frontier(e.Entry.Size())
		for i := range e.Changes { // in order
			gap := uint64(1<<63) / uint64(len(e.Changes)) * 2
			e.Changes[i] = top.Change{Start: uint64(i)*gap + m.Uint64N(gap), Hashes: hashes}
		}
		m.follow(e)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(m.cache.Stats().Patched), "ns/patch")
}
