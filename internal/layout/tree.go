package layout

import "slices"

// Follower cells hang from the voting cells in trees. Whatever a cell asks of other cells, it
// asks of a few, so that no node's work or connections grow with the log.

// upstreams is how many cells one may follow, its own upstream included.
const upstreams = 4

// Tiers returns the voting cells, then those that follow them, and so on.
func (l *Log) Tiers() [][]*Cell {
	followers := map[string][]*Cell{}
	for _, c := range l.Cells {
		followers[c.Upstream] = append(followers[c.Upstream], c)
	}
	var tiers [][]*Cell
	for tier := followers[""]; len(tier) > 0; {
		tiers = append(tiers, tier)
		tier = nil
		for _, c := range tiers[len(tiers)-1] {
			tier = append(tier, followers[c.Name]...)
		}
	}
	return tiers
}

// Upstreams returns a cell's tier, and the cells that it may follow: its upstream first, and then
// stand-ins. All are in higher tiers, so no choice among them makes a loop. A voting cell has none.
func (l *Log) Upstreams(cell *Cell) (tier int, cells []*Cell) {
	tiers := l.Tiers()
	tier = slices.IndexFunc(tiers, func(t []*Cell) bool { return slices.Contains(t, cell) })
	if tier <= 0 {
		return 0, nil
	}
	var above []*Cell
	for t := tier - 1; t >= 0 && len(above) < upstreams; t-- {
		above = append(above, tiers[t]...)
	}
	own := slices.Index(above, l.Cell(cell.Upstream))
	if tier == 1 || len(above) <= upstreams {
		return tier, slices.Concat(above[own:], above[:own])
	}
	// Stand-ins lie far apart, as neighbours fail together, and differ between one cell's followers.
	stride := len(above) / upstreams
	shift := slices.Index(tiers[tier], cell) % stride
	cells = []*Cell{above[own]}
	for i := 1; i < upstreams; i++ {
		cells = append(cells, above[(own+i*stride+shift)%len(above)])
	}
	return tier, cells
}

// Sample returns n cells at even steps from the first-th on, or all if there are no more.
func (l *Log) Sample(first, n int) []*Cell {
	cells := make([]*Cell, min(n, len(l.Cells)))
	for i := range cells {
		cells[i] = l.Cells[(first+i*len(l.Cells)/len(cells))%len(l.Cells)]
	}
	return cells
}

// ReplicasOf returns the replicas of the cells.
func ReplicasOf(cells []*Cell) []*Node {
	var nodes []*Node
	for _, cell := range cells {
		nodes = append(nodes, cell.Replicas...)
	}
	return nodes
}
