package tree

import (
	"slices"

	"keyferry.example/keyferry/kt"
)

// ReadLevel implements kt.LevelReader.
func (r *Reader) ReadLevel(entry kt.Position, under int, nodes []kt.Hash) bool {
	t, first := r.tree, under*len(nodes)
	top := t.view.Load().top(entry)
	if top == nil || t.config.Range != t.config.Bits.All() {
		return false
	}
	for done := 0; done < len(nodes); {
		if depthOf(first) <= int(t.config.Bits) {
			nodes[done] = top.Node(first + done).Hash
			done++
		} else if t.readNode(first+done, func(root *branch) { done += r.readRun(root, stamp(entry), first+done, nodes[done:]) }) != nil {
			*r = Reader{tree: t} // its plan may be half made
			return false
		}
	}
	return t.keeps(entry) == nil && !slices.Contains(nodes, kt.Hash{}) // a search may end above an empty node's level
}

// longestRun is how many nodes of a level are hashed together.
const longestRun = 64

// readRun sets the first of some neighbouring nodes, as far as one shard has them, and returns how many those are.
func (r *Reader) readRun(root *branch, entry stamp, first int, nodes []kt.Hash) int {
	b := root.find(first)
	level := depthOf(first) - depthOf(b.node)
	if level == 0 {
		nodes[0] = b.values.upTo(entry).latest().Hash
		return 1
	}
	s, node := b.shard, within(first, level)
	nodes = nodes[:min(len(nodes), 2<<level-node, longestRun)]
	if level > s.levels {
		r.hashRun(s, entry, node, nodes)
		return len(nodes)
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for i := range nodes {
		nodes[i] = s.valueAt(node+i, entry).Hash
	}
	return len(nodes)
}

// hashRun is readRun for nodes below a shard's pages. It hashes leaves only for those below the buckets.
func (r *Reader) hashRun(s *shard, entry stamp, first int, nodes []kt.Hash) {
	var planned [longestRun]*kt.Hash
	below := depthOf(first) - s.levels
	r.entries = append(r.entries[:0], entry)
	r.plan.Entries = r.entries
	for i := range nodes {
		node, mark := first+i, r.plan.Mark()
		if i == 0 || node&(1<<below-1) == 0 {
			r.page.open(s, node>>below-s.pages())
		}
		if deeper := below - bucketLevels; deeper <= 0 {
			r.page.push(&r.plan, node<<-deeper%pageBuckets, 1<<-deeper)
		} else {
			if i == 0 || node&(1<<deeper-1) == 0 {
				r.leaves = r.page.appendLeaves(r.leaves[:0], node>>deeper%pageBuckets, entry)
			}
			under := r.leaves
			for level := range deeper {
				under = under.Split(s.pageDepth() + bucketLevels + level)[node>>(deeper-1-level)&1]
			}
			r.plan.Push(under, s.pageDepth()+below)
		}
		if planned[i] = &noValue.Hash; r.plan.Mark() > mark {
			planned[i], _ = r.plan.Latest()
		}
	}
	r.plan.Run()
	for i := range nodes {
		nodes[i] = *planned[i]
	}
}
