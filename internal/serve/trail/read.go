package trail

import (
	"runtime"
	"slices"
	"unsafe"

	"keyferry.example/keyferry/internal/serve/top"
	"keyferry.example/keyferry/kt"
)

// Workspace is the memory in which one goroutine reads and writes trails. Its zero value is ready for use.
type Workspace struct {
	in, out cursor
	merged  []byte
	pruned  []byte
	patch   []byte
	keys    []keyQueries
	lines   []*byte
	missed  []int
}

// keyQueries is the queries for one key.
type keyQueries struct {
	start    uint64
	from, to int
}

// Read finishes paths that have been taken through a top of some depth, and returns the indexes of those that it could not.
// The top's node on path i is nodes[i], which is zero if that path has ended in the top. Queries are ordered as for a kt.PrefixReader.
// The result is valid until w is next used to read.
func (c *Cache) Read(w *Workspace, depth int, queries []kt.PathQuery, nodes []kt.Hash, paths []kt.Path) (missed []int) {
	w.keys, w.missed = w.keys[:0], w.missed[:0]
	for i := range queries {
		if nodes[i] == (kt.Hash{}) {
			continue
		}
		if start, n := top.Start(&queries[i].Key), len(w.keys); n > 0 && w.keys[n-1].start == start && w.keys[n-1].to == i {
			w.keys[n-1].to++
		} else {
			w.keys = append(w.keys, keyQueries{start, i, i + 1})
		}
	}
	misses := 0
	for keys := range slices.Chunk(w.keys, 32) {
		c.prefetch(w, keys)
		for _, k := range keys {
			before := len(w.missed)
			if c.readKey(w, k, depth, queries, nodes, paths); len(w.missed) > before {
				misses++
			}
		}
	}
	c.hits.Add(uint64(len(w.keys) - misses))
	if misses > 0 {
		c.misses.Add(uint64(misses))
	}
	return w.missed
}

func (c *Cache) readKey(w *Workspace, k keyQueries, depth int, queries []kt.PathQuery, nodes []kt.Hash, paths []kt.Path) {
	s := c.shardOf(k.start)
	s.mu.Lock()
	defer s.mu.Unlock()
	at, found := c.find(s, k.start)
	if found {
		s.slots[at].read()
		w.in.reset(s.record(&s.slots[at]), depth)
	}
	for i := k.from; i < k.to; i++ {
		if !found || !w.in.reach(&queries[i], &nodes[i]) {
			w.missed = append(w.missed, i)
			continue
		}
		path := &paths[i]
		path.Siblings = append(path.Siblings[:depth], w.in.siblings[depth:w.in.length]...)
		path.Leaf, path.HasLeaf = w.in.leaf, w.in.hasLeaf
	}
}

// reach goes on to the state for a query's entry, and reports whether that leads to a node.
// It hashes each state once, and marks it with the node that it led to.
func (c *cursor) reach(q *kt.PathQuery, node *kt.Hash) bool {
	c.seek(q.Entry)
	if c.state.mark() == markOf(node) && c.length > c.depth {
		return true
	}
	if path := c.path(); !Leads(&q.Key, &path, c.depth, node) {
		return false
	}
	c.state.setMark(markOf(node))
	return true
}

const lineSize = 64

// prefetch brings some keys' trails into the processor's cache, in three rounds in each of which all the waits for memory overlap.
// Taking a lock waits for earlier reads, so each round reads only once it has all its addresses.
func (c *Cache) prefetch(w *Workspace, keys []keyQueries) {
	for _, k := range keys {
		w.lines = append(w.lines, (*byte)(unsafe.Pointer(c.shardOf(k.start))))
	}
	w.touch()
	for _, k := range keys {
		s := c.shardOf(k.start)
		s.mu.Lock()
		near := c.guess(k.start, len(s.slots))
		for i := max(near-8, 0); i < min(near+9, len(s.slots)); i += lineSize / slotSize {
			w.lines = append(w.lines, (*byte)(unsafe.Pointer(&s.slots[i])))
		}
		s.mu.Unlock()
	}
	w.touch()
	for _, k := range keys {
		s := c.shardOf(k.start)
		s.mu.Lock()
		if at, found := c.find(s, k.start); found {
			w.want(s.record(&s.slots[at]))
		}
		s.mu.Unlock()
	}
	w.touch()
}

func (w *Workspace) want(record []byte) {
	for i := 0; i < len(record); i += lineSize {
		w.lines = append(w.lines, &record[i])
	}
}

// touch makes nothing of what it reads, so it may race with a writer.
//
//go:norace
func (w *Workspace) touch() {
	var sum byte
	for _, line := range w.lines {
		sum += *line
	}
	runtime.KeepAlive(sum)
	clear(w.lines)
	w.lines = w.lines[:0]
}
