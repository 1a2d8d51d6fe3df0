package present

import (
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// Reader reads one label, and the paths of a search for its greatest version. It serves one request
// at a time, and keeps its buffers for the next.
type Reader struct {
	Record
	store *Store
	size  kt.Size

	found []foundRung // those that Complete has added to the record

	entries []stamp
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
	c := r.store.confirmed.Load()
	r.entries = r.entries[:0]
	from := 0 // the first query of the key at hand that goes on into a shard
	for i := range queries {
		q := &queries[i]
		r.entries = append(r.entries, stamp(q.Entry))
		top := c.top(stamp(q.Entry))
		if top == nil {
			return errPassed
		}
		// Trees only grow, so a key's paths that end in the top come before those that do not.
		if top.Descend(&q.Key, &paths[i]) {
			from = i + 1
		} else if i+1 == len(queries) || queries[i+1].Key != q.Key {
			r.paths(&r.store.shards[r.store.bits.OfKey(&q.Key)], &q.Key, r.entries[from:], paths[from:i+1])
			from = i + 1
		}
	}
	return r.store.keeps(r.size)
}

// Complete finds the leaves of the ladder's versions, and is given the VRF for any step that the record lacks.
// After it, r is a kt.LabelReader for a search for the greatest version.
//
// No root covers a record, and a proof from a wrong one would accuse an honest log. So the store
// fails unless each of the versions has its leaf, and the last has the commitment to the record's value.
func (r *Reader) Complete(label []byte, evaluate func(kt.Version) kt.Step) error {
	if r.count == 0 {
		r.found = append(r.found, foundRung{step: evaluate(0)})
		return nil
	}
	for i := range r.rungs {
		step, stored := r.rungs[i].step()
		if !stored {
			step = evaluate(step.Version)
		}
		found := foundRung{step: step}
		if step.Version < r.count {
			found.leaf = r.store.shards[r.store.bits.OfKey(&step.Key)].find(&step.Key)
			if !r.fits(label, step.Version, found.leaf) {
				return r.store.fail(diverged("a label's record does not fit the tree at size %d", r.size))
			}
		}
		r.found = append(r.found, found)
	}
	return nil
}

func (r *Reader) fits(label []byte, v kt.Version, l *leaf) bool {
	if l == nil || kt.Position(l.added).Size() > r.size {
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
func (r *Reader) Position(v kt.Version) kt.Position { return kt.Position(r.rungOf(v).leaf.added) }

// Commitment implements kt.LabelReader.
func (r *Reader) Commitment(v kt.Version) kt.Hash { return r.rungOf(v).leaf.Commitment }
