package present

import (
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"keyferry.example/keyferry/kt"
)

// cell is one value of one node: its latest, or an older one.
type cell struct {
	hash kt.Hash
	// link is the versionList of the older values if this is the latest, and otherwise the entry that replaced it.
	link uint32
}

const (
	cellBytes = int64(unsafe.Sizeof(cell{}))
	// A slab is 36 MiB at most, which is nearly all whole huge pages.
	slabCells = 1 << 20
)

// pool lends a store's shards their cells, out of a few slabs.
//
// A search reads cells from some hundred places, and in small pages finding each costs twice as much as
// reading it. The heap's pages are mostly small, and it hands them back to the system as the shards
// outgrow their arrays. So cells are never left to the collector: none is read without its shard's lock.
type pool struct {
	mu    sync.Mutex
	slabs []*slab
	idle  atomic.Int64 // bytes
}

type slab struct {
	cells []cell
	free  []extent // in order, and no two adjacent
}

type extent struct{ start, end int }

// block is some cells that a pool has lent.
type block struct {
	cells []cell
	slab  *slab
}

// idleBytes leaves out what is less than a slab, so that a small store's size follows from its contents.
func (p *pool) idleBytes() int64 {
	idle := p.idle.Load()
	return idle - idle%(slabCells*cellBytes)
}

// take lends cells that hold anything. It takes the first that fit, so that the last slabs can empty.
func (p *pool) take(count int) block {
	p.mu.Lock()
	defer p.mu.Unlock()
	held := 0
	for i := 0; ; i++ {
		if i == len(p.slabs) {
			size := max(count, min(held/4, slabCells))
			p.slabs = append(p.slabs, &slab{allocate[cell](size, size), []extent{{0, size}}})
			p.idle.Add(int64(size) * cellBytes)
		}
		if cells := p.slabs[i].take(count); cells != nil {
			p.idle.Add(-int64(count) * cellBytes)
			return block{cells, p.slabs[i]}
		}
		held += len(p.slabs[i].cells)
	}
}

// take leaves the cells the capacity of the rest of the slab, which tells where they start.
func (s *slab) take(count int) []cell {
	i := slices.IndexFunc(s.free, func(e extent) bool { return e.end-e.start >= count })
	if i < 0 {
		return nil
	}
	cells := s.cells[s.free[i].start:][:count]
	if s.free[i].start += count; s.free[i].start == s.free[i].end {
		s.free = slices.Delete(s.free, i, i+1)
	}
	return cells
}

// giveBack ends the use of some blocks. It drops an idle slab, unless it would soon need another.
func (p *pool) giveBack(blocks ...block) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, b := range blocks {
		p.idle.Add(int64(len(b.cells)) * cellBytes)
		start := len(b.slab.cells) - cap(b.cells)
		b.slab.release(extent{start, start + len(b.cells)})
	}
	p.slabs = slices.DeleteFunc(p.slabs, func(s *slab) bool {
		size := sliceBytes(s.cells)
		spare := len(s.free) > 0 && s.free[0] == extent{0, len(s.cells)} && p.idle.Load() >= size+size/4
		if spare {
			p.idle.Add(-size)
		}
		return spare
	})
}

func (s *slab) release(e extent) {
	from, _ := slices.BinarySearchFunc(s.free, e.start, func(e extent, start int) int { return e.end - start })
	to := from
	for ; to < len(s.free) && s.free[to].start <= e.end; to++ {
		e = extent{min(e.start, s.free[to].start), max(e.end, s.free[to].end)}
	}
	s.free = slices.Replace(s.free, from, to, e)
}
