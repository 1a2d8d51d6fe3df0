package tree

import (
	"slices"
	"sync"
	"unsafe"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/arena"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/search"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// shard is a hot file, and what has changed since it was written.
type shard struct {
	// mu guards all but the files. The partition's writer takes it only to store what it has already computed.
	mu sync.RWMutex
	hot

	fresh freshLeaves
	// Both indexes are nil until there is a fresh leaf.
	latest  []uint32    // by page: the number of its last fresh leaf, or zero
	changed []arena.Ref // by ordinal: one more than the place in values of the node's values since the hot file, or zero
	values  arena.Arena // each: a uint32 count, and values as in a hot file

	tail  host.File
	saved int // how many of the fresh leaves the tail has

	// These are unset unless the shard has history.
	cold       host.File
	coldMapped []byte // as far as the manifest lists it
	coldSeed   checked.Tag
	table      table
}

// freshLeaf is a leaf that no sweep has reached, with the values that four nodes above it had after its entry.
// It never changes once that entry is applied, so it may be read without the shard's lock.
type freshLeaf struct {
	previous                                   uint32 // the number of the one before it in its page, or zero
	bucketMany, pageMany, middleMany, rootMany bool
	bucket                                     uint8 // its index in the page
	stamped.Leaf
	bucketHash, pageHash kt.Hash
	middleHash, rootHash kt.Hash // of its lower tile and its shard, which only history needs
}

// freshLeaves has a shard's fresh leaves, numbered from 1 in order of entry.
type freshLeaves struct {
	chunks [][]freshLeaf
	count  int
}

const freshChunk = 32

func (f *freshLeaves) at(number int) *freshLeaf {
	return &f.chunks[uint(number-1)/freshChunk][uint(number-1)%freshChunk]
}

// below returns how many of the leaves a log of some size has.
func (f *freshLeaves) below(size kt.Size) int {
	return search.Near(f.count, f.count, func(i int) bool { return kt.Size(f.at(i+1).Added) >= size })
}

// eachEntry shows visit the leaves that follow the first few, an entry at a time and in order of key.
func (f *freshLeaves) eachEntry(skip int, visit func(entry stamp, leaves []kt.Leaf) error) error {
	var leaves []kt.Leaf
	for number := skip + 1; number <= f.count; number++ {
		l := f.at(number)
		if leaves = append(leaves, l.Leaf.Leaf); number == f.count || f.at(number+1).Added != l.Added {
			if err := visit(l.Added, leaves); err != nil {
				return err
			}
			leaves = leaves[:0]
		}
	}
	return nil
}

// freshSoFar returns a list of the fresh leaves that stays as it is while more are added.
func (s *shard) freshSoFar() freshLeaves {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.fresh
}

// add stores fresh leaves, and links each to its page.
func (s *shard) add(leaves []freshLeaf) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range leaves {
		if s.latest == nil {
			s.latest, s.changed = make([]uint32, s.pages()), make([]arena.Ref, 2*s.pages())
		}
		if s.fresh.count%freshChunk == 0 {
			s.fresh.chunks = append(s.fresh.chunks, make([]freshLeaf, freshChunk))
		}
		s.fresh.count++
		l := s.fresh.at(s.fresh.count)
		*l = leaves[i]
		page, bucket := s.place(&l.Key)
		l.bucket, l.previous, s.latest[page] = uint8(bucket), s.latest[page], uint32(s.fresh.count)
	}
}

// freshLeafCost is about how many times more heap a fresh leaf takes, with the values that it changes, than a stored one takes disk.
const freshLeafCost = 8

// growth adds less to a young shard, since all its fresh leaves are in a few pages, and reads go through them.
func (s *shard) growth(settled kt.Size, small int) float64 {
	fresh := s.freshSoFar()
	return freshLeafCost * float64(fresh.below(settled)) / float64(s.leaves+min(small, s.leaves+small/32))
}

func (s *shard) hotView() []byte { return s.mapped }

