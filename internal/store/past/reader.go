package past

import (
	"cmp"
	"slices"

	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

// Reader reads for one proof at a time, and keeps its buffers for the next.
type Reader struct {
	past    *Past
	log     logReader
	size    kt.Size
	present kt.PrefixReader
	turn    *admission.Turn

	hasher hasher
	table  tableReader
	tile   tileView

	// The searches for one key, by where their upper hashes are.
	tabled, tiled searches
	queries       []kt.PathQuery
	found         []kt.Path
}

// searches is some for one key, in order of entry.
type searches struct {
	entries []uint32
	indexes []int // in the table
	paths   []*kt.Path
}

func (s *searches) add(entry uint32, index int, path *kt.Path) {
	s.entries, s.indexes, s.paths = append(s.entries, entry), append(s.indexes, index), append(s.paths, path)
}

func (s *searches) reset() { s.entries, s.indexes, s.paths = s.entries[:0], s.indexes[:0], s.paths[:0] }

// Open readies r for a confirmed size. present reads the entries that a search does there. The caller must call Close.
func (r *Reader) Open(p *Past, size kt.Size, present kt.PrefixReader, turn *admission.Turn) error {
	r.past, r.size, r.present, r.turn = p, size, present, turn
	r.log = logReader{past: p, run: r.log.run}
	r.log.tail, r.log.first = p.tree.Tail()
	if r.log.first > p.archive.size() {
		return ErrNotHeld
	}
	return nil
}

// Close drops what r holds of the past.
func (r *Reader) Close() {
	r.past, r.present, r.turn, r.table.table, r.log = nil, nil, nil, nil, logReader{run: r.log.run}
}

// Log returns the whole log tree. What it gave is void unless Err then returns nil.
func (r *Reader) Log() kt.LogReader { return &r.log }

// Err returns ErrNotHeld if the log could not be read.
func (r *Reader) Err() error { return r.log.err }

// ReadPaths implements kt.PrefixReader. If an entry is not held, it fails before it has hashed anything.
func (r *Reader) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	frontier := kt.SearchEntries(&r.log, r.size, r.past.Window)
	for _, q := range queries {
		if r.past.round(uint32(q.Entry)) != uint32(q.Entry) && !slices.Contains(frontier, q.Entry) {
			return ErrNotHeld
		}
	}
	for len(queries) > 0 {
		count := 1
		for count < len(queries) && queries[count].Key == queries[0].Key {
			count++
		}
		if err := r.readKey(queries[:count], paths, frontier); err != nil {
			return err
		}
		queries, paths = queries[count:], paths[count:]
		r.turn.Yield()
	}
	return nil
}

func (r *Reader) readKey(queries []kt.PathQuery, paths []kt.Path, frontier []kt.Position) error {
	r.tabled.reset()
	r.tiled.reset()
	r.queries, r.found = r.queries[:0], r.found[:0]
	for i, q := range queries {
		entry := uint32(q.Entry)
		if slices.Contains(frontier, q.Entry) {
			r.queries, r.found = append(r.queries, q), append(r.found, paths[i])
		} else if index, found := slices.BinarySearch(r.past.table.entries, entry); found {
			r.tabled.add(entry, index, &paths[i])
		} else {
			r.tiled.add(entry, 0, &paths[i])
		}
	}
	if err := r.present.ReadPaths(r.queries, r.found); err != nil {
		return err
	}
	for i, next := 0, 0; next < len(r.queries); i++ {
		if queries[i].Entry == r.queries[next].Entry {
			paths[i], next = r.found[next], next+1
		}
	}
	if err := cmp.Or(r.searchTable(&queries[0].Key), r.searchTiles(&queries[0].Key)); err != nil {
		return r.past.fail(err)
	}
	return nil
}

func (r *Reader) searchTable(key *kt.SearchKey) error {
	s, t, depth, ended := &r.tabled, &r.table, r.past.depths[2], 0
	t.table, t.shard, t.read = &r.past.table, nodeOf(key, depth)-1<<depth, t.read[:0]
	// Trees only grow, so the searches end in order of entry.
	for i, index := range s.indexes {
		if t.tops[index].Descend(key, s.paths[i]) {
			ended = i + 1
		}
	}
	for node, level := 1, 0; ended < len(s.paths); level++ {
		end := ended
		for end < len(s.paths) && (level == t.levels || s.indexes[end] < int(t.sparseOf(t.shard)[node])) {
			end++
		}
		r.hasher.finish(r.past.tree, key, depth+level, s.entries[ended:end], s.paths[ended:end])
		if ended = end; ended == len(s.paths) {
			break
		}
		node += node + key.Bit(depth+level)
		if err := t.loadFor(node ^ 1); err != nil {
			return err
		}
		for i := ended; i < len(s.paths); i++ {
			s.paths[i].Siblings = append(s.paths[i].Siblings, t.hash(node^1, s.indexes[i]))
		}
	}
	return nil
}

func (r *Reader) searchTiles(key *kt.SearchKey) error {
	p, s, ended := r.past, &r.tiled, 0
	for i, entry := range s.entries {
		tiles, value, done := p.live, r.log.Entry(kt.Position(entry)).PrefixRoot, false
		if kt.Size(entry) < p.start {
			tiles = p.built
		}
		*s.paths[i] = kt.Path{Siblings: s.paths[i].Siblings[:0]}
		for tier := 0; tier < tiers && !done; tier++ {
			if err := r.tile.load(tiles, nodeOf(key, p.depths[tier]), p.depths[tier+1]-p.depths[tier], entry, value); err != nil {
				return err
			}
			value, done = r.tile.descend(key, s.paths[i])
		}
		if done {
			ended = i + 1
		}
	}
	r.hasher.finish(p.tree, key, p.depths[tiers], s.entries[ended:], s.paths[ended:])
	return nil
}
