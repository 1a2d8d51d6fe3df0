package trail

import (
	"encoding/binary"
	"math"
	"slices"

	"keyferry.example/keyferry/internal/serve/top"
	"keyferry.example/keyferry/kt"
)

// Kept says at which entries searches read the tree.
type Kept struct {
	// Entries ascend.
	Entries []kt.Position
	// Starts is how many of the first entries are distinguished, or may yet become so. A search can start at each of those.
	Starts int
}

// never stands for the entry that added a key which is absent.
const never = kt.Position(math.MaxUint32)

// reads reports whether a search may read a key at the entry with some index, given the entry that added the key.
// A search reads a key only up to the first of its entries that has it. That is its start, or one whose left ancestor lacks the key.
func (k *Kept) reads(index int, added kt.Position) bool {
	entry := k.Entries[index]
	return index < k.Starts || (entry+1)&entry <= added
}

// Put adds a key's paths at some entries, which ascend, to its trail. It does nothing unless each goes on below the top's depth.
// The last should be at the latest entry, so that the feed's patches continue the trail.
// A trail that was asked for is fetched ahead if it goes out of date, and one that was itself fetched ahead is not until it is read.
func (c *Cache) Put(w *Workspace, depth int, kept *Kept, key *kt.SearchKey, entries []kt.Position, paths []kt.Path, asked bool) {
	start := top.Start(key)
	s := c.shardOf(start)
	s.mu.Lock()
	defer s.mu.Unlock()
	var old []byte
	flags := uint8(1)
	if i, found := c.find(s, start); found {
		old, flags = s.record(&s.slots[i]), s.slots[i].flags
	}
	if asked {
		flags |= wanted
	}
	if len(old) > 0 && lastState(old).entry() <= entries[len(entries)-1] {
		flags &^= outdated
	}
	if w.merge(old, start, depth, entries, paths) {
		c.store(s, start, w.prune(w.merged, start, depth, kept), usage{flags: flags})
	}
}

// merge sets w.merged to a record with some more paths, each of which replaces any state of its entry.
// It reports false if one of them cannot be kept.
func (w *Workspace) merge(old []byte, start uint64, depth int, entries []kt.Position, paths []kt.Path) bool {
	if slices.ContainsFunc(paths, func(p kt.Path) bool { return len(p.Siblings) <= depth || len(p.Siblings) > mostDepth }) {
		return false
	}
	w.in.reset(old, depth)
	w.out.reset(nil, depth)
	w.merged = w.merged[:0]
	for i := 0; i < len(entries) || len(w.in.rest) > 0; {
		if len(w.in.rest) == 0 || i < len(entries) && entries[i] < state(w.in.rest).entry() {
			if len(paths[i].Siblings) < w.out.length { // no path shortens, so the earlier states are wrong
				w.out.reset(nil, depth)
				w.merged = w.merged[:0]
			}
			w.merged = w.out.append(w.merged, start, entries[i], &paths[i])
			i++
		} else if w.in.next(); i == len(entries) || entries[i] != w.in.state.entry() {
			w.merged = w.copyState(w.merged, start)
		}
	}
	return true
}

// copyState writes the state that w.in is at, unless it ends in the top or is shorter than the one before.
func (w *Workspace) copyState(record []byte, start uint64) []byte {
	if w.in.length <= w.in.depth || w.in.length < w.out.length {
		return record
	}
	path := w.in.path()
	return w.out.append(record, start, w.in.state.entry(), &path)
}

// prune returns a record without the states that no search will read. The last always stays.
func (w *Workspace) prune(record []byte, start uint64, depth int, kept *Kept) []byte {
	added := addedAt(record)
	w.in.reset(record, depth)
	w.out.reset(nil, depth)
	w.pruned = w.pruned[:0]
	for k := 0; len(w.in.rest) > 0; {
		w.in.next()
		read := len(w.in.rest) == 0
		for ; len(w.in.rest) > 0 && k < len(kept.Entries) && kept.Entries[k] < state(w.in.rest).entry(); k++ {
			read = read || kept.Entries[k] >= w.in.state.entry() && kept.reads(k, added)
		}
		if read {
			w.pruned = w.copyState(w.pruned, start)
		}
	}
	return w.pruned
}

// addedAt returns the first entry at which a record is known to have its key's own leaf.
func addedAt(record []byte) kt.Position {
	for ; len(record) > 0; record = record[state(record).size():] {
		if record[endAt] == ownLeaf {
			return state(record).entry()
		}
	}
	return never
}

// Want names a trail to fetch before anybody asks for it.
type Want struct {
	Start uint64
	// From is the first entry at which the key is read, and Added the first that is known to have it.
	From, Added kt.Position
	// Spare says that the trail is of use only if another server fails.
	Spare bool
}

// WantFrom names the trail of a key that no search reads before an entry.
func WantFrom(key *kt.SearchKey, entry kt.Position) Want {
	return Want{Start: top.Start(key), From: entry, Added: never}
}

// Latest returns the last entry that a want names.
func (w *Want) Latest() kt.Position {
	if w.Added == never {
		return w.From
	}
	return max(w.From, w.Added)
}

// Key returns a key that has the wanted trail.
func (w *Want) Key() (key kt.SearchKey) {
	binary.BigEndian.PutUint64(key[:], w.Start)
	return key
}

// AppendEntries appends the kept entries at which a wanted trail is read, and the last one in any case.
func (k *Kept) AppendEntries(entries []kt.Position, w *Want) []kt.Position {
	for i, entry := range k.Entries {
		if i+1 == len(k.Entries) || entry >= w.From && k.reads(i, w.Added) {
			entries = append(entries, entry)
		}
	}
	return entries
}

// InDemand reports whether a key's trail is cached, and has been asked for since the clock last passed it.
func (c *Cache) InDemand(key *kt.SearchKey) bool {
	s := c.shardOf(top.Start(key))
	s.mu.Lock()
	defer s.mu.Unlock()
	i, found := c.find(s, top.Start(key))
	return found && s.slots[i].flags&uses > 0
}

// IsCurrent reports whether a wanted trail is cached, and still gets the feed's patches.
func (c *Cache) IsCurrent(w Want) bool {
	s := c.shardOf(w.Start)
	s.mu.Lock()
	defer s.mu.Unlock()
	i, found := c.find(s, w.Start)
	return found && s.slots[i].flags&outdated == 0
}

// Demote has a trail evicted before the others, unless it has been read.
func (c *Cache) Demote(start uint64) {
	s := c.shardOf(start)
	s.mu.Lock()
	defer s.mu.Unlock()
	if i, found := c.find(s, start); found && s.slots[i].flags&uses == 1 {
		s.slots[i].flags--
	}
}

// Hottest lists up to a number of the trails that have been read again since they were fetched, those that were read most first.
// It calls pause between small pieces of work.
func (c *Cache) Hottest(most int, pause func()) (wants []Want) {
	for rank := uint8(uses); rank > 1; rank-- {
		for i := 0; i < len(c.shards) && len(wants) < most; i++ {
			s := &c.shards[i]
			s.mu.Lock()
			for j := range s.slots {
				if t := &s.slots[j]; t.flags&uses == rank {
					wants = append(wants, Want{Start: t.start, From: state(s.record(t)).entry(), Added: addedAt(s.record(t))})
				}
			}
			s.mu.Unlock()
			pause()
		}
	}
	return wants[:min(most, len(wants))]
}
