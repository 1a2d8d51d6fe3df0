// Package auditfeed makes the draft's AuditorUpdate for any entry of a log, from the prefix trees
// that a cell keeps anyway. Nothing is stored for the auditor, so it can be away for any length of time.
package auditfeed

import (
	"context"
	"sync/atomic"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

const (
	// An answer ends after this many entries or leaves, but always has room for one entry.
	pageEntries, pageLeaves = 1 << 16, 4096
	// An entry's paths are read this many at a time, on a few tasks. Small entries in a cell of
	// several replicas mostly wait for peers, so those get more.
	pathsPerPart          = 512
	localTasks, mostTasks = 3, 16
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
	entries, err := f.takePage(ctx, kt.Position(*after), v.Size())
	if err == nil {
		err = f.prove(ctx, v, entries)
	}
	if err != nil {
		return nil, err
	}
	page, log := &protocol.Updates{Head: v.Head.Signed()}, v.Store.Log()
	for _, e := range entries {
		var previous kt.Hash
		if e.position > 0 {
			previous = log.Entry(e.position - 1).PrefixRoot
		}
		page.Each = append(page.Each, kt.EncodeAuditorUpdate(log.Entry(e.position).Timestamp, previous, e.added, e.parts))
	}
	return page, v.Store.Err()
}

// entry is the makings of one update.
type entry struct {
	position kt.Position
	added    []kt.Leaf
	parts    []kt.UpdatePart
}

// takePage returns the entries of one answer, with their leaves.
func (f *feed) takePage(ctx context.Context, p kt.Position, size kt.Size) (entries []entry, err error) {
	for leaves := 0; kt.Size(p) < size && len(entries) < pageEntries && leaves < pageLeaves; p++ {
		added, err := f.take(ctx, p, size)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry{p, added, make([]kt.UpdatePart, (len(added)+pathsPerPart-1)/pathsPerPart)})
		leaves += len(added)
	}
	return entries, nil
}

// prove fills in the entries' parts.
func (f *feed) prove(ctx context.Context, v *follow.View, entries []entry) error {
	type job struct {
		*entry
		part int
	}
	var jobs []job
	for i := range entries {
		for part := range entries[i].parts {
			jobs = append(jobs, job{&entries[i], part})
		}
	}
	tasks := localTasks
	if v.Held().Len() < len(v.Head.States) {
		tasks = max(tasks, min(len(entries), mostTasks))
	}
	tasks = min(tasks, len(jobs))
	return host.Each(f.env.Host, tasks, tasks, func(task int) error {
		var reader pathReader
		reader.Reset(ctx, f.cell, v.Store.Log(), v.Disk(), cell.Bulk, new(admission.Turn))
		for i := task; i < len(jobs) && ctx.Err() == nil; i += tasks {
			j := jobs[i]
			first := j.part * pathsPerPart
			paths, err := reader.readBefore(j.position, j.added[first:min(first+pathsPerPart, len(j.added))])
			if err != nil {
				return err
			}
			j.parts[j.part] = kt.ProveAdded(j.added, first, paths)
		}
		return ctx.Err()
	})
}

// pathReader keeps its buffers from one part to the next.
type pathReader struct {
	cell.Reader
	queries []kt.PathQuery
	paths   []kt.Path
}

// readBefore returns the leaves' paths in the entry before the one that added them.
func (r *pathReader) readBefore(p kt.Position, leaves []kt.Leaf) ([]kt.Path, error) {
	if p == 0 { // every search in the empty tree ends at its root
		return make([]kt.Path, len(leaves)), nil
	}
	r.queries, r.paths = r.queries[:0], append(r.paths, make([]kt.Path, max(len(leaves)-len(r.paths), 0))...)
	for i := range leaves {
		r.queries = append(r.queries, kt.PathQuery{Key: leaves[i].Key, Entry: p - 1})
	}
	return r.paths[:len(leaves)], r.ReadPaths(r.queries, r.paths[:len(leaves)])
}
