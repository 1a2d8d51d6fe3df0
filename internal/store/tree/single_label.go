package tree

import (
	"encoding/binary"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// Label is the latest state of one label in a Single. Its zero value has no front.
type Label struct {
	// Front is empty if the label has none. It may be in a mapped file, so it must be read under checked.Catch.
	Front []byte

	tree     *Tree
	hold     *hold
	shard    *frontShard
	hash     epoch.LabelHash
	versions labelVersions
	loaded   bool        // whether versions is
	asked    *frontShard // whose whole file of versions the disk has been asked for
}

// AwaitFront brings a label's front in from the disk, and sets a turn aside if it must wait for that.
func (s *Single) AwaitFront(hash epoch.LabelHash, turn Turn) (refusal error) {
	_ = s.tree.read(s.partition.index, func(*branch) { // Label will meet any failure again
		if page := s.partition.frontsOf(hash).storedPageOf(hash); !host.Cached(page) {
			refusal = turn.Aside(func() error { host.Resident(page); return nil })
		}
	})
	return refusal
}

// storedPageOf returns the page that has a label's latest front, unread, or nil if that front is fresh.
func (s *frontShard) storedPageOf(hash epoch.LabelHash) []byte {
	for range s.freshOf(hash) {
		return nil
	}
	return s.unfetched(s.pageOf(hash), 1)
}

// Label readies l for a label, which must be the partition's. The caller must close l, even after an error.
func (s *Single) Label(hash epoch.LabelHash, l *Label) (err error) {
	t := &s.tree
	if _, _, l.hold, err = t.acquire(t.config.Bits.OfLabel(hash)); err != nil {
		return err
	}
	l.tree, l.shard, l.hash, l.loaded = t, s.partition.frontsOf(hash), hash, false
	return t.fail(s.partition.blame(guard(func() (err error) {
		l.Front, err = l.shard.find(hash, MaxSize, nil)
		return err
	})))
}

// Record returns the record of a version before the front's last, redacted if it was erased or withheld.
// It must run under checked.Catch. The record holds until Close.
func (l *Label) Record(v kt.Version) []byte {
	if !l.loaded {
		l.versions.load(l.tree, l.shard, l.hash, MaxSize)
		l.loaded = true
	}
	record, held := l.versions.record(v)
	checked.Require(held, "a version has no record")
	return record
}

// Close drops what l holds of the partition. It may be called again.
func (l *Label) Close() {
	l.hold.release()
	clear(l.versions.fresh[:cap(l.versions.fresh)])
	*l = Label{versions: labelVersions{fresh: l.versions.fresh[:0]}}
}

// Prefetch has the disk start to read the fronts that some of the partition's writes follow.
func (s *Single) Prefetch(writes []epoch.Write) error {
	return s.tree.read(s.partition.index, func(*branch) { s.partition.askFronts(writes) })
}

// PrefetchLeaves has the disk start to read what inserting some of the partition's leaves will.
func (s *Single) PrefetchLeaves(leaves []kt.Leaf) error {
	return s.tree.read(s.partition.index, func(root *branch) {
		for i := range leaves {
			shard := root.find(nodeOf(&leaves[i].Key, deepestPage)).shard
			page, _ := shard.place(&leaves[i].Key)
			shard.ask(page)
		}
	})
}

// Update is what one write does to a label.
type Update struct {
	Hash  epoch.LabelHash
	Front []byte
	// Erased, unless it is zero, says that the write erased the versions below it.
	Erased kt.Version
	// Records holds the records of the versions, from First on, that the write has put before the last.
	First   kt.Version
	Records [][]byte

	encoded []byte
}

// Put gives one of the partition's labels its next front. It keeps nothing of u. Entries must not descend.
// Only the writer may call it. It returns the bytes that a tail takes for the update.
func (s *Single) Put(entry kt.Position, u *Update) (int, error) {
	u.encoded = binary.AppendUvarint(binary.AppendUvarint(u.encoded[:0], uint64(u.Erased)), uint64(u.First))
	fits := len(u.Front) > 0 && s.tree.config.Bits.OfLabel(u.Hash) == s.partition.index
	for _, record := range u.Records {
		u.encoded, fits = appendCounted(u.encoded, record), fits && len(record) <= MostRecordBytes
	}
	if !fits {
		return 0, ErrBadFront
	}
	s.partition.mu.Lock()
	defer s.partition.mu.Unlock()
	shard := s.partition.frontsOf(u.Hash)
	before := shard.freshBytes()
	shard.add(freshFront{item: item{u.Hash, u.Front, u.encoded}, entry: stamp(entry), erases: u.Erased > 0})
	s.tree.grow(shard.freshBytes() - before)
	return itemHeader + len(u.Front) + len(u.encoded) + freshTrailer, nil
}

// LeafTailBytes is what a tail takes for a leaf.
const LeafTailBytes = recordSize

// Withhold is Tree.Withhold. It reports whether the files now have values that the next Draft must remove.
// No Draft may be under way.
func (s *Single) Withhold(hash epoch.LabelHash) (due bool, _ error) {
	if err := s.tree.Withhold(hash); err != nil {
		return false, err
	}
	return s.partition.frontsOf(hash).withholdings.Load() > 0, nil
}

// EachLabel sets l, which must be closed, to each label with a hash from first to last, in order of hash, and calls visit until that
// returns false. Both hashes must be the partition's. The label holds only during its visit.
func (s *Single) EachLabel(first, last epoch.LabelHash, l *Label, visit func(epoch.LabelHash) bool) error {
	defer l.Close()
	return s.tree.read(s.partition.index, func(*branch) {
		shards := *s.partition.fronts.Load()
		for _, shard := range shards[frontsIndex(shards, first) : frontsIndex(shards, last)+1] {
			more := shard.eachFront(first, last, func(hash epoch.LabelHash, front []byte) bool {
				l.Front, l.tree, l.shard, l.hash, l.loaded = front, &s.tree, shard, hash, false
				return visit(hash)
			})
			if !more {
				return
			}
		}
	})
}

// ExpectAllRecords tells a Label in EachLabel that the records of the labels after it will be read too.
// They lie in no order, so it has the disk read their whole file.
func (l *Label) ExpectAllRecords() {
	if l.asked != l.shard {
		host.Prefetch(l.shard.versions.mapped)
		l.asked = l.shard
	}
}

// scanAhead is how many pages of fronts a scan asks the disk for at a time.
const scanAhead = 256

// eachFront yields, in order, the latest front of each of the shard's labels with a hash from first to last.
func (s *frontShard) eachFront(first, last epoch.LabelHash, yield func(epoch.LabelHash, []byte) bool) (more bool) {
	fresh := s.latestBetween(first, last)
	depth, base := depthOf(s.node)+s.levels, s.node<<s.levels
	start, end := max(labelNode(first, depth)-base, 0), min(labelNode(last, depth)-base+1, 1<<s.levels)
	for page := start; page < end; page++ {
		if (page-start)%scanAhead == 0 {
			host.Prefetch(s.unfetched(page, min(scanAhead, end-page)))
		}
		for items := s.items(page); len(items) > 0; {
			var stored item
			stored, items = cutItem(items)
			checked.Require(labelNode(stored.hash, depth) == base+page, "a label is in the wrong page")
			wanted := first.Compare(stored.hash) <= 0 && stored.hash.Compare(last) <= 0
			for ; len(fresh) > 0 && fresh[0].hash.Compare(stored.hash) <= 0; fresh = fresh[1:] {
				if wanted = wanted && fresh[0].hash != stored.hash; !yield(fresh[0].hash, fresh[0].front) {
					return false
				}
			}
			if wanted && !yield(stored.hash, stored.front) {
				return false
			}
		}
	}
	return !slices.ContainsFunc(fresh, func(f *freshFront) bool { return !yield(f.hash, f.front) })
}

// latestBetween returns, in order, the last fresh front of each label with a hash from first to last.
func (s *frontShard) latestBetween(first, last epoch.LabelHash) (latest []*freshFront) {
	all, low, high := s.freshBelow(MaxSize), binary.BigEndian.Uint64(first[:]), binary.BigEndian.Uint64(last[:])
	for i := range all {
		if f := &all[i]; binary.BigEndian.Uint64(f.hash[:])-low <= high-low && first.Compare(f.hash) <= 0 && f.hash.Compare(last) <= 0 {
			latest = append(latest, f)
		}
	}
	return latestOfEach(latest)
}
