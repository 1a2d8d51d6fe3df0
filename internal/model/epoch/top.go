package epoch

import (
	"maps"
	"slices"

	"keyferry.example/keyferry/kt"
)

// Top is one entry's prefix tree from its root down to the partitions. The root is node 1, the
// children of node i are 2i and 2i+1, and the partitions' nodes come last, in order.
// After a call of Root, and until the next of Set, it is safe for concurrent use.
type Top struct {
	hashes     []kt.Hash
	population []uint8 // or stale
	lone       map[int]kt.Leaf
}

// stale marks a node that must be joined again.
const stale = 0xff

// EmptyTop returns the top of a tree with no leaves, and a power of two of partitions.
func EmptyTop(partitions int) *Top {
	return &Top{make([]kt.Hash, 2*partitions), make([]uint8, 2*partitions), map[int]kt.Leaf{}}
}

// NewTop joins the roots of all partitions.
func NewTop(roots []Root) *Top {
	t := EmptyTop(len(roots))
	for p := range roots {
		t.Set(len(roots)+p, &roots[p])
	}
	t.Root()
	return t
}

// Clone returns a copy that shares nothing.
func (t *Top) Clone() *Top {
	return &Top{slices.Clone(t.hashes), slices.Clone(t.population), maps.Clone(t.lone)}
}

// Join returns the parent of two subtrees. A lone leaf rises to take its parent's place.
func Join(left, right Root) Root {
	switch {
	case left.Population+right.Population > 1:
		return Root{Population: 2, Hash: kt.PrefixParent(&left.Hash, &right.Hash)}
	case left.Population == 1:
		return left
	default:
		return right
	}
}

// Set replaces a node. Those above it are rehashed when they are next read. Those below it are
// left as they were, so no search may descend to them.
func (t *Top) Set(node int, r *Root) {
	t.store(node, r)
	for node /= 2; node > 0; node /= 2 {
		t.population[node] = stale
	}
}

func (t *Top) store(node int, r *Root) {
	t.hashes[node], t.population[node] = r.Hash, r.Population
	if r.Population == 1 {
		t.lone[node] = r.Lone
	}
}

// Node returns a subtree.
func (t *Top) Node(node int) Root {
	t.refresh(node)
	r := Root{Population: t.population[node], Hash: t.hashes[node]}
	if r.Population == 1 {
		r.Lone = t.lone[node]
	}
	return r
}

func (t *Top) refresh(node int) {
	if t.population[node] == stale {
		joined := Join(t.Node(2*node), t.Node(2*node+1))
		t.store(node, &joined)
	}
}

// Root returns the root of the whole prefix tree.
func (t *Top) Root() kt.Hash {
	t.refresh(1)
	return t.hashes[1]
}

// Continues reports whether a partition has at least two leaves, so that its searches go on into it.
func (t *Top) Continues(p Partition) bool { return t.population[len(t.hashes)/2+int(p)] > 1 }

// ReadLevel sets nodes to the level that has so many, and reports whether each of them has a leaf.
func (t *Top) ReadLevel(nodes []kt.Hash) bool {
	copy(nodes, t.hashes[len(nodes):])
	return !slices.Contains(t.population[len(nodes):2*len(nodes)], 0)
}

// Descend starts path with the search for key. It reports whether the search ended here;
// otherwise the key's partition has at least two leaves, and must continue it. Root must be called first.
func (t *Top) Descend(key *kt.SearchKey, path *kt.Path) (ended bool) {
	i, siblings := 1, path.Siblings[:0]
	for t.population[i] > 1 && 2*i < len(t.hashes) {
		i += i + key.Bit(len(siblings))
		siblings = append(siblings, t.hashes[i^1])
	}
	*path = kt.Path{Siblings: siblings}
	if t.population[i] > 1 {
		return false
	}
	path.HasLeaf = t.population[i] == 1
	if path.HasLeaf {
		path.Leaf = t.lone[i]
	}
	return true
}
