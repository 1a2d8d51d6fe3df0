package prefix

import (
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/kt"
)

// bytesPerLeaf is about the most that a small subtree takes in a file, for each of its leaves.
const bytesPerLeaf = 112

// Prefetch has the disk read, all at once, the pages that inserting some leaves would fault in one
// at a time. Only the writer may call it.
func (t *Tree) Prefetch(leaves []kt.Leaf) {
	type descent struct {
		node
		key *kt.SearchKey
	}
	waiting := make([]descent, len(leaves))
	for i := range leaves {
		waiting[i] = descent{t.root, &leaves[i].Key}
	}
	// A path may go through several layers, and each tells where it goes on in the next.
	for len(waiting) > 0 {
		still := waiting[:0]
		for _, d := range waiting {
			if t.descendToCold(&d.node, d.key) {
				host.Prefetch(t.subtree(&d.node))
				still = append(still, d)
			}
		}
		waiting = still
	}
}

// descendToCold moves n down the path to a key, as far as the next small subtree that lies apart
// from the records before it. It reports whether there is one.
func (v *view) descendToCold(n *node, key *kt.SearchKey) bool {
	var children [2]node
	for n.isFork() {
		parent := n.ref
		v.split(n, &children)
		*n = children[key.Bit(n.depth)]
		if n.count > 0 && n.ref.region().isLower() && !n.ref.justBefore(parent) {
			return true
		}
	}
	if n.patched == 0 {
		return false
	}
	*n, _ = v.unpatch(n)
	return true
}

// justBefore reports whether a record may be in the stretch of file that ends with another.
func (r ref) justBefore(other ref) bool {
	return r.region() == other.region() && (other.place()-r.place())*alignment <= upperLeaves*bytesPerLeaf
}

// subtree returns about the stretch of a file that has a small subtree. Children come before their parent.
func (v *view) subtree(n *node) []byte {
	nodes, at := v.section(n.ref)
	size := int(n.count) * bytesPerLeaf
	if !n.isFork() {
		return nodes[at:min(at+size, len(nodes))]
	}
	return nodes[max(at-size, 0):min(at+2*bytesPerLeaf, len(nodes))]
}
