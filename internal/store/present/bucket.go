package present

import (
	"bytes"
	"math"

	"keyferry.example/keyferry/kt"
)

// bucket is the leaves under one node of a shard's lowest level, in order of key. No hash below that
// level is stored, since a dozen leaves are hashed in about the time that fetching them takes.
type bucket []*leaf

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
		for i := len(b) - 1; i > 0 && compareLeaves(b[i], b[i-1]) < 0; i-- {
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
			visit(l)
		}
	}
}

func (b bucket) with(l *leaf, entry stamp) bucket {
	if l.added > entry {
		return b
	}
	return append(b, l)
}

// start returns the first bits of a key, which nearly always tell it from any other.
func start(key *kt.SearchKey) uint64 { return be.Uint64(key[:]) }

func compareKeys(a, b *kt.SearchKey) int {
	switch a, b := start(a), start(b); {
	case a < b:
		return -1
	case a > b:
		return 1
	}
	return bytes.Compare(a[:], b[:])
}

func compareLeaves(a, b *leaf) int { return compareKeys(&a.Key, &b.Key) }

func (b bucket) repeatsKey() bool {
	for i := 1; i < len(b); i++ {
		if compareLeaves(b[i], b[i-1]) == 0 {
			return true
		}
	}
	return false
}

// split returns the leaves under each child of the node, at a depth, that has those of b.
// It counts where it might search, since no branch on a key's bit can be guessed.
func (b bucket) split(depth int) [2]bucket {
	middle := len(b)
	for _, l := range b {
		middle -= l.Key.Bit(depth)
	}
	return [2]bucket{b[:middle], b[middle:]}
}

// earliest returns the leaf that was added first, or nil, and the entry from which there are two.
func (b bucket) earliest() (first *leaf, second stamp) {
	least := stamp(math.MaxUint32)
	second = least
	for _, l := range b {
		second = min(second, max(least, l.added))
		if l.added < least {
			first, least = l, l.added
		}
	}
	return first, second
}

// ends ends a search here if its entry has fewer than two of the leaves, and reports whether it did.
func (b bucket) ends(entry stamp, path *kt.Path) bool {
	first, second := b.earliest()
	if first != nil && first.added <= entry && entry < second {
		path.Leaf, path.HasLeaf = first.Leaf, true
	}
	return entry < second
}
