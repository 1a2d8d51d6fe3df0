package kt

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"
)

const (
	// WholeTopDepth is the most that is worth sending in one reply. A deeper top comes in branches.
	WholeTopDepth = 16
	// quickTopDepth is a depth that is cheap enough to read twice at once.
	quickTopDepth = 8
	// newestTopDepth is the most for an entry that is on the frontier for one head. One that stays
	// twice as long gets two levels more, so that no caller can have a deep top read at every head.
	newestTopDepth = 12
	// topReach is how far back from the head a top's span may go.
	topReach = 2 << MaxTopSpan
	topReads = 256 // paths in one call of ReadPaths
)

// TopCache keeps the upper levels of each frontier entry's prefix tree, which take a path for each
// two nodes to read. It is safe for concurrent use.
type TopCache struct {
	depth     int
	kept      [64]atomic.Pointer[prefixTop] // by the entry's place on the frontier
	landmarks landmarkTops
	branches  branchRing
	reading   atomic.Bool // a deep one, by its paths
}

type prefixTop struct {
	nodes []Hash // as in a Top
	asked int    // the depth, which a small tree does not reach
}

// NewTopCache returns a cache for tops of at most the given depth. Each takes 64 << depth bytes,
// and the branches of deeper ones take as much as two of those, or 256 KiB if that is more.
func NewTopCache(depth int) *TopCache {
	c := &TopCache{depth: depth}
	c.branches.kept = make([]atomic.Pointer[keptBranch], max(4<<depth>>BranchLevels, 1))
	return c
}

// TopNamesAt returns the names of the tops of a log's frontier.
func TopNamesAt(log LogReader, size Size) (names []TopName) {
	for full := range fullSubtrees(size) {
		names = append(names, nameOf(log.Subtree(full.level, full.index)))
	}
	return names
}

// Top answers with a top of the frontier, or if the source is closing with that of a landmark.
// It returns ErrNotFound if none has that name.
func (p *Prover) Top(out []byte, source *Source, q TopRequest, cache *TopCache) ([]byte, error) {
	if source.Closing {
		return cache.appendLandmark(out, source, q.Name)
	}
	for full := range fullSubtrees(source.Head.Size) {
		switch {
		case nameOf(source.Log.Subtree(full.level, full.index)) != q.Name:
		case q.Branch > 0:
			return cache.branches.append(out, source.Prefix, full.end().Last(), q), nil
		default:
			return p.appendTop(out, source, full, q.TopShape, cache)
		}
	}
	return out, ErrNotFound
}

func (p *Prover) appendTop(out []byte, source *Source, full subtree, most TopShape, cache *TopCache) ([]byte, error) {
	if _, err := p.start(nil, source, 0, nil, false); err != nil {
		return out, err
	}
	entry := full.end().Last()
	depth, span := min(int(most.Depth), newestTopDepth+2*full.level), min(int(most.Span), full.level)
	if entry < p.searchStart() {
		depth = 0
	}
	if source.Head.Size-full.end()+1<<span > topReach {
		span = 0
	}
	lowest, err := cache.level(source, entry, depth)
	if err != nil {
		return out, err
	}
	return encodeTop(out, source.Log, full, span, lowest), nil
}

// encodeTop appends what ParseTop reads, given the lowest level of the prefix tree of a subtree's last entry.
func encodeTop(out []byte, log LogReader, full subtree, span int, lowest []Hash) []byte {
	entry := full.end().Last()
	out = append(out, byte(bits.Len(uint(len(lowest)))-1), byte(span), byte(full.level))
	out = appendHashes(appendNumber(out, log.Entry(entry).Timestamp), lowest)
	for leaf := uint64(full.end()) - 1<<span; leaf < uint64(entry); leaf++ {
		out = appendHash(out, log.Subtree(0, leaf))
	}
	for level := span; level < full.level; level++ {
		out = appendHash(out, log.Subtree(level, uint64(entry)>>level-1))
	}
	return out
}

// level returns the nodes of an entry's prefix tree at some depth, or at the nearest above that it can.
func (c *TopCache) level(source *Source, entry Position, depth int) ([]Hash, error) {
	slot, root := &c.kept[bits.OnesCount64(uint64(entry.Size()))-1], source.Log.Entry(entry).PrefixRoot
	top := slot.Load()
	if top == nil || top.nodes[1] != root {
		top = &prefixTop{nodes: []Hash{1: root}}
	}
	depth = min(depth, c.depth)
	if _, quick := source.Prefix.(LevelReader); !quick && depth > max(top.asked, quickTopDepth) {
		if c.reading.CompareAndSwap(false, true) {
			defer c.reading.Store(false)
		} else {
			depth = max(top.asked, quickTopDepth)
		}
	}
	if depth > top.asked {
		nodes, err := readPrefixTop(source.Prefix, entry, root, depth)
		if err != nil {
			return nil, err
		}
		top = &prefixTop{nodes, depth}
		slot.Store(top)
	}
	width := min(1<<depth, len(top.nodes)/2)
	return top.nodes[width : 2*width], nil
}

// readPrefixTop sends one search through each two nodes of the lowest level. If one ends above that
// level, it starts again with a top that ends there.
func readPrefixTop(tree PrefixReader, entry Position, root Hash, depth int) ([]Hash, error) {
	if depth == 0 {
		return []Hash{1: root}, nil
	}
	nodes := make([]Hash, 1<<depth, 2<<depth)
	if levels, ok := tree.(LevelReader); ok && levels.ReadLevel(entry, 1, nodes[1<<depth:2<<depth]) {
		nodes = nodes[:2<<depth]
	}
	reads := min(topReads, 1<<depth/2)
	queries, paths := make([]PathQuery, reads), make([]Path, reads)
	for len(nodes) < 2<<depth {
		for i := range queries {
			queries[i].Entry = entry
			binary.BigEndian.PutUint32(queries[i].Key[:], uint32(len(nodes)+2*i)<<(32-depth))
		}
		if err := tree.ReadPaths(queries, paths); err != nil {
			return nil, err
		}
		for i := range paths {
			if ends := len(paths[i].Siblings); ends < depth {
				return readPrefixTop(tree, entry, root, ends)
			}
			nodes = append(nodes, paths[i].leftmostAt(depth), paths[i].Siblings[depth-1])
		}
	}
	if joinPrefix(nodes, 1, depth); nodes[1] != root {
		return nil, ErrInconsistent
	}
	return nodes, nil
}

// leftmostAt returns the node at some depth of a path that only turns left below it.
func (p *Path) leftmostAt(depth int) (node Hash) {
	if p.HasLeaf {
		node = p.Leaf.Value()
	}
	for d := len(p.Siblings) - 1; d >= depth; d-- {
		node = PrefixParent(&node, &p.Siblings[d])
	}
	return node
}
