package tree

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/arena"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// ErrNoFronts refuses to read a label in a partition that was built without fronts.
var ErrNoFronts = errors.New("the tree has no fronts for that partition")

// AppendFront appends the front that a label had at a size from Settled to Size, or nothing if it had none.
// It fails with ErrNotKept if an erasure has replaced that front since.
func (t *Tree) AppendFront(to []byte, hash epoch.LabelHash, size kt.Size) ([]byte, error) {
	return t.appendFront(to, hash, size, nil)
}

// AppendFront is Tree.AppendFront for a request, which may fail with ErrDiskBusy.
func (r *Reader) AppendFront(to []byte, hash epoch.LabelHash, size kt.Size) ([]byte, error) {
	return r.tree.appendFront(to, hash, size, r)
}

func (t *Tree) appendFront(to []byte, hash epoch.LabelHash, size kt.Size, r *Reader) ([]byte, error) {
	if size > t.Size() {
		return nil, ErrNotKept
	}
	index, refusal := t.config.Bits.OfLabel(hash), ErrNoFronts
	err := t.read(index, func(*branch) {
		if s := t.partitions[index-t.config.Range.First].frontsOf(hash); s != nil {
			var front []byte
			front, refusal = s.find(hash, size, r)
			to = append(to, front...)
		}
	})
	if size < t.Settled() { // which rises before a sweep drops any front
		refusal = ErrNotKept
	}
	if err := cmp.Or(err, refusal); err != nil {
		return nil, err
	}
	return to, nil
}

// EachFront shows visit, in order of hash, the fronts under a node at a size from Settled to Size. The node must be a
// partition's root, or below one. Each front holds only during its visit, and all are void if EachFront fails.
func (t *Tree) EachFront(node int, size kt.Size, visit func(hash epoch.LabelHash, front []byte)) error {
	if size > t.Size() {
		return ErrNotKept
	}
	err := t.readNode(node, func(root *branch) {
		for _, s := range *t.partitions[root.node-1<<t.config.Bits-int(t.config.Range.First)].fronts.Load() {
			for _, f := range s.under(node, size) {
				visit(f.hash, f.front)
			}
		}
	})
	if err == nil && size < t.Settled() {
		return ErrNotKept
	}
	return err
}

// frontsOf returns a label's shard, or nil if the partition has no fronts.
func (p *partition) frontsOf(hash epoch.LabelHash) *frontShard {
	shards := *p.fronts.Load()
	if i := frontsIndex(shards, hash); i < len(shards) {
		return shards[i]
	}
	return nil
}

func frontsIndex(shards []*frontShard, hash epoch.LabelHash) int {
	return sort.Search(len(shards), func(i int) bool { return labelNode(hash, depthOf(shards[i].node)) <= shards[i].node })
}

// applyWrites makes an entry's writes. The caller is the partition's writer.
func (t *Tree) applyWrites(p *partition, entry stamp, writes []epoch.Write, w *workspace) (err error) {
	if len(*p.fronts.Load()) == 0 {
		return nil
	}
	for i := range writes {
		if t.config.Bits.OfLabel(writes[i].Hash) != p.index {
			return ErrBadFront
		}
	}
	p.askFronts(writes)
	for i := range writes {
		write, s := &writes[i], p.frontsOf(writes[i].Hash)
		if write.OnlyRevises() || p.takes != nil && !p.takes(write.Hash) { // only voters keep revisions
			continue
		}
		front, _ := s.find(write.Hash, MaxSize, nil) // no erasure follows the latest
		if w.encoded, err = t.config.Follow(w.encoded[:0], front, write); err != nil || len(w.encoded) == 0 {
			return cmp.Or(err, ErrBadFront)
		}
		length, before := len(w.encoded), s.freshBytes()
		if w.encoded, err = t.config.appendSupersession(w.encoded, front, write); err != nil {
			return err
		}
		s.add(freshFront{item: item{write.Hash, w.encoded[:length], w.encoded[length:]}, entry: entry, erases: write.Kind == epoch.Erase})
		t.grow(s.freshBytes() - before)
	}
	return nil
}

