package cell

import (
	"context"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/trail"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

// Reader is a kt.PrefixReader over a whole log. It serves one request at a time,
// and keeps its buffers for the next.
type Reader struct {
	// Size is one that the log and the holdings have reached. Only a cell that keeps tops on disk needs it.
	Size kt.Size

	ctx    context.Context
	cell   *Cell
	log    kt.LogReader
	held   Holdings
	lane   Lane
	turn   *admission.Turn
	called bool

	entries  []kt.Position
	known    []uint8 // by query: see search.known
	ended    []bool  // by query: its path ends in the top
	searches []search

	local, remote []int // indexes of searches

	below  []kt.Hash // by query: see top.View.StartPaths
	work   trail.Workspace
	misses misses
}

// Reset prepares r for a request whose entries are all in log and held.
func (r *Reader) Reset(ctx context.Context, c *Cell, log kt.LogReader, held Holdings, lane Lane, turn *admission.Turn) {
	r.ctx, r.cell, r.log, r.held, r.lane, r.turn, r.called = ctx, c, log, held, lane, turn, false
}

// Called reports whether the request has needed a peer.
func (r *Reader) Called() bool { return r.called }

// aside gives up the request's turn while it waits for peers, who may need one here first.
func (r *Reader) aside(wait func() error) error {
	r.turn.End()
	r.called = true
	if err := wait(); err != nil {
		return err
	}
	return r.turn.Begin()
}

// A proof keeps its paths while it waits for peers, and others begin meanwhile. So one with manyPaths
// counts them against its request's memory.
const manyPaths, pathBytes = 64, 1 << 10

// ReadPaths implements kt.PrefixReader, with at most one call to each peer.
func (r *Reader) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	if len(queries) > manyPaths {
		ticket, bytes := admission.TicketOf(r.ctx), len(queries)*pathBytes
		if err := ticket.Grow(bytes); err != nil {
			return err
		}
		defer ticket.Force(-bytes)
	}
	if r.cell.trails == nil {
		return r.gatherPaths(queries, paths)
	}
	view, err := r.topFor(queries, TopPatience)
	if err != nil {
		return err
	}
	if view == nil {
		r.cell.trails.gathered.Inc()
		return r.gatherPaths(queries, paths)
	}
	if err = r.readTrails(view, queries, paths); err == nil && CompareTrails != nil {
		r.compare(queries, paths)
	}
	return err
}

// gatherPaths reads every path from the keeper of its partition.
func (r *Reader) gatherPaths(queries []kt.PathQuery, paths []kt.Path) error {
	if err := r.descendTops(queries, paths); err != nil {
		return err
	}
	return r.finishSearches()
}

// finishSearches takes the paths of r.searches from their partitions' roots to their ends.
func (r *Reader) finishSearches() error {
	bits := r.cell.Place().Log.PartitionBits
	r.local = r.local[:0]
	for i := range r.searches {
		r.local = append(r.local, i)
	}
	r.pickRemote(bits)
	for _, i := range r.local {
		r.searches[i].prefetch(r.held)
	}
	// Peers come first, so that the disk reads while the proof has no turn. The server may give up a partition meanwhile.
	for ; len(r.remote) > 0; r.pickRemote(bits) {
		if err := r.aside(func() error { return r.fetch(bits) }); err != nil {
			return err
		}
	}
	for _, i := range r.local {
		r.turn.Yield()
		if err := r.searches[i].read(r.held); err != nil {
			return err
		}
	}
	return nil
}

// pickRemote sets r.remote to the searches in r.local whose partitions the server lacks, or that are in another cell's stripe.
// It takes them out of r.local.
func (r *Reader) pickRemote(bits epoch.Bits) {
	r.remote = r.remote[:0]
	stripe := r.cell.stripe()
	r.local = slices.DeleteFunc(r.local, func(i int) bool {
		lacked := bits.StripeOf(r.keyOf(i), stripe.Count) != stripe.Index || !r.cell.holds(bits.OfKey(r.keyOf(i)))
		if lacked {
			r.remote = append(r.remote, i)
		}
		return lacked
	})
}

// descendTops starts every path, and lists in r.searches those that go on into a partition.
func (r *Reader) descendTops(queries []kt.PathQuery, paths []kt.Path) error {
	bits := int(r.cell.Place().Log.PartitionBits)
	r.entries, r.known, r.searches = r.entries[:0], r.known[:0], r.searches[:0]
	for i := range queries {
		r.entries, r.known = append(r.entries, queries[i].Entry), append(r.known, uint8(max(queries[i].Known-bits, 0)))
	}
	if err := r.startPaths(queries, paths); err != nil {
		return err
	}
	from := 0 // the first query of the search being collected
	for i := range queries {
		q := &queries[i]
		// Trees only grow, so a key's paths that end in the top come before those that do not.
		if r.ended[i] {
			from = i + 1
		} else if i+1 == len(queries) || queries[i+1].Key != q.Key {
			s := search{key: q.Key, entries: r.entries[from : i+1], paths: paths[from : i+1]}
			if known := r.known[from : i+1]; slices.Max(known) > 0 {
				s.known = known
			}
			r.searches, from = append(r.searches, s), i+1
		}
	}
	return nil
}
