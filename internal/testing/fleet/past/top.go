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
// Where epoch.NewTop would hash all of the top for each, it hashes only above what changed.
func replayTop(bits epoch.Bits, changes []rootChange) (roots []prefixRoot) {
	slices.SortFunc(changes, func(a, b rootChange) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.Partition, b.Partition))
	})
	top, stale := make(changingTop, 2<<bits), []int(nil)
	for i, c := range changes {
		node := 1<<bits + int(c.Partition)
		top[node], stale = epoch.Root{Population: c.Population, Hash: c.Hash}, append(stale, node)
		if i+1 == len(changes) || changes[i+1].Position > c.Position {
			roots, stale = append(roots, prefixRoot{c.Position, top.rehash(stale)}), stale[:0]
		}
	}
	return roots
}

// changingTop has its root at index 1, and the children of node i at 2i and 2i+1.
type changingTop []epoch.Root

// rehash returns the root, given the partitions' nodes that changed, in order. It overwrites them.
func (t changingTop) rehash(changed []int) kt.Hash {
	for changed[0] > 1 {
		for i := range changed {
			changed[i] /= 2
		}
		changed = slices.Compact(changed)
		for _, node := range changed {
			t[node] = epoch.Join(t[2*node], t[2*node+1])
		}
	}
	return t[1].Hash
}
