package store

import (
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// shelf is a range of partitions. It knows nothing of the journal, and has one writer.
type shelf struct {
	host       host.Host
	disk       host.Disk
	config     Config
	partitions []*content
	firstFile  uint64 // the least number for the files of a partition that has none
	readOnly   bool   // nothing may be written to the disk
}

// openPartitions opens the range, given the folder's files in order. A partition with none starts empty.
func (s *shelf) openPartitions(names []string) error {
	opened := make([]*content, s.config.Range.Len())
	err := host.Each(s.host, len(opened), s.config.Workers, func(i int) (err error) {
		opened[i], err = s.openContent(s.config.Range.First+epoch.Partition(i), names)
		return err
	})
	s.partitions = slices.DeleteFunc(opened, func(c *content) bool { return c == nil })
	if err != nil || s.readOnly {
		return err
	}
	// Files with no manifest are from a first save that did not finish, or else the manifest is lost. Only a head can tell.
	return s.removeLitter(slices.DeleteFunc(slices.Clone(s.partitions), func(c *content) bool { return c.size == 0 })...)
}

// removeLitter removes the files that a crash has left beside some partitions'. They may hold erased values.
func (s *shelf) removeLitter(partitions ...*content) error {
	var litter []string
	for _, c := range partitions {
		litter, c.litter = append(litter, c.litter...), nil
	}
	if len(litter) == 0 {
		return nil
	}
	if err := s.disk.Sync(); err != nil { // or a power cut could bring back a manifest that lists them
		return err
	}
	return remove(s.disk, litter...)
}

func (s *shelf) closePartitions() {
	for _, c := range s.partitions {
		c.close()
	}
}

func (s *shelf) memory() (total int64) {
	for _, c := range s.partitions {
		total += c.tree.Memory()
	}
	return total
}

func (s *shelf) fileBytes() (total int64) {
	for _, c := range s.partitions {
		total += c.tree.Extent().DiskBytes
	}
	return total
}

func (s *shelf) newestSave() (size kt.Size) {
	for _, c := range s.partitions {
		size = max(size, c.size)
	}
	return size
}

// firstUnsaved returns the first entry that some partition's files lack, or allSaved.
func (s *shelf) firstUnsaved() kt.Position {
	first := allSaved
	for _, c := range s.partitions {
		first = min(first, c.unsaved.first)
	}
	return first
}

const (
	// changesPerWorker is about as many as repay starting a task.
	changesPerWorker = 32
	// changesInLargeEpoch take one worker 20 to 50 ms, for which a head and every update wait.
	changesInLargeEpoch = 2048
)

// applySlices applies an epoch for the shelf's range to the partitions whose files lack it.
func (s *shelf) applySlices(e *epoch.Epoch) error {
	changes := 0
	for i := range e.Slices {
		changes += len(e.Slices[i].Writes) + len(e.Slices[i].Leaves)
	}
	if changes == 0 {
		return nil
	}
	workers, pause := min(s.config.Workers, 1+changes/changesPerWorker), func() {}
	if s.config.SpareWorkers > 0 && changes > s.config.Workers*changesInLargeEpoch {
		workers, pause = s.config.Workers+s.config.SpareWorkers, s.host.Yield
	}
	each := func(job func(*content, *epoch.Slice) error) error {
		return host.Each(s.host, len(s.partitions), workers, func(i int) error {
			if slice := s.partitions[i].lacking(e); slice != nil {
				defer pause()
				return job(s.partitions[i], slice)
			}
			return nil
		})
	}
	// Each partition would otherwise wait for the disk twice, and on a busy machine each wait is followed by one for a processor.
	if host.Missing() {
		_ = each(func(c *content, slice *epoch.Slice) error { return c.prefetch(e.Position, slice) }) // apply meets any failure again
	}
	return each(func(c *content, slice *epoch.Slice) error {
		c.failure = c.apply(e.Position, slice)
		return c.failure
	})
}

// lacking returns the partition's changes in an epoch, or nil if there are none that its files lack.
func (c *content) lacking(e *epoch.Epoch) *epoch.Slice {
	if !e.Range.Contains(c.partition) { // it was gained later, so its files have the epoch
		return nil
	}
	if slice := &e.Slices[c.partition-e.Range.First]; !isEmpty(slice) && e.Position.Size() > c.size {
		return slice
	}
	return nil
}

// agree compares the partitions with a head, but for those whose files are newer than it.
func (s *shelf) agree(head *epoch.Head) error {
	if len(head.States) != s.config.Bits.All().Len() {
		return diverged("head %d has %d partitions", head.Size(), len(head.States))
	}
	for _, c := range s.partitions {
		if c.differs(head) {
			return diverged("partition %d differs from head %d", c.partition, head.Size())
		}
	}
	return nil
}

func (c *content) differs(head *epoch.Head) bool {
	return c.size <= head.Size() && c.state() != head.States[c.partition]
}
