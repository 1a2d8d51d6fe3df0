package present

import (
	"unsafe"

	"keyferry.example/keyferry/kt"
)

// Most of the time that a path takes would be spent waiting for memory, one address after another. So
// before several keys are read or inserted, their memory is touched in loops whose waits overlap.

const lineBytes = 64

// lines is memory that is about to be used, by a byte of each line of the processor's cache.
type lines struct {
	bytes []*byte
	sum   byte // means nothing, but keeps the reads from being compiled away
}

// want adds the lines of some elements.
func want[T any](l *lines, s []T) {
	if len(s) == 0 {
		return
	}
	start, bytes := unsafe.Pointer(&s[0]), append(l.bytes, (*byte)(unsafe.Pointer(&s[0])))
	for at := lineBytes - uintptr(start)%lineBytes; at < uintptr(len(s))*unsafe.Sizeof(s[0]); at += lineBytes {
		bytes = append(bytes, (*byte)(unsafe.Add(start, at)))
	}
	l.bytes = bytes
}

// touch reads the lines, and forgets them. It needs no lock, since it makes nothing of what it reads.
//
//go:norace
func (l *lines) touch() {
	sum := l.sum
	for _, b := range l.bytes {
		sum += *b
	}
	clear(l.bytes)
	l.bytes, l.sum = l.bytes[:0], sum
}

// spot is a key's bucket, which is about to be used.
type spot struct {
	*shard
	node   int
	traced bucketState // that a remembered trail is for. If it is still so, the leaves will not be read
	next   uint32      // of its late leaves to touch
}

// wantHeads adds the lock of a key's shard and the heads of its arrays, and the start of the key's slot for a trail.
func (l *lines) wantHeads(store *Store, key *kt.SearchKey) {
	s := store.shardOf(key)
	l.bytes = append(l.bytes, (*byte)(unsafe.Pointer(store.trails.slotOf(key))))
	want(l, unsafe.Slice((*byte)(unsafe.Pointer(s)), unsafe.Offsetof(s.subtree)+unsafe.Offsetof(s.older)+unsafe.Offsetof(s.older.end)))
}

// touchBuckets touches the spots' leaves. It takes several rounds, since each finds the addresses for
// the next. Whatever has been wanted goes with the first, and second may add to the second.
func (l *lines) touchBuckets(spots []spot, second func()) {
	for _, s := range spots {
		want(l, s.buckets[s.bucketOf(s.node):][:2])
	}
	l.touch()
	for i := range spots {
		s := &spots[i]
		if s.traced == s.stateOf(s.node) {
			continue
		}
		place := s.buckets[s.bucketOf(s.node):][:2]
		want(l, s.sorted[place[0].start:place[1].start])
		if s.next = place[0].late; s.next != 0 {
			want(l, s.late[s.next-1:s.next])
		}
	}
	for second(); len(l.bytes) > 0; {
		l.touch()
		for i := range spots {
			if s := &spots[i]; s.next != 0 {
				if s.next = s.late[s.next-1].next; s.next != 0 {
					want(l, s.late[s.next-1:s.next])
				}
			}
		}
	}
}

// touchInsertions readies the buckets of some keys in order, and the nodes above them.
func (l *lines) touchInsertions(spots []spot) {
	s := spots[0].shard
	each := func(visit func(node int)) {
		before := 0
		for _, at := range spots {
			for node := at.node; node != before; node, before = node/2, before/2 {
				visit(node)
			}
			before = at.node
		}
	}
	want(l, s.older.chunks)
	want(l, s.older.free[:])
	each(func(node int) { want(l, s.nodes[node&^1:][:2]) })
	l.touchBuckets(spots, func() {
		each(func(node int) { want(l, s.older.list(s.nodes[node].link)) })
		for _, free := range s.older.free[:16] {
			want(l, s.older.list(free))
		}
	})
}
