package store

import (
	"cmp"
	"context"
	"os"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/prefix"
)

// stretch is part of a file.
type stretch struct{ from, to int64 }

// The parts of a base, from those that every lookup reads to those that none does.
const (
	treeNodes = iota
	labelIndex
	labelFronts
	deepHistories // an owner that proves last week's versions may read any of their pages
	shallowHistories
	labelPasts
	allParts

	busyParts = shallowHistories
)

func (f *footer) parts(tree *prefix.Tree) [allParts]stretch {
	histories, nodes, treeEnd := f.tree.Offsets()
	pasts, fronts, index, end := f.labels.Offsets()
	deep := histories + tree.ShallowBytes()
	return [...]stretch{{nodes, treeEnd}, {index, end}, {fronts, index}, {deep, nodes}, {histories, deep}, {pasts, fronts}}
}

// caches reports whether a part of each base belongs in the system's cache. If all do not fit,
// those that merges and scrubs pass through it would push out what readers need.
func (s *shelf) caches(part int) bool {
	switch {
	case s.baseBytes() <= s.config.Cache:
		return true
	case s.sealed.Load(): // a returning phone reads one label, and hundreds of histories
		return part != labelFronts && part != labelPasts
	}
	return part < busyParts
}

// shed drops from the cache the parts of a base that do not belong there.
func (s *shelf) shed(b *base) {
	for part, at := range b.parts {
		if at.from < at.to && !s.caches(part) {
			b.file.Evict(at.from, at.to-at.from)
		}
	}
}

// keepWarm warms the cache at the start, and again for the phones that return once the log is sealed.
func (s *Store) keepWarm(ctx context.Context) error {
	if !s.sealed.Load() {
		if err := s.warm(ctx); err != nil {
			return err
		}
	}
	if err := s.sealing.Until(ctx, s.host, host.Forever, s.sealed.Load); err != nil {
		return err
	}
	return s.warmSealed(ctx)
}

// warmSealed starts with the oldest of the log tree, which is then the first to be pushed out.
func (s *Store) warmSealed(ctx context.Context) error {
	for _, p := range s.partitions {
		s.shedPartition(p)
	}
	if err := cmp.Or(s.fail(s.log.Warm(ctx)), ctx.Err()); err != nil {
		return err
	}
	return s.warm(ctx)
}

func (s *shelf) shedPartition(p *partition) {
	if c := p.acquire(); c != nil {
		defer c.release()
		s.shed(&c.base)
	}
}

// warm reads the bases, so that their readers need not fetch them a page at a time. Until the log
// is sealed it leaves the disk to others for half of the time.
func (s *Store) warm(ctx context.Context) error {
	for part := range allParts {
		for i := 0; i < len(s.partitions) && s.caches(part); i++ {
			if err := s.warmPart(ctx, s.partitions[i], part); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) warmPart(ctx context.Context, p *partition, part int) error {
	c := p.acquire()
	if c == nil {
		return ErrClosed
	}
	defer c.release()
	buf := make([]byte, min(c.base.parts[part].to-c.base.parts[part].from, checked.Stretch))
	// A base that a merge replaces needs no more, and the merge has warmed its successor.
	for at := c.base.parts[part]; at.from < at.to && p.content.Load() == c; at.from += int64(len(buf)) {
		start := s.host.Uptime()
		if err := c.cache(buf, at, part < busyParts); err != nil {
			return s.fail(err)
		}
		if s.sealed.Load() {
			start = s.host.Uptime()
		}
		if err := host.Sleep(ctx, s.host, s.host.Uptime()-start); err != nil {
			return err
		}
	}
	return nil
}

// warm readies a base that was just written for lookups.
func (c *content) warm() (err error) {
	buf := make([]byte, min(len(c.base.mapped), checked.Stretch))
	for _, at := range c.base.parts[:busyParts] {
		for ; err == nil && at.from < at.to; at.from += int64(len(buf)) {
			err = c.cache(buf, at, true)
		}
	}
	return err
}

// cache brings as much of a stretch as fits in buf into the system's cache.
//
// Linux takes no note of reads through a mapping that is advised to be random, so it would evict
// the busiest page as soon as one that nobody reads. But it does favour what was read twice from
// the file. What is favoured is also mapped, so that lookups meet no page fault.
func (c *content) cache(buf []byte, at stretch, favour bool) error {
	buf = buf[:min(at.to-at.from, int64(len(buf)))]
	if err := checked.Read(c.base.file, c.name(), buf, at.from); err != nil || !favour {
		return err
	}
	if err := checked.Read(c.base.file, c.name(), buf, at.from); err != nil {
		return err
	}
	return touch(buf, c.base.mapped[at.from:])
}

// touch copies one byte of each page.
func touch(to, mapped []byte) (err error) {
	defer checked.Catch(checked.Watch(), &err)
	for i := 0; i < len(to); i += os.Getpagesize() {
		to[i] = mapped[i]
	}
	return nil
}
