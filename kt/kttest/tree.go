package kttest

import "keyferry.example/keyferry/kt"

// node is an immutable prefix tree, written to be plainly right. The empty tree is nil.
type node struct {
	value    kt.Hash
	leaf     *kt.Leaf
	children [2]*node
}

func (n *node) hash() kt.Hash {
	if n == nil {
		return kt.Hash{}
	}
	return n.value
}

// parent joins two subtrees. A lone leaf moves up instead.
func parent(children [2]*node) *node {
	for side, child := range children {
		if children[1-side] == nil && (child == nil || child.leaf != nil) {
			return child
		}
	}
	left, right := children[0].hash(), children[1].hash()
	return &node{value: kt.PrefixParent(&left, &right), children: children}
}

// with returns the subtree at the given depth with a key's leaf replaced, or removed if leaf is nil.
func (n *node) with(key *kt.SearchKey, leaf *kt.Leaf, depth int) *node {
	var children [2]*node
	switch {
	case n != nil && n.leaf == nil:
		children = n.children
	case n != nil && n.leaf.Key != *key:
		children[n.leaf.Key.Bit(depth)] = n
	case leaf == nil:
		return nil
	default:
		return &node{value: leaf.Value(), leaf: leaf}
	}
	side := key.Bit(depth)
	children[side] = children[side].with(key, leaf, depth+1)
	return parent(children)
}

func (n *node) search(key *kt.SearchKey, path *kt.Path) {
	*path = kt.Path{Siblings: path.Siblings[:0]}
	for n != nil && n.leaf == nil {
		side := key.Bit(len(path.Siblings))
		path.Siblings, n = append(path.Siblings, n.children[1-side].hash()), n.children[side]
	}
	if n != nil {
		path.Leaf, path.HasLeaf = *n.leaf, true
	}
}

// holds reports whether a key has the given leaf, or none if leaf is nil.
func (n *node) holds(key *kt.SearchKey, leaf *kt.Leaf) bool {
	var path kt.Path
	n.search(key, &path)
	if !path.Includes(key) {
		return leaf == nil
	}
	return leaf != nil && *leaf == path.Leaf
}

// entry is a log entry, with the whole log as it then was.
type entry struct {
	kt.LogEntry
	tree     *node
	subtrees []kt.Hash // by level, the heads of the balanced subtrees that end here
	changes  int       // how many of the log's changes it includes
}

// entries is a log tree and its prefix trees.
type entries []entry

func (e entries) Entry(p kt.Position) kt.LogEntry { return e[p].LogEntry }

func (e entries) Subtree(level int, index uint64) kt.Hash {
	return e[(index+1)<<level-1].subtrees[level]
}

func (e entries) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	for i := range queries {
		e[queries[i].Entry].tree.search(&queries[i].Key, &paths[i])
		clear(paths[i].Siblings[:min(queries[i].Known, len(paths[i].Siblings))]) // so that a prover which uses them is caught
	}
	return nil
}

func (e entries) with(next entry) entries {
	next.PrefixRoot = next.tree.hash()
	next.subtrees = []kt.Hash{next.Value()}
	for level := 0; len(e)>>level&1 == 1; level++ {
		left := e[len(e)-1<<level].subtrees[level]
		next.subtrees = append(next.subtrees, kt.LogParent(level, &left, &next.subtrees[level]))
	}
	return append(e, next)
}
