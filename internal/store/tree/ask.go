package tree

import (
	"iter"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
)

// A fault in a mapped file reads one page. So whoever will read several pages first asks the disk for all those that are
// not cached. Nothing here affects a result.

// asking joins the pieces of one mapped file that are asked for in turn, if they ascend and are close together.
type asking struct {
	file, offsets []byte
	from, to      int // the bytes that have yet to be asked for
}

// askingGap is the most bytes between pieces that are joined. No page of the system's fits there, so none is read in vain.
const askingGap = 4<<10 - 1

func (a *asking) add(first, count int) {
	a.addBytes(offsetOf(a.offsets, first), offsetOf(a.offsets, first+count))
}

func (a *asking) addBytes(from, to int) {
	if a.from == a.to || from < a.from || from > a.to+askingGap {
		a.flush()
		a.from = from
	}
	a.to = max(a.to, to)
}

func (a *asking) flush() {
	host.Prefetch(checked.Cut(a.file, a.from, a.to))
	a.from, a.to = 0, 0
}

// ask has the disk start to read some pages, which ascend, and their groups.
func (h *hot) ask(pages ...int) {
	a, below := asking{file: h.mapped, offsets: h.offsets}, h.levels-h.groupDepth()
	for _, page := range pages {
		a.add(page, 1)
	}
	for _, page := range pages {
		a.add(h.pages()+h.ordinal((h.pages()+page)>>below), 2<<below-1)
	}
	a.flush()
}

// askFronts has the disk start to read the fronts that some of a partition's writes follow. Those of a move lie together.
func (p *partition) askFronts(writes []epoch.Write) {
	var a asking
	var last *frontShard
	for i := range writes {
		s := p.frontsOf(writes[i].Hash)
		if s != last {
			a.flush()
			a, last = asking{file: s.mapped, offsets: s.offsets}, s
		}
		a.add(s.pageOf(writes[i].Hash), 1)
	}
	a.flush()
}

// aheadBlocks is how many of a tile's blocks a check asks the disk for at a time.
const aheadBlocks = 64

// askBlocks has the disk start to read so many of a tile's full blocks, from one on.
func (s *shard) askBlocks(tile, first int) {
	a := asking{file: s.coldMapped}
	for i := first; i < min(first+aheadBlocks, len(s.unfetched(s.indexPiece(tile), 1))/indexSize); i++ {
		block, offset := s.fullBlock(tile, i)
		a.addBytes(offset, offset+len(block))
	}
	a.flush()
}

// askLevel has the disk start to read the stored values of one level of a branch, which has so many nodes.
// For a level below the pages it reads nothing.
func (b *branch) askLevel(nodes int) {
	for s := range b.shards {
		first := nodes >> (s.depth() - depthOf(b.node))
		a := asking{file: s.mapped, offsets: s.offsets}
		for node := first; node < 2*first && first <= s.pages(); node++ {
			a.add(s.pages()+s.ordinal(node), 1)
		}
		a.flush()
	}
}

// Warm has the disk read the hot files, or if they outgrow the cache the leaves of one stripe, if those fit. It tells pace of each stretch.
// It holds no file open, since advice about one that has been closed does no harm.
func (s *Single) Warm(stripe epoch.Stripe, pace checked.Pace) error {
	views, _ := s.tree.viewsOf(s.partition.index, func(root *branch) (views [][]byte) { // the next read will meet any failure again
		if !s.Outgrown() {
			for shard := range s.partition.parts {
				views = append(views, shard.hotView())
			}
			return views
		}
		leaves := 0
		for shard := range root.shards {
			leaves += len(shard.mapped)
		}
		for shard := range root.shards {
			if int64(leaves) <= s.tree.config.Cache*int64(stripe.Count) {
				views = append(views, shard.stripeViews(stripe, depthOf(root.node))...)
			}
		}
		return views
	})
	for stretch := range stretches(views) {
		host.Prefetch(stretch)
		if err := pace(len(stretch)); err != nil {
			return err
		}
	}
	return nil
}

// stripeViews returns the shard's pages in a stripe, and the groups above them. Its partition's root is at some depth.
func (h *hot) stripeViews(stripe epoch.Stripe, rootDepth int) [][]byte {
	first, end := stripe.Span(1 << (h.pageDepth() - rootDepth))
	before := h.node & (1<<(h.depth()-rootDepth) - 1) << h.levels
	if first, end = max(first-before, 0), min(end-before, h.pages()); first >= end {
		return nil
	}
	below := h.levels - h.groupDepth()
	group := func(page int) int { return h.pages() + h.ordinal((h.pages()+page)>>below) }
	return [][]byte{h.unfetched(first, end-first), h.unfetched(group(first), group(end-1)-group(first)+2<<below-1)}
}

// Warm reads the hot files in long stretches, while pace returns nil. Like Single.Warm, it holds no file open meanwhile.
func (t *Tree) Warm(pace checked.Pace) error {
	for i := range t.partitions {
		p := &t.partitions[i]
		views, err := t.viewsOf(p.index, func(*branch) (views [][]byte) {
			for shard := range p.parts {
				views = append(views, shard.hotView())
			}
			return views
		})
		for stretch := range stretches(views) {
			host.ReadThrough(stretch)
			if err := pace(len(stretch)); err != nil {
				return err
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// WarmHistory reads what proofs of earlier entries need of some partitions, while pace returns nil. It begins with what
// every owner needs of each, which is its leaves and its table. It tells pace of no bytes for a stretch that was cached.
func (t *Tree) WarmHistory(partitions []epoch.Partition, pace checked.Pace) error {
	for _, filesOf := range []func(*shard) [][]byte{
		func(s *shard) [][]byte { return [][]byte{s.mapped, s.table.mapped} },
		func(s *shard) [][]byte { return [][]byte{s.coldMapped} },
	} {
		for _, p := range partitions {
			views, err := t.viewsOf(p, func(root *branch) (views [][]byte) {
				for s := range root.shards {
					if s.history {
						views = append(views, filesOf(s)...)
					}
				}
				return views
			})
			for stretch := range stretches(views) {
				bytes := len(stretch)
				if host.Cached(stretch) {
					bytes = 0
				}
				if err := pace(bytes); err != nil {
					return err
				}
				host.ReadThrough(stretch)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// viewsOf returns some of a partition's mapped files. They may be closed at any time, so they are only for advice.
func (t *Tree) viewsOf(p epoch.Partition, choose func(root *branch) [][]byte) (views [][]byte, err error) {
	err = t.read(p, func(root *branch) { views = choose(root) })
	return views, err
}

func stretches(views [][]byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, view := range views {
			for stretch := range slices.Chunk(view, checked.Stretch) {
				if !yield(stretch) {
					return
				}
			}
		}
	}
}
