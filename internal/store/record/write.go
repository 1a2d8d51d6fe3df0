package record

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// ErrMisfit reports a write that does not continue its label's record.
var ErrMisfit = errors.New("a write does not continue its label's record")

// Writer makes labels' fronts and records. What it returns holds until it is next used.
type Writer struct {
	update   tree.Update
	records  []byte // behind update.Records
	versions []kt.Version
	steps    []*kt.Step // those of the write at hand that are new, in order of version

	whole, rung, scratch piece
}

// Follow returns what one write of an entry makes of its label's latest record, or nil if that is no change, and notes
// it in a tally. It must run under checked.Catch.
func (w *Writer) Follow(r *Record, entry kt.Position, write *epoch.Write, tally *Tally) (*tree.Update, error) {
	after, ok := r.after(entry, write)
	if !ok {
		return nil, ErrMisfit
	} else if after == r.Summary {
		return nil, nil //nolint:nilnil // nothing has changed
	}
	ladder := kt.AppendLadder(make([]kt.Version, 0, mostRungs), after.Count-1)
	w.chooseSteps(r, after.Count, ladder, write)
	tally.replace(&write.Hash, write.Label, r.Summary, after)
	for i := range write.Values {
		tally.addVersion(&write.Hash, write.First+kt.Version(i), entry, write.Leaves[i].Commitment)
	}
	for _, step := range w.steps {
		tally.addStep(&write.Hash, step)
	}

	u := w.start(write.Hash, write.Label, after, r.Earlier())
	if after.Erased > r.Erased {
		u.Erased = after.Erased
	}
	steps := w.steps
	for _, v := range w.listVersions(r, after.Count) {
		p := r.inFront(v)
		if v >= r.Count && v < after.Count {
			p = w.addVersion(p, entry, write, int(v-write.First))
		}
		if len(steps) > 0 && steps[0].Version == v {
			p, steps = w.addStep(p, steps[0], v < u.First), steps[1:]
		}
		w.place(v, p, write.Label, after, ladder)
	}
	return u, nil
}

// after returns the summary that a write would leave, and whether it fits the record.
func (r *Record) after(entry kt.Position, w *epoch.Write) (s Summary, ok bool) {
	s, ok = r.Summary, w.Kind == epoch.Erase && w.First <= r.Count || w.OnlyRevises() && w.First == r.Count && r.Count > 0
	if !w.Published.IsZero() {
		s.Published, s.PublishedAt = w.Published, entry.Size()
	}
	if len(w.Values) > 0 {
		s.Count, s.Tombstoned = w.First+kt.Version(len(w.Values)), w.Kind == epoch.Tombstone
		ok = w.First == r.Count && s.Count > r.Count
	}
	if w.Kind == epoch.Erase {
		s.Erased = max(s.Erased, w.First)
	}
	sameLabel := r.Count == 0 || bytes.Equal(w.Label, r.label)
	return s, ok && sameLabel && len(w.Label) <= math.MaxUint8 && len(w.Leaves) == len(w.Values)
}

// chooseSteps sets w.steps to the new steps that the label has a place for: those of its versions and of its ladder.
// It has a place for them ever after, since a rung stays until the versions reach it. The digest depends on this rule.
func (w *Writer) chooseSteps(r *Record, count kt.Version, ladder []kt.Version, write *epoch.Write) {
	w.steps = w.steps[:0]
	for i := range write.Steps {
		s := &write.Steps[i]
		if len(s.Proof) <= math.MaxUint8 && (s.Version < count || slices.Contains(ladder, s.Version)) && r.find(s.Version, proofPart) == nil {
			w.steps = append(w.steps, s)
		}
	}
	slices.SortStableFunc(w.steps, func(a, b *kt.Step) int { return cmp.Compare(a.Version, b.Version) })
	w.steps = slices.CompactFunc(w.steps, func(a, b *kt.Step) bool { return a.Version == b.Version })
}

// listVersions returns, in order, the versions that the front has or that the write touches. The next front needs no
// others, since a ladder's lesser rungs are on the ladders of all the versions between.
func (w *Writer) listVersions(r *Record, count kt.Version) []kt.Version {
	w.versions = w.versions[:0]
	for rest := r.pieces; len(rest) > 0; {
		v, _ := rest.piece()
		w.versions = append(w.versions, v)
	}
	for v := r.Count; v < count; v++ {
		w.versions = append(w.versions, v)
	}
	for _, step := range w.steps {
		w.versions = append(w.versions, step.Version)
	}
	slices.Sort(w.versions)
	return slices.Compact(w.versions)
}

// addVersion returns the piece of the i-th version of a write, given the piece with its step, if the front has that.
func (w *Writer) addVersion(stepped piece, entry kt.Position, write *epoch.Write, i int) piece {
	v := Version{entry, write.Leaves[i].Commitment, write.Values[i].Opening, write.Values[i].Value}
	w.whole = startPiece(w.whole).withVersion(&v, v.opens(write.Label, write.First+kt.Version(i))).withStepOf(stepped).withValue(&v)
	return w.whole
}

// addStep returns a piece, which has no step, with one.
func (w *Writer) addStep(p piece, step *kt.Step, late bool) piece {
	w.rung = startPiece(w.rung).with(positionPart, p.get(positionPart)).with(commitmentPart, p.get(commitmentPart))
	if w.rung = w.rung.withStep(step).with(valuePart, p.get(valuePart)); late {
		w.rung[0] |= byte(latePart)
	}
	return w.rung
}

// start begins an update whose first record is that of some version.
func (w *Writer) start(hash epoch.LabelHash, label []byte, s Summary, first kt.Version) *tree.Update {
	u := &w.update
	u.Hash, u.Front, u.Erased, u.First, u.Records, w.records = hash, s.startFront(u.Front, label), 0, first, u.Records[:0], w.records[:0]
	return u
}

// place adds to the update what belongs there of a version. Versions must come in order, and each that gets a record with all its parts.
func (w *Writer) place(v kt.Version, p piece, label []byte, s Summary, ladder []kt.Version) {
	u, last := &w.update, s.Count-1
	if v >= u.First && v < last {
		record := p
		switch {
		case staysOnLadder(v) && v < s.Erased:
			record = startPiece(w.scratch)
		case staysOnLadder(v):
			w.scratch = startPiece(w.scratch).with(valuePart, p.get(valuePart))
			record = w.scratch
		case v < s.Erased:
			record = p.closed(w.scratch, label, v)
		}
		w.records = append(w.records, record...)
		u.Records = append(u.Records, w.records[len(w.records)-len(record):])
	}
	if !p.has(latePart) && !slices.Contains(ladder, v) {
		return
	}
	if p.has(valuePart) && (v < last || v < s.Erased) {
		w.scratch = p.closed(w.scratch, label, v)
		p = w.scratch
	}
	u.Front = appendPiece(u.Front, v, p)
}
