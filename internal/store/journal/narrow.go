package journal

import (
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
)

// Narrow rewrites a journal that has been replayed, leaving its epochs no partition outside a range.
// It may start segments at any head, so the log tree's file must be durable. The journal must then be opened again.
func (j *Journal) Narrow(r epoch.Range) error {
	// An overlap goes first, or cutting the later segment could leave it ending before the earlier one.
	for i, s := range j.segments {
		if err := s.cutAt(j.endOf(i)); err != nil {
			return err
		}
	}
	for _, s := range slices.Backward(j.segments) {
		if err := j.narrowSegment(s, r); err != nil {
			return err
		}
	}
	return nil
}

// narrowSegment works from the end. If the disk has no room for all of it at once, its end becomes a
// new segment, and is then cut off. A crash in between leaves two that overlap.
func (j *Journal) narrowSegment(s *segment, r epoch.Range) error {
	bodies, err := s.reread()
	if err != nil {
		return err
	}
	if changed, err := s.editEpochs(bodies, func(e *epoch.Epoch) bool { return narrow(e, r) }); err != nil || !changed {
		return err
	}
	first := s.next() - place(len(bodies))
	between := func(from, to place) [][]byte { return bodies[max(from, 1)-1-first : to-first] } // with the head before
	for end := s.next(); end > s.first(); {
		if err := s.cutAt(end); err != nil {
			return err
		}
		room, err := j.disk.Free()
		if err != nil {
			return err
		}
		from := (end - 1) &^ 1
		for room = room/2 - length(between(from, end)); from > s.first(); from -= 2 {
			if room -= length(between(from-2, from-1)); room < 0 {
				break
			}
		}
		piece, err := createSegment(j.disk, from.cursor().Heads, between(from, end))
		if err != nil {
			return err
		}
		if end = from; end == s.first() { // the old file's room is free only once it is closed
			s.file, piece.file = piece.file, s.file
		}
		if err := piece.file.Close(); err != nil {
			return err
		}
	}
	return nil
}

// narrow takes the partitions outside a range from an epoch, and reports whether it had any.
func narrow(e *epoch.Epoch, r epoch.Range) bool {
	kept := e.Range.Intersect(r)
	switch kept.Len() {
	case e.Range.Len():
		return false
	case 0:
		*e = epoch.Epoch{Header: e.Header}
	default:
		*e = e.Within(kept)
	}
	return true
}

// cutAt leaves the file only what comes before a place, and makes that durable.
func (s *segment) cutAt(end place) error {
	if end < s.next() {
		s.records, s.end = s.records[:end-s.first()], s.records[end-s.first()].offset
		if err := s.file.Truncate(s.end); err != nil {
			return err
		}
	}
	return s.file.Sync()
}

func length(bodies [][]byte) (total int64) {
	for _, body := range bodies {
		total += int64(len(body))
	}
	return total
}

// editEpochs shows edit each epoch among the segment's bodies, and replaces those that it says it has changed.
func (s *segment) editEpochs(bodies [][]byte, edit func(*epoch.Epoch) bool) (changed bool, err error) {
	for k := len(bodies) - len(s.records); k < len(bodies); k += 2 {
		var e epoch.Epoch
		if err := s.decode(bodies[k], &e); err != nil {
			return false, err
		}
		if edit(&e) {
			bodies[k], changed = wire.Append(nil, &e), true
		}
	}
	return changed, nil
}
