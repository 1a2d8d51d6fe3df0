package past

import (
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
)

// share is the partitions that one replica builds.
type share struct {
	builder    *layout.Node
	partitions []epoch.Partition
}

// deal has the cells take turns at building partitions.
func deal(log *layout.Log) (shares []share) {
	for turn, cell := range log.Cells {
		for _, n := range cell.Replicas {
			s := share{builder: n}
			for p := n.Partitions.First; p < n.Partitions.End; p++ {
				if int(p)%len(log.Cells) == turn {
					s.partitions = append(s.partitions, p)
				}
			}
			if len(s.partitions) > 0 {
				shares = append(shares, s)
			}
		}
	}
	return shares
}
