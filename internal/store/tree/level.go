package tree

import (
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// ReadLevel implements kt.LevelReader.
func (r *Reader) ReadLevel(entry kt.Position, under int, nodes []kt.Hash) bool {
	t, first := r.tree, under*len(nodes)
	top := t.view.Load().top(entry)
	if top == nil || t.config.Range != t.config.Bits.All() {
		return false
	}
	var run [longestRun]stamped.Change
	for done := 0; done < len(nodes); {
		read := func(root *branch) {
			done += copyHashes(nodes[done:], run[:r.readRun(root, stamp(entry), first+done, run[:min(len(run), len(nodes)-done)])])
		}
		if depthOf(first) <= int(t.config.Bits) {
			nodes[done] = top.Node(first + done).Hash
			done++
		} else if t.readNode(first+done, read) != nil {
			*r = Reader{tree: t} // its plan may be half made
			return false
		}
	}
	return t.keeps(entry) == nil && !slices.Contains(nodes, kt.Hash{}) // a search may end above an empty node's level
}

func copyHashes(to []kt.Hash, nodes []stamped.Change) (copied int) {
	for i := range nodes {
		to[i] = nodes[i].Hash
	}
	return len(nodes)
}

// Subtrees sets nodes to the level of a partition that has so many. The entry must be kept unless the partition has history.
func (r *Reader) Subtrees(p epoch.Partition, entry kt.Position, nodes []epoch.Root) error {
	t, at, first := r.tree, stamp(entry), (1<<r.tree.config.Bits+int(p))*len(nodes)
	if err := t.view.Load().admit([]kt.Position{entry}); err != nil {
		return err
	}
	values := make([]stamped.Change, len(nodes))
	setNodes := func(root *branch) {
		for i := range values {
			if nodes[i] = (epoch.Root{Population: cappedLeafCount(&values[i]), Hash: values[i].Hash}); nodes[i].Population == 1 {
				nodes[i].Lone = root.appendLeaves(nil, first+i, at)[0].Leaf
			}
		}
	}
	kept := func() bool { return t.view.Load().horizon.keeps(at) }
	if kept() {
		read := false
		err := t.read(p, func(root *branch) {
			root.askLevel(len(values))
			for done := 0; done < len(values); {
				done += r.readRun(root, at, first+done, values[done:])
			}
			if read = kept(); read { // or it has been let go meanwhile
				setNodes(root)
			}
		})
		if err != nil {
			*r = Reader{tree: t} // its plan may be half made
		}
		if err != nil || read {
			return err
		}
	}
	return r.readEarlier(p, func(root *branch) {
		r.earlierLevel(root, at, values)
		setNodes(root)
	})
}

// longestRun is how many nodes of a level are hashed together.
const longestRun = 64

// readRun sets the first of some neighbouring nodes, as far as one shard has them, and returns how many those are.
func (r *Reader) readRun(root *branch, entry stamp, first int, nodes []stamped.Change) int {
	b := root.find(first)
	level := depthOf(first) - depthOf(b.node)
	if level == 0 {
		nodes[0] = *b.values.upTo(entry).latest()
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
		nodes[i] = *s.valueAt(node+i, entry)
	}
	return len(nodes)
}

// hashRun is readRun for nodes below a shard's pages. It hashes leaves only for those below the buckets.
func (r *Reader) hashRun(s *shard, entry stamp, first int, nodes []stamped.Change) {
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
		if planned[i], nodes[i].Many = &noValue.Hash, false; r.plan.Mark() > mark {
			planned[i], nodes[i].Many = r.plan.Latest()
		}
	}
	r.plan.Run()
	for i := range nodes {
		nodes[i].Hash = *planned[i]
	}
}
