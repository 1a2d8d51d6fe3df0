package prefix

import "keyferry.example/keyferry/kt"

// Leaves shows visit, in order of key, the leaves that a subtree had at a size. The subtree is one
// of those some levels below the root, counted from the left.
func (t *Tree) Leaves(levels, place int, size kt.Size, visit func(leaf kt.Leaf, added kt.Position)) {
	t.readAhead(levels, place)
	t.mu.RLock()
	defer t.mu.RUnlock()
	n := t.root
	for level := levels - 1; level >= 0; level-- {
		var children [2]node
		t.split(&n, &children)
		n = children[place>>level&1]
	}
	t.visitLeaves(&n, 0, size, visit)
}

// Added shows visit, in order of key, the leaves that the tree gained from one entry up to a size.
// It reads only the subtrees that have changed since that entry.
func (t *Tree) Added(first kt.Position, size kt.Size, visit func(leaf kt.Leaf, added kt.Position)) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	n := t.root
	t.visitLeaves(&n, first, size, visit)
}

func (v *view) visitLeaves(n *node, first kt.Position, size kt.Size, visit func(kt.Leaf, kt.Position)) {
	if len(n.spans) > 0 && kt.Position(fromOf(n.spans[len(n.spans)-spanSize:])) < first {
		return
	}
	if n.isFork() {
		var children [2]node
		v.split(n, &children)
		v.visitLeaves(&children[0], first, size, visit)
		v.visitLeaves(&children[1], first, size, visit)
		return
	}
	for leaves := v.leavesOf(n); leaves.len() > 0; {
		leaf := leaves.take()
		if added := kt.Position(stampOf(leaf)); added >= first && added.Size() <= size {
			visit(leafOf(leaf), added)
		}
	}
}
