package layout

import (
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
)

const (
	// mostStaggered is the most cells that are staggered. With more, a lost replica's counterparts are enough to divide its load.
	mostStaggered = 3
	// mostSpare is the part of the replicas' time, one in so many, that the short ranges may leave unused.
	mostSpare = 8
)

// Cut returns the partitions that each replica of one of the log's cells should be given, if the cell is new.
//
// A few lookup cells in one region are staggered: each boundary of one lies inside a range of every other. So no two replicas hold
// the same labels, and a lost one's load can pass from neighbour to neighbour. The ranges at both ends are then short, and the
// others a little longer. Cells that are too narrow to afford that are cut evenly, as are all other cells.
func (l *Log) Cut(c *Cell) []epoch.Range {
	all, n := l.PartitionBits.All(), len(c.Replicas)
	alike := slices.DeleteFunc(l.LookupCells(), func(other *Cell) bool { return other.Region() != c.Region() })
	own, cells := slices.Index(alike, c), len(alike)
	if own < 0 || cells > mostStaggered || (cells-1)*mostSpare > cells*n || cells*n > all.Len() {
		own, cells = 0, 1
	}
	pieces, ranges := cells*(n-1)+1, make([]epoch.Range, n)
	for i := range ranges {
		last := i*cells + own
		ranges[i] = epoch.Range{First: all.Cut(max(last-cells+1, 0), pieces).First, End: all.Cut(min(last, pieces-1), pieces).End}
	}
	return ranges
}

// IsEven reports whether a cell has the only cut that releases up to 0.7.0 know.
func (l *Log) IsEven(c *Cell) bool {
	for i, n := range c.Replicas {
		if n.Partitions != l.PartitionBits.All().Cut(i, len(c.Replicas)) {
			return false
		}
	}
	return true
}
