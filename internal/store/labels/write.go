package labels

import (
	"encoding/binary"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// Write writes one layer in place of memory and all but the lowest few layers: a base if it keeps
// none, and otherwise a delta. It leaves out the values and openings that were erased.
// The table must be a snapshot.
func (t *Table) Write(out *checked.Writer, keep int) Layout {
	above := &Table{bits: t.bits, layers: t.layers[keep:], changes: t.changes, bands: t.bands, pieces: t.pieces, arena: t.arena}
	labels := above.storedLabels() + len(t.changes)
	w := &tableWriter{table: above, out: out, delta: keep > 0, tables: make([]int64, 0, labels), index: make([]byte, 0, labels*entrySize)}
	w.layout.pasts = out.Offset()
	w.eachRecord(w.writePast, func(*epoch.LabelHash, []byte) {})
	w.layout.fronts = out.Offset()
	w.eachRecord(w.writeFront, w.addFront)
	w.layout.index = out.Offset()
	out.Add(w.index)
	w.layout.end = out.Offset()
	return w.layout
}

type tableWriter struct {
	table  *Table
	out    *checked.Writer
	delta  bool
	layout Layout
	tables []int64 // the offsets of the pasts' tables that no front has taken yet
	index  []byte

	starts  []int64
	piece   piece
	scratch []byte
}

// eachRecord gives copyFront the records that are no more than a front of the base, and write the others.
// Those are most of a log that has just been moved to, and are copied with their checksums, unread.
func (w *tableWriter) eachRecord(write func(*epoch.LabelHash, *Record), copyFront func(*epoch.LabelHash, []byte)) {
	var r Record
	w.table.each(0, epoch.EndRank, func(l label) bool {
		if sealed := w.table.loneFront(&l); sealed != nil {
			copyFront(l.hash, sealed)
		} else {
			w.table.loadLabel(&r, l)
			write(l.hash, &r)
		}
		return w.out.Err() == nil
	})
}

// loneFront returns a label's front, unverified, if that is in the base and is all of its record.
func (t *Table) loneFront(l *label) []byte {
	if l.changed || l.places != (places{l.places[0]}) || t.layers[0].delta || t.layers[0].outdated {
		return nil
	}
	_, sealed := t.layers[0].sealedFront(int(l.places[0]) - 1)
	rest := cursor(sealed)
	if rest.take(int(rest.take(1)[0])); rest.summary().hasPast(0) {
		return nil
	}
	return sealed
}

// rewritten reports whether a new base cannot simply copy the record.
func (r *Record) rewritten() bool { return r.changed || r.deltas > 0 || r.stored.outdated != nil }

func (w *tableWriter) writePast(hash *epoch.LabelHash, r *Record) {
	if !r.hasPast(r.first) {
		return
	}
	var pieces, table []byte
	if r.rewritten() {
		table = w.writePieces(hash, r)
	} else {
		pieces, table = r.stored.wholePast()
		w.out.Add(pieces)
	}
	w.tables = append(w.tables, w.out.Offset()-w.layout.pasts)
	w.out.Add(table)
}

// writePieces writes what the front will lack of each version but the last, and returns their table.
func (w *tableWriter) writePieces(hash *epoch.LabelHash, r *Record) []byte {
	ladder := r.ladder(new([mostRungs]kt.Version))
	w.starts, w.scratch = w.starts[:0], w.scratch[:0]
	for v := r.first; v < r.count-1; v++ {
		value := r.valuePiece(v).get(valuePart)
		w.piece = startPiece(w.piece)
		if !slices.Contains(ladder, v) {
			w.piece = w.describe(r, v, value == nil)
		}
		w.piece = checked.Seal(w.piece.with(valuePart, value), 0, pastTag(hash, v))
		w.starts = append(w.starts, w.out.Offset())
		w.out.Add(w.piece)
	}
	for _, start := range w.starts {
		w.scratch = appendOffset(w.scratch, w.out.Offset()-start)
	}
	return w.scratch
}

func (w *tableWriter) writeFront(hash *epoch.LabelHash, r *Record) {
	switch {
	case w.delta:
		w.scratch = w.appendAdded(w.scratch[:0], r)
	case r.rewritten():
		w.scratch = w.appendFront(w.scratch[:0], r)
	default:
		w.scratch = append(w.scratch[:0], r.stored.front...)
	}
	if r.hasPast(r.first) {
		w.scratch, w.tables = appendOffset(w.scratch, w.tables[0]), w.tables[1:]
	}
	w.scratch = checked.Seal(w.scratch, 0, frontTag(hash))
	w.addFront(hash, w.scratch)
}

func (w *tableWriter) addFront(hash *epoch.LabelHash, sealed []byte) {
	entry := len(w.index)
	w.index = appendOffset(append(w.index, hash[:]...), w.out.Offset()-w.layout.fronts)
	w.index = checked.Seal(w.index, entry, checked.Tag(entry/entrySize))
	w.out.Add(sealed)
}

func (w *tableWriter) appendFront(out []byte, r *Record) []byte {
	out = r.appendTo(append(append(out, byte(len(r.label))), r.label...))
	for _, v := range r.ladder(new([mostRungs]kt.Version)) {
		p := w.rungPiece(r, v)
		out = append(binary.AppendUvarint(out, uint64(len(p))), p...)
	}
	return out
}

// rungPiece makes, in w.piece, what a front has of a version.
func (w *tableWriter) rungPiece(r *Record, v kt.Version) piece {
	var value []byte
	if v == r.count-1 {
		value = r.valuePiece(v).get(valuePart)
	}
	w.piece = w.describe(r, v, value == nil).with(valuePart, value)
	return w.piece
}

// describe returns a piece with all that there is of a version but its value. In a base it has the
// commitment only if asked.
func (w *tableWriter) describe(r *Record, v kt.Version, committed bool) piece {
	p := startPiece(w.piece)
	if w.delta {
		return r.describeAdded(p, v)
	}
	if v < r.count {
		p = p.with(positionPart, r.find(v, positionPart).get(positionPart))
	}
	if v < r.count && committed {
		commitment := r.Commitment(v)
		p = p.with(commitmentPart, commitment[:])
	}
	return p.withStepOf(r.find(v, proofPart))
}
