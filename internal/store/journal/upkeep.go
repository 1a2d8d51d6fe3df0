package journal

import (
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// Stale describes the segments that have been closed for at least the given time: the size that
// the first of them ends at, and the bytes of all.
func (j *Journal) Stale(age time.Duration) (firstEnd kt.Size, bytes int64) {
	segments := j.list()
	for i := 0; i+1 < len(segments) && j.host.Uptime()-segments[i].closed >= age; i++ {
		firstEnd, bytes = segments[1].start, bytes+segments[i].end
	}
	return firstEnd, bytes
}

// Backdate gives the segments that Open found their ages, which age returns for the size at which one ends. It comes before any other use but Replay.
func (j *Journal) Backdate(age func(end kt.Size) time.Duration) {
	for i := 0; i+1 < len(j.segments); i++ {
		j.segments[i].closed -= age(j.segments[i+1].start)
	}
}

// DropFirst removes the first segment, which must not be the only one.
func (j *Journal) DropFirst() error {
	j.mu.Lock()
	s := j.segments[0]
	j.segments = j.segments[1:]
	j.mu.Unlock()
	if err := errors.Join(s.file.Close(), j.disk.Remove(s.name())); err != nil {
		return err
	}
	// Otherwise a power cut could bring it back but not its successor, and leave a gap.
	return j.disk.Sync()
}

// Erasures maps a label to the version below which its values are erased.
type Erasures map[epoch.LabelHash]kt.Version

// Blank rewrites the segments that end by the given size, without the erased values and their
// openings. A replica that reads those epochs later comes to the same states all the same.
func (j *Journal) Blank(erasures Erasures, end kt.Size) error { return j.edit(erasures.blank, end) }

// Limit is the range of partitions that the epochs before a size may keep.
type Limit struct {
	Before kt.Size
	Range  epoch.Range
}

// BlankWithin is Blank, and also holds those epochs to every limit.
func (j *Journal) BlankWithin(erasures Erasures, limits []Limit, end kt.Size) error {
	return j.edit(func(e *epoch.Epoch) (narrowed bool) {
		for _, limit := range limits {
			if kt.Size(e.Position) < limit.Before && narrow(e, limit.Range) {
				narrowed = true
			}
		}
		return erasures.blank(e) || narrowed
	}, end)
}

// KeepShare leaves the epochs before a size only the writes of a share. Their segments must be closed.
func (j *Journal) KeepShare(share *epoch.Share, before kt.Size) error {
	return j.edit(func(e *epoch.Epoch) (narrowed bool) {
		if kt.Size(e.Position) >= before {
			return false
		}
		kept := share.Of(*e)
		narrowed = !slices.EqualFunc(e.Slices, kept.Slices, func(a, b epoch.Slice) bool { return len(a.Writes) == len(b.Writes) })
		*e = kept
		return narrowed
	}, before)
}

func (j *Journal) edit(change func(*epoch.Epoch) bool, end kt.Size) error {
	for i, s := range j.list() {
		if s.start >= end {
			break
		}
		if err := j.editSegment(i, &s, change); err != nil {
			return err
		}
	}
	return nil
}

func (j *Journal) editSegment(i int, s *segment, change func(*epoch.Epoch) bool) error {
	bodies, err := s.reread()
	if err != nil {
		return err
	}
	if changed, err := s.editEpochs(bodies, change); err != nil || !changed {
		return err
	}
	blanked, err := createSegment(j.disk, s.start, bodies)
	if err != nil {
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	blanked.closed, j.segments[i] = s.closed, blanked
	return s.file.Close()
}

func (erasures Erasures) blank(e *epoch.Epoch) (changed bool) {
	for _, slice := range e.Slices {
		for _, w := range slice.Writes {
			for i := range w.Values {
				if w.First+kt.Version(i) < erasures[w.Hash] && len(w.Values[i].Value) > 0 {
					w.Values[i], changed = epoch.OpenedValue{}, true
				}
			}
		}
	}
	return changed
}
