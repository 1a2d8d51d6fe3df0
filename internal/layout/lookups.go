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

// Entrances returns the nodes that phones are sent to: the lookup servers, if there are any.
func (l *Log) Entrances() []*Node {
	if len(l.Lookups) > 0 {
		return l.Lookups
	}
	return l.Replicas()
}

// LookupHolders returns, for each partition, the lookup servers that hold its records. Keep the
// result, which takes a hash for each partition and server.
//
// This is rendezvous hashing with bounded loads. The shares are even, a new server moves few
// partitions from one old server to another, and each server shares its own with all the others,
// so that they divide its load when it dies.
func (l *Log) LookupHolders() [][]*Node {
	partitions, servers := l.PartitionBits.All().Len(), len(l.Lookups)
	copies := min(max(leastCopies, servers/mostShares), servers)
	holders := make([][]*Node, partitions)
	loads := map[*Node]int{}
	for p := range holders {
		ranked := rendezvous(l.Lookups, p)
		full := func(n *Node) int { return loads[n] * servers / (copies * partitions) }
		slices.SortStableFunc(ranked, func(a, b *Node) int { return full(a) - full(b) })
		holders[p] = slices.Clone(ranked[:copies])
		for _, n := range holders[p] {
			loads[n]++
		}
	}
	return holders
}

// rendezvous orders nodes by a hash of their names and a partition.
func rendezvous(nodes []*Node, partition int) []*Node {
	scores := map[*Node][]byte{}
	for _, n := range nodes {
		score := sha256.Sum256(fmt.Appendf(nil, "%d %s", partition, n.Name))
		scores[n] = score[:]
	}
	return slices.SortedFunc(slices.Values(nodes), func(a, b *Node) int { return bytes.Compare(scores[a], scores[b]) })
}
