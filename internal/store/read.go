package store

import (
	"errors"
	"fmt"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// Log returns the log tree. Check Err after using it.
func (s *Store) Log() kt.LogReader { return &s.reader }

// partition returns a partition for reading at a size.
func (s *Store) partition(p epoch.Partition, size kt.Size) (*content, error) {
	h := s.holding.Load()
	switch {
	case s.Err() != nil:
		return nil, s.Err()
	case !h.has(p):
		return nil, errNotHeld(p)
	case size > s.Cursor().Heads:
		return nil, fmt.Errorf("this store has not confirmed size %d", size)
	}
	return h.byNumber[p], nil
}

func errNotHeld(p epoch.Partition) error {
	return api.Errorf(api.Unavailable, "this store does not hold partition %d", p)
}

// failIn is fail for a failure in one partition, which may have been dropped meanwhile.
func (s *Store) failIn(c *content, err error) error {
	if err != nil && c.dropped.Load() {
		return errNotHeld(c.partition)
	}
	return s.fail(classify(err))
}

// read shows a partition to a reader, whose failure ends the store's use.
func (s *Store) read(p epoch.Partition, size kt.Size, reader func(*content) error) error {
	c, err := s.partition(p, size)
	if err != nil {
		return err
	}
	return s.failIn(c, reader(c))
}

// Paths appends to paths[i] the part of the search for key, in entries[i], that lies below the
// root of the key's partition. The entries must ascend.
func (s *Store) Paths(key *kt.SearchKey, entries []kt.Position, paths []kt.Path) error {
	return s.PathsBelow(key, 0, entries, paths)
}

// PathsBelow is Paths, but the first few siblings that it appends to each path may hold anything.
func (s *Store) PathsBelow(key *kt.SearchKey, unread int, entries []kt.Position, paths []kt.Path) error {
	return s.readEntries(s.config.Bits.OfKey(key), entries, func(c *content) error { return c.tree.PathsBelow(key, unread, entries, paths) })
}

// PrefetchPaths has the disk start to read what Paths will need. It ignores a key that the store does not hold.
func (s *Store) PrefetchPaths(key *kt.SearchKey, entries []kt.Position) {
	if c, err := s.partition(s.config.Bits.OfKey(key), 0); err == nil {
		c.tree.PrefetchPaths(key, entries)
	}
}

// PrefetchRoots is PrefetchPaths for Roots.
func (s *Store) PrefetchRoots(p epoch.Partition, entries []kt.Position) {
	if c, err := s.partition(p, 0); err == nil {
		c.tree.PrefetchRoots(entries)
	}
}

// Outgrown reports whether the files that lookups read are larger than Config.Cache. Partitions are all about as large, so it looks at one.
func (s *Store) Outgrown() bool {
	attached := s.holding.Load().attached
	return len(attached) > 0 && attached[0].tree.Outgrown()
}

// Roots shows visit a partition's root at the first of some entries, which must ascend, and at
// each of the others by which it has changed.
func (s *Store) Roots(p epoch.Partition, entries []kt.Position, visit func(i int, root epoch.Root)) error {
	return s.readEntries(p, entries, func(c *content) error { return c.tree.Roots(entries, visit) })
}

// Subtrees sets nodes to the level of a partition that has so many, at an entry.
func (s *Store) Subtrees(p epoch.Partition, entry kt.Position, nodes []epoch.Root) error {
	return s.readEntries(p, []kt.Position{entry}, func(c *content) error { return c.tree.Subtrees(entry, nodes) })
}

// Level is Subtrees for the hashes alone.
func (s *Store) Level(p epoch.Partition, entry kt.Position, nodes []kt.Hash) error {
	subtrees := make([]epoch.Root, len(nodes))
	err := s.Subtrees(p, entry, subtrees)
	for i := range nodes {
		nodes[i] = subtrees[i].Hash
	}
	return err
}

// Added returns, in order, the keys of the leaves that an entry added to a partition.
func (s *Store) Added(p epoch.Partition, entry kt.Position) (keys []kt.SearchKey, err error) {
	err = s.readEntries(p, []kt.Position{entry}, func(c *content) error {
		return c.tree.EachAdded(entry, entry.Size(), func(l *stamped.Leaf) { keys = append(keys, l.Key) })
	})
	return keys, err
}

func (s *Store) readEntries(p epoch.Partition, entries []kt.Position, reader func(*content) error) error {
	var last kt.Position
	for _, entry := range entries {
		if entry < last || entry.Size() == 0 {
			return fmt.Errorf("entry %d is out of order", entry)
		}
		last = entry
	}
	if len(entries) == 0 {
		return nil
	}
	return s.read(p, last.Size(), reader)
}

// ReadFeed returns the start of the durable feed after a cursor, for part of the store's range.
// It reaches back equally far for all of that range, so a peer may ask about one partition to learn of the others.
func (s *Store) ReadFeed(after epoch.Cursor, r epoch.Range) (epoch.Feed, error) {
	if h := s.holding.Load(); after.Epochs < h.journalStart(h.held) {
		return epoch.Feed{}, ErrTrimmed
	}
	return s.readJournal(after, r)
}

func (s *Store) readJournal(after epoch.Cursor, r epoch.Range) (epoch.Feed, error) {
	switch {
	case s.Err() != nil:
		return epoch.Feed{}, s.Err()
	case !s.Range().Covers(r):
		return epoch.Feed{}, fmt.Errorf("this store does not hold partitions %d to %d", r.First, int(r.End)-1)
	case after.Epochs != after.Heads && after.Epochs != after.Heads+1:
		return epoch.Feed{}, fmt.Errorf("%d epochs and %d heads are no place in a feed", after.Epochs, after.Heads)
	}
	feed, err := s.journal.Read(after, r)
	if errors.Is(err, ErrTrimmed) {
		return feed, err
	}
	s.readers.note(after.Heads, s.host.Uptime())
	return feed, s.fail(err)
}
