package labels

import (
	"slices"
	"sort"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// label is where one label's record is: in any of the layers, and in memory.
type label struct {
	hash    *epoch.LabelHash
	places  places
	id      changeID
	changed bool
}

// places has, for each layer, one more than a label's place in the index, or zero.
type places [1 + MostDeltas]int32

// run is what a scan has left of one layer's index.
type run struct {
	layer     *layer
	next, end int
	hash      *epoch.LabelHash // of the next label, if the layer has one
	front     int              // its offset
}

func (b *layer) run(from, to epoch.Rank) run {
	firstAt := func(rank epoch.Rank) int {
		return sort.Search(b.len(), func(i int) bool { hash, _ := b.entry(i); return b.bits.Rank(*hash) >= rank })
	}
	r := run{layer: b, next: firstAt(from), end: firstAt(to)}
	if r.next < r.end {
		r.hash, r.front = b.entry(r.next)
	}
	return r
}

func (r *run) advance() {
	previous := r.front
	r.next++
	if r.next < r.layer.len() {
		r.hash, r.front = r.layer.entry(r.next)
		r.layer.readAhead(previous, r.front)
	}
}

// each yields the labels with ranks in [from, to), in order of hash.
func (t *Table) each(from, to epoch.Rank, yield func(label) bool) {
	changed, runs := t.changedLabels(from, to), make([]run, 0, 1+MostDeltas)
	for depth := range t.layers {
		runs = append(runs, t.layers[depth].run(from, to))
	}
	for {
		next := label{hash: least(runs, changed)}
		if next.hash == nil {
			return
		}
		if len(changed) > 0 && *changed[0].hash == *next.hash {
			next.id, next.changed, changed = changed[0].id, true, changed[1:]
		}
		for depth := range runs {
			if r := &runs[depth]; r.next < r.end && *r.hash == *next.hash {
				next.places[depth] = int32(r.next + 1)
				r.advance()
			}
		}
		if !yield(next) {
			return
		}
	}
}

// least returns the lowest hash that is next in any of the lists, or nil.
func least(runs []run, changed []changedLabel) (hash *epoch.LabelHash) {
	if len(changed) > 0 {
		hash = changed[0].hash
	}
	for _, r := range runs {
		if r.next < r.end && (hash == nil || compare(r.hash, hash) < 0) {
			hash = r.hash
		}
	}
	return hash
}

type changedLabel struct {
	hash *epoch.LabelHash
	id   changeID
}

// storedLabels returns the number of records in all the layers.
func (t *Table) storedLabels() (count int) {
	for depth := range t.layers {
		count += t.layers[depth].len()
	}
	return count
}

func (t *Table) changedLabels(from, to epoch.Rank) (changed []changedLabel) {
	for band := from / bandWidth; band < bandCount && band*bandWidth < to; band++ {
		start := len(changed)
		changed = t.appendBand(changed, band, from, to)
		slices.SortFunc(changed[start:], func(a, b changedLabel) int { return compare(a.hash, b.hash) })
	}
	return changed
}

func (t *Table) appendBand(changed []changedLabel, band, from, to epoch.Rank) []changedLabel {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, m := range t.bands[band] {
		if rank := epoch.Rank(m.rank); from <= rank && rank < to {
			changed = append(changed, changedLabel{&t.changes[m.id].hash, m.id})
		}
	}
	return changed
}

func (t *Table) loadLabel(r *Record, l label) {
	r.reset(t)
	for depth, place := range l.places[:len(t.layers)] {
		if place > 0 {
			r.loadLayer(depth, int(place)-1)
		}
	}
	if l.changed {
		t.mu.RLock()
		defer t.mu.RUnlock()
		r.loadChange(l.id)
	}
}

// LiveVisitor is shown all that a copy of a label needs. It returns false to end the scan.
type LiveVisitor func(label, lastValue []byte, opening kt.Opening, published epoch.Publication) bool

// ScanLive shows visit, in order of rank until it returns false, the users' labels with ranks in
// [from, to) that had a version but no tombstone at the given size. A value that was erased is nil.
func (t *Table) ScanLive(from, to epoch.Rank, size kt.Size, visit LiveVisitor) {
	var r Record
	t.Scan(&r, from, to, size, func(*epoch.LabelHash) bool {
		if r.tombstoned || chain.IsReserved(r.label) {
			return true
		}
		opening, value, _ := r.Value(r.count - 1)
		return visit(r.label, value, opening, r.published.OfCopy(r.count-1))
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

// Blank names a version that has no value, though nothing in its record has erased it.
type Blank struct {
	Hash    epoch.LabelHash
	Version kt.Version
}

// Verify adds every record to the tally, checks every value against its commitment, and returns the versions that
// lack one. No write may be under way.
func (t *Table) Verify(tally *Tally) (blanks []Blank) {
	var r Record
	var previous *epoch.LabelHash
	seen := 0
	t.each(0, epoch.EndRank, func(l label) bool {
		checked.Require(previous == nil || compare(previous, l.hash) < 0, "the index of labels is out of order")
		t.loadLabel(&r, l)
		previous, seen = l.hash, seen+r.deltas
		if l.places[0] > 0 {
			seen++
		}
		blanks = append(blanks, r.addTo(tally, l.hash)...)
		return true
	})
	checked.Require(seen == t.storedLabels(), "the index of labels is out of order")
	return blanks
}

// addTo adds all of a record to a tally.
func (r *Record) addTo(tally *Tally, hash *epoch.LabelHash) (blanks []Blank) {
	addStep := func(v kt.Version) {
		if s, ok := r.Step(v); ok {
			tally.addStep(hash, &s)
		}
	}
	tally.replace(hash, r.label, summary{}, r.summary)
	for v := range r.count {
		commitment, blank := r.recommit(v)
		if tally.addVersion(hash, v, r.Position(v), commitment); blank {
			blanks = append(blanks, Blank{*hash, v})
		}
		addStep(v)
	}
	for _, v := range r.ladder(new([mostRungs]kt.Version)) {
		if v >= r.count {
			addStep(v)
		}
	}
	return blanks
}

// recommit returns a version's commitment, having checked it against the value unless that is erased or blank.
func (r *Record) recommit(v kt.Version) (commitment kt.Hash, blank bool) {
	p := r.find(v, commitmentPart|valuePart)
	commitment = p.commitment(r.label, v)
	opening, value, ok := r.Value(v)
	withheld := !ok && r.tombstoned && v < r.count-1
	if r.Erased(v) || withheld || !p.has(commitmentPart) {
		return commitment, false
	}
	checked.Require(!ok || commitment == kt.Commit(opening, r.label, v, value), "a value does not match its commitment")
	return commitment, !ok
}
