package labels

import (
	"slices"
	"sort"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// label is where one label's record is: in the base, in memory, or partly in each.
type label struct {
	hash            *epoch.LabelHash
	index           int
	id              changeID
	stored, changed bool
}

// each yields the labels with ranks in [from, to), in order of hash.
func (t *Table) each(from, to epoch.Rank, yield func(label) bool) {
	b, changed := &t.base, t.changedLabels(from, to)
	firstAt := func(rank epoch.Rank) int {
		return sort.Search(b.len(), func(i int) bool { hash, _ := b.entry(i); return b.bits.Rank(*hash) >= rank })
	}
	for i, end := firstAt(from), firstAt(to); i < end || len(changed) > 0; {
		var next label
		if i < end {
			next.hash, _ = b.entry(i)
		}
		if len(changed) > 0 && (i >= end || compare(changed[0].hash, next.hash) <= 0) {
			inBase := i < end && *changed[0].hash == *next.hash
			next, changed = changed[0], changed[1:]
			next.stored = inBase
		} else {
			next.stored = true
		}
		if next.stored {
			next.index, i = i, i+1
		}
		if !yield(next) {
			return
		}
	}
}

func (t *Table) changedLabels(from, to epoch.Rank) (changed []label) {
	for band := from / bandWidth; band < bandCount && band*bandWidth < to; band++ {
		start := len(changed)
		changed = t.appendBand(changed, band, from, to)
		slices.SortFunc(changed[start:], func(a, b label) int { return compare(a.hash, b.hash) })
	}
	return changed
}

func (t *Table) appendBand(changed []label, band, from, to epoch.Rank) []label {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, m := range t.bands[band] {
		if rank := epoch.Rank(m.rank); from <= rank && rank < to {
			changed = append(changed, label{hash: &t.changes[m.id].hash, id: m.id, changed: true})
		}
	}
	return changed
}

func (t *Table) loadLabel(r *Record, l label) {
	*r = Record{table: t}
	if l.stored {
		r.loadStored(l.index)
	}
	if l.changed {
		t.mu.RLock()
		defer t.mu.RUnlock()
		r.loadChange(l.id)
	}
}

// ScanLive shows visit, in order of rank until it returns false, the users' labels with ranks in
// [from, to) that had a version but no tombstone at the given size. A value that was erased is nil.
func (t *Table) ScanLive(from, to epoch.Rank, size kt.Size, visit func(label, lastValue []byte) bool) {
	var r Record
	t.Scan(&r, from, to, size, func(*epoch.LabelHash) bool {
		if r.buried || chain.IsReserved(r.label) {
			return true
		}
		_, value, _ := r.Value(r.count - 1)
		return visit(r.label, value)
	})
}

// Scan sets r to each record, with a rank in [from, to), that had a version at the given size, and
// calls visit until that returns false.
func (t *Table) Scan(r *Record, from, to epoch.Rank, size kt.Size, visit func(*epoch.LabelHash) bool) {
	t.each(from, to, func(l label) bool {
		t.loadLabel(r, l)
		r.rewind(size)
		return r.count == 0 || visit(l.hash)
	})
}

// Verify adds every record to the tally, and checks every value against its commitment.
// No write may be under way.
func (t *Table) Verify(tally *Tally) {
	var r Record
	var previous *epoch.LabelHash
	seen := 0
	t.each(0, epoch.EndRank, func(l label) bool {
		checked.Require(previous == nil || compare(previous, l.hash) < 0, "the index of labels is out of order")
		if previous = l.hash; l.stored {
			seen++
		}
		t.loadLabel(&r, l)
		r.addTo(tally, l.hash)
		return true
	})
	checked.Require(seen == t.base.len(), "the index of labels is out of order")
}

// addTo adds all of a record to a tally.
func (r *Record) addTo(tally *Tally, hash *epoch.LabelHash) {
	addStep := func(v kt.Version) {
		if s, ok := r.Step(v); ok {
			tally.addStep(hash, &s)
		}
	}
	tally.replace(hash, r.label, summary{}, r.summary)
	for v := range r.count {
		tally.addVersion(hash, v, r.Position(v), r.recommit(v))
		addStep(v)
	}
	for _, v := range r.ladder(new([mostRungs]kt.Version)) {
		if v >= r.count {
			addStep(v)
		}
	}
}

// recommit returns a version's commitment, having checked it against the value unless that is erased.
func (r *Record) recommit(v kt.Version) kt.Hash {
	p := r.find(v, commitmentPart|valuePart)
	commitment := p.commitment(r.label, v)
	opening, value, ok := r.Value(v)
	withheld := !ok && r.buried && v < r.count-1
	if v >= r.erased && !withheld && p.has(commitmentPart) {
		checked.Require(ok && commitment == kt.Commit(opening, r.label, v, value), "a value does not match its commitment")
	}
	return commitment
}
