package store

import (
	"context"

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
)

func (f *footer) parts() [allParts]stretch {
	histories, nodes, treeEnd := f.tree.Offsets()
	pasts, fronts, index, end := f.labels.Offsets()
	return [...]stretch{{nodes, treeEnd}, {index, end}, {fronts, index}, {histories, nodes}, {pasts, fronts}}
}

// warm reads the bases once, so that after a machine has started its readers need not fetch them
// a page at a time. It leaves the disk to others for half of the time.
func (s *Store) warm(ctx context.Context) error {
	for part := range allParts {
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
	// A base that a merge replaces needs no more, and its successor is in the cache from being written.
	for at := c.base.parts[part]; at.from < at.to && p.content.Load() == c; at.from += int64(len(buf)) {
		start := s.host.Uptime()
		if err := checked.Read(c.base.file, c.name(), buf[:min(at.to-at.from, int64(len(buf)))], at.from); err != nil {
			return s.fail(err)
		}
		if err := host.Sleep(ctx, s.host, s.host.Uptime()-start); err != nil {
			return err
		}
	}
	return nil
}
