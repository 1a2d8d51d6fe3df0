package labels

import (
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// portion is what one layer has of a record.
type portion struct {
	summary
	hash  epoch.LabelHash
	label []byte
	front []byte // without the past's offset
	pasts []byte
	table int        // where in pasts the record's own table starts
	first kt.Version // of its past
}

// stored is one record of the base. Its zero value has no versions.
type stored struct {
	portion
	outdated *outdatedRecord

	rungs    int
	versions [mostRungs]kt.Version
	pieces   [mostRungs]struct{ from, to uint32 } // in front, for each rung
}

// load reads the front of the i-th record.
func (s *stored) load(b *layer, i int) {
	if b.outdated {
		s.loadOutdated(b, i)
		return
	}
	hash, front := b.front(i)
	rest := front
	s.hash, s.label = *hash, rest.take(int(rest.take(1)[0]))
	s.summary = rest.summary()
	s.rungs = len(s.ladder(&s.versions))
	for rung := range s.rungs {
		size := len(rest.take(rest.number()))
		end := len(front) - len(rest)
		s.pieces[rung].from, s.pieces[rung].to = uint32(end-size), uint32(end)
	}
	s.front = front[:len(front)-len(rest)]
	if s.hasPast(0) {
		s.pasts, s.table = b.pasts, offsetAt(rest, 0)
	}
}

// rung returns the piece that the front has for a version, or nil.
func (s *stored) rung(v kt.Version) piece {
	if rung := slices.Index(s.versions[:s.rungs], v); rung >= 0 {
		return s.front[s.pieces[rung].from:s.pieces[rung].to]
	}
	return nil
}

// past returns the piece that the past has for a version, or nil.
func (s *stored) past(v kt.Version) piece {
	if s.outdated != nil {
		return s.outdated.piece(v)
	}
	return s.portion.past(v)
}

func (s *portion) past(v kt.Version) piece {
	if v < s.first || !s.hasPast(v) {
		return nil
	}
	return checked.Open(checked.Cut(s.pasts, s.start(v), s.start(v+1)), pastTag(&s.hash, v))
}

// start returns where a version's piece starts in the pasts. For the last, that is the table.
func (s *portion) start(v kt.Version) int {
	if v == s.count-1 {
		return s.table
	}
	return s.table - offsetAt(s.pasts, s.table+int(v-s.first)*offsetSize)
}

// wholePast returns the pieces and the table of a record that has a past.
// A copy keeps its checksums, and so shows any damage.
func (s *stored) wholePast() (pieces, table []byte) {
	return checked.Cut(s.pasts, s.start(0), s.table), checked.Cut(s.pasts, s.table, s.table+int(s.count-1)*offsetSize)
}
