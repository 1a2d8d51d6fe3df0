package present

import (
	"math/bits"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// Reader reads one label, and the paths of a search for its greatest version. It serves one request
// at a time, and keeps its buffers for the next.
type Reader struct {
	Record
	store *Store
	size  kt.Size

	found  []foundRung // those that Complete has added to the record
	leaves []leaf      // room for theirs

	plan     stamped.Plan
	bucket   bucket
	descents []descent
	entries  []stamp
	ranks    []int
	trails   [keysTogether]stamped.Trail
	spots    []spot
	lines    lines
}

type foundRung struct {
	step kt.Step
	leaf *leaf // nil unless the version exists
}

// Open readies r for a confirmed size, and a label. The caller must call Close.
func (r *Reader) Open(s *Store, hash epoch.LabelHash, size kt.Size) error {
	if err := r.OpenTree(s, size); err != nil {
		return err
	}
	return s.readRecord(&r.Record, hash, size, &r.lines)
}

// readRecord is the only way to a record, so that a label which the store does not hold cannot pass for an absent one.
func (s *Store) readRecord(to *Record, hash epoch.LabelHash, size kt.Size, l *lines) error {
	if !s.Holds(hash) {
		return ErrNotHeld
	}
	if err := s.tables[s.bits.OfLabel(hash)].find(to, hash, size, l); err != nil {
		return err
	}
	return s.keeps(size)
}

// Outline returns how many versions a label has at a confirmed size, and whether the last is a tombstone.
func (s *Store) Outline(hash epoch.LabelHash, size kt.Size) (count int, tombstoned bool, err error) {
	space := workspaces.Get().(*workspace)
	defer workspaces.Put(space)
	if err := s.readRecord(&space.before, hash, size, &space.lines); err != nil {
		return 0, false, err
	}
	return space.before.Count(), space.before.tombstoned, nil
}

// OpenTree is Open for paths alone.
func (r *Reader) OpenTree(s *Store, size kt.Size) error {
	if s.IsHollow() {
		return ErrNotHeld
	}
	r.store, r.size = s, size
	return nil
}

// Close drops what r holds of the store, which could otherwise outlive its replacement.
func (r *Reader) Close() {
	clear(r.found)
	r.found = r.found[:0]
	clear(r.rungs)
	clear(r.bucket[:cap(r.bucket)])
	r.clear()
	r.store = nil
}

// keysTogether bounds a batch, so that it stays in the cache.
const keysTogether = 16

// ReadPaths implements kt.PrefixReader, for the entries of kt.SearchEntries.
func (r *Reader) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	c, bits := r.store.confirmed.Load(), r.store.bits
	r.entries, r.ranks = r.entries[:0], r.ranks[:0]
	for i := range queries {
		rank, kept := slices.BinarySearch(c.kept, stamp(queries[i].Entry))
		if !kept {
			return ErrPassed
		}
		r.entries, r.ranks = append(r.entries, c.kept[rank]), append(r.ranks, rank)
	}
	from := 0 // the first query of the key at hand that goes on into a shard
	for i := range queries {
		q, top := &queries[i], c.tops[r.ranks[i]]
		switch {
		case q.Known >= int(bits) && (i > from || top.Continues(bits.OfKey(&q.Key))):
			paths[i] = kt.Path{Siblings: paths[i].Siblings[:0]}
		case top.Descend(&q.Key, &paths[i]):
			from = i + 1 // trees only grow, so a key's paths that end in the top come before those that do not
			continue
		}
		if i+1 == len(queries) || compareKeys(&queries[i+1].Key, &q.Key) != 0 {
			r.descents = append(r.descents, descent{
				shard: r.store.shardOf(&q.Key), queries: queries[from : i+1], paths: paths[from : i+1], entries: r.entries[from : i+1], ranks: r.ranks[from : i+1],
			})
			if from = i + 1; len(r.descents) == keysTogether {
				r.descend(c.kept)
			}
		}
	}
	r.descend(c.kept)
	return r.store.keeps(r.size)
}

// ReadLevel implements kt.LevelReader.
func (r *Reader) ReadLevel(entry kt.Position, under int, nodes []kt.Hash) bool {
	top, shards := r.store.confirmed.Load().top(stamp(entry)), r.store.shards
	if top == nil {
		return false
	}
	width := len(nodes) << (bits.Len(uint(under)) - 1)
	if width <= len(shards) {
		return under == 1 && top.ReadLevel(nodes)
	}
	each, at := width/len(shards), under*len(nodes)-width
	for part := range slices.Chunk(nodes, each) {
		if !shards[at/each].readLevel(stamp(entry), each+at%each, part) {
			return false
		}
		at += each
	}
	return r.store.keeps(r.size) == nil
}

// Complete finds the leaves of the ladder's versions, and is given the VRF for any step that the record lacks.
// After it, r is a kt.LabelReader for a search for the greatest version.
//
// No root covers a record, and a proof from a wrong one would accuse an honest log. So the store
// fails unless each of the versions has its leaf, and the last has the commitment to the record's value.
func (r *Reader) Complete(label []byte, evaluate func(kt.Version) kt.Step) error {
	if r.count == 0 {
		r.found = append(r.found, foundRung{step: evaluate(0)})
	}
	for i := range r.rungs {
		step, stored := r.rungs[i].step()
		if !stored {
			step = evaluate(step.Version)
		}
		r.found = append(r.found, foundRung{step: step})
	}
	r.touchLadder()
	r.leaves = slices.Grow(r.leaves[:0], len(r.found))[:len(r.found)]
	for i := range r.found {
		if found := &r.found[i]; found.step.Version < r.count {
			found.leaf = r.store.find(&found.step.Key, &r.leaves[i])
			if !r.fits(label, found.step.Version, found.leaf) {
				return r.store.fail(diverged("a label's record does not fit the tree at size %d", r.size))
			}
		}
	}
	return nil
}

// touchLadder readies the buckets of the keys that Complete has found.
func (r *Reader) touchLadder() {
	for i := range r.found {
		r.lines.wantHeads(r.store, &r.found[i].step.Key)
	}
	r.lines.touch()
	defer r.letGo()
	for i := range r.found {
		r.hold(&r.found[i].step.Key)
	}
	r.lines.touchBuckets(r.spots, func() {})
}

func (r *Reader) fits(label []byte, v kt.Version, l *leaf) bool {
	if l == nil || kt.Position(l.Added).Size() > r.size {
		return false
	}
	opening, value, opens := r.Value(v)
	return !opens || kt.Commit(opening, label, v, value) == l.Commitment
}

func (r *Reader) rungOf(v kt.Version) *foundRung {
	return &r.found[slices.IndexFunc(r.found, func(f foundRung) bool { return f.step.Version == v })]
}

// Step implements kt.LabelReader.
func (r *Reader) Step(v kt.Version) kt.Step { return r.rungOf(v).step }

// Position implements kt.LabelReader.
func (r *Reader) Position(v kt.Version) kt.Position { return kt.Position(r.rungOf(v).leaf.Added) }

// Commitment implements kt.LabelReader.
func (r *Reader) Commitment(v kt.Version) kt.Hash { return r.rungOf(v).leaf.Commitment }
