package tree

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// Check reads every byte that counts in a partition's files, and computes every hash in them again from the
// leaves. It may run beside any other use of the tree. Damage ends that use, as it does when a reader meets it.
func (t *Tree) Check(index epoch.Partition, pace checked.Pace) error {
	p, root, hold, err := t.acquire(index)
	if err != nil {
		return err
	}
	defer hold.release()
	_ = p.saving.Take(context.Background(), host.Forever) // it cannot fail
	_, err = readManifest(p.disk, t.config.Bits, index)
	p.saving.Release()
	for s := range root.shards {
		if err == nil {
			err = work(func(w *workspace) error { return cmp.Or(s.checkHot(pace), s.checkTable(pace), w.checkTail(s, pace)) })
		}
	}
	for _, s := range *p.fronts.Load() {
		if err == nil {
			err = guard(func() error { return s.check(pace) })
		}
	}
	if errors.Is(err, ErrBadLeaf) {
		err = checked.Damaged("%v", err)
	}
	return t.failIfDamaged(p.blame(err))
}

// comparison is a sink that requires the bytes of an existing file.
type comparison struct {
	file      []byte
	at, paced int
	pace      checked.Pace
	err       error
}

func (c *comparison) Offset() int64 { return int64(c.at) }
func (c *comparison) Err() error    { return c.err }

func (c *comparison) Add(b []byte) {
	checked.Require(bytes.HasPrefix(c.file[c.at:], b), "a hot file does not follow from its leaves")
	if c.at += len(b); c.at-c.paced >= checked.Stretch && c.err == nil {
		c.err, c.paced = c.pace(c.at-c.paced), c.at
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
	checked.Require(bytes.Equal(stored, block), "a cold file does not follow from its leaves")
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
	w.cold = true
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
