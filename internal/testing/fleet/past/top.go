package past

import (
	"cmp"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// rootChange is a partition's root from one entry on.
type rootChange struct {
	Position   kt.Position
	Partition  epoch.Partition
	Population uint8
	Hash       kt.Hash
}

// prefixRoot is the root of the whole prefix tree from one entry on.
type prefixRoot struct {
	Position kt.Position
	Hash     kt.Hash
}

// replayTop returns the prefix tree's root after each entry that changed a partition.
func replayTop(bits epoch.Bits, changes []rootChange) (roots []prefixRoot) {
	slices.SortFunc(changes, func(a, b rootChange) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.Partition, b.Partition))
	})
	top := epoch.EmptyTop(1 << bits)
	for i, c := range changes {
		top.Set(1<<bits+int(c.Partition), &epoch.Root{Population: c.Population, Hash: c.Hash})
		if i+1 == len(changes) || changes[i+1].Position > c.Position {
			roots = append(roots, prefixRoot{c.Position, top.Root()})
		}
	}
	return roots
}
