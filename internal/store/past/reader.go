package past

import (
	"cmp"
	"slices"

	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

// Present reads the tree at the size that a proof is for.
type Present interface {
	// PrefixReader reads the frontier: the entries that a search does.
	kt.PrefixReader
	// FinishPaths ends some searches for one key, in order of entry, that have all come down to one depth in a shard.
	FinishPaths(queries []kt.PathQuery, paths []kt.Path, frontier []kt.Position) error
}

// Reader reads for one proof at a time, and keeps its buffers for the next.
type Reader struct {
	past    *Past
	log     logReader
	size    kt.Size
	present Present
	turn    *admission.Turn
	// frontier is the entries that present reads.
	frontier []kt.Position

	table tableReader
	tile  tileReader

	searches [sources]searches // for one key
}

// The sources of a path's upper hashes.
const (
	fromPresent = iota
	fromTable
	fromTiles
	sources
)

// searches is some for one key, in order of entry.
type searches struct {
	queries []kt.PathQuery
	paths   []kt.Path
	places  []int // among those of all sources
}

// Open readies r for a confirmed size. The caller must call Close.
func (r *Reader) Open(p *Past, size kt.Size, present Present, turn *admission.Turn) error {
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
	r.frontier = kt.SearchEntries(&r.log, r.size, r.past.Window)
	var prefetched kt.SearchKey
	for i := range queries {
		switch q := &queries[i]; r.sourceOf(q.Entry) {
		case fromTable:
			if q.Key != prefetched {
				prefetched = q.Key
				r.past.table.prefetch(&q.Key, r.past.depths[2])
			}
		case fromTiles:
			if !r.past.has(q.Entry) {
				return ErrNotHeld
			}
		}
	}
	for len(queries) > 0 {
		count := 1
		for count < len(queries) && queries[count].Key == queries[0].Key {
			count++
		}
		if err := r.readKey(queries[:count], paths); err != nil {
			return err
		}
		queries, paths = queries[count:], paths[count:]
		r.turn.Yield()
	}
	return nil
}

func (r *Reader) sourceOf(entry kt.Position) int {
	if entry >= r.frontier[0] && slices.Contains(r.frontier, entry) {
		return fromPresent
	}
	if _, found := slices.BinarySearch(r.past.table.entries, uint32(entry)); found {
		return fromTable
	}
	return fromTiles
}

func (r *Reader) readKey(queries []kt.PathQuery, paths []kt.Path) error {
	for i := range r.searches {
		s := &r.searches[i]
		s.queries, s.paths, s.places = s.queries[:0], s.paths[:0], s.places[:0]
	}
	for i, q := range queries {
		s := &r.searches[r.sourceOf(q.Entry)]
		s.queries, s.paths, s.places = append(s.queries, q), append(s.paths, kt.Path{Siblings: paths[i].Siblings[:0]}), append(s.places, i)
	}
	key, present := &queries[0].Key, &r.searches[fromPresent]
	if err := r.present.ReadPaths(present.queries, present.paths); err != nil {
		return err
	}
	if err := cmp.Or(r.searchTable(key, &r.searches[fromTable]), r.searchTiles(key, &r.searches[fromTiles])); err != nil {
		return err
	}
	for _, s := range r.searches {
		for i, place := range s.places {
			paths[place] = s.paths[i]
		}
	}
	return nil
}

func (r *Reader) finish(s *searches, first, end int) error {
	if first == end {
		return nil
	}
	return r.present.FinishPaths(s.queries[first:end], s.paths[first:end], r.frontier)
}

func (r *Reader) searchTable(key *kt.SearchKey, s *searches) error {
	t, depth, ended := &r.table, r.past.depths[2], 0
	t.table, t.shard, t.read, t.indexes = &r.past.table, nodeOf(key, depth)-1<<depth, t.read[:0], t.indexes[:0]
	// Trees only grow, so the searches end in order of entry.
	for i, q := range s.queries {
		index, _ := slices.BinarySearch(t.entries, uint32(q.Entry))
		if t.indexes = append(t.indexes, index); t.tops[index].Descend(key, &s.paths[i]) {
			ended = i + 1
		}
	}
	for node, level := 1, 0; ended < len(s.paths); level++ {
		end := ended
		for end < len(s.paths) && (level == t.levels || t.indexes[end] < int(t.sparseOf(t.shard)[node])) {
			end++
		}
		if err := r.finish(s, ended, end); err != nil {
			return err
		}
		if ended = end; ended == len(s.paths) {
			break
		}
		node += node + key.Bit(depth+level)
		if err := t.load(t.rowsFor(node ^ 1)); err != nil {
			return r.past.fail(err)
		}
		for i := ended; i < len(s.paths); i++ {
			s.paths[i].Siblings = append(s.paths[i].Siblings, t.hash(node^1, t.indexes[i]))
		}
	}
	return nil
}

func (r *Reader) searchTiles(key *kt.SearchKey, s *searches) error {
	p, ended := r.past, 0
	for i, q := range s.queries {
		tiles, value, done := p.live, r.log.Entry(q.Entry).PrefixRoot, false
		if kt.Size(q.Entry) < p.start {
			tiles = p.built
		}
		for tier := 0; tier < tiers && !done; tier++ {
			view, err := r.tile.find(tiles, nodeOf(key, p.depths[tier]), p.depths[tier+1]-p.depths[tier], uint32(q.Entry), value)
			if err != nil {
				return p.fail(err)
			}
			value, done = view.descend(key, &s.paths[i])
		}
		if done {
			ended = i + 1
		}
	}
	return r.finish(s, ended, len(s.paths))
}
