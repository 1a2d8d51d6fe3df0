package store

import (
	"sync/atomic"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// shelf is a range of partitions. It knows nothing of the journal, and has one writer.
type shelf struct {
	host       host.Host
	disk       host.Disk
	config     Config
	partitions []*partition
}

// partition is the place of a content, which each merge replaces.
type partition struct {
	content atomic.Pointer[content] // nil once closed

	// While a merge is writing the next layer, backlog collects what that layer will lack.
	drafted bool
	backlog []change

	failure error // of the last epoch to change it
}

type change struct {
	entry kt.Position
	slice []byte
}

// openPartitions opens the layers among the given files. A partition with none starts empty.
func (s *shelf) openPartitions(names []string) error {
	for p := s.config.Range.First; p < s.config.Range.End; p++ {
		c, err := openContent(s.disk, s.config.Bits, p, names)
		if err != nil {
			return err
		}
		c.tree.Lean = s.config.Lean
		held := new(partition)
		held.content.Store(c)
		s.partitions = append(s.partitions, held)
	}
	return nil
}

// removeLitter removes the deltas that a merge took in just before a crash. They may hold erased values.
func (s *shelf) removeLitter() error {
	var litter []string
	for c := range s.contents {
		litter = append(litter, c.litter...)
	}
	if len(litter) == 0 {
		return nil
	}
	return remove(s.disk, litter...)
}

func (s *shelf) closePartitions() {
	for _, p := range s.partitions {
		p.content.Swap(nil).release()
	}
}

// acquire returns the content for a reader, who must release it, or nil once closed.
func (p *partition) acquire() *content {
	for {
		if c := p.content.Load(); c == nil || c.users.join() {
			return c
		}
	}
}

// eachLayer shows visit every layer. It holds one at a time, so a slow visit keeps no other file,
// and no changes in memory, from being freed.
func (s *shelf) eachLayer(visit func(*layer) error) error {
	for _, p := range s.partitions {
		for depth := range mostLayers {
			if err := p.withLayer(depth, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

// withLayer shows visit the layer at a depth, if there is one.
func (p *partition) withLayer(depth int, visit func(*layer) error) error {
	c := p.acquire()
	if c == nil {
		return ErrClosed
	}
	if depth >= len(c.layers) {
		c.release()
		return nil
	}
	l := c.layers[depth]
	l.users.Add(1)
	defer l.release()
	c.release()
	return visit(l)
}

// contents returns every content, for the writer.
func (s *shelf) contents(yield func(*content) bool) {
	for _, p := range s.partitions {
		if c := p.content.Load(); c != nil && !yield(c) {
			return
		}
	}
}

func (s *shelf) memory() (total int64) {
	for c := range s.contents {
		total += c.memory()
	}
	return total
}

func (s *shelf) fileBytes() (total int64) {
	for c := range s.contents {
		total += totalBytes(c.layers)
	}
	return total
}

func (s *shelf) deadBytes() (total int64) {
	for c := range s.contents {
		total += c.deadBytes()
	}
	return total
}

func (s *shelf) newestLayer() (size kt.Size) {
	for c := range s.contents {
		size = max(size, c.size())
	}
	return size
}

// firstUnmerged returns the first entry that some partition's files lack, or allMerged.
func (s *shelf) firstUnmerged() kt.Position {
	first := allMerged
	for c := range s.contents {
		first = min(first, c.unmerged)
	}
	return first
}

// changesPerWorker is about as many as repay starting a task.
const changesPerWorker = 32

// applySlices applies an epoch for the shelf's range to the partitions whose files lack it.
func (s *shelf) applySlices(e *epoch.Epoch) error {
	changes := 0
	for i := range e.Slices {
		changes += len(e.Slices[i].Writes) + len(e.Slices[i].Leaves)
	}
	if changes == 0 {
		return nil
	}
	return host.Each(s.host, len(s.partitions), min(s.config.Workers, 1+changes/changesPerWorker), func(i int) error {
		p := s.partitions[i]
		c := p.content.Load()
		slice := &e.Slices[c.partition-e.Range.First]
		if isEmpty(slice) || e.Position.Size() <= c.size() {
			return nil
		}
		if p.drafted {
			p.backlog = append(p.backlog, change{e.Position, wire.Append(nil, slice)})
		}
		err := c.prefetch(slice)
		if err == nil {
			err = c.apply(e.Position, slice)
		}
		p.failure = err
		return err
	})
}

// agree compares the partitions with a head, but for those whose files are newer than it.
func (s *shelf) agree(head *epoch.Head) error {
	if len(head.States) != s.config.Bits.All().Len() {
		return diverged("head %d has %d partitions", head.Size(), len(head.States))
	}
	for c := range s.contents {
		if c.differs(head) {
			return diverged("partition %d differs from head %d", c.partition, head.Size())
		}
	}
	return nil
}

func (c *content) differs(head *epoch.Head) bool {
	return c.size() <= head.Size() && c.state() != head.States[c.partition]
}
