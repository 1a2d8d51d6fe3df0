package past

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

// build makes all that precedes the live tiles.
func (p *Past) build(ctx context.Context, copyLog LogCopier) (err error) {
	for !p.started.Load() {
		if head := p.tree.Head(); head.Final && !p.started.Load() {
			p.start = head.Size()
			break
		}
		if err := host.Sleep(ctx, p.Host, startPause); err != nil {
			return err
		}
	}
	if err := p.copyArchive(ctx, copyLog); err != nil {
		return err
	}
	log := &logReader{past: p}
	log.tail, log.first = p.tree.Tail()
	p.plan(log)
	tops := make([]*epoch.Top, len(p.table.entries))
	for i := range tops {
		tops[i] = epoch.EmptyTop(1 << p.depths[2])
	}
	if err := p.hashTree(ctx, tops); err != nil {
		return err
	}
	if p.built.mapped, err = p.built.file.Map(max(int(p.built.written.Load())*blockSize, 1)); err != nil {
		return err
	}
	for i, entry := range p.table.entries {
		if tops[i].Root() != log.Entry(kt.Position(entry)).PrefixRoot {
			return fmt.Errorf("the leaves do not add up to entry %d", entry)
		}
		p.table.setTop(i, tops[i])
	}
	return log.err
}

// hashTree fills the tiles, the table's file and its entries' tops, one tile of the middle tier at a time.
func (p *Past) hashTree(ctx context.Context, tops []*epoch.Top) (err error) {
	if p.table.file, err = p.create(); err != nil {
		return err
	}
	if p.table.mapped, err = p.table.file.Map(max(p.table.shardCells()*p.table.cellSize()<<p.depths[2], 1)); err != nil {
		return err
	}
	if p.built, err = p.newTiles(); err != nil {
		return err
	}
	middles, shards := make([]series, 1<<p.depths[1]), make([]series, 1<<(p.depths[2]-p.depths[1]))
	last := make([]series, len(shards))
	for m := range middles {
		first := 1<<p.depths[2] + m*len(shards)
		// The last tile is joined beside this one's shards, or all but one core would wait for that.
		err := p.each(ctx, 2+len(shards), func(i int, b *builder) error {
			switch {
			case i >= 2:
				return b.hashShard(first+i-2, &shards[i-2])
			case m == 0:
				return nil
			case i == 0:
				return b.joinTile(len(middles)+m-1, last, &middles[m-1])
			}
			b.turn.End()
			return p.built.settle()
		})
		if err != nil {
			return err
		}
		for i := range shards {
			sample(shards[i].changes, p.table.entries, func(index int, value *stamped.Change) {
				tops[index].Set(first+i, new(shards[i].root(value)))
			})
		}
		shards, last = last, shards
	}
	return p.each(ctx, 1, func(_ int, b *builder) error {
		return cmp.Or(b.joinTile(2*len(middles)-1, last, &middles[len(middles)-1]), b.writeTile(1, middles), p.built.settle(), p.table.file.Sync())
	})
}

// each runs jobs side by side, in turns.
func (p *Past) each(ctx context.Context, jobs int, job func(int, *builder) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	_ = host.Each(p.Host, jobs, p.Workers, func(i int) error { // the first failure is the cause
		b := builders.Get().(*builder)
		defer builders.Put(b)
		defer b.turn.End()
		b.Past, b.ctx = p, ctx
		if b.requeue(); ctx.Err() == nil {
			if err := job(i, b); err != nil {
				fail(err)
			}
		}
		b.Past, b.ctx = nil, nil
		return nil
	})
	return context.Cause(ctx)
}

// settle leaves the system's cache to the table and the archive, whose pages are read far more often.
func (t *tiles) settle() error {
	err := t.file.Sync()
	t.file.Evict(0, 1+int64(t.written.Load())*blockSize)
	return err
}

var builders = sync.Pool{New: func() any { return new(builder) }}

// builder is the memory of one task.
type builder struct {
	*Past
	plan   stamped.Plan
	stack  []stamped.Change // of each node under way
	leaves stamped.Leaves
	tileWriter
	ctx     context.Context
	turn    admission.Turn
	slots   [mostSlots]series
	encoded []byte // for a file
	order   []uint64
}

