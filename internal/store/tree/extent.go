package tree

import "keyferry.example/keyferry/internal/model/epoch"

// Extent is what one partition holds.
type Extent struct {
	Leaves int64
	// DiskBytes is the length of its files, and FrontBytes the part of that which fronts take.
	DiskBytes, FrontBytes int64
	// VersionBytes is the part of FrontBytes that earlier versions take, and HistoryBytes that of DiskBytes for earlier trees.
	VersionBytes, HistoryBytes int64
	// Fronts counts those in the files, where a label that was written lately has several.
	Fronts int64
}

// Extent returns what a partition in the tree's range now holds.
func (t *Tree) Extent(index epoch.Partition) (e Extent) {
	p := &t.partitions[index-t.config.Range.First]
	for s := range p.root.Load().shards {
		s.mu.RLock()
		e.Leaves += int64(s.leaves + s.fresh.count)
		e.HistoryBytes += int64(len(s.coldMapped)) + s.table.length
		e.DiskBytes += int64(len(s.mapped)) + tailLength(s.saved)
		s.mu.RUnlock()
	}
	for _, s := range *p.fronts.Load() {
		s.mu.RLock()
		e.Fronts += int64(s.labels + s.saved)
		e.FrontBytes += s.length + s.tailLength + s.versionsLength
		e.VersionBytes += s.versionsLength
		s.mu.RUnlock()
	}
	e.DiskBytes += e.FrontBytes + e.HistoryBytes
	return e
}