// frontShard is a hot file of fronts, and those that have been written since.
// Its methods must run under checked.Catch.
type frontShard struct {
	frontListing
	seed            checked.Tag // the salt
	file, tail      host.File
	mapped, offsets []byte
	versions        versionFile
	withholdings    atomic.Int64 // labels that Withhold has found here, and that no sweep has redacted

	mu     sync.RWMutex               // guards the fields below, and the tail's length
	fresh  []freshFront               // numbered from 1 in order of entry. None ever changes
	latest map[epoch.LabelHash]uint32 // the number of each label's last
	arena  arena.Arena                // has their bytes
	saved  int                        // how many the tail has
	erased kt.Size                    // the least at which a fresh front is an erasure's, or zero
}

type freshFront struct {
	item
	entry    stamp
	previous uint32 // the number of the label's fresh front before it, or zero
	erases   bool
	isStored bool // under has taken it from the hot file, so it is not fresh at all
}

// freshFrontBytes is about the heap that a freshFront takes, with its place in the map and their room to grow.
const freshFrontBytes = 130

func (s *frontShard) freshBytes() int64 { return s.arena.Bytes() + int64(len(s.fresh))*freshFrontBytes }
func (s *frontShard) hotView() []byte   { return s.mapped }

// add stores a copy of a fresh front.
func (s *frontShard) add(f freshFront) {
	s.mu.Lock()
	defer s.mu.Unlock()
	front, versions := s.arena.Put(f.front), s.arena.Put(f.versions)
	f.front, f.versions, f.previous = s.arena.From(front)[:len(f.front)], s.arena.From(versions)[:len(f.versions)], s.latest[f.hash]
	s.fresh = append(s.fresh, f)
	if s.latest[f.hash] = uint32(len(s.fresh)); f.erases && s.erased == 0 {
		s.erased = kt.Size(f.entry) + 1
	}
}

// freshBelow returns the fresh fronts that a log of some size has.
func (s *frontShard) freshBelow(size kt.Size) []freshFront {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.fresh[:sort.Search(len(s.fresh), func(i int) bool { return kt.Size(s.fresh[i].entry) >= size })]
}

// freshOf yields a label's fresh fronts, from the last.
func (s *frontShard) freshOf(hash epoch.LabelHash) iter.Seq[*freshFront] {
	return func(yield func(*freshFront) bool) {
		s.mu.RLock()
		fresh, number := s.fresh, s.latest[hash]
		s.mu.RUnlock()
		for number != 0 && yield(&fresh[number-1]) {
			number = fresh[number-1].previous
		}
	}
}

// hasErasure reports whether one of the fresh fronts that a log of some size has is an erasure's.
func (s *frontShard) hasErasure(size kt.Size) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.erased != 0 && s.erased <= size
}

// withheldBy returns the shard's withholdings, or zero if a sweep at some size would leave fresh fronts behind.
func (s *frontShard) withheldBy(size kt.Size) int64 {
	if count := s.withholdings.Load(); count > 0 && len(s.freshBelow(size)) == len(s.freshBelow(MaxSize)) {
		return count
	}
	return 0
}

// isErased reports whether a part is a shard of fronts that a sweep at some size would take erased values from.
func isErased(s part, size kt.Size) bool {
	fronts, ok := s.(*frontShard)
	return ok && (fronts.hasErasure(size) || fronts.withheldBy(size) > 0)
}

func (s *frontShard) growth(settled kt.Size, small int) float64 {
	fresh := len(s.freshBelow(settled))
	s.mu.RLock()
	defer s.mu.RUnlock()
	return float64(s.freshBytes()) * float64(fresh) / float64(max(len(s.fresh), 1)) / float64(s.length+int64(small*usualFront))
}

// usualFront is about the bytes of a front with a few versions.
const usualFront = 400

func (s *frontShard) pageOf(hash epoch.LabelHash) int {
	return labelNode(hash, depthOf(s.node)+s.levels) & (1<<s.levels - 1)
}

// pages returns some neighbouring pages, unverified.
func (s *frontShard) pages(first, count int) []byte {
	return cutPieces(s.mapped, s.offsets, first, count)
}

