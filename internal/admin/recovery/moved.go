package recovery

import (
	"cmp"
	"context"
	"slices"

	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// A move goes on beside an erasure that fails or is killed. Its copy of a value is then younger than the erasure,
// so the trail's times do not cover it. Such a copy is judged by the version that it was made from.

// traceCopies finds those copies in each source whose predecessor is read too.
func (r *Recovery) traceCopies(ctx context.Context, p *plan) error {
	for _, s := range p.sources {
		before := p.source(s.log.Predecessor)
		if before == nil {
			continue
		}
		originals := map[string]leaver{}
		for _, l := range before.leavers {
			originals[string(l.label)] = l
		}
		s.coveredCopies = map[string]bool{}
		for _, l := range s.leavers {
			if original, found := originals[string(l.label)]; found {
				if err := cmp.Or(ctx.Err(), r.traceCopy(s, l, before, original)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (r *Recovery) traceCopy(s *source, l leaver, before *source, original leaver) error {
	var moved, left store.Record
	defer moved.Release()
	defer left.Release()
	to, from := s.holders[s.log.PartitionBits.OfLabel(l.hash)], before.holders[before.log.PartitionBits.OfLabel(original.hash)]
	if err := cmp.Or(to.Label(l.hash, s.end.Size, &moved), from.Label(original.hash, before.end.Size, &left)); err != nil {
		return err
	}
	// A copy has its original's opening, so a later save of the same bytes does not pass for one.
	last, _ := lastBeforeTombstone(&left)
	opening, value, opens := s.openLast(l.label, &moved, 0)
	isCopy := opens && !isErasure(&moved, 0) && kt.Commit(opening, l.label, last, value) == left.Commitment(last)
	byFill := s.filling != nil && moved.Position(0) > s.filledFrom // an erasure that a fill lacked has to be repeated
	if isCopy && !byFill && !r.erased(s, to, l.label, &moved, 0) {
		ids, _ := r.Trail.Attempts(before.log.Name, l.label, left.Position(last), from.timeOf(left.Position(last)))
		s.coveredCopies[string(l.label)] = len(ids) > 0
		if moved.Count() == 1 && !slices.ContainsFunc(ids, r.Wants) { // none of them has reached the copy
			s.unasked = append(s.unasked, ids...)
		}
	}
	return cmp.Or(to.Err(), from.Err())
}
