package cell

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/kt"
)

// readPatience gives up on a mate soon enough that a lookup outlasts its death by under 100 ms.
var readPatience = Patience{60 * time.Millisecond, 250 * time.Millisecond, 600 * time.Millisecond}

// perSearch is the patience added for each key, so that a long request is not taken for a failure.
const perSearch = 100 * time.Microsecond

// Reader is a kt.PrefixReader over a whole log. It serves one request at a time,
// and keeps its buffers for the next.
type Reader struct {
	ctx  context.Context
	cell *Cell
	log  kt.LogReader
	held Holdings

	entries  []kt.Position
	searches []search
	remote   []int
}

// search is one key's way down from its partition's root, in each of several entries.
type search struct {
	key     kt.SearchKey
	entries []kt.Position
	paths   []kt.Path
}

// Reset prepares r for a request whose entries are all in log and held.
func (r *Reader) Reset(ctx context.Context, c *Cell, log kt.LogReader, held Holdings) {
	r.ctx, r.cell, r.log, r.held = ctx, c, log, held
}

// ReadPaths implements kt.PrefixReader, with at most one call to each mate.
func (r *Reader) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	if err := r.descendTops(queries, paths); err != nil {
		return err
	}
	place := r.cell.Place()
	r.remote = r.remote[:0]
	for i := range r.searches {
		s := &r.searches[i]
		if !place.Holds(place.Log.PartitionBits.OfKey(&s.key)) {
			r.remote = append(r.remote, i)
		} else if err := r.held.Paths(&s.key, s.entries, s.paths); err != nil {
			return err
		}
	}
	if len(r.remote) == 0 {
		return nil
	}
	return r.fetch(place.Log.PartitionBits)
}

// descendTops starts every path, and lists in r.searches those that go on into a partition.
func (r *Reader) descendTops(queries []kt.PathQuery, paths []kt.Path) error {
	r.entries, r.searches = r.entries[:0], r.searches[:0]
	for i := range queries {
		r.entries = append(r.entries, queries[i].Entry)
	}
	from := 0 // the first query of the search being collected
	for i := range queries {
		q := &queries[i]
		top, err := r.cell.top(r.ctx, r.log, q.Entry)
		if err != nil {
			return err
		}
		// Trees only grow, so a key's paths that end in the top come before those that do not.
		if top.Descend(&q.Key, &paths[i]) {
			from = i + 1
		} else if i+1 == len(queries) || queries[i+1].Key != q.Key {
			r.searches = append(r.searches, search{q.Key, r.entries[from : i+1], paths[from : i+1]})
			from = i + 1
		}
	}
	return nil
}

func (r *Reader) fetch(bits epoch.Bits) error {
	return r.cell.Scatter(r.ctx, Scatter{
		Pieces:    r.remote,
		Partition: func(i int) epoch.Partition { return bits.OfKey(&r.searches[i].key) },
		Patience:  readPatience,
		Do: func(g Group, limit time.Duration) error {
			request := pathsRequest(Pick(g, r.searches))
			limit += time.Duration(len(request)) * perSearch
			answer, err := Ask(r.ctx, r.cell, pathsCall, r.cell.servePaths, g.Holder, &request, limit)
			if err != nil {
				return err
			}
			return answer.extend(request, int(bits))
		},
	})
}
