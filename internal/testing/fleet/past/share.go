package past

import (
	"cmp"
	"slices"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
)

// share is the partitions that one replica builds.
type share struct {
	builder    *layout.Node
	partitions []epoch.Partition
}

// deal gives each partition to the holder that has the fewest to build so far, and of those to the one that has the fewest to receive.
func deal(log *layout.Log) (shares []share) {
	dealt := map[*layout.Node][]epoch.Partition{}
	for p := range log.PartitionBits.All().End {
		var holders []*layout.Node
		for _, cell := range log.Cells {
			holders = append(holders, cell.Holder(p))
		}
		builder := slices.MinFunc(holders, func(a, b *layout.Node) int {
			return cmp.Or(cmp.Compare(len(dealt[a]), len(dealt[b])), cmp.Compare(a.Partitions.Len(), b.Partitions.Len()))
		})
		dealt[builder] = append(dealt[builder], p)
	}
	for _, n := range log.Replicas() {
		if partitions := dealt[n]; partitions != nil {
			shares = append(shares, share{n, partitions})
		}
	}
	return shares
}
