package store

import (
	"slices"
	"sync/atomic"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/wire"
	"keyferry.example/keyferry/kt"
)

// shelf is a range of partitions. It knows nothing of the journal, and has one writer.
type shelf struct {
	host       host.Host
	disk       host.Disk
	config     Config
	partitions []*partition
	sealed     atomic.Bool // it has the log's final head
}

// partition is the place of a content, which each merge replaces.
type partition struct {
	content atomic.Pointer[content] // nil once closed

	// While a merge is writing the next base, backlog collects what that base will lack.
	drafted bool
	backlog []change
}

type change struct {
	entry kt.Position
	slice []byte
}

// openBases opens the bases among the given files. The other partitions start empty.
func (s *shelf) openBases(names []string) (err error) {
	for p := s.config.Range.First; p < s.config.Range.End; p++ {
		c := newContent(s.config.Bits, p)
		if _, found := slices.BinarySearch(names, c.name()); found {
			if c, err = openContent(s.disk, s.config.Bits, p); err != nil {
				return err
			}
		}
		held := new(partition)
		held.content.Store(c)
		s.partitions = append(s.partitions, held)
	}
	return nil
}

func (s *shelf) closeBases() {
	for _, p := range s.partitions {
		p.content.Swap(nil).release()
	}
}

// acquire returns the content for a reader, who must release it, or nil once closed.
func (p *partition) acquire() *content {
	for {
		if c := p.content.Load(); c == nil || c.retain() {
			return c
		}
	}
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

func (s *shelf) baseBytes() (total int64) {
	for c := range s.contents {
		total += int64(len(c.base.mapped))
	}
	return total
}

func (s *shelf) newestBase() (size kt.Size) {
	for c := range s.contents {
		size = max(size, c.base.size)
	}
	return size
}

// firstUnmerged returns the first entry that some base lacks, or allMerged.
func (s *shelf) firstUnmerged() kt.Position {
	first := allMerged
	for c := range s.contents {
		first = min(first, c.unmerged)
	}
	return first
}

// changesPerWorker is about as many as repay starting a task.
const changesPerWorker = 32

// applySlices applies an epoch for the shelf's range to the partitions whose bases lack it.
func (s *shelf) applySlices(e *epoch.Epoch) error {
	changes := 0
	for i := range e.Slices {
		changes += len(e.Slices[i].Writes) + len(e.Slices[i].Leaves)
	}
	if changes == 0 {
		return nil
	}
	return host.Each(s.host, len(e.Slices), min(s.config.Workers, 1+changes/changesPerWorker), func(i int) error {
		p, slice := s.partitions[i], &e.Slices[i]
		c := p.content.Load()
		if isEmpty(slice) || e.Position.Size() <= c.base.size {
			return nil
		}
		if p.drafted {
			p.backlog = append(p.backlog, change{e.Position, wire.Append(nil, slice)})
		}
		return c.apply(e.Position, slice)
	})
}

// agree compares the partitions with a head, but for those whose bases are newer than it.
func (s *shelf) agree(head *epoch.Head) error {
	if len(head.States) != s.config.Bits.All().Len() {
		return diverged("head %d has %d partitions", head.Size(), len(head.States))
	}
	for c := range s.contents {
		if c.base.size <= head.Size() && c.state() != head.States[c.partition] {
			return diverged("partition %d differs from head %d", c.partition, head.Size())
		}
	}
	return nil
}
