package labels

import (
	"sort"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/kt"
)

// Record is one label as of some size. Its zero value has no versions.
type Record struct {
	summary
	label   []byte
	table   *Table
	stored  stored
	changed bool // since the base
	id      changeID
}

// Find sets r to the record that a label had at the given size.
func (t *Table) Find(r *Record, hash *epoch.LabelHash, size kt.Size) {
	t.load(r, hash)
	r.rewind(size)
}

// load sets r to a label's latest record.
func (t *Table) load(r *Record, hash *epoch.LabelHash) {
	*r = Record{table: t}
	if i, found := t.base.find(hash); found {
		r.loadStored(i)
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	if id, ok := t.ids[*hash]; ok {
		r.loadChange(id)
	}
}

func (r *Record) loadStored(i int) {
	r.stored.load(&r.table.base, i)
	r.summary, r.label = r.stored.summary, r.stored.label
}

func (r *Record) loadChange(id changeID) {
	c := &r.table.changes[id]
	r.summary, r.label, r.changed, r.id = c.summary, r.table.get(c.label), true, id
}

// rewind hides the versions that came at or after a size. It does not undo an erasure.
func (r *Record) rewind(size kt.Size) {
	later := func(v int) bool { return r.Position(kt.Version(v)).Size() > size }
	if r.count > 0 && later(int(r.count)-1) {
		r.count, r.buried = kt.Version(sort.Search(int(r.count)-1, later)), false
	}
}

func (r *Record) version(v kt.Version) version {
	if v < r.stored.count {
		return decodeVersion(r.stored.version(v))
	}
	return decodeVersion(r.table.piece(r.id.key(versionPiece, v)))
}

// Count returns the number of versions.
func (r *Record) Count() int { return int(r.count) }

// Buried reports whether the last version is a tombstone.
func (r *Record) Buried() bool { return r.buried }

// Position returns the entry that added an existing version.
func (r *Record) Position(v kt.Version) kt.Position { return r.version(v).position }

// Commitment returns the commitment to an existing version.
func (r *Record) Commitment(v kt.Version) kt.Hash {
	piece := r.version(v)
	return piece.commit(r.label, v)
}

// Value opens an existing version, unless it was erased.
func (r *Record) Value(v kt.Version) (opening kt.Opening, value []byte, ok bool) {
	if v < r.erased {
		return opening, nil, false
	}
	piece := r.version(v)
	return piece.opening, piece.value, len(piece.value) > 0
}

// Step returns a stored VRF evaluation.
func (r *Record) Step(v kt.Version) (kt.Step, bool) {
	s := r.stored.step(v)
	if s == nil && r.changed {
		s = r.table.piece(r.id.key(stepPiece, v))
	}
	if s == nil {
		return kt.Step{}, false
	}
	return s.decode(), true
}
