package prefix

import "keyferry.example/keyferry/kt"

// Leaves shows visit, in order of key, the leaves that a subtree had at a size. The subtree is one
// of those some levels below the root, counted from the left.
func (t *Tree) Leaves(levels, place int, size kt.Size, visit func(leaf kt.Leaf, added kt.Position)) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	n := t.root
	for level := levels - 1; level >= 0; level-- {
		var children [2]node
		t.split(&n, &children)
		n = children[place>>level&1]
	}
	t.visitLeaves(&n, size, visit)
}

func (v *view) visitLeaves(n *node, size kt.Size, visit func(kt.Leaf, kt.Position)) {
	if n.isFork() {
		var children [2]node
		v.split(n, &children)
		v.visitLeaves(&children[0], size, visit)
		v.visitLeaves(&children[1], size, visit)
		return
	}
	for leaves := v.leavesOf(n); leaves.len() > 0; {
		leaf := leaves.take()
		if added := kt.Position(stampOf(leaf)); added.Size() <= size {
			visit(leafOf(leaf), added)
		}
	}
}
