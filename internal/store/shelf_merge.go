package store

import (
	"cmp"
	"slices"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/wire"
	"keyferry.example/keyferry/kt"
)

// fullest returns the partitions to merge next so as to bring memory down to a limit.
func (s *shelf) fullest(limit int64) (chosen []*partition) {
	excess := s.memory() - limit
	if excess <= 0 {
		return nil
	}
	ranked := slices.SortedStableFunc(slices.Values(s.partitions), func(a, b *partition) int {
		return cmp.Compare(b.content.Load().memory(), a.content.Load().memory())
	})
	for ; excess > 0 && len(chosen) < s.mergers(); ranked = ranked[1:] {
		chosen, excess = append(chosen, ranked[0]), excess-ranked[0].content.Load().memory()
	}
	return chosen
}

// some returns as many of the partitions that pass a test as can be merged at once.
func (s *shelf) some(test func(*content) bool) (chosen []*partition) {
	for _, p := range s.partitions {
		if len(chosen) < s.mergers() && test(p.content.Load()) {
			chosen = append(chosen, p)
		}
	}
	return chosen
}

// mergers is how many merges run at once. They leave cores free for epochs and readers.
func (s *shelf) mergers() int { return max(s.config.Workers/2, 1) }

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
func drafts(chosen []*partition, size kt.Size) []*draft {
	started := make([]*draft, len(chosen))
	for i, p := range chosen {
		started[i], p.drafted, p.backlog = p.content.Load().draft(size), true, nil
	}
	return started
}

// merge writes each partition's draft and puts it to use. Only that last step, which it runs
// through asWriter, keeps the writer waiting.
func (s *shelf) merge(chosen []*partition, drafts []*draft, asWriter func(func() error) error) error {
	return host.Each(s.host, len(chosen), s.mergers(), func(i int) error {
		d := drafts[i]
		if err := d.write(s.disk); err != nil {
			return err
		}
		next, err := openContent(s.disk, d.bits, d.partition)
		if err != nil {
			return err
		}
		err = next.warm()
		if s.shed(&next.base); err == nil {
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
	p.content.Swap(next).release()
	return nil
}