func (s *shard) freshBytes() int64 {
	return int64(len(s.fresh.chunks))*freshChunk*int64(unsafe.Sizeof(freshLeaf{})) + s.values.Bytes()
}

// lastFresh returns the number of a page's last fresh leaf, or zero.
func (s *shard) lastFresh(page int) int {
	if s.latest == nil {
		return 0
	}
	return int(s.latest[page])
}

// changedAt returns the memory that starts with a node's values since the hot file, or nil if it has none.
func (s *shard) changedAt(ordinal int) []byte {
	if s.changed == nil || s.changed[ordinal] == 0 {
		return nil
	}
	return s.values.From(s.changed[ordinal] - 1)
}

// recent returns the values that a page, or a node above the pages, has taken since the hot file.
// They follow those in the file, and hold until the shard's lock is released.
func (s *shard) recent(ordinal int) series {
	if b := s.changedAt(ordinal); b != nil {
		return inPlace[stamped.Change](b[4:][:le.Uint32(b)*valueSize])
	}
	return nil
}

// valueAt returns such a node's value at a kept entry, likewise.
func (s *shard) valueAt(node int, entry stamp) *stamped.Change {
	ordinal := s.ordinal(node)
	if values := s.recent(ordinal).upTo(entry); len(values) > 0 {
		return values.latest()
	}
	return s.stored(ordinal).upTo(entry).latest()
}

func (s *shard) lastValue(node int) *stamped.Change { return s.valueAt(node, stamp(MaxSize)) }

// rootValues returns a copy of the whole series of the shard's root. Only the partition's writer may call it.
func (s *shard) rootValues() series { return slices.Concat(s.stored(0), s.recent(0)) }

// extend gives a node its next value, and drops those that no kept entry has. The caller holds the lock, and lends room for a copy.
func (s *shard) extend(node int, value *stamped.Change, h horizon, room *[]byte) {
	ordinal := s.ordinal(node)
	b, before := s.changedAt(ordinal), s.recent(ordinal)
	kept := before.keptUntil(h, value.Entry)
	if len(kept)+1 == len(before) {
		before[len(kept)] = *value
		return
	}
	*room = append(le.AppendUint32((*room)[:0], uint32(len(kept)+1)), b[min(len(b), 4):][:len(kept)*valueSize]...)
	*room = appendValues(*room, unsafe.Slice(value, 1))
	if b != nil {
		s.values.Free(s.changed[ordinal]-1, 4+len(before)*valueSize)
	}
	s.changed[ordinal] = s.values.Put(*room) + 1
}

// appendSeries appends a node's values that begin by an entry. The caller holds no lock.
func (s *shard) appendSeries(to series, node int, entry stamp) series {
	ordinal := s.ordinal(node)
	to = append(to, s.stored(ordinal).upTo(entry)...)
	s.mu.RLock()
	defer s.mu.RUnlock()
	return append(to, s.recent(ordinal).upTo(entry)...)
}

// page is a stored page with its fresh leaves. It holds for as long as the hot file is open.
type page struct {
	storedPage
	fresh []*freshLeaf // in order of entry
}

// open sets p to one of a shard's pages. The caller holds no lock, so a wait for the disk stops no writer.
func (p *page) open(s *shard, index int) {
	p.storedPage, p.fresh = s.page(index), p.fresh[:0]
	s.mu.RLock()
	for number := s.lastFresh(index); number != 0; {
		l := s.fresh.at(number)
		p.fresh, number = append(p.fresh, l), int(l.previous)
	}
	s.mu.RUnlock()
	slices.Reverse(p.fresh)
}

// endsBy reports whether the page has no fresh leaf after an entry.
func (p *page) endsBy(entry stamp) bool {
	return len(p.fresh) == 0 || p.fresh[len(p.fresh)-1].Added <= entry
}

