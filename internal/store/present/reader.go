package present

import (
	"slices"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/kt"
)

// Reader reads one label, and the paths of a search for its greatest version. It serves one request
// at a time, and keeps its buffers for the next.
type Reader struct {
	Record
	store *Store
	size  kt.Size

	entries []stamp
	bucket  bucket
	touched uint32
}

// Open readies r for a confirmed size, and a label that the store holds. The caller must call Close.
func (r *Reader) Open(s *Store, hash epoch.LabelHash, size kt.Size) error {
	r.OpenTree(s, size)
	if err := s.tables[s.bits.OfLabel(hash)].find(&r.Record, hash, size); err != nil {
		return err
	}
	return r.stillKept()
}

// OpenTree is Open for paths alone.
func (r *Reader) OpenTree(s *Store, size kt.Size) { r.store, r.size = s, size }

// Close drops what r holds of the store, which could otherwise outlive its replacement.
func (r *Reader) Close() {
	clear(r.rungs)
	clear(r.bucket[:cap(r.bucket)])
	r.clear()
	r.store = nil
}

// stillKept fails if the writer may have dropped something that was read. It comes after the reading,
// since the writer raises the floor first.
func (r *Reader) stillKept() error {
	if uint64(r.size) < r.store.floor.Load() {
		return errPassed
	}
	return nil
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
	return r.stillKept()
}

// Check compares the record with the leaves that ReadPaths found, and its value with its commitment.
// No root covers a record, and a proof from a wrong one would accuse an honest log. So if they
// differ, the store fails.
func (r *Reader) Check(label []byte, queries []kt.PathQuery, paths []kt.Path) error {
	agrees := r.count == 0 || len(r.value) == 0 || kt.Commit(r.opening, label, r.count-1, r.value) == r.Commitment(r.count-1)
	for i := range queries {
		if paths[i].Includes(&queries[i].Key) {
			agrees = agrees && slices.ContainsFunc(r.rungs, func(g rung) bool { return g.commitment == paths[i].Leaf.Commitment })
		}
	}
	if !agrees {
		return r.store.fail(diverged("a label's record does not fit the tree at size %d", r.size))
	}
	return nil
}
