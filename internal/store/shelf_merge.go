package store

import (
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// shrink merges, there and then, until memory is within a limit. Every partition with changes must
// be as of the given size.
func (s *shelf) shrink(size kt.Size, limit int64) error {
	for s.memory() > limit {
		chosen := s.fullest(limit)
		if err := s.merge(chosen, drafts(chosen, size), func(install func() error) error { return install() }); err != nil {
			return err
		}
	}
	return nil
}

// drafts starts the merges of partitions that are as of the given size.
func drafts(chosen []plan, size kt.Size) []*draft {
	started := make([]*draft, len(chosen))
	for i, p := range chosen {
		// During a replay, a partition's files may be ahead of that size. It then has no changes.
		c := p.content.Load()
		started[i], p.drafted, p.backlog = c.draft(max(size, c.size()), p.depth), true, nil
	}
	return started
}

// merge writes each partition's draft and puts it to use. Only that last step, which it runs
// through asWriter, keeps the writer waiting.
func (s *shelf) merge(chosen []plan, drafts []*draft, asWriter func(func() error) error) error {
	return host.Each(s.host, len(chosen), s.mergers(), func(i int) error {
		d := drafts[i]
		// A head waits for each epoch and nothing waits for this, so it pauses while the writer is at work.
		d.pace = func(int) error { return asWriter(func() error { return nil }) }
		if err := d.write(s.disk); err != nil {
			return err
		}
		next, err := d.open(s.disk, d.name())
		if err != nil {
			return err
		}
		err = s.warmNew(next.top())
		s.shed(next.top())
		if err == nil {
			err = chosen[i].replace(next, asWriter)
		}
		if err != nil {
			next.release()
		}
		return err
	})
}

// replace installs the next content. It outstays the writer and the readers of the present one,
// since whoever closes a replaced file waits while the system frees all its pages and blocks.
func (p *partition) replace(next *content, asWriter func(func() error) error) error {
	defer p.acquire().release()
	return asWriter(func() error { return p.install(next) })
}

func (p *partition) install(next *content) error {
	for _, missed := range p.backlog {
		var slice epoch.Slice
		if err := wire.Parse(missed.slice, &slice); err != nil {
			return err
		}
		if err := next.apply(missed.entry, &slice); err != nil {
			return err
		}
	}
	p.drafted, p.backlog = false, nil
	previous := p.content.Swap(next)
	for _, l := range previous.layers[next.top().depth:] {
		l.replaced.Store(true)
	}
	previous.release()
	return nil
}
