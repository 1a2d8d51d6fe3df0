package tree

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

const (
	// savePeriod is about the longest that Run leaves a partition unsaved, if the disk keeps up.
	savePeriod = 30 * time.Second
	// saveTurn is how long Run goes on saving before it looks for a sweep, for which Apply may be waiting.
	saveTurn = time.Second
)

// Run sweeps shards as they fall due, and saves the partitions in turn, until ctx ends or the tree fails.
func (t *Tree) Run(ctx context.Context) error {
	workers := max(t.config.Workers, 1)
	return host.Each(t.host, workers, workers, func(i int) error {
		if i == 0 {
			return t.sweepAndSave(ctx)
		}
		return t.helpSweep(ctx)
	})
}

// helpSweep sweeps while the heap is nearly full. It waits for no other sweep, since one that splits pages takes seconds.
func (t *Tree) helpSweep(ctx context.Context) (err error) {
	for err == nil {
		if changed := t.changed.Next(); t.Urgency() == 1 && t.SweepIsDue() {
			err = t.Sweep()
		} else if err = t.Err(); err == nil {
			err = t.host.Wait(ctx, changed, host.Forever)
		}
		err = cmp.Or(err, ctx.Err())
	}
	return err
}

func (t *Tree) sweepAndSave(ctx context.Context) error {
	pause := savePeriod / time.Duration(len(t.partitions))
	var looked <-chan struct{} // the signal that was next when no sweep was due
	for turn, due := 0, t.host.Uptime()+pause; ; {
		changed, now := t.changed.Next(), t.host.Uptime()
		for due = max(due, now-savePeriod); due <= now && t.host.Uptime() < now+saveTurn; due += pause {
			if err := t.saveInTurn(&t.partitions[turn]); err != nil {
				return err
			}
			turn = (turn + 1) % len(t.partitions)
		}
		var err error
		if changed != looked && t.SweepIsDue() { // looking takes a visit to every shard
			err = t.Sweep()
		} else if looked, err = changed, t.host.Wait(ctx, changed, max(due-t.host.Uptime(), 0)); errors.Is(err, host.ErrTimeout) {
			err = nil
		}
		if err := cmp.Or(err, t.Err(), ctx.Err()); err != nil {
			return err
		}
	}
}

// saveInTurn saves a partition, unless that would wait for a backfill or a sweep. If the heap is in no need of a sweep,
// it also renews a table that is due.
func (t *Tree) saveInTurn(p *partition) error {
	if p.filling.Load() || p.sweeping.Load() {
		return nil
	}
	wanted := t.wantedColumns(t.Settled())
	for s := range p.root.Load().shards {
		if t.config.shape.tableIsDue(&s.identity, s.table.columns, wanted) && !t.SweepIsDue() {
			return t.save(p, s)
		}
	}
	return t.save(p, nil)
}

// Save makes every settled entry durable, as before an orderly stop.
func (t *Tree) Save() error {
	return host.Each(t.host, len(t.partitions), t.config.Workers, func(i int) error { return t.save(&t.partitions[i], nil) })
}

// Sweep rewrites the shard whose heap is greatest beside its file, if any has something settled and fresh.
// It passes over the partitions that other tasks are sweeping.
func (t *Tree) Sweep() error {
	c := t.fullest(unclaimed)
	if c.shard == nil || c.partition.sweeping.Swap(true) {
		return t.Err()
	}
	defer t.changed.Fire()
	defer c.partition.sweeping.Store(false)
	return cmp.Or(t.save(c.partition, c.shard), t.Err())
}

// Urgency rises from 0, where sweeps fall due, to 1, where the heap is so full that Apply may soon have to wait for them.
func (t *Tree) Urgency() float64 { return min(max(8*t.Fullness()-6, 0), 1) }

// SweepIsDue reports whether Run would sweep now.
func (t *Tree) SweepIsDue() bool {
	c := t.fullest(unclaimed)
	return c.shard != nil && isDue(c.share, t.pressure(), t.config.Budget)
}

// isDue decides whether to rewrite the fullest shard. It is due when the heap passes three quarters of its budget, which
// leaves room for the more that Open takes. It is also due once its
// heap is twice its file. That is a quarter more leaves, and a read goes through all the fresh leaves of its page.
func isDue(share float64, freshBytes, budget int64) bool {
	return freshBytes > budget-budget/4 || share > 2
}

