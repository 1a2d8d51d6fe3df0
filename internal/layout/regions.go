package layout

import (
	"slices"
	"sync/atomic"
)

// A region is machines that are near one another, and that may be lost together. Regions decide where records are kept and
// who is asked first. No vote, lease or proof depends on them, so a wrong one costs only time.
//
// A cluster whose file names no regions has one, with the empty name.

// Regions returns those of some nodes, sorted.
func Regions(nodes []*Node) []string {
	regions := make([]string, len(nodes))
	for i, n := range nodes {
		regions[i] = n.Region
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// Regions returns the named regions, sorted.
func (c *Cluster) Regions() []string {
	return slices.DeleteFunc(Regions(c.Nodes()), func(region string) bool { return region == "" })
}

// In returns the nodes that are in a region.
func In(region string, nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n.Region != region })
}

// Near reports whether two nodes are in one region.
func (n *Node) Near(other *Node) bool { return n.Region == other.Region }

// Region returns that of all the cell's replicas.
func (c *Cell) Region() string { return c.Replicas[0].Region }

// HomeFirst returns the items that are at home and then the others, each in the order given.
func HomeFirst[T any](items []T, atHome func(T) bool) []T {
	abroad := slices.DeleteFunc(slices.Clone(items), atHome)
	return append(slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !atHome(item) }), abroad...)
}

// AcrossRegions takes a node from each region in turn. So a short prefix has every region, and a caller
// that goes down the list does not wait for one node after another of a lost region.
func AcrossRegions(nodes []*Node) []*Node {
	turn, taken := map[*Node]int{}, map[string]int{}
	for _, n := range nodes {
		turn[n] = taken[n.Region]
		taken[n.Region]++
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b *Node) int { return turn[a] - turn[b] })
}

// DistantFrom returns a quick test of whether a node is in another region than the named one, by the layout then in force.
func (s Source) DistantFrom(self string) func(node string) bool {
	type index struct {
		of      *Cluster
		distant map[string]bool
	}
	var last atomic.Pointer[index]
	return func(node string) bool {
		cluster, x := s(), last.Load()
		if x == nil || x.of != cluster {
			x = &index{cluster, map[string]bool{}}
			own := cluster.Node(self)
			for _, n := range cluster.NodesAndInstances() {
				if own != nil && n.Region != own.Region {
					x.distant[n.Name] = true
				}
			}
			last.Store(x)
		}
		return x.distant[node]
	}
}
