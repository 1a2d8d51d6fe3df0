package labels

import (
	"math"
	"sort"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// Record is one label as of some size. Its zero value has no versions.
type Record struct {
	summary
	label   []byte
	table   *Table
	stored  stored
	added   [MostDeltas]added // of the deltas that have any of it
	deltas  int               // how many those are
	first   kt.Version        // the versions below it have nothing in the table
	changed bool              // since the top layer
	id      changeID
}

// Find sets r to the record that a label had at the given size.
func (t *Table) Find(r *Record, hash *epoch.LabelHash, size kt.Size) {
	t.load(r, hash)
	r.rewind(size)
}

// load sets r to a label's latest record.
func (t *Table) load(r *Record, hash *epoch.LabelHash) {
	r.reset(t)
	for depth := range t.layers {
		if i, found := t.layers[depth].find(hash); found {
			r.loadLayer(depth, i)
		}
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	if id, ok := t.ids[*hash]; ok {
		r.loadChange(id)
	}
}

// reset empties r. It leaves the large arrays alone, since nothing reads beyond their counts.
func (r *Record) reset(t *Table) {
	r.summary, r.label, r.table, r.deltas, r.first, r.changed = summary{}, nil, t, 0, math.MaxUint32, false
	r.stored.portion, r.stored.outdated, r.stored.rungs = portion{}, nil, 0
}

// loadLayer adds the i-th record of a layer, which must be above those that r has.
func (r *Record) loadLayer(depth, i int) {
	p := &r.stored.portion
	if b := &r.table.layers[depth]; b.delta {
		r.added[r.deltas].load(b, i)
		p, r.deltas = &r.added[r.deltas].portion, r.deltas+1
	} else {
		r.stored.load(b, i)
	}
	r.extend(p.summary, p.label, p.first)
}

func (r *Record) loadChange(id changeID) {
	c := &r.table.changes[id]
	r.changed, r.id = true, id
	r.extend(c.summary, r.table.get(c.label), c.first)
}

// extend takes note of a later portion. Only the earliest has the label.
func (r *Record) extend(s summary, label []byte, first kt.Version) {
	if r.count == 0 {
		r.label = label
	}
	r.summary, r.first = s, min(r.first, first)
}

// rewind hides the versions that came at or after a size. It does not undo an erasure or a publication.
func (r *Record) rewind(size kt.Size) {
	later := func(v int) bool { return r.Position(kt.Version(v)).Size() > size }
	if r.count > 0 && later(int(r.count)-1) {
		r.count, r.tombstoned = kt.Version(sort.Search(int(r.count)-1, later)), false
	}
}

// find returns a piece of a version that has any of the wanted parts, or nil. They must all be of
// the version's step, or none. It reads a past only for what the fronts lack.
func (r *Record) find(v kt.Version, wanted parts) piece {
	if p := r.stored.rung(v); p.has(wanted) {
		return p
	}
	for i := range r.deltas {
		if p := r.added[i].rung(v); p.has(wanted) {
			return p
		}
	}
	if p := r.stored.past(v); p.has(wanted) {
		return p
	}
	for i := range r.deltas {
		if p := r.added[i].past(v); p.has(wanted) {
			return p
		}
	}
	if !r.changed {
		return nil
	}
	return r.table.piece(r.id.key(v, wanted))
}

// Label returns the label itself.
func (r *Record) Label() []byte { return r.label }

// Count returns the number of versions.
func (r *Record) Count() int { return int(r.count) }

// Tombstoned reports whether the last version is a tombstone.
func (r *Record) Tombstoned() bool { return r.tombstoned }

// Published returns the label's latest publication, and the first size that shows it. That may be beyond the record's own size.
func (r *Record) Published() (epoch.Publication, kt.Size) { return r.published, r.publishedAt }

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

// Erased reports whether an epoch has erased a version.
func (r *Record) Erased(v kt.Version) bool { return v < r.erased }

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
