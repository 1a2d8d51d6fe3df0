package kt

import "slices"

// climbs remembers the nodes that were last hashed on the paths of a response's keys. A search proves each key in several
// entries, and the lower part of its path is mostly the same in all. A parent is recalled only for the very same children, so
// this changes no value. A nil climbs remembers nothing.
type climbs struct {
	keys  []SearchKey
	paths [][]hashedNode // as keys, and then by depth; they may be left from another response
}

type hashedNode struct {
	left, right, parent Hash
	known               bool
}

// mostClimbs and deepestClimb bound the memory. Few ladders have more keys, and a tree of billions of leaves has few deeper paths.
const mostClimbs, deepestClimb = 16, 48

func (c *climbs) reset() { c.keys = c.keys[:0] }

// path returns a key's nodes above some depth, or nil.
func (c *climbs) path(key *SearchKey, depth int) []hashedNode {
	if c == nil || depth > deepestClimb {
		return nil
	}
	i := slices.Index(c.keys, *key)
	if i < 0 {
		if i = len(c.keys); i == mostClimbs {
			return nil
		}
		if c.keys = append(c.keys, *key); i == len(c.paths) {
			c.paths = append(c.paths, make([]hashedNode, deepestClimb))
		}
	}
	return c.paths[i]
}

// parentAt is PrefixParent for the node at some depth of a path, which may be nil.
func parentAt(path []hashedNode, depth int, left, right *Hash) Hash {
	if path == nil {
		return PrefixParent(left, right)
	}
	n := &path[depth]
	if !n.known || n.left != *left || n.right != *right {
		n.left, n.right, n.parent, n.known = *left, *right, PrefixParent(left, right), true
	}
	return n.parent
}
