package labels

import (
	"sort"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/store/checked"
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
	if r.summary, r.changed, r.id = c.summary, true, id; r.stored.count == 0 {
		r.label = r.table.get(c.label)
	}
}

// rewind hides the versions that came at or after a size. It does not undo an erasure.
func (r *Record) rewind(size kt.Size) {
	later := func(v int) bool { return r.Position(kt.Version(v)).Size() > size }
	if r.count > 0 && later(int(r.count)-1) {
		r.count, r.buried = kt.Version(sort.Search(int(r.count)-1, later)), false
	}
}

// find returns a piece of a version that has any of the wanted parts, or nil. They must all be of
// the version's step, or none. It reads the past only for what the front lacks.
func (r *Record) find(v kt.Version, wanted parts) piece {
	if p := r.stored.rung(v); p.has(wanted) {
		return p
	}
	if p := r.stored.past(v); p.has(wanted) {
		return p
	}
	if !r.changed {
		return nil
	}
	return r.table.piece(r.id.key(v, wanted))
}

// Count returns the number of versions.
func (r *Record) Count() int { return int(r.count) }

// Buried reports whether the last version is a tombstone.
func (r *Record) Buried() bool { return r.buried }

// Position returns the entry that added an existing version.
func (r *Record) Position(v kt.Version) kt.Position {
	position := r.find(v, positionPart).get(positionPart)
	checked.Require(position != nil, "a version has no position")
	return kt.Position(le.Uint32(position))
}

// Commitment returns the commitment to an existing version.
func (r *Record) Commitment(v kt.Version) kt.Hash {
	return r.find(v, commitmentPart|valuePart).commitment(r.label, v)
}

// Value opens an existing version, unless it was erased.
func (r *Record) Value(v kt.Version) (opening kt.Opening, value []byte, ok bool) {
	return r.valuePiece(v).value()
}

func (r *Record) valuePiece(v kt.Version) piece {
	if v < max(r.erased, r.withheld) {
		return nil
	}
	return r.find(v, valuePart)
}

// Step returns a stored VRF evaluation.
func (r *Record) Step(v kt.Version) (kt.Step, bool) {
	if p := r.find(v, proofPart); p != nil {
		return p.step(v), true
	}
	return kt.Step{}, false
}
