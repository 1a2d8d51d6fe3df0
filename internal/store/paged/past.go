package paged

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/past"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// These methods make a Store a past.Tree, and a Reader a past.Present.

// ErrNoMemory reports that a past does not fit beside the store's heap.
var ErrNoMemory = errors.New("this lookup server has too little memory for the past")

// Tail implements past.Tree.
func (s *Store) Tail() (log kt.LogReader, first kt.Size) { return s.Log(), 0 }

// CopyLog implements past.LogCopier.
func (s *Store) CopyLog(ctx context.Context, from, to kt.Size, add func(kt.LogEntry) error) error {
	recorded := func() bool { return s.Head().Size()-kt.Size(len(s.backlog())) >= to }
	if err := s.changed.Until(ctx, s.host, host.Forever, recorded); err != nil {
		return err
	}
	for ; from < to; from += entriesPerFlush {
		entries, err := s.log.Entries(kt.Position(from), min(from+entriesPerFlush, to))
		err = cmp.Or(s.fail(in(errLogTree, err)), ctx.Err())
		for i := 0; err == nil && i < len(entries); i++ {
			err = add(entries[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ShardBits implements past.Tree.
func (s *Store) ShardBits() epoch.Bits { return shardBits(s.config.Bits) }

// Leaves implements past.Tree.
func (s *Store) Leaves() int { return int(s.tree.Usage().Leaves) }

// Hold implements past.Tree.
func (s *Store) Hold(bytes int64) error {
	if s.lent.Add(bytes); s.Spare() < 0 {
		return ErrNoMemory
	}
	return nil
}

// Spare implements past.Tree.
func (s *Store) Spare() int64 { return s.config.Memory - s.config.heap() - s.lent.Load() }

// AppendLeaves implements past.Tree. What it gave is void unless Err then returns nil.
func (s *Store) AppendLeaves(to stamped.Leaves, node int, entry kt.Position) stamped.Leaves {
	leaves, _ := s.tree.AppendLeaves(nil, node, entry.Size())
	return appendPointers(to, leaves)
}

func appendPointers(to stamped.Leaves, leaves []stamped.Leaf) stamped.Leaves {
	for i := range leaves {
		to = append(to, &leaves[i])
	}
	return to
}

type watcher struct {
	show func(*epoch.Epoch, past.Nodes)
}

// Watch implements past.Tree. The function runs as part of Apply, and finds the epoch's leaves in order.
func (s *Store) Watch(show func(*epoch.Epoch, past.Nodes)) (stop func()) {
	w := &watcher{show}
	s.watching.Lock()
	defer s.watching.Unlock()
	s.watchers = append(s.watchers, w)
	return func() {
		s.watching.Lock()
		defer s.watching.Unlock()
		s.watchers = slices.DeleteFunc(s.watchers, func(other *watcher) bool { return other == w })
	}
}

func (s *Store) showWatchers(e *epoch.Epoch) (failure error) {
	s.watching.Lock()
	defer s.watching.Unlock()
	sorted, top := epoch.Epoch{Header: e.Header, Range: e.Range}, s.tree.Top(e.Position)
	for i := 0; i < len(e.Slices) && len(s.watchers) > 0; i++ {
		leaves := slices.Clone(e.Slices[i].Leaves)
		slices.SortFunc(leaves, func(a, b kt.Leaf) int { return bytes.Compare(a.Key[:], b.Key[:]) })
		sorted.Slices = append(sorted.Slices, epoch.Slice{Leaves: leaves})
	}
	for _, w := range s.watchers {
		w.show(&sorted, func(node int) epoch.Root {
			if node < 2<<s.config.Bits {
				return top.Node(node)
			}
			root, err := s.tree.Subtree(node, e.Position)
			failure = cmp.Or(failure, err)
			return root
		})
	}
	return failure
}

// earlierPaths is the memory that FinishPaths works in.
type earlierPaths struct {
	plan   stamped.Plan
	trail  stamped.Trail
	copies []stamped.Leaf
	leaves stamped.Leaves
}

// FinishPaths implements past.Present.
func (r *Reader) FinishPaths(queries []kt.PathQuery, paths []kt.Path, _ []kt.Position) (err error) {
	w, key, depth := &r.earlier, &queries[0].Key, len(paths[0].Siblings)
	if w.copies, err = r.store.tree.AppendLeaves(w.copies[:0], nodeOf(key[:], depth), queries[len(queries)-1].Entry.Size()); err != nil {
		return refusal(err)
	}
	w.plan.Entries, w.leaves = w.plan.Entries[:0], appendPointers(w.leaves[:0], w.copies)
	for i := range queries {
		w.plan.Entries = append(w.plan.Entries, stamped.Stamp(queries[i].Entry))
	}
	w.trail.Reset()
	w.plan.Trace(&w.trail, w.leaves, key, depth)
	w.plan.Run()
	w.trail.SetEnds(w.plan.Entries, paths, depth)
	w.trail.SetSiblings(w.plan.Entries, paths)
	return nil
}

// nodeOf returns the node at a depth that a key, or a label's hash, is under.
func nodeOf(key []byte, depth int) int {
	return 1<<depth | int(binary.BigEndian.Uint64(key)>>(64-depth))
}
