package present

import (
	"bytes"

	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// bucket is the leaves under one node of a shard's lowest level, in order of key. No hash below that
// level is stored, since a dozen leaves are hashed in about the time that fetching them takes.
type bucket = stamped.Leaves

// usualBucket is room for nearly every bucket.
const usualBucket = 56

// gather returns a bucket's leaves that were added by an entry, in the memory of room.
func (s *subtree) gather(room bucket, index int, entry stamp) bucket {
	b, place := room[:0], s.buckets[index]
	for i := place.start; i < s.buckets[index+1].start; i++ {
		b = with(b, &s.sorted[i], entry)
	}
	for next := s.lateBy(&place, entry); next != 0; next = s.late[next-1].next {
		b = with(b, &s.late[next-1].leaf, entry)
		for i := len(b) - 1; i > 0 && compareLeaves(b[i], b[i-1]) < 0; i-- {
			b[i], b[i-1] = b[i-1], b[i]
		}
	}
	return b
}

// lateBy returns the start of a bucket's late leaves, or zero if the shard had none by an entry.
func (s *subtree) lateBy(place *bucketPlace, entry stamp) uint32 {
	if entry <= s.laidOut {
		return 0
	}
	return place.late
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

func with(b bucket, l *leaf, entry stamp) bucket {
	if l.Added > entry {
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

func repeatsKey(b bucket) bool {
	for i := 1; i < len(b); i++ {
		if compareLeaves(b[i], b[i-1]) == 0 {
			return true
		}
	}
	return false
}
