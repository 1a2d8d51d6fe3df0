package past

import (
	"iter"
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
	// Fetch, if it is set, reads the paths in entries that are not held. Close unsets it.
	Fetch func([]kt.PathQuery, []kt.Path) error

	past    *Past
	log     logReader
	size    kt.Size
	present Present
	turn    *admission.Turn
	// frontier is the entries that present reads.
	frontier []kt.Position

	table   tableReader
	tiles   [tiers]tileReader
	columns []int // by query: that of the table, or another source
}

// The other sources of a path's upper hashes.
const fromPresent, fromTiles, fromElsewhere = -1, -2, -3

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
	r.Fetch, r.past, r.present, r.turn, r.log = nil, nil, nil, nil, logReader{run: r.log.run}
	for i := range r.tiles {
		r.tiles[i].block.from = nil
	}
}

// Log returns the whole log tree. What it gave is void unless Err then returns nil.
func (r *Reader) Log() kt.LogReader { return &r.log }

// Err returns ErrNotHeld if the log could not be read.
func (r *Reader) Err() error { return r.log.err }

// ReadPaths implements kt.PrefixReader. If it can neither read nor fetch an entry, it fails before it has hashed anything.
func (r *Reader) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	r.frontier, r.columns = kt.SearchEntries(&r.log, r.size, r.past.Window), r.columns[:0]
	table := &r.past.table
	for i := range queries {
		column, found := table.column(table.rowOf(&queries[i].Key), queries[i].Entry)
		switch entry := queries[i].Entry; {
		case entry >= r.frontier[0] && slices.Contains(r.frontier, entry):
			column = fromPresent
		case found:
		case r.past.has(entry):
			column = fromTiles
		case r.Fetch != nil:
			column = fromElsewhere
		default:
			return ErrNotHeld
		}
		r.columns, paths[i] = append(r.columns, column), kt.Path{Siblings: paths[i].Siblings[:0]}
	}
	for first, end := range r.runs(queries) {
		r.prefetch(queries[first:end], r.columns[first:end])
	}
	for first, end := range r.runs(queries) {
		if err := r.readRun(queries[first:end], paths[first:end], r.columns[first:end]); err != nil {
			return err
		}
		if end < len(queries) && queries[end].Key != queries[first].Key {
			r.turn.Yield()
		}
	}
	return r.fetch(queries, paths)
}

// fetch comes last, since the present does not keep a size for long.
func (r *Reader) fetch(queries []kt.PathQuery, paths []kt.Path) error {
	var lacking []kt.PathQuery
	for i, column := range r.columns {
		if column == fromElsewhere {
			lacking = append(lacking, queries[i])
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	fetched := make([]kt.Path, len(lacking))
	err := r.Fetch(lacking, fetched)
	for i, column := range r.columns {
		if column == fromElsewhere {
			paths[i], fetched = fetched[0], fetched[1:]
		}
	}
	return err
}

// runs yields the bounds of those queries that have one key and one source.
func (r *Reader) runs(queries []kt.PathQuery) iter.Seq2[int, int] {
	return func(yield func(first, end int) bool) {
		for first, end := 0, 1; first < len(queries); end++ {
			if end < len(queries) && min(r.columns[end], 0) == min(r.columns[first], 0) && queries[end].Key == queries[first].Key {
				continue
			}
			if !yield(first, end) {
				return
			}
			first = end
		}
	}
}

// prefetch makes a proof's waits for the disk overlap. It leaves out recent entries and the first tier, which
// are mostly in the system's cache.
func (r *Reader) prefetch(queries []kt.PathQuery, columns []int) {
	p, key := r.past, &queries[0].Key
	if columns[0] >= 0 {
		p.table.prefetch(p.table.rowOf(key), columns[0], columns[len(columns)-1])
	}
	for i := 0; columns[0] == fromTiles && i < len(queries) && kt.Size(queries[i].Entry)+p.Reach.Recent < p.start; i++ {
		for _, depth := range p.depths[1:tiers] {
			p.built.prefetch(nodeOf(key, depth), uint32(queries[i].Entry))
		}
	}
}

func (r *Reader) readRun(queries []kt.PathQuery, paths []kt.Path, columns []int) (err error) {
	ended := 0
	switch columns[0] {
	case fromElsewhere:
		return nil
	case fromPresent:
		return r.present.ReadPaths(queries, paths)
	case fromTiles:
		ended, err = r.descendTiles(queries, paths)
	default:
		err = r.table.descend(&r.past.table, &queries[0].Key, columns, paths)
	}
	switch {
	case err != nil:
		return r.past.fail(err)
	case ended == len(paths):
		return nil
	}
	return r.present.FinishPaths(queries[ended:], paths[ended:], r.frontier)
}

// descendTiles returns how many of the searches end in the tiles. Trees only grow, so those are the first.
func (r *Reader) descendTiles(queries []kt.PathQuery, paths []kt.Path) (ended int, err error) {
	p := r.past
	for i := range queries {
		q := &queries[i]
		tiles, value, done := p.live, r.log.Entry(q.Entry).PrefixRoot, false
		if kt.Size(q.Entry) < p.start {
			tiles = p.built
		}
		for tier := 0; tier < tiers && !done; tier++ {
			view, err := r.tiles[tier].find(tiles, viewName{nodeOf(&q.Key, p.depths[tier]), value}, p.depths[tier+1]-p.depths[tier], uint32(q.Entry))
			if err != nil {
				return 0, err
			}
			value, done = view.descend(&q.Key, &paths[i])
		}
		if done {
			ended = i + 1
		}
	}
	return ended, nil
}