// candidate is a shard with something settled and fresh, and its growth.
type candidate struct {
	partition *partition
	shard     part
	share     float64
}

func everyPartition(*partition) bool { return true }
func unclaimed(p *partition) bool    { return !p.sweeping.Load() }

// fullest returns the candidate with the greatest share, which has no shard if nothing can be swept.
func (t *Tree) fullest(among func(*partition) bool) (best candidate) {
	v := t.view.Load()
	if v.size < v.horizon.size() {
		return best
	}
	for i := range t.partitions {
		if !among(&t.partitions[i]) {
			continue
		}
		for s := range t.partitions[i].parts {
			if share := s.growth(v.horizon.size(), t.config.shape.smallShard); share > best.share && !t.partitions[i].filling.Load() {
				best = candidate{&t.partitions[i], s, share}
			}
		}
	}
	return best
}

// save gives a partition a manifest as of the settled size. It rewrites one shard, unless that is nil, and
// extends the others' tails. A crash before the manifest is replaced leaves only litter, and so does one after.
func (t *Tree) save(p *partition, swept part) error { return t.saveWith(p, rewriting{part: swept}) }

// rewriting is the shard that a save rewrites, if any, and what else changes in it.
type rewriting struct {
	part         part
	source       VersionSource // backfills a shard of fronts
	dropsHistory bool          // of a shard of leaves
	anew         bool          // hashes a shard of leaves again, so that it goes on with none of its files
}

// saveWith is save. It rewrites nothing if another task has replaced the shard meanwhile.
func (t *Tree) saveWith(p *partition, swept rewriting) error {
	_ = p.saving.Take(context.Background(), host.Forever) // it cannot fail
	defer p.saving.Release()
	if !slices.Contains(slices.Collect(p.parts), swept.part) {
		swept.part = nil
	}
	h, root := t.pin(p)
	defer p.unpin()
	if t.Err() != nil || h == nil || swept.part == nil && h.size() == p.savedSize() {
		return t.Err()
	}
	err := t.savePinned(p, h, root, swept)
	if failed, ok := errors.AsType[sourceError](err); ok {
		return cmp.Or(t.fail(p.blame(p.removeLitter(t.config.Bits))), failed.error)
	}
	return t.fail(p.blame(err))
}

// removeLitter removes the files of a save that was given up. They may have values that are erased later.
func (p *partition) removeLitter(bits epoch.Bits) error {
	m, err := readManifest(p.disk, bits, p.index)
	if err != nil {
		return err
	}
	names, err := p.disk.List()
	if err != nil {
		return err
	}
	return errors.Join(m.removeUnlisted(p.disk, names), p.disk.Sync())
}

// pin has a partition keep the settled entries until unpin. It returns those, and a root that has them.
// It returns no entries while the tree has yet to reach them, as after Open.
func (t *Tree) pin(p *partition) (horizon, *branch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if v := t.view.Load(); v.size >= v.horizon.size() {
		p.pinned = v.horizon
	}
	return p.pinned, p.root.Load()
}

func (p *partition) unpin() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pinned = nil
}

func (t *Tree) savePinned(p *partition, h horizon, root *branch, swept rewriting) error {
	b := &builder{p.disk, t.config, manifest{bits: t.config.Bits, partition: p.index, entries: h, nextFile: p.nextFile, note: p.note}}
	if err := t.saveShards(p, b, root, func(s part) (rewriting, bool) { return swept, s == swept.part }); err != nil {
		return err
	}
	if err := b.write(p.disk); err != nil {
		return err
	}
	p.mu.Lock()
	p.saved, p.nextFile = h, b.nextFile
	p.mu.Unlock()
	if swept.part == nil {
		return nil
	}
	return errors.Join(b.removeUnlisted(p.disk, swept.part.files(p.index)), p.disk.Sync()) // they may have an erased value
}

