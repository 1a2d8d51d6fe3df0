package layout

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
)

// Every lookup server holds the whole prefix tree, and the label records of some partitions.

const (
	leastCopies = 2
	// mostShares is the number of servers over which one copy of the records is spread, at most.
	// Beyond that, more servers mean more copies, or a popular label would overload its holders.
	mostShares = 8
)

// CellFollowedBy spreads the lookup servers of a region over its cells, or over all if it has none. The log must have a cell.
func (l *Log) CellFollowedBy(server *Node) *Cell {
	cells := slices.DeleteFunc(slices.Clone(l.Cells), func(c *Cell) bool { return c.Region() != server.Region })
	if len(cells) == 0 {
		cells = l.Cells
	}
	return cells[slices.Index(In(server.Region, l.Lookups), server)%len(cells)]
}

// LookupHolders returns, for each partition, the lookup servers that hold its records. Keep the
// result, which takes a hash for each partition and server.
//
// Each region's servers hold every partition between them, and a change in one region moves nothing in another.
func (l *Log) LookupHolders() [][]*Node {
	holders := make([][]*Node, l.PartitionBits.All().Len())
	for _, region := range Regions(l.Lookups) {
		for p, some := range shareOut(len(holders), In(region, l.Lookups)) {
			holders[p] = append(holders[p], some...)
		}
	}
	return holders
}

// RecordCopies returns how many of a region's lookup servers hold each record.
func RecordCopies(servers int) int { return min(max(leastCopies, servers/mostShares), servers) }

// shareOut is rendezvous hashing with bounded loads. The shares are even, a new server moves few
// partitions from one old server to another, and each server shares its own with all the others,
// so that they divide its load when it dies.
func shareOut(partitions int, nodes []*Node) [][]*Node {
	servers := len(nodes)
	copies := RecordCopies(servers)
	holders := make([][]*Node, partitions)
	loads := make([]int, servers)
	for p := range holders {
		ranked := rendezvous(nodes, p)
		full := func(i int) int { return loads[i] * servers / (copies * partitions) }
		slices.SortStableFunc(ranked, func(a, b int) int { return full(a) - full(b) })
		for _, i := range ranked[:copies] {
			holders[p] = append(holders[p], nodes[i])
			loads[i]++
		}
		holders[p] = slices.Clip(holders[p])
	}
	return holders
}

// rendezvous orders the indexes of nodes by a hash of their names and a partition.
func rendezvous(nodes []*Node, partition int) []int {
	scores, ranked := make([][sha256.Size]byte, len(nodes)), make([]int, len(nodes))
	prefix := fmt.Appendf(make([]byte, 0, 128), "%d ", partition)
	for i, n := range nodes {
		scores[i], ranked[i] = sha256.Sum256(append(prefix, n.Name...)), i
	}
	slices.SortFunc(ranked, func(a, b int) int { return bytes.Compare(scores[a][:], scores[b][:]) })
	return ranked
}

const (
	// directLookups is how many lookup servers a log may have in one region, for all of them to pull from the sequencers.
	directLookups = 16
	// fanOut is how many lookup servers take the feed from the sequencers, and from each other server, in a region that has more.
	fanOut = 8
)

// FeedParents returns the lookup servers that one takes the feed from: its parent in its region's tree, and then a stand-in.
// It returns none for a server that pulls from the sequencers. Both come earlier in the cluster file, so no choice makes a loop.
// forwards says that the server is another's parent. A stand-in always is, and is in no lower tier than the parent.
func (l *Log) FeedParents(server *Node) (parents []*Node, forwards bool) {
	region := In(server.Region, l.Lookups)
	i := slices.Index(region, server)
	if len(region) <= directLookups || i < 0 {
		return nil, false
	}
	forwarders := (len(region) - 1) / fanOut
	if i < fanOut {
		return nil, i < forwarders
	}
	parent, tierEnd := i/fanOut-1, fanOut
	for tierEnd <= parent {
		tierEnd = fanOut * (tierEnd + 1)
	}
	choices := min(tierEnd, forwarders) // a parent's children all get different ones, where there are enough
	return []*Node{region[parent], region[(parent+1+i%(choices-1))%choices]}, i < forwarders
}