// requeue lets all that is waiting go first, even monitoring. It is for every millisecond or two.
func (b *builder) requeue() {
	for b.turn.End(); ; {
		b.turn = b.Scheduler.Turn(b.ctx, admission.Monitor)
		if !api.Is(b.turn.Begin(), api.Overloaded) || host.Sleep(b.ctx, b.Host, startPause) != nil {
			return
		}
	}
}

// hashShard writes a shard's cells and tile, and returns its root's changes.
func (b *builder) hashShard(root int, changes *series) error {
	b.leaves = b.tree.AppendLeaves(b.leaves[:0], root, b.start.Last())
	b.plan.Entries = b.entries
	defer clear(b.leaves)
	size := b.table.shardCells() * b.table.cellSize()
	b.encoded, b.stack = slices.Grow(b.encoded[:0], size)[:size], b.stack[:0]
	b.fill(root, b.depths[2], b.leaves)
	changes.set(b.stack, b.leaves)
	if err := b.table.write(b.encoded, root-1<<b.depths[2]); err != nil {
		return err
	}
	return b.writeTile(root, b.slots[:])
}

// leavesPerTurn take a millisecond or two.
const leavesPerTurn = 512

// fill notes the changes of a node in a shard and of those below it, and leaves its own on the stack.
func (b *builder) fill(node, depth int, leaves stamped.Leaves) {
	start := len(b.stack)
	if depth >= max(b.table.lowest, b.depths[tiers]) {
		b.stack = b.plan.AppendChanges(b.stack, leaves, depth)
	} else {
		halves := leaves.Split(depth)
		b.fill(2*node, depth+1, halves[0])
		right := len(b.stack)
		b.fill(2*node+1, depth+1, halves[1])
		b.join(start, right)
	}
	b.table.fill(b.encoded, node, depth, b.stack[start:])
	if depth == b.depths[tiers] {
		b.slots[node%mostSlots].set(b.stack[start:], leaves)
	}
	if len(leaves) >= leavesPerTurn {
		b.requeue()
	} else if len(leaves) >= leavesPerTurn/4 {
		b.turn.Yield()
	}
}

// joinTile writes a tile, and returns its root's changes.
func (b *builder) joinTile(root int, slots []series, changes *series) error {
	b.stack = b.stack[:0]
	b.pushJoined(slots)
	var firsts stamped.Leaves
	for i := range slots {
		if len(slots[i].changes) > 0 {
			firsts = append(firsts, &slots[i].first)
		}
	}
	changes.set(b.stack, firsts)
	return b.writeTile(root, slots)
}

// join replaces the changes of two nodes, which start at left and right, by their parent's.
func (b *builder) join(left, right int) {
	b.stack = b.plan.AppendJoined(b.stack[:left], b.stack[left:right], b.stack[right:])
}

func (b *builder) pushJoined(slots []series) {
	if len(slots) == 1 {
		b.stack = append(b.stack, slots[0].changes...)
		return
	}
	left := len(b.stack)
	b.pushJoined(slots[:len(slots)/2])
	right := len(b.stack)
	b.pushJoined(slots[len(slots)/2:])
	b.join(left, right)
	b.turn.Yield()
}

func (b *builder) writeTile(root int, slots []series) error {
	b.order = b.order[:0]
	for slot := range slots {
		for i := range slots[slot].changes {
			b.order = append(b.order, uint64(slots[slot].changes[i].Entry)*mostSlots+uint64(slot))
		}
	}
	slices.Sort(b.order)
	var passed [mostSlots]int
	tile := &b.built.all[root]
	for _, next := range b.order {
		slot := int(next % mostSlots)
		c := &slots[slot].changes[passed[slot]]
		passed[slot]++
		if value := slots[slot].root(c); !tile.add(c.Entry, slot, &value) {
			continue
		}
		if err := b.flush(b.built, tile); err != nil {
			return err
		}
		b.turn.Yield()
	}
	tile.open = slices.Clone(tile.open)
	return nil
}
