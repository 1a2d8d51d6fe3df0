// Package auditfeed makes the draft's AuditorUpdate for any entry of a log, from the prefix trees
// that a cell keeps anyway. Nothing is stored for the auditor, so it can be away for any length of time.
package auditfeed

import (
	"context"
	"sync/atomic"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/replica/cell"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

const (
	// An answer ends after this many entries or bytes, but always has room for one entry.
	pageEntries, pageBytes = 1024, 4 << 20
	// An entry's paths are read this many at a time, on this many tasks.
	pathsPerPart, tasks = 512, 3
)

type feed struct {
	env        *role.Env
	cell       *cell.Cell
	follower   *follow.Follower
	mostLeaves int // in a window

	busy   atomic.Bool // an answer is being made
	window window      // used only by the task that set busy
}

// Serve has a replica answer its log's auditor. It holds about budget bytes of leaves while the auditor catches up.
func Serve(env *role.Env, c *cell.Cell, follower *follow.Follower, budget int64) {
	f := &feed{env: env, cell: c, follower: follower, mostLeaves: int(min(budget/leafCost, mostWindowLeaves))}
	protocol.AuditorUpdates.Handle(env.Mux, f.serveUpdates)
	addedCall.Handle(env.Mux, f.serveAdded)
}

// serveUpdates makes one answer at a time, which bounds what another organisation can take from the replica.
func (f *feed) serveUpdates(ctx context.Context, after *kt.Size) (*protocol.Updates, error) {
	v, err := f.follower.Await(ctx, *after+1, protocol.PullWait)
	if api.Is(err, api.Behind) {
		v, err = f.follower.Await(ctx, 0, 0)
	}
	if err != nil {
		return nil, err
	}
	if !f.busy.CompareAndSwap(false, true) {
		return nil, api.Errorf(api.Overloaded, "this replica is still answering the auditor's last call")
	}
	defer f.busy.Store(false)
	page, bytes := &protocol.Updates{Head: v.Head.Signed()}, 0
	for size := *after; size < v.Size() && len(page.Each) < pageEntries && bytes < pageBytes; size++ {
		update, err := f.update(ctx, v, kt.Position(size))
		if err != nil {
			return nil, err
		}
		page.Each, bytes = append(page.Each, update), bytes+len(update)
	}
	return page, v.Store.Err()
}

func (f *feed) update(ctx context.Context, v *follow.View, p kt.Position) ([]byte, error) {
	added, err := f.take(ctx, p, v.Size())
	if err != nil {
		return nil, err
	}
	log := v.Store.Log()
	if p == 0 { // every search in the empty tree ends at its root
		whole := kt.ProveAdded(added, 0, make([]kt.Path, len(added)))
		return kt.EncodeAuditorUpdate(log.Entry(p).Timestamp, kt.Hash{}, added, []kt.UpdatePart{whole}), nil
	}
	parts := make([]kt.UpdatePart, (len(added)+pathsPerPart-1)/pathsPerPart)
	workers := min(tasks, len(parts))
	err = host.Each(f.env.Host, workers, workers, func(worker int) error {
		var reader pathReader
		reader.Reset(ctx, f.cell, log, v.Disk(), cell.Bulk, new(admission.Turn))
		for i := worker; i < len(parts); i += workers {
			first := i * pathsPerPart
			paths, err := reader.read(added[first:min(first+pathsPerPart, len(added))], p-1)
			if err != nil {
				return err
			}
			parts[i] = kt.ProveAdded(added, first, paths)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return kt.EncodeAuditorUpdate(log.Entry(p).Timestamp, log.Entry(p-1).PrefixRoot, added, parts), nil
}

// pathReader keeps its buffers from one part to the next. No part is longer than the first.
type pathReader struct {
	cell.Reader
	queries []kt.PathQuery
	paths   []kt.Path
}

func (r *pathReader) read(leaves []kt.Leaf, entry kt.Position) ([]kt.Path, error) {
	if r.paths == nil {
		r.queries, r.paths = make([]kt.PathQuery, len(leaves)), make([]kt.Path, len(leaves))
	}
	for i := range leaves {
		r.queries[i] = kt.PathQuery{Key: leaves[i].Key, Entry: entry}
	}
	return r.paths[:len(leaves)], r.ReadPaths(r.queries[:len(leaves)], r.paths[:len(leaves)])
}
