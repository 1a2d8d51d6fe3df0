package store

import (
	"context"
	"os"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
)

// stretch is part of a file.
type stretch struct{ from, to int64 }

// The parts of a layer, in the order in which they get room in the cache.
const (
	treeNodes = iota
	labelIndex
	deepHistories // an owner that proves last week's versions may read any of their pages
	labelFronts
	shallowHistories
	labelPasts
	allParts

	busyParts = shallowHistories
)

func (l *layer) findParts() [allParts]stretch {
	histories, nodes, treeEnd := l.tree.Offsets()
	pasts, fronts, index, end := l.labels.Offsets()
	deep := histories + l.tree.ShallowBytes(l.mapped)
	return [...]stretch{{nodes, treeEnd}, {index, end}, {deep, nodes}, {fronts, index}, {histories, deep}, {pasts, fronts}}
}

// caches reports whether a part of a layer belongs in the system's cache. If all do not fit,
// those that merges and scrubs pass through it would push out what readers need.
func (s *shelf) caches(l *layer, part int) bool {
	switch {
	case s.fileBytes() <= s.config.Cache:
		return true
	case l.depth > 0 && (part == deepHistories || part == shallowHistories): // they are short and recent
		return true
	}
	return part <= labelIndex || part < busyParts && s.bytesUpTo(part) <= s.config.Cache
}

// bytesUpTo returns the length, in all layers, of a part and of those that are busier.
func (s *shelf) bytesUpTo(part int) (total int64) {
	for c := range s.contents {
		for _, l := range c.layers {
			for _, at := range l.parts[:part+1] {
				total += at.to - at.from
			}
		}
	}
	return total
}

// shed drops from the cache the parts of a layer that do not belong there.
func (s *shelf) shed(l *layer) {
	for part, at := range l.parts {
		if at.from < at.to && !s.caches(l, part) {
			l.file.Evict(at.from, at.to-at.from)
		}
	}
}

// warm reads the layers, so that their readers need not fetch them a page at a time.
// It leaves the disk to others for half of the time.
func (s *Store) warm(ctx context.Context) error {
	for part := range allParts {
		if err := s.eachLayer(func(l *layer) error { return s.warmPart(ctx, l, part) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) warmPart(ctx context.Context, l *layer, part int) error {
	if !s.caches(l, part) {
		return nil
	}
	buf := checked.Borrow()
	defer buf.Return()
	// A layer that a merge replaces needs no more, and the merge has warmed its successor.
	for at := l.parts[part]; at.from < at.to && !l.replaced.Load(); at.from += checked.Stretch {
		start := s.host.Uptime()
		if err := l.cache(buf[:], at, part < busyParts); err != nil {
			return s.fail(err)
		}
		if err := host.Sleep(ctx, s.host, s.host.Uptime()-start); err != nil {
			return err
		}
	}
	if part == labelIndex && !l.replaced.Load() {
		return s.fail(l.makeGuide())
	}
	return nil
}

func (l *layer) makeGuide() (err error) {
	defer checked.Catch(checked.Watch(), &err)
	l.guide.Make(l.bits, l.mapped, &l.labels)
	return nil
}

// warmNew readies a layer that was just written for lookups.
func (s *shelf) warmNew(l *layer) (err error) {
	buf := checked.Borrow()
	defer buf.Return()
	for part, at := range l.parts[:busyParts] {
		for ; err == nil && at.from < at.to && s.caches(l, part); at.from += checked.Stretch {
			err = l.cache(buf[:], at, true)
		}
	}
	if err != nil {
		return err
	}
	return l.makeGuide()
}

// cache brings as much of a stretch as fits in buf into the system's cache.
//
// Linux takes no note of reads through a mapping that is advised to be random, so it would evict
// the busiest page as soon as one that nobody reads. But it does favour what was read twice from
// the file. What is favoured is also mapped, so that lookups meet no page fault.
func (l *layer) cache(buf []byte, at stretch, favour bool) error {
	buf = buf[:min(at.to-at.from, int64(len(buf)))]
	if err := checked.Read(l.file, l.name, buf, at.from); err != nil || !favour {
		return err
	}
	if err := checked.Read(l.file, l.name, buf, at.from); err != nil {
		return err
	}
	return touch(buf, l.mapped[at.from:])
}

// touch copies one byte of each page.
func touch(to, mapped []byte) (err error) {
	defer checked.Catch(checked.Watch(), &err)
	for i := 0; i < len(to); i += os.Getpagesize() {
		to[i] = mapped[i]
	}
	return nil
}