// unfetched is pages for a caller that does not read them.
func (s *frontShard) unfetched(first, count int) []byte {
	return locatePieces(s.mapped, s.offsets, first, count)
}

// items returns a page without its checksum.
func (s *frontShard) items(page int) []byte {
	return checked.Open(s.pages(page, 1), pieceTag(s.seed, page))
}

// find returns a label's front at a size, or nil. It holds for as long as the hot file is open. The reader may be nil.
func (s *frontShard) find(hash epoch.LabelHash, size kt.Size, r *Reader) ([]byte, error) {
	for f := range s.freshOf(hash) {
		if kt.Size(f.entry) < size {
			return f.front, nil
		} else if f.erases {
			return nil, ErrNotKept
		}
	}
	if page := s.unfetched(s.pageOf(hash), 1); !host.Cached(page) {
		if err := r.fetch(page); err != nil {
			return nil, err
		}
	}
	return s.stored(hash).front, nil
}

// stored returns what the hot file has of a label, which is zero if that is nothing.
func (s *frontShard) stored(hash epoch.LabelHash) item {
	for items := s.items(s.pageOf(hash)); len(items) > 0; {
		var it item
		if it, items = cutItem(items); it.hash == hash {
			return it
		}
	}
	return item{}
}

// under returns, in order of hash, the shard's fronts at a size that are under any node of the whole tree.
func (s *frontShard) under(node int, size kt.Size) []freshFront {
	if common := min(depthOf(node), depthOf(s.node)); node>>(depthOf(node)-common) != s.node>>(depthOf(s.node)-common) {
		return nil
	}
	node = max(node, s.node)
	outside := func(f *freshFront) bool { return labelNode(f.hash, depthOf(node)) != node }
	var fresh []*freshFront
	for i, written := 0, s.freshBelow(size); i < len(written); i++ {
		if !outside(&written[i]) {
			fresh = append(fresh, &written[i])
		}
	}
	fresh = latestOfEach(fresh)
	level := depthOf(node) - depthOf(s.node)
	first, count := (node<<s.levels>>level)&(1<<s.levels-1), max(1<<s.levels>>level, 1)
	host.Prefetch(s.unfetched(first, count))
	all := make([]freshFront, 0, s.labels>>level+len(fresh))
	for page := first; page < first+count; page++ {
		for items := s.items(page); len(items) > 0; {
			stored := freshFront{isStored: true}
			stored.item, items = cutItem(items)
			for ; len(fresh) > 0 && fresh[0].hash.Compare(stored.hash) <= 0; fresh = fresh[1:] {
				all = append(all, *fresh[0])
			}
			if (len(all) == 0 || all[len(all)-1].hash != stored.hash) && !outside(&stored) {
				all = append(all, stored)
			}
		}
	}
	for _, f := range fresh {
		all = append(all, *f)
	}
	return all
}

// latestOfEach sorts some of one shard's fresh fronts by hash, and keeps only the last of each label.
func latestOfEach(fronts []*freshFront) []*freshFront {
	slices.SortFunc(fronts, func(a, b *freshFront) int {
		if order := a.hash.Compare(b.hash); order != 0 {
			return order
		}
		return cmp.Compare(b.previous, a.previous) // a label's later front has the greater number before it
	})
	return slices.CompactFunc(fronts, func(a, b *freshFront) bool { return a.hash == b.hash })
}

// sourceOf returns a source of some fronts that are in order, and about how many bytes those are.
func sourceOf(all []freshFront) (_ FrontSource, length int64) {
	for i := range all {
		length += int64(itemHeader + len(all[i].front))
	}
	return func(node int, add func(epoch.LabelHash, []byte) error) (err error) {
		for ; err == nil && len(all) > 0 && labelNode(all[0].hash, depthOf(node)) == node; all = all[1:] {
			err = add(all[0].hash, all[0].front)
		}
		return err
	}, length
}

