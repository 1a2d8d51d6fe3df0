package tree

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// Check reads every byte that counts in a partition's files, and computes every hash in them again from the
// leaves. It may run beside any other use of the tree. Damage ends that use, as it does when a reader meets it.
func (t *Tree) Check(index epoch.Partition, pace checked.Pace) error {
	if err := t.holds(index); err != nil {
		return err
	}
	return t.failIfDamaged(t.check(&t.partitions[index-t.config.Range.First], pace))
}

// Check is Tree.Check, but leaves it to the caller to end the partition's use.
func (s *Single) Check(pace checked.Pace) error { return s.tree.check(s.partition, pace) }

// check opens one shard at a time, by the names in the manifest, and lets go of a shard soon after a sweep replaces it.
// So a slow check keeps neither heap nor erased values, and it notices a file that is missing.
func (t *Tree) check(p *partition, pace checked.Pace) error {
	for i, more := 0, true; more; i++ {
		var err error
		if more, err = t.checkShard(p, i, pace); errors.Is(err, ErrBadLeaf) || errors.Is(err, ErrAbsent) {
			err = checked.Damaged("%v", err)
		}
		if _, blamed := errors.AsType[*PartitionError](err); blamed { // the tree has failed, perhaps in another partition
			return err
		} else if err != nil && !errors.Is(err, errSwept) {
			return p.blame(err)
		}
	}
	return nil
}

// AwaitCheck returns once Check has closed every file that was replaced before the call.
func (s *Single) AwaitCheck(ctx context.Context) error { return s.tree.awaitCheck(ctx, s.partition) }

func (t *Tree) awaitCheck(ctx context.Context, p *partition) error {
	open := p.checking.Load()
	if open == nil || p.uses(*open) {
		return nil
	}
	return p.checked.Until(ctx, t.host, host.Forever, func() bool { return p.checking.Load() != open })
}

var errSwept = errors.New("the shard was swept")

// checkShard checks the i-th shard, and reports whether there is one.
func (t *Tree) checkShard(p *partition, i int, pace checked.Pace) (bool, error) {
	defer p.checked.Fire()
	defer p.checking.Store(nil)
	found, name, err := t.reopenShard(p, i)
	if found == nil {
		return false, err
	}
	defer found.close()
	whileInUse := func(bytes int) error {
		if bytes > 0 && !p.uses(name) {
			return errSwept
		}
		return pace(bytes)
	}
	return true, work(func(w *workspace) error {
		if leaves, ok := found.(*shard); ok {
			if err := leaves.checkHot(whileInUse); err != nil {
				return err
			}
			return cmp.Or(leaves.checkTable(whileInUse), w.checkTail(leaves, whileInUse))
		}
		return found.(*frontShard).check(whileInUse)
	})
}

// uses reports whether one of the partition's shards has a hot file of some name.
func (p *partition) uses(name string) bool {
	for shard := range p.root.Load().shards {
		if hotName(p.index, shard.number) == name {
			return true
		}
	}
	return slices.ContainsFunc(*p.fronts.Load(), func(shard *frontShard) bool { return hotName(p.index, shard.number) == name })
}

// reopenShard returns the i-th shard that the manifest lists, or nil, and the name of its hot file.
func (t *Tree) reopenShard(p *partition, i int) (_ part, name string, _ error) {
	_ = p.saving.Take(context.Background(), host.Forever) // it cannot fail
	defer p.saving.Release()
	defer func() { p.checking.Store(&name) }() // before any sweep can replace the shard
	if err := t.Err(); err != nil {
		return nil, "", err
	}
	m, err := readManifest(p.disk, t.config.Bits, p.index)
	if err != nil || i >= len(m.shards)+len(m.fronts) {
		return nil, "", err
	}
	if i >= len(m.shards) {
		fronts, err := openFronts(p.disk, p.index, m.fronts[i-len(m.shards):][:1])
		if err != nil {
			return nil, "", err
		}
		return fronts[0], hotName(p.index, fronts[0].number), nil
	}
	leaves := new(shard)
	if err := guard(func() error { return leaves.open(p.disk, p.index, &m.shards[i]) }); err != nil {
		leaves.close()
		return nil, "", err
	}
	return leaves, hotName(p.index, leaves.number), nil
}

// comparison is a sink that requires the bytes of an existing file.
type comparison struct {
	file        []byte
	at, unpaced int
	pace        checked.Pace
	err         error
}

func (c *comparison) Offset() int64 { return int64(c.at) }
func (c *comparison) Err() error    { return c.err }

func (c *comparison) Add(b []byte) {
	checked.Require(startsWith(c.file[c.at:], b), "a hot file does not follow from its leaves")
	c.at += len(b)
	c.count(len(b))
}

// count paces the check for bytes that it has read. A purge waits out the rest that they earn, so they must be few.
func (c *comparison) count(bytes int) {
	if c.unpaced += bytes; c.unpaced >= checked.Stretch && c.err == nil {
		c.err, c.unpaced = c.pace(c.unpaced), 0
	} else if c.err == nil {
		c.err = c.pace(0)
	}
}

func (s *shard) checkHot(pace checked.Pace) error {
	host.Prefetch(s.afterPages())
	w := newHotWriter(s.identity, &comparison{file: s.mapped, pace: pace}, s.compareBlock)
	if err := w.hash(s.source(s.entries.size())); err != nil {
		return err
	}
	checked.Require(w.leaves == s.leaves && w.length == int64(len(s.mapped)), "a hot file is not as its manifest says")
	if !s.history {
		return nil
	}
	return checkListed(s.cold, "a cold file", s.coldIdentity().header(coldFormat), int64(len(s.coldMapped)))
}

// compareBlock is a blockSink that requires the blocks which the shard has.
func (s *shard) compareBlock(tile, i int, block []byte) int {
	if i%aheadBlocks == 0 {
		s.askBlocks(tile, i)
	}
	stored, offset := s.fullBlock(tile, i)
	checked.Require(bytes.Equal(host.Resident(stored), block), "a cold file does not follow from its leaves")
	return offset
}

// checkTail inserts the tail's leaves into a second shard over the same hot file, and compares the two.
func (w *workspace) checkTail(s *shard, pace checked.Pace) error {
	s.mu.RLock()
	count := s.saved
	s.mu.RUnlock()
	read, made := &shard{hot: s.hot}, &shard{hot: s.hot}
	if err := cmp.Or(checkListed(s.tail, "a tail", s.header(tailFormat), tailLength(count)), s.readTail(count, read.add)); err != nil {
		return err
	}
	size := s.entries.size()
	err := read.fresh.eachEntry(0, func(entry stamp, leaves []kt.Leaf) error {
		for i := range leaves {
			if kt.Size(entry) < size || nodeOf(&leaves[i].Key, s.depth()) != s.node || i > 0 && compareKeys(&leaves[i-1].Key, &leaves[i].Key) >= 0 {
				return ErrBadLeaf
			}
		}
		size = kt.Size(entry) + 1
		return cmp.Or(w.insertInShard(made, entry, leaves, horizon{entry}), pace(0))
	})
	for number := 1; number <= count && err == nil; number++ {
		checked.Require(*read.fresh.at(number) == *made.fresh.at(number), "a tail does not follow from its leaves")
	}
	return err
}

// startsWith is bytes.HasPrefix for a mapped file.
func startsWith(mapped, prefix []byte) bool {
	return bytes.Equal(host.Resident(mapped[:min(len(prefix), len(mapped))]), prefix)
}
