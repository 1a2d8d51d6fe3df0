package layout

import "slices"

// A log may have a read tier, which keeps phones off its voters. That is either lookup servers, each of which mirrors every
// leaf, or lookup cells, whose replicas each store a share. While a log has both, phones are sent to the lookup servers.

// LookupCells returns the follower cells that are there to answer phones.
func (l *Log) LookupCells() []*Cell {
	return slices.DeleteFunc(slices.Clone(l.Cells), func(c *Cell) bool { return !c.Lookups })
}

// directCells is how many lookup cells pull from the sequencers. Each takes one whole copy of the feed.
const directCells = 4

// PullsDirectly reports whether a follower is one of the first few lookup cells, and is in a region that has a sequencer.
// It then pulls from its upstream only if the sequencers fail it, since no head waits for one voter and so that may be late.
func (l *Log) PullsDirectly(c *Cell) bool {
	i := slices.Index(l.LookupCells(), c)
	return 0 <= i && i < directCells && len(In(c.Region(), l.Sequencers)) > 0
}

// ReadTier returns the log's lookup servers, or else the replicas of its lookup cells. It is empty if the log has neither.
func (l *Log) ReadTier() []*Node {
	if len(l.Lookups) > 0 {
		return l.Lookups
	}
	return ReplicasOf(l.LookupCells())
}

// WithoutReadTier returns a copy of the log that has neither lookup servers nor lookup cells.
func (l *Log) WithoutReadTier() *Log {
	rest := *l
	rest.Lookups, rest.Cells = nil, slices.DeleteFunc(slices.Clone(l.Cells), func(c *Cell) bool { return c.Lookups })
	return &rest
}

// AnswersPhones reports whether a cell should be ready for the phones' lookups: it is a lookup cell, or the log has no read tier.
func (l *Log) AnswersPhones(c *Cell) bool {
	return c.Lookups || len(l.Lookups) == 0 && !slices.ContainsFunc(l.Cells, func(c *Cell) bool { return c.Lookups })
}

// Entrances returns the nodes that phones are sent to: the read tier, if there is one, or else all the replicas.
func (l *Log) Entrances() []*Node {
	if tier := l.ReadTier(); len(tier) > 0 {
		return tier
	}
	return l.Replicas()
}

// EntranceHolders returns, for each partition, the entrances that hold its labels. Keep the result, as that of LookupHolders.
func (l *Log) EntranceHolders() [][]*Node {
	holders := l.LookupHolders()
	for _, cell := range l.Cells {
		if len(l.Lookups) > 0 || !l.AnswersPhones(cell) {
			continue
		}
		for _, n := range cell.Replicas {
			for p := n.Partitions.First; p < n.Partitions.End; p++ {
				holders[p] = append(holders[p], n)
			}
		}
	}
	return holders
}

// CachesTrails reports whether a cell's replicas answer phones, and each lacks most of the paths that those need.
func (l *Log) CachesTrails(c *Cell) bool { return l.AnswersPhones(c) && len(c.Replicas) > 1 }
