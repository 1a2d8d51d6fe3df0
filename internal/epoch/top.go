package epoch

import "keyferry.example/keyferry/kt"

// Top is one entry's prefix tree from its root down to the partitions.
type Top struct {
	// The root is node 1, and the children of node i are 2i and 2i+1.
	hashes     []kt.Hash
	population []uint8
	lone       map[int]kt.Leaf
}

// NewTop joins the roots of all partitions, a power of two of them.
func NewTop(roots []Root) *Top {
	n := len(roots)
	t := &Top{hashes: make([]kt.Hash, 2*n), population: make([]uint8, 2*n), lone: map[int]kt.Leaf{}}
	for p := range roots {
		t.set(n+p, &roots[p])
	}
	for i := n - 1; i > 0; i-- {
		joined := Join(t.node(2*i), t.node(2*i+1))
		t.set(i, &joined)
	}
	return t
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

func (t *Top) set(i int, r *Root) {
	t.hashes[i], t.population[i] = r.Hash, r.Population
	if r.Population == 1 {
		t.lone[i] = r.Lone
	}
}

func (t *Top) node(i int) Root { return Root{t.population[i], t.hashes[i], t.lone[i]} }

// Root returns the root of the whole prefix tree.
func (t *Top) Root() kt.Hash { return t.hashes[1] }

// Descend starts path with the search for key. It reports whether the search ended here;
// otherwise the key's partition has at least two leaves, and must continue it.
func (t *Top) Descend(key *kt.SearchKey, path *kt.Path) (ended bool) {
	i, siblings := 1, path.Siblings[:0]
	for t.population[i] > 1 && 2*i < len(t.hashes) {
		i += i + key.Bit(len(siblings))
		siblings = append(siblings, t.hashes[i^1])
	}
	if *path = (kt.Path{Siblings: siblings}); t.population[i] > 1 {
		return false
	}
	path.Leaf, path.HasLeaf = t.lone[i]
	return true
}