// saveShards makes each shard durable up to the builder's entries, and lists it. It rewrites those that sweeps chooses.
func (t *Tree) saveShards(p *partition, b *builder, root *branch, sweeps func(part) (rewriting, bool)) error {
	h := b.entries
	b.root = root.valuesAt(h)
	for s := range root.shards {
		var err error
		if how, swept := sweeps(s); swept {
			err = t.rewrite(p, b, root.find(s.node), how)
		} else if err = s.extendTail(h.size()); err == nil {
			b.shards = append(b.shards, s.listing())
		}
		if err != nil {
			return err
		}
	}
	for _, s := range *p.fronts.Load() {
		var err error
		if how, swept := sweeps(s); swept {
			err = guard(func() error { return t.rewriteFronts(p, b, s, how.source) })
		} else if err = s.extendTail(h.size()); err == nil {
			b.fronts = append(b.fronts, s.frontListing)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Volumes is a disk that is spread over several volumes. Most of a tree's growth is appended to old files, which would fill their own volume.
type Volumes interface {
	// ShouldMove reports whether a sweep should write a file of some length anew, and not add to it.
	ShouldMove(name string, length int64) bool
}

func (b *builder) shouldMove(name string, length int64) bool {
	volumes, several := b.disk.(Volumes)
	return several && length > 0 && volumes.ShouldMove(name, length)
}

// rewrite writes the files that replace a branch's shard, and puts them to use. The old files stay on the disk.
func (t *Tree) rewrite(p *partition, b *builder, old *branch, how rewriting) (err error) {
	s, h, first := old.shard, b.entries, len(b.shards)
	fresh, history := s.freshSoFar(), s.history && !how.dropsHistory
	anew := how.anew || b.shouldMove(coldName(p.index, s.coldNumber), int64(len(s.coldMapped)))
	if levels := t.config.shape.levelsInUse(s.node, s.leaves+fresh.below(h.size()), history); levels > s.levels || anew {
		err = b.hashShards(s.node, max(levels, s.levels), history, s.source(h.size()))
	} else {
		id := s.identity
		id.history = history
		if err = b.addShard(id, int64(len(s.coldMapped)), func(w *hotWriter) error { return w.copy(s) }); err == nil && history {
			b.shards[first].table = s.table.tableListing
		}
	}
	if err != nil {
		return err
	}
	next, err := openShards(p.disk, p.index, s.node, b.shards[first:], h)
	if err != nil {
		return err
	}
	if err = b.addTables(next, t.wantedColumns(h.size())); err == nil {
		err = t.install(p, old, next, h)
	}
	if err != nil {
		next.close()
		return err
	}
	t.replaced(p, s)
	return nil
}

// replaced lets go of a shard that a partition no longer has, and wakes an Apply that waits for its heap.
func (t *Tree) replaced(p *partition, old part) {
	p.retire([]part{old}, newHold(2))
	t.changed.Fire()
}

// install puts a branch in place of a shard's. It first inserts the leaves that came after the branch's horizon.
func (t *Tree) install(p *partition, old, next *branch, h horizon) error {
	if !slices.Equal(next.values, old.valuesAt(h)) {
		return checked.Damaged("a shard's leaves do not add up to its root")
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	fresh := &old.shard.fresh
	err := work(func(w *workspace) error {
		if s := next.shard; s != nil && s.levels == old.shard.levels {
			w.carry(s, fresh, h)
			next = &branch{node: s.node, shard: s, values: s.rootValues()}
			return nil
		}
		return fresh.eachEntry(fresh.below(h.size()), func(entry stamp, leaves []kt.Leaf) (err error) {
			next, err = w.insert(next, entry, leaves, h)
			return err
		})
	})
	if err != nil {
		return err
	}
	for s := range next.shards {
		t.count(s, 1)
	}
	t.count(old.shard, -1)
	p.root.Store(p.root.Load().with(next))
	return nil
}

// carry gives a shard the fresh leaves that came after its horizon, from one with the same pages. Their hashes still hold, so it reads no page.
func (w *workspace) carry(s *shard, fresh *freshLeaves, h horizon) {
	w.fresh, w.pages = w.fresh[:0], w.pages[:0]
	for number := fresh.below(h.size()) + 1; number <= fresh.count; number++ {
		l := fresh.at(number)
		page, _ := s.place(&l.Key)
		if w.fresh, w.pages = append(w.fresh, *l), append(w.pages, page); number == fresh.count || fresh.at(number+1).Added != l.Added {
			s.add(w.fresh)
			w.rehash(s, slices.Compact(w.pages), l.Added, h)
			w.fresh, w.pages = w.fresh[:0], w.pages[:0]
		}
	}
}
