package store

import (
	"cmp"
	"slices"
)

// A merge writes a partition's changes as one layer, and takes in the layers above that depth. The
// deeper it goes, the more it writes, and the fewer files and dead tree nodes it leaves.
// journal/deltas.md has the measurements behind the numbers.
const (
	// Bases are rewritten when the dead bytes pass this share of the store's files. Partitions fill
	// at the same pace, so with a limit for each, all would be at their largest at once.
	deadShare = 8
	// mostDeltaBytes keeps a partition's deltas within what the tree's references can reach.
	mostDeltaBytes = 1 << 30
)

// plan is a merge that is due.
type plan struct {
	*partition
	depth int // of the layer that it writes
}

// mergeDepth returns the depth at which to write the content's changes.
func (c *content) mergeDepth() int {
	above := c.memory() + totalBytes(c.deltas())
	switch {
	case len(c.layers) == 0, c.outdated():
		return 0
	case c.erases: // the values may be in any layer, and only the journal says that they must go
		return 0
	case c.unmerged == allMerged: // a delta must be of a greater size than the layer below
		return 0
	case above >= min(c.layers[0].id.length, mostDeltaBytes):
		return 0
	case len(c.layers) < mostLayers:
		return len(c.layers)
	}
	return c.cheapestDepth()
}

// cheapestDepth makes room in a full stack. It takes in the top delta, and those below it that
// are no larger than what it has by then.
func (c *content) cheapestDepth() int {
	depth := len(c.layers) - 1
	for depth > 1 && c.layers[depth-1].id.length <= c.memory()+totalBytes(c.layers[depth:]) {
		depth--
	}
	return depth
}

// fullest returns the merges to do next so as to bring memory down to a limit.
func (s *shelf) fullest(limit int64) []plan {
	excess := s.memory() - limit
	if excess <= 0 {
		return nil
	}
	// If epochs outrun the upkeep, they must wait for this too, or the disk would fill.
	if plans := s.deadest(); len(plans) > 0 {
		return plans
	}
	return planned(s.largest((*content).memory, excess))
}

// deadest returns the bases to rewrite next so as to bring the dead bytes within their share.
func (s *shelf) deadest() (plans []plan) {
	for _, p := range s.largest((*content).deadBytes, s.deadBytes()-s.fileBytes()/deadShare) {
		plans = append(plans, plan{p, 0})
	}
	return plans
}

// largest returns the partitions that have the most of something, until they have enough of it or
// are as many as can be merged at once.
func (s *shelf) largest(measure func(*content) int64, enough int64) (chosen []*partition) {
	ranked := slices.SortedStableFunc(slices.Values(s.partitions), func(a, b *partition) int {
		return cmp.Compare(measure(b.content.Load()), measure(a.content.Load()))
	})
	for ; enough > 0 && len(chosen) < s.mergers(); ranked = ranked[1:] {
		chosen, enough = append(chosen, ranked[0]), enough-measure(ranked[0].content.Load())
	}
	return chosen
}

// some returns merges for as many of the partitions that pass a test as can be merged at once.
func (s *shelf) some(test func(*content) bool) []plan {
	var chosen []*partition
	for _, p := range s.partitions {
		if len(chosen) < s.mergers() && test(p.content.Load()) {
			chosen = append(chosen, p)
		}
	}
	return planned(chosen)
}

func planned(chosen []*partition) (plans []plan) {
	for _, p := range chosen {
		plans = append(plans, plan{p, p.content.Load().mergeDepth()})
	}
	return plans
}

// mergers is how many merges run at once. They leave cores free for epochs and readers.
func (s *shelf) mergers() int { return max(s.config.Workers/2, 1) }
