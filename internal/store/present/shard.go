package present

import (
	"sync"
	"unsafe"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

type (
	stamp = stamped.Stamp
	leaf  = stamped.Leaf
)

// lateLeaf is a leaf that came after its shard was last laid out.
type lateLeaf struct {
	leaf
	next uint32 // one more than the index of the bucket's late leaf before it, or zero
}

type bucketPlace struct {
	start uint32 // in sorted
	late  uint32 // as lateLeaf.next, for its latest
}

// shard is one subtree of the prefix tree, small enough to be laid out again within an epoch.
//
// Its upper levels are complete and lie in an array, so a path's addresses all follow from the key,
// and the waits for memory overlap.
type shard struct {
	mu sync.RWMutex // the one writer reads without it
	subtree
}

type subtree struct {
	depth      int    // of its root, in the whole tree
	levels     int    // below its root, down to the buckets
	bucketSize int    // for which they were chosen
	layout     uint32 // counts those that the shard has had
	laidOut    stamp  // the last entry of the sorted leaves
	// nodes has the root at 1, and the children of node i at 2i and 2i+1.
	nodes   []cell
	buckets []bucketPlace // and one more, at which the last ends
	sorted  []leaf
	late    []lateLeaf
	older   versions // the values that the nodes had at the entries which lookups still read
	block   block    // the nodes, as the pool knows them
}

// takeCells gives s nodes that hold anything, and no versions.
func (s *subtree) takeCells(p *pool) {
	s.block = p.take(2 << s.levels)
	s.nodes, s.older = s.block.cells, newVersions(p, 2<<s.levels)
}

// replace makes the shard a copy that has just been given cells of its own.
func (s *shard) replace(fresh *subtree) {
	fresh.older.packed = fresh.older.end
	s.mu.Lock()
	s.subtree, *fresh = *fresh, s.subtree
	s.mu.Unlock()
	if fresh.nodes != nil {
		s.older.pool.giveBack(append(fresh.older.blocks, fresh.block)...)
	}
}

// nodeOf returns the node of the lowest level that a key lies under.
func (s *subtree) nodeOf(key *kt.SearchKey) int {
	return 1<<s.levels | int(start(key)<<s.depth>>(64-s.levels))
}

func (s *subtree) isBucket(index int) bool { return index >= 1<<s.levels }

func (s *subtree) bucketOf(index int) int { return index - 1<<s.levels }

func (s *subtree) leaves() int { return len(s.sorted) + len(s.late) }

func (s *subtree) bytes() int64 {
	return int64(len(s.nodes))*cellBytes + s.older.bytes() + sliceBytes(s.buckets) + sliceBytes(s.sorted) + sliceBytes(s.late)
}

func sliceBytes[T any](s []T) int64 { return int64(cap(s)) * int64(unsafe.Sizeof(*new(T))) }

// hashAt returns a node's value at a kept entry.
func (s *subtree) hashAt(index int, entry stamp) *kt.Hash {
	n := &s.nodes[index]
	older := s.older.list(n.link)
	for i := range older {
		if entry < older[i].link {
			return &older[i].hash
		}
	}
	return &n.hash
}

// loneLeaf returns a node's leaf if it had exactly one at a kept entry. Such a leaf rises to take
// its parent's place, so then and only then does a node have the value of a child.
func (s *subtree) loneLeaf(index int, entry stamp) *leaf {
	value := *s.hashAt(index, entry)
	for value != (kt.Hash{}) && !s.isBucket(index) {
		index *= 2
		if *s.hashAt(index, entry) != value {
			index++
		}
		if *s.hashAt(index, entry) != value {
			return nil
		}
	}
	if !s.isBucket(index) {
		return nil
	}
	b := s.gather(make(bucket, 0, usualBucket), s.bucketOf(index), entry)
	if len(b) != 1 {
		return nil
	}
	return b[0]
}

// root returns the shard's root at a kept entry.
func (s *subtree) root(entry stamp) epoch.Root { return s.rootOf(1, entry) }