// appendLeaves appends, in order of key, the leaves that a bucket has at an entry.
func (p *page) appendLeaves(to stamped.Leaves, bucket int, entry stamp) stamped.Leaves {
	first, stored := len(to), p.leaves(bucket)
	for i := range stored {
		if stored[i].Added <= entry {
			to = append(to, &stored[i])
		}
	}
	sorted := len(to)
	for _, l := range p.fresh {
		if int(l.bucket) == bucket && l.Added <= entry {
			to = append(to, &l.Leaf)
		}
	}
	sortAfter(to[first:], sorted-first)
	return to
}

// sortAfter sorts some leaves by key, given that the first few are in order.
func sortAfter(leaves stamped.Leaves, sorted int) {
	const mostInserted = 16
	if len(leaves)-sorted > mostInserted {
		slices.SortFunc(leaves, func(a, b *stamped.Leaf) int { return compareKeys(&a.Key, &b.Key) })
		return
	}
	for ; sorted < len(leaves); sorted++ {
		l, at := leaves[sorted], sorted
		for start := keyStart(&l.Key); at > 0; at-- {
			if before := &leaves[at-1].Key; keyStart(before) < start || keyStart(before) == start && compareKeys(before, &l.Key) <= 0 {
				break
			}
			leaves[at] = leaves[at-1]
		}
		leaves[at] = l
	}
}

// push adds to a plan the series of the node over some buckets, whose number is a power of two. It hashes no leaf.
func (p *page) push(plan *stamped.Plan, first, count int) {
	left := plan.Mark()
	if count > 1 {
		p.push(plan, first, count/2)
		right := plan.Mark()
		p.push(plan, first+count/2, count/2)
		plan.Join(left, right)
		return
	}
	stored := p.values(first)
	for i := range stored {
		plan.PushValue(left, &stored[i].Hash, stored[i].Entry, stored[i].Many)
	}
	for _, l := range p.fresh {
		if int(l.bucket) == first {
			plan.PushValue(left, &l.bucketHash, l.Added, l.bucketMany)
		}
	}
}

// appendUnder appends, in order of key, the leaves that an entry has under one of the shard's nodes, at any
// depth. They hold for as long as the hot file is open. The caller holds no lock, and lends a page.
func (s *shard) appendUnder(to stamped.Leaves, node int, entry stamp, p *page) stamped.Leaves {
	first, count, start := node, 1, len(to)
	above := s.levels + bucketLevels - depthOf(node)
	if above >= 0 {
		first, count = node<<above, 1<<above
	} else {
		first >>= -above
	}
	for bucket := first; bucket < first+count; bucket++ {
		if bucket == first || bucket%pageBuckets == 0 {
			p.open(s, bucket/pageBuckets-s.pages())
		}
		to = p.appendLeaves(to, bucket%pageBuckets, entry)
	}
	under := to[start:]
	for level := range -above {
		under = under.Split(s.pageDepth() + bucketLevels + level)[node>>(-above-1-level)&1]
	}
	return append(to[:start], under...)
}

// open opens a listed shard's files. The caller must call close, even after an error.
func (s *shard) open(disk host.Disk, p epoch.Partition, l *listing) (err error) {
	if err := s.hot.open(disk, hotName(p, l.number), l); err != nil {
		return err
	}
	s.saved, s.coldSeed = l.fresh, l.coldIdentity().salt()
	if s.tail, err = openListed(disk, tailName(p, l.number), l.header(tailFormat), tailLength(l.fresh)); err != nil || !l.history {
		return err
	}
	s.cold, s.coldMapped, err = mapListed(disk, coldName(p, l.coldNumber), l.coldIdentity().header(coldFormat), l.coldLength)
	if err != nil || l.table.length == 0 {
		return err
	}
	return s.table.open(disk, p, &l.identity, l.table)
}

// listing returns what a manifest should say of the shard. Only the task that saves may call it.
func (s *shard) listing() listing {
	return listing{s.identity, s.leaves, int64(len(s.mapped)), s.saved, int64(len(s.coldMapped)), s.table.tableListing}
}

func (s *shard) files(p epoch.Partition) []string { return new(s.listing()).files(p) }

func (s *shard) close() { closeFiles(s.file, s.tail, s.cold, s.table.file) }