// extendTail makes the fresh fronts durable up to a size.
func (s *frontShard) extendTail(size kt.Size) error {
	fresh, length := s.freshBelow(size), 0
	for i := s.saved; i < len(fresh); i++ {
		length += labelHashSize + 2*binary.MaxVarintLen32 + len(fresh[i].front) + len(fresh[i].versions) + freshTrailer
	}
	out := make([]byte, 0, length)
	for i := s.saved; i < len(fresh); i++ {
		f, start := &fresh[i], len(out)
		out = append(le.AppendUint32(appendItem(out, &f.item), f.entry), byteOf(f.erases))
		out = checked.Seal(out, start, recordTag(s.seed, i+1))
	}
	if err := appendSynced(s.tail, out, s.tailLength); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.saved, s.tailLength = len(fresh), s.tailLength+int64(len(out))
	return nil
}

// readTail shows visit the fresh fronts that the tail has.
func (s *frontShard) readTail(visit func(freshFront)) error {
	s.mu.RLock()
	records := make([]byte, s.tailLength)
	s.mu.RUnlock()
	if err := checked.Read(s.tail, "a tail", records, 0); err != nil {
		return err
	}
	records, ok := bytes.CutPrefix(records, s.header(frontTailFormat))
	checked.Require(ok, "a tail has a wrong header")
	for number := 1; len(records) > 0; number++ {
		it, trailer := cutItem(records)
		record := checked.Cut(records, 0, len(records)-len(trailer)+freshTrailer)
		checked.Open(record, recordTag(s.seed, number))
		visit(freshFront{item: it, entry: le.Uint32(trailer), erases: trailer[4] == 1})
		records = records[len(record):]
	}
	return nil
}

// check verifies every checksum in the shard's files.
func (s *frontShard) check(pace checked.Pace) error {
	checked.Require(startsWith(s.mapped, s.header(frontsFormat)), "a hot file has a wrong header")
	checked.Require(s.versions.file == nil || startsWith(s.versions.mapped, s.versionsListing().header(versionsFormat)), "a file of versions has a wrong header")
	host.Prefetch(s.versions.mapped)
	paced := comparison{file: s.mapped, at: headerSize, pace: pace}
	for page := 0; page < 1<<s.levels && paced.err == nil; page++ {
		if page%scanAhead == 0 {
			host.Prefetch(s.unfetched(page, min(scanAhead, 1<<s.levels-page)))
		}
		for items := s.items(page); len(items) > 0; {
			var it item
			it, items = cutItem(items)
			index := parseIndex(it.versions)
			for v := range index.count {
				record, _ := s.versions.record(&it.hash, index, v)
				if paced.count(len(record)); paced.err != nil {
					return paced.err
				}
			}
		}
		paced.Add(s.pages(page, 1))
	}
	return cmp.Or(paced.err, s.readTail(func(freshFront) {}))
}

// openFronts opens some listed shards, with the fresh fronts that their tails have.
func openFronts(disk host.Disk, p epoch.Partition, listed []frontListing) (shards []*frontShard, err error) {
	for _, l := range listed {
		s := &frontShard{frontListing: l, seed: l.salt(), latest: map[epoch.LabelHash]uint32{}}
		shards = append(shards, s)
		if err := guard(func() error { return s.open(disk, p) }); err != nil {
			closeAll(shards)
			return nil, err
		}
	}
	return shards, nil
}

func (s *frontShard) open(disk host.Disk, p epoch.Partition) (err error) {
	if s.file, s.mapped, err = mapListed(disk, hotName(p, s.number), s.header(frontsFormat), s.length); err != nil {
		return err
	}
	if s.offsets, err = readOffsets(s.file, hotName(p, s.number), s.length, 4*(1<<s.levels+1)); err != nil {
		return err
	}
	if v, l := &s.versions, s.versionsListing(); s.versionsLength > 0 {
		v.salt = l.salt()
		if v.file, v.mapped, err = mapListed(disk, versionsName(p, l.number), l.header(versionsFormat), s.versionsLength); err != nil {
			return err
		}
	}
	if s.tail, err = openListed(disk, tailName(p, s.number), s.header(frontTailFormat), s.tailLength); err != nil {
		return err
	}
	err = s.readTail(s.add)
	s.saved = len(s.fresh)
	return err
}

func (s *frontShard) close() { closeFiles(s.file, s.tail, s.versions.file) }
