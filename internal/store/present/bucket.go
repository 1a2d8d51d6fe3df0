package present

import (
	"bytes"
	"slices"

	"keyferry.example/keyferry/kt"
)

// bucket is the leaves under one node of a shard's lowest level, in order of key. No hash below that
// level is stored, since a dozen leaves are hashed in about the time that fetching them takes.
type bucket []hashedLeaf

type hashedLeaf struct {
	*leaf
	value kt.Hash
}

// usualBucket is room for nearly every bucket.
const usualBucket = 48

// gather returns a bucket's leaves that were added by an entry, in the memory of room.
func (s *subtree) gather(room bucket, index int, entry stamp) bucket {
	b, place := room[:0], s.buckets[index]
	for i := place.start; i < s.buckets[index+1].start; i++ {
		b = b.with(&s.sorted[i], entry)
	}
	for next := place.late; next != 0; next = s.late[next-1].next {
		b = b.with(&s.late[next-1].leaf, entry)
		for i := len(b) - 1; i > 0 && compareLeaves(b[i].leaf, b[i-1].leaf) < 0; i-- {
			b[i], b[i-1] = b[i-1], b[i]
		}
	}
	return b
}

// each shows visit the leaves that were added by an entry, in order of key.
func (s *subtree) each(entry stamp, visit func(*leaf)) {
	room := make(bucket, 0, usualBucket)
	for index := range 1 << s.levels {
		for _, l := range s.gather(room, index, entry) {
			visit(l.leaf)
		}
	}
}

func (b bucket) with(l *leaf, entry stamp) bucket {
	if l.added > entry {
		return b
	}
	return append(b, hashedLeaf{leaf: l})
}

func compareLeaves(a, b *leaf) int { return bytes.Compare(a.Key[:], b.Key[:]) }

// hashLeaves sets each leaf's value, which hash and descend need.
func (b bucket) hashLeaves() {
	for i := range b {
		b[i].value = b[i].Value()
	}
}

func (b bucket) repeatsKey() bool {
	for i := 1; i < len(b); i++ {
		if b[i].Key == b[i-1].Key {
			return true
		}
	}
	return false
}

// split returns the leaves under each child of the node, at a depth, that has those of b.
func (b bucket) split(depth int) [2]bucket {
	middle := slices.IndexFunc(b, func(l hashedLeaf) bool { return l.Key.Bit(depth) == 1 })
	if middle < 0 {
		middle = len(b)
	}
	return [2]bucket{b[:middle], b[middle:]}
}

// count returns how many of the leaves an entry has, and one of them.
func (b bucket) count(entry stamp) (n int, one *hashedLeaf) {
	for i := range b {
		if b[i].added <= entry {
			n, one = n+1, &b[i]
		}
	}
	return n, one
}

// hash returns the value that the node, at a depth, which has these leaves had at an entry.
func (b bucket) hash(depth int, entry stamp) kt.Hash {
	switch n, one := b.count(entry); n {
	case 0:
		return kt.Hash{}
	case 1:
		return one.value
	}
	halves := b.split(depth)
	left, right := halves[0].hash(depth+1, entry), halves[1].hash(depth+1, entry)
	return kt.PrefixParent(&left, &right)
}

// descend finishes the searches for a key in some entries, which ascend, from the node at a depth
// that has these leaves.
func (b bucket) descend(key *kt.SearchKey, depth int, entries []stamp, paths []kt.Path) {
	for ; ; depth++ {
		// Trees only grow, so the searches end in order of entry.
		for len(entries) > 0 && b.ends(entries[0], &paths[0]) {
			entries, paths = entries[1:], paths[1:]
		}
		if len(entries) == 0 {
			return
		}
		halves, side := b.split(depth), key.Bit(depth)
		var sibling kt.Hash
		hashed := 0 // the leaves that sibling covers
		for i, entry := range entries {
			if n, _ := halves[1-side].count(entry); n != hashed {
				sibling, hashed = halves[1-side].hash(depth+1, entry), n
			}
			paths[i].Siblings = append(paths[i].Siblings, sibling)
		}
		b = halves[side]
	}
}

// ends ends a search here if its entry has fewer than two of the leaves, and reports whether it did.
func (b bucket) ends(entry stamp, path *kt.Path) bool {
	n, one := b.count(entry)
	if n == 1 {
		path.Leaf, path.HasLeaf = one.Leaf, true
	}
	return n < 2
}
