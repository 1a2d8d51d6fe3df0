package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
)

// A re-cut goes in steps, and each ends in a whole store: the replica drops what the new holders have, and
// gains what it lacks. Between steps it changes nothing, so it is as good a copy as if it had been stopped.

// span returns the least range that covers two, either of which may be empty.
func span(a, b epoch.Range) epoch.Range {
	switch {
	case a.Len() == 0:
		return b
	case b.Len() == 0:
		return a
	}
	return epoch.Range{First: min(a.First, b.First), End: max(a.End, b.End)}
}

// present returns the range of the partitions that the folder has anything of.
func (s *Salvage) present(names []string) (r epoch.Range) {
	if s.Cursor().Epochs > 0 {
		r = s.held
	}
	for p := range s.bits.All().End {
		if len(filesOf(p, names)) > 0 {
			r = span(r, p.Range())
		}
	}
	return r
}

// nextRange returns the partitions of the store to make next, on the way to those that the replica is given.
func (r *repair) nextRange(ctx context.Context, given epoch.Range) (epoch.Range, error) {
	names, err := ownFiles(r.disk)
	have := r.present(names)
	if err != nil || have.Len() == 0 || given.Covers(have) {
		return given, err
	}
	whole := r.isWhole() && len(r.stock().lacks) == 0
	if whole {
		r.change(func() { r.keeps = overlap(given, r.held) })
	}
	cell := r.donors.survey(ctx, layout.Names(r.Cell.Replicas))
	var needed epoch.Range
	var waits error
	for p := have.First; p < have.End; p++ {
		var unready error
		if !given.Contains(p) {
			if unready = r.askHeir(cell, p, names); unready == nil {
				continue
			}
		}
		if needed = span(needed, p.Range()); waits == nil || isDiskError(unready) {
			waits = unready
		}
	}
	if !isDiskError(waits) {
		if err := r.haveReread(ctx, have, needed); err != nil {
			needed, waits = have, err
		}
	}
	switch all := span(have, given); {
	case isDiskError(waits):
		return given, waits
	case needed.Len() == 0: // all of it has gone to others, and its room may be needed
		r.change(func() { r.held, r.keeps, r.whole = epoch.Range{}, epoch.Range{}, new(false) })
		return given, r.dropOutside(given)
	case needed != have: // which comes first for the same reason
		return needed, nil
	// To gain partitions across a gap, it must copy those between too. That is needed only where replicas
	// wait for each other in a ring, and one of those is moving up.
	case all != have && given.End >= have.First:
		return all, nil
	case !whole || have != r.held:
		return have, nil
	}
	// Those who hand partitions to this replica may have come further, and be waiting for it in turn.
	for _, s := range cell {
		if overlap(s.held, r.keeps).Len() > 0 {
			r.owed = max(r.owed, s.epochs)
		}
	}
	if r.owed > r.Cursor().Epochs {
		return have, nil
	}
	return given, waits
}

func overlap(a, b epoch.Range) epoch.Range {
	if both := a.Overlap(b); both.Len() > 0 {
		return both
	}
	return epoch.Range{}
}

// isWhole reports whether the folder passes its check as a store of the partitions that it held.
func (r *repair) isWhole() bool {
	if r.whole == nil {
		_, err := Check(r.host, r.disk, r.config.Workers)
		r.whole = new(err == nil)
	}
	return *r.whole
}

// askHeir succeeds if the new holder of a partition has all of it that is here, and is keeping it.
func (r *repair) askHeir(heirs []source, p epoch.Partition, names []string) error {
	had := max(1, r.Cursor().Epochs)
	if c, err := openContent(r.disk, r.bits, p, names); err == nil {
		had = max(had, c.size())
		c.release()
	} else if !errors.Is(err, ErrDamaged) {
		return err
	}
	heir := r.Cell.Holder(p).Name
	for _, s := range heirs {
		if s.name == heir && s.keeps.Contains(p) && !slices.Contains(s.lacks, p) && s.epochs >= had {
			return nil
		}
	}
	return fmt.Errorf("it keeps partition %d until %s, the new holder, has that up to size %d", p, heir, had)
}

// dropOutside removes the files of all other partitions, which nextRange must have found safe.
func (r *repair) dropOutside(kept epoch.Range) error {
	names, err := ownFiles(r.disk)
	if err != nil {
		return err
	}
	var files []string
	for p := range r.bits.All().End {
		if !kept.Contains(p) {
			files = append(files, filesOf(p, names)...)
		}
	}
	return remove(r.disk, files...)
}

// gains returns the partitions that the folder has nothing of yet, if it holds a store of others.
func (r *repair) gains() (partitions []epoch.Partition) {
	for p := r.config.Range.First; p < r.config.Range.End; p++ {
		if !r.held.Contains(p) && r.sizes[r.index(p)] == 0 && r.Cursor().Epochs > 0 {
			partitions = append(partitions, p)
		}
	}
	return partitions
}
