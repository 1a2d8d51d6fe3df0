package labels

import (
	"cmp"
	"slices"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// Write writes a new base, without the values and openings that were erased.
// No write to the table may be under way.
func (t *Table) Write(out *checked.Writer) Layout {
	w := &tableWriter{out: out, keys: t.stepKeys(), index: make([]byte, 0, (t.base.len()+len(t.changes))*entrySize)}
	l := Layout{records: out.Offset()}
	var r Record
	t.each(0, epoch.EndRank, func(next label) bool {
		w.addEntry(next.hash, out.Offset()-l.records)
		if next.changed {
			t.loadLabel(&r, next)
			w.writeRecord(next.hash, &r)
		} else {
			out.Add(t.base.raw(next.index))
		}
		return out.Err() == nil
	})
	l.index = out.Offset()
	out.Add(w.index)
	l.end = out.Offset()
	return l
}

// raw returns all of the i-th record. A copy keeps its checksums, and so shows any damage.
func (b *base) raw(i int) []byte {
	_, from := b.entry(i)
	to := len(b.records)
	if i+1 < b.len() {
		_, to = b.entry(i + 1)
	}
	return checked.Cut(b.records, from, to)
}

// stepKeys returns the keys of the steps in memory, in order.
func (t *Table) stepKeys() []pieceKey {
	keys := make([]pieceKey, 0, len(t.pieces))
	for key := range t.pieces {
		if pieceKind(key>>32&1) == stepPiece {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// appendSteps appends all of a record's steps in order, given its table's stepKeys.
func (r *Record) appendSteps(steps []step, keys []pieceKey) []step {
	for i := range r.stored.steps {
		steps = append(steps, r.stored.nthStep(i))
	}
	if r.changed {
		i, _ := slices.BinarySearch(keys, r.id.key(stepPiece, 0))
		for ; i < len(keys) && keys[i] < (r.id+1).key(versionPiece, 0); i++ {
			steps = append(steps, r.table.piece(keys[i]))
		}
		slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.version(), b.version()) })
	}
	return steps
}

type tableWriter struct {
	out   *checked.Writer
	keys  []pieceKey
	index []byte

	versions []version
	steps    []step
	scratch  []byte
}

func (w *tableWriter) addEntry(hash *epoch.LabelHash, offset int64) {
	start := len(w.index)
	w.index = checked.Seal(le.AppendUint64(append(w.index, hash[:]...), uint64(offset)), start, checked.Tag(start/entrySize))
}

func (w *tableWriter) writeRecord(hash *epoch.LabelHash, r *Record) {
	w.steps, w.versions = r.appendSteps(w.steps[:0], w.keys), r.appendKept(w.versions[:0])
	h := header{r.summary, len(w.steps), r.label}
	w.writePiece(h.appendTo(w.scratch[:0]), tag(hash, headerPiece, 0))
	ends, end := w.scratch[:0], 0
	for _, v := range w.versions {
		end += v.size() + checked.Overhead
		ends = appendEnd(ends, end)
	}
	for _, s := range w.steps {
		end += len(s) + checked.Overhead
		ends = appendEnd(ends, end)
	}
	w.out.Add(ends)
	for i, v := range w.versions {
		w.writePiece(v.appendTo(w.scratch[:0]), tag(hash, versionPiece, kt.Version(i)))
	}
	for i, s := range w.steps {
		w.writePiece(append(w.scratch[:0], s...), tag(hash, stepPiece, kt.Version(i)))
	}
}

// appendKept appends what the base keeps of each version. A value and its opening determine the
// commitment, so that is kept only if they are erased or if every lookup needs it.
func (r *Record) appendKept(kept []version) []version {
	last := r.count - 1
	ladder := kt.AppendLadder(make([]kt.Version, 0, 64), last)
	for number := range r.count {
		v := r.version(number)
		if number < r.erased || len(v.value) == 0 || number < last && slices.Contains(ladder, number) {
			v.commitment, v.committed = v.commit(r.label, number), true
		} else {
			v.committed = false
		}
		if number < r.erased {
			v.value = nil
		}
		kept = append(kept, v)
	}
	return kept
}

func (w *tableWriter) writePiece(body []byte, tag checked.Tag) {
	w.scratch = checked.Seal(body, 0, tag)
	w.out.Add(w.scratch)
}
