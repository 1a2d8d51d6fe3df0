package present

import (
	"slices"
	"sync"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/kt"
)

// A store that holds only some partitions' leaves is read as a replica's is, through package cell.
// That checks the roots at each past entry against the log when it first gathers them.

func (s *Store) agrees(top *epoch.Top, head *epoch.Head) bool {
	for p := s.config.Range.First; p < s.config.Range.End; p++ {
		if top.Node(len(head.States)+int(p)) != head.States[p].Root {
			return false
		}
	}
	return true
}

var readers = sync.Pool{New: func() any { return new(Reader) }}

// Paths implements cell.Holdings.
func (s *Store) Paths(key *kt.SearchKey, entries []kt.Position, paths []kt.Path) error {
	r := readers.Get().(*Reader)
	defer readers.Put(r)
	c, node, from := s.confirmed.Load(), 1<<s.config.Bits+int(s.config.Bits.OfKey(key)), 0
	r.entries = r.entries[:0]
	for i, entry := range entries {
		top := c.top(stamp(entry))
		if top == nil {
			return errPassed
		}
		// A peer's paths start at the partition, and are padded here as if they started at the root.
		r.entries, paths[i].Siblings = append(r.entries, stamp(entry)), slices.Grow(paths[i].Siblings, int(s.bits))
		r.skipped = int(s.config.Bits) - len(paths[i].Siblings)
		paths[i].Siblings = paths[i].Siblings[:s.config.Bits]
		if top.DescendFrom(node, key, &paths[i]) {
			from = i + 1
		}
	}
	if from < len(entries) {
		r.paths(&s.shards[s.bits.OfKey(key)], key, r.entries[from:], paths[from:])
	}
	c = s.confirmed.Load()
	for i := range paths {
		if c.top(r.entries[i]) == nil {
			return errPassed
		}
		paths[i].Siblings = slices.Delete(paths[i].Siblings, 0, r.skipped)
	}
	return nil
}

// Roots implements cell.Holdings.
func (s *Store) Roots(p epoch.Partition, entries []kt.Position, visit func(i int, root epoch.Root)) error {
	c := s.confirmed.Load()
	for i, entry := range entries {
		top := c.top(stamp(entry))
		if top == nil {
			return errPassed
		}
		visit(i, top.Node(1<<s.config.Bits+int(p)))
	}
	return nil
}
