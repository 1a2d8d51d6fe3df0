package present

import (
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

	found []foundRung // those that Complete has added to the record

	plan    stamped.Plan
	bucket  bucket
	touched uint32
}

type foundRung struct {
	step kt.Step
	leaf *leaf // nil unless the version exists
}

// Open readies r for a confirmed size, and a label that the store holds. The caller must call Close.
func (r *Reader) Open(s *Store, hash epoch.LabelHash, size kt.Size) error {
	r.OpenTree(s, size)
	if err := s.tables[s.bits.OfLabel(hash)].find(&r.Record, hash, size); err != nil {
		return err
	}
	return r.store.keeps(r.size)
}

// OpenTree is Open for paths alone.
func (r *Reader) OpenTree(s *Store, size kt.Size) { r.store, r.size = s, size }

// Close drops what r holds of the store, which could otherwise outlive its replacement.
func (r *Reader) Close() {
	clear(r.found)
	r.found = r.found[:0]
	clear(r.rungs)
	clear(r.bucket[:cap(r.bucket)])
	r.clear()
	r.store = nil
}

// ReadPaths implements kt.PrefixReader, for the entries of kt.SearchEntries.
func (r *Reader) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	c, bits := r.store.confirmed.Load(), r.store.bits
	from := 0 // the first query of the key at hand that goes on into a shard
	for i := range queries {
		q := &queries[i]
		top := c.top(stamp(q.Entry))
		switch {
		case top == nil:
			return errPassed
		case q.Known >= int(bits) && top.Continues(bits.OfKey(&q.Key)):
			paths[i] = kt.Path{Siblings: paths[i].Siblings[:0]}
		case top.Descend(&q.Key, &paths[i]):
			from = i + 1 // trees only grow, so a key's paths that end in the top come before those that do not
			continue
		}
		if i+1 == len(queries) || compareKeys(&queries[i+1].Key, &q.Key) != 0 {
			r.paths(r.store.shardOf(&q.Key), queries[from:i+1], paths[from:i+1])
			from = i + 1
		}
	}
	return r.store.keeps(r.size)
}

// ReadLevel implements kt.LevelReader.
func (r *Reader) ReadLevel(entry kt.Position, nodes []kt.Hash) bool {
	top, shards := r.store.confirmed.Load().top(stamp(entry)), r.store.shards
	if top == nil {
		return false
	}
	if len(nodes) <= len(shards) {
		return top.ReadLevel(nodes)
	}
	each := len(nodes) / len(shards)
	for i := range shards {
		if !shards[i].readLevel(stamp(entry), nodes[i*each:][:each]) {
			return false
		}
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
	for i := range r.found {
		if found := &r.found[i]; found.step.Version < r.count {
			found.leaf = r.store.shardOf(&found.step.Key).find(&found.step.Key)
			if !r.fits(label, found.step.Version, found.leaf) {
				return r.store.fail(diverged("a label's record does not fit the tree at size %d", r.size))
			}
		}
	}
	return nil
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
