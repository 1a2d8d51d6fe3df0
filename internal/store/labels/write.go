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
	w.versions, w.steps = w.versions[:0], r.appendSteps(w.steps[:0], w.keys)
	for v := range r.count {
		if w.versions = append(w.versions, r.version(v)); v < r.erased {
			w.versions[v] = w.versions[v][:bareSize]
		}
	}
	h := header{r.summary, len(w.steps), r.label}
	w.writePiece(h.appendTo(w.scratch[:0]), tag(hash, headerPiece, 0))
	ends, end := appendEnds(w.scratch[:0], 0, w.versions)
	w.scratch, _ = appendEnds(ends, end, w.steps)
	w.out.Add(w.scratch)
	for i, v := range w.versions {
		w.writePiece(v, tag(hash, versionPiece, kt.Version(i)))
	}
	for i, s := range w.steps {
		w.writePiece(s, tag(hash, stepPiece, kt.Version(i)))
	}
}

func appendEnds[Piece ~[]byte](out []byte, end int, pieces []Piece) ([]byte, int) {
	for _, piece := range pieces {
		end += len(piece) + checked.Overhead
		out = appendEnd(out, end)
	}
	return out, end
}

func (w *tableWriter) writePiece(body []byte, tag checked.Tag) {
	w.scratch = checked.Seal(append(w.scratch[:0], body...), 0, tag)
	w.out.Add(w.scratch)
}
