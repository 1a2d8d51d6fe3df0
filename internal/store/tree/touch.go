package tree

import (
	"unsafe"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/kt"
)

// Most of a path's time would go on waiting for memory, one address after another. So before a batch of keys is
// read or inserted, its memory is touched in loops whose waits overlap. Nothing here affects a result.

const (
	lineBytes = 64
	// usualHead is the length of a page's head in which few buckets have changed on the frontier.
	usualHead = countsSize + 12*valueSize
	// longestChase bounds the fresh leaves of one page that are touched.
	longestChase = 32
)

// lines is memory that is about to be used, by one byte of each line of the processor's cache.
type lines struct {
	bytes   []*byte
	cached  [][]byte // the pieces of files that some of those are in
	missing [][]byte // likewise, but they must first come from the disk
}

func (l *lines) want(b []byte) {
	for at := 0; at < len(b); at += lineBytes {
		l.bytes = append(l.bytes, &b[at])
	}
	if len(b) > 1 {
		l.bytes = append(l.bytes, &b[len(b)-1])
	}
}

func wantStart[T any](l *lines, value *T) { l.bytes = append(l.bytes, (*byte)(unsafe.Pointer(value))) }

// wantStored adds the first bytes of a piece of a mapped file. All of it is fetched if it is not cached.
func (l *lines) wantStored(piece []byte, first int) {
	if l.want(piece[:min(len(piece), first)]); host.Cached(piece) {
		l.cached = append(l.cached, piece)
	} else {
		l.missing = append(l.missing, piece)
	}
}

// fetch has a reader, or nil, bring in the missing pieces. The caller holds no shard's lock.
func (l *lines) fetch(r *Reader) error {
	if len(l.missing) == 0 {
		return nil
	}
	err := r.fetch(l.missing...)
	l.cached = append(l.cached, l.missing...) // one may be evicted while another is awaited
	l.missing = l.missing[:0]
	return err
}

// touch reads the lines, and forgets them. It needs no lock, since it makes nothing of what it reads.
func (l *lines) touch() {
	if len(l.cached) > 0 {
		host.AllResident(l.cached)
	}
	host.Touch(l.bytes)
	l.forget()
}

func (l *lines) forget() {
	clear(l.bytes)
	clear(l.cached)
	l.bytes, l.cached = l.bytes[:0], l.cached[:0]
}

// wantOffset adds what says where a node's series is. The caller holds the shard's lock, or is its writer.
func (l *lines) wantOffset(s *shard, node int) {
	ordinal := s.ordinal(node)
	if wantStart(l, &s.offsets[4*(s.pages()+ordinal)]); s.changed != nil {
		wantStart(l, &s.changed[ordinal])
	}
}

// wantRecent adds a node's values since the hot file, and reports whether it has any. They are taken to be one more for each level above the pages.
func (l *lines) wantRecent(s *shard, node, ordinal int) bool {
	b := s.changedAt(ordinal)
	l.want(b[:min(len(b), 4+(1+min(s.levels-depthOf(node), 7))*valueSize)])
	return b != nil
}

// wantSeries adds those, and the values in the file if there are none or if the whole series is wanted. No entry before the earliest will be read.
func (l *lines) wantSeries(s *shard, node int, whole bool, earliest stamp) {
	ordinal := s.ordinal(node)
	if stored := s.unfetched(s.pages()+ordinal, 1); !l.wantRecent(s, node, ordinal) || whole {
		l.wantStored(stored, len(stored))
	} else if !host.Cached(stored) && len(s.recent(ordinal).upTo(earliest)) == 0 {
		l.missing = append(l.missing, stored)
	}
}

// touchPairs touches, for the shard's writer, the recent values of some nodes and the series of their other siblings.
func (l *lines) touchPairs(s *shard, nodes []nodeValue) {
	for i := 0; i < len(nodes); i++ {
		node := nodes[i].node
		if l.wantRecent(s, node, s.ordinal(node)); node == 1 {
			break
		}
		if hasSibling(nodes, i) {
			i++
			l.wantRecent(s, node^1, s.ordinal(node^1))
		} else {
			l.wantSeries(s, node^1, false, stamp(MaxSize))
		}
		l.wantOffset(s, node/2)
	}
	_ = l.fetch(nil) // only a reader is refused
	l.touch()
}

// spot is a key's bucket, which is about to be used.
type spot struct {
	shard        *shard
	page, bucket int
	siblings     int // how many will be read, from the page's upwards
	stored       int // how many of those will be read at an entry that the hot file has

	// These are unset for a writer.
	earliest stamp // of the entries that will be read
	key      *kt.SearchKey
	slot     *trailSlot
	state    pageState // as of the touch
	cached   bool      // the slot had the key's trail then
	keep     bool      // the slot is to get the trail that is planned

	fresh freshLeaves
	next  int // the number of the page's next fresh leaf to touch
}

// touchBuckets touches the spots' pages, buckets and siblings. Each round finds the addresses for the next.
// The reader is nil for a writer.
func (l *lines) touchBuckets(spots []spot, r *Reader) error {
	for _, round := range [...]func(*lines, *spot){(*lines).wantPlaces, (*lines).wantHead} {
		for i := range spots {
			l.locked(round, &spots[i])
		}
		if err := l.fetch(r); err != nil {
			l.forget()
			return err
		}
		l.touch()
	}
	for i := range spots {
		if at := &spots[i]; !at.cached {
			page := at.shard.splitPage(at.page, at.shard.unfetched(at.page, 1)) // the last round has touched its counts
			l.want(page.head[min(usualHead, len(page.head)):])
			l.want(page.bucket(at.bucket))
		}
	}
	for round := 0; round < longestChase && (round == 0 || len(l.bytes) > 0); round++ {
		if round > 0 {
			l.touch()
		}
		for i := range spots {
			if at := &spots[i]; at.next != 0 {
				l.wantFresh(at, int(at.fresh.at(at.next).previous))
			}
		}
	}
	l.touch()
	return nil
}

func (l *lines) locked(round func(*lines, *spot), at *spot) {
	at.shard.mu.RLock()
	defer at.shard.mu.RUnlock()
	round(l, at)
}

func (l *lines) wantPlaces(at *spot) {
	s := at.shard
	if wantStart(l, &s.offsets[4*at.page]); s.latest != nil {
		wantStart(l, &s.latest[at.page])
	}
	if at.slot != nil {
		wantStart(l, at.slot)
	}
	for level := range at.siblings {
		l.wantOffset(s, (s.pages()+at.page)>>level^1)
	}
}

func (l *lines) wantHead(at *spot) {
	s := at.shard
	at.state, at.fresh = s.stateOf(at.page), s.fresh
	if at.cached = at.slot != nil && l.wantTrail(at.slot, at.key, at.state); !at.cached {
		l.wantStored(s.unfetched(at.page, 1), usualHead)
		l.wantFresh(at, at.state.fresh)
	}
	for level := range at.siblings {
		l.wantSeries(s, (s.pages()+at.page)>>level^1, level < at.stored, at.earliest)
	}
}

func (l *lines) wantFresh(at *spot, number int) {
	if at.next = number; number != 0 {
		fresh := at.fresh.at(number)
		l.want(unsafe.Slice((*byte)(unsafe.Pointer(fresh)), unsafe.Offsetof(fresh.middleHash)))
	}
}
