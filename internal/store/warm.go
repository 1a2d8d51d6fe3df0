package store

import (
	"context"
	"os"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
)

// stretch is part of a file.
type stretch struct{ from, to int64 }

// The parts of a base, from those that every lookup reads to those that none does.
const (
	treeNodes = iota
	labelIndex
	labelFronts
	treeHistories
	labelPasts
	allParts

	lookupParts = treeHistories
)

func (f *footer) parts() [allParts]stretch {
	histories, nodes, treeEnd := f.tree.Offsets()
	pasts, fronts, index, end := f.labels.Offsets()
	return [...]stretch{{nodes, treeEnd}, {index, end}, {fronts, index}, {histories, nodes}, {pasts, fronts}}
}

// cachedParts returns how many of each base's parts belong in the system's cache. If all do not
// fit, those that merges and scrubs pass through it would push out what lookups need.
func (s *shelf) cachedParts() int {
	if s.baseBytes() > s.config.Cache {
		return lookupParts
	}
	return allParts
}

// shed drops from the cache the parts of a base that do not belong there.
func (s *shelf) shed(b *base) {
	for _, at := range b.parts[s.cachedParts():] {
		if at.from < at.to {
			b.file.Evict(at.from, at.to-at.from)
		}
	}
}

// warm reads the bases, so that after a machine has started its readers need not fetch them
// a page at a time. It leaves the disk to others for half of the time.
func (s *Store) warm(ctx context.Context) error {
	for part := range s.cachedParts() {
		for _, p := range s.partitions {
			if err := s.warmPart(ctx, p, part); err != nil {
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
		if err := c.cache(buf, at, part < lookupParts); err != nil {
			return s.fail(err)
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
	for _, at := range c.base.parts[:lookupParts] {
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
