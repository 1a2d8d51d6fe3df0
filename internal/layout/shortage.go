package layout

import "slices"

// Need is something of which a log must have enough.
type Need string

// The needs. Updates take a majority of each of the first three, and lookups one of each of the others for every partition.
const (
	NeedSequencers Need = "sequencers"
	NeedVoters     Need = "voting cells"
	NeedWitnesses  Need = "witnesses"
	NeedCopies     Need = "cells"
	NeedLookups    Need = "lookup servers"
	// NeedLookupCells takes the place of NeedLookups in a log whose phones are sent to lookup cells.
	NeedLookupCells Need = "lookup cells"
)

// Role returns that of the nodes that meet the need.
func (n Need) Role() Role {
	return map[Need]Role{NeedSequencers: Sequencer, NeedVoters: Replica, NeedWitnesses: Witness, NeedCopies: Replica, NeedLookups: Lookup, NeedLookupCells: Replica}[n]
}

// IsMetBy reports whether a node of a log is of the kind that meets the need.
func (n Need) IsMetBy(l *Log, name string, role Role) bool {
	if n == NeedLookupCells {
		return slices.Contains(Names(ReplicasOf(l.LookupCells())), name)
	}
	return role == n.Role()
}

// Shortage says that only Left of All remain, where a log needs Least. For servers, it is about the partition with the fewest.
type Shortage struct {
	Of               Need
	Left, Least, All int
}

// Shortages returns a function that says what the log would lack if only some of its nodes worked.
func (l *Log) Shortages() func(works func(*Node) bool) []Shortage {
	type pool struct {
		need   Need
		groups [][]*Node // each must have enough
	}
	pools := []pool{{NeedCopies, l.holdersIn(l.Cells)}, {NeedLookups, l.LookupHolders()}}
	if len(l.Lookups) == 0 {
		pools = append(pools, pool{NeedLookupCells, l.holdersIn(l.LookupCells())})
	}
	if len(l.Sequencers) > 0 {
		pools = append(pools, pool{NeedSequencers, [][]*Node{l.Sequencers}}, pool{NeedVoters, l.holdersIn(l.VotingCells())}, pool{NeedWitnesses, [][]*Node{l.Witnesses}})
	}
	return func(works func(*Node) bool) (shortages []Shortage) {
		for _, p := range pools {
			worst := slices.MinFunc(p.groups, func(a, b []*Node) int { return count(a, works) - count(b, works) })
			s := Shortage{Of: p.need, Left: count(worst, works), Least: len(worst)/2 + 1, All: len(worst)}
			if p.need == NeedCopies || p.need == NeedLookups || p.need == NeedLookupCells {
				s.Least = 1
			}
			if s.All > 0 && s.Left < s.Least {
				shortages = append(shortages, s)
			}
		}
		return shortages
	}
}

// holdersIn returns each partition's holder in each of some cells.
func (l *Log) holdersIn(cells []*Cell) [][]*Node {
	holders := make([][]*Node, l.PartitionBits.All().Len())
	for _, n := range ReplicasOf(cells) {
		for p := n.Partitions.First; p < n.Partitions.End; p++ {
			holders[p] = append(holders[p], n)
		}
	}
	return slices.CompactFunc(holders, slices.Equal)
}

func count(nodes []*Node, test func(*Node) bool) (passed int) {
	for _, n := range nodes {
		if test(n) {
			passed++
		}
	}
	return passed
}
