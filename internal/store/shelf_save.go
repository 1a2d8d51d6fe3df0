package store

import (
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// quickLevel is the highest level of the implicit search tree that searches reach, with an entry a second and a
// monitoring window of a week.
const quickLevel = 20

// quickEntries returns the end of the frontier at a size. Partitions store their nodes' values at those entries, and read
// any other from history. Up to a size, the quick entries of every later size are among its own.
func quickEntries(size kt.Size) (entries []kt.Position) {
	for level := quickLevel; level >= 0; level-- {
		if end := size >> level << level; end > 0 {
			entries = append(entries, end.Last())
		}
	}
	return slices.Compact(entries)
}

// quickHeads is how many of the latest heads have their quick entries kept, unless a partition has been saved since.
const quickHeads = 4

// settle lets the partitions drop the values that only searches at heads well before some size would read.
func (s *shelf) settle(size kt.Size) error {
	entries := quickEntries(size - min(size, quickHeads-1))
	for _, c := range s.partitions {
		if err := c.tree.Settle(entries); err != nil {
			return err
		}
	}
	return nil
}

// shrink saves, there and then, until memory is within the budget. The partitions must have agreed with the head of the given size.
func (s *shelf) shrink(size kt.Size) error { return s.saveNow(size, s.overdue) }

// sweepAll is shrink for all changes. It goes a shard at a time and leaves no tails, which takes the least disk.
func (s *shelf) sweepAll(size kt.Size) error {
	return s.saveNow(size, func() []plan { return s.sweeps(0, mostCrowding) })
}

func (s *shelf) saveNow(size kt.Size, choose func() []plan) error {
	for chosen := choose(); len(chosen) > 0; chosen = choose() {
		started, err := drafts(chosen, size)
		if err != nil {
			return err
		}
		if err := s.save(started, func(do func() error) error { return do() }); err != nil {
			return err
		}
	}
	return nil
}

// draft is a save that has been started.
type draft struct {
	*tree.Draft
	from *content
	size kt.Size
}

// drafts starts the saves of partitions that have agreed with the head of the given size, and have nothing later.
func drafts(chosen []plan, size kt.Size) (started []draft, err error) {
	for _, p := range chosen {
		// During a replay, a partition's files may be ahead of that size. It then has no changes.
		d := draft{from: p.content, size: max(size, p.size)}
		if d.Draft, err = p.tree.Draft(quickEntries(d.size), encodeTally(p.tally), p.sweep); err != nil {
			return nil, err
		}
		started, p.undrafted = append(started, d), changes{first: allSaved}
	}
	return started, nil
}

// stepsPerPause is about a millisecond of a sweep.
const stepsPerPause = 64

// save writes each draft. It keeps the writer waiting only for what it runs through asWriter.
func (s *shelf) save(started []draft, asWriter func(func() error) error) error {
	return host.Each(s.host, len(started), s.savers(), func(i int) error {
		d, steps := started[i], 0
		if d.from.dropped.Load() {
			return nil
		}
		if err := s.removeLitter(d.from); err != nil {
			return err
		}
		// A head waits for each epoch and nothing waits for this, so it pauses while the writer is at work.
		err := d.Write(func(bytes int) error {
			if steps++; bytes == 0 && steps%stepsPerPause != 0 {
				return nil
			}
			return asWriter(func() error { return nil })
		})
		if err != nil {
			return classify(err)
		}
		return asWriter(func() error {
			d.from.size, d.from.unsaved = d.size, d.from.undrafted
			return nil
		})
	})
}
