package auditfeed

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// The tree is ordered by key and not by time. Finding an entry's leaves visits every subtree that has
// changed since, which is little for the latest entry and the whole tree for an old one. So one
// pass collects as many entries as fit in memory.

const (
	mostWindowEntries = 1 << 16
	mostWindowLeaves  = 1 << 20
	leafCost          = 256 // bytes, with the copies that are made on the way
)

var addedPatience = rpc.Patience{2 * time.Second, 30 * time.Second, 5 * time.Minute}

// window is the leaves that some consecutive entries added, each entry's in order of key.
type window struct {
	first   kt.Position
	entries [][]kt.Leaf
}

// take returns the leaves that an entry added, and forgets those and all before them.
func (f *feed) take(ctx context.Context, p kt.Position, size kt.Size) (leaves []kt.Leaf, err error) {
	w := &f.window
	if p < w.first || p-w.first >= kt.Position(len(w.entries)) {
		*w, err = f.collect(ctx, p, min(size, kt.Size(p)+mostWindowEntries))
		if err != nil {
			return nil, err
		}
	}
	leaves, taken := w.entries[p-w.first], p-w.first+1
	clear(w.entries[:taken])
	w.first, w.entries = p+1, w.entries[taken:]
	return leaves, nil
}

// collect returns a window from an entry up to a size, or as far as memory allows.
func (f *feed) collect(ctx context.Context, first kt.Position, end kt.Size) (window, error) {
	partitions := make([]added, f.cell.Place().Log.PartitionBits.All().Len())
	err := f.cell.Scatter(ctx, cell.Scatter{
		Pieces: cell.Count(len(partitions)), Patience: addedPatience,
		Partition: func(i int) epoch.Partition { return epoch.Partition(i) },
		Do: func(g cell.Group, limit time.Duration) error {
			q := addedRequest{g.Range, first, end, f.mostLeaves / len(partitions)}
			answer, err := cell.Ask(ctx, f.cell, addedCall, f.serveAdded, g.Holder, &q, limit)
			if err != nil {
				return err
			}
			return cell.Spread(g, *answer, partitions)
		},
	})
	if err != nil {
		return window{}, err
	}
	for i := range partitions {
		end = min(end, partitions[i].end)
	}
	w := window{first, make([][]kt.Leaf, end-kt.Size(first))}
	for i := range partitions {
		for _, leaf := range partitions[i].leaves {
			if leaf.entry.Size() <= end {
				w.entries[leaf.entry-first] = append(w.entries[leaf.entry-first], leaf.Leaf)
			}
		}
	}
	return w, nil
}

var addedCall = rpc.Method[addedRequest, addedByPartition]{Name: "added-leaves", Callers: []layout.Role{layout.Replica}}

// addedRequest asks for the leaves that some partitions gained from one entry up to a size.
type addedRequest struct {
	Range epoch.Range
	First kt.Position
	End   kt.Size
	Most  int // a partition with about this many may end earlier, but not before First
}

// added is the leaves that one partition gained up to a size, in order of key.
type added struct {
	end    kt.Size
	leaves []datedLeaf
}

type datedLeaf struct {
	kt.Leaf
	entry kt.Position
}

type addedByPartition []added

func (a *addedByPartition) Code(c *wire.Codec) {
	wire.Slice(c, (*[]added)(a), func(a *added, c *wire.Codec) {
		wire.Uint(c, &a.end)
		wire.Slice(c, &a.leaves, func(l *datedLeaf, c *wire.Codec) {
			epoch.CodeLeaf(&l.Leaf, c)
			wire.Uint(c, &l.entry)
		})
	})
}

func (f *feed) serveAdded(ctx context.Context, q *addedRequest) (*addedByPartition, error) {
	v, err := f.follower.Await(ctx, q.End, follow.LagLimit)
	if err != nil {
		return nil, err
	}
	if !v.Held().Covers(q.Range) {
		return nil, api.Errorf(api.Unavailable, "this replica does not hold those partitions")
	}
	answer, end := make(addedByPartition, q.Range.Len()), q.End
	for i := range answer {
		answer[i].end = end
		if err := answer[i].scan(v.Disk(), q.Range.First+epoch.Partition(i), q.First, q.Most); err != nil {
			return nil, err
		}
		end = answer[i].end
	}
	return &answer, nil
}

func (a *added) scan(st *store.Store, p epoch.Partition, first kt.Position, most int) error {
	limit := 2 * most
	return st.ScanAdded(p, first, a.end, func(leaf kt.Leaf, entry kt.Position) {
		if entry.Size() <= a.end {
			a.leaves = append(a.leaves, datedLeaf{leaf, entry})
		}
		if len(a.leaves) > limit {
			a.shorten(first, most)
			limit = 2 * max(most, len(a.leaves))
		}
	})
}

// shorten drops the latest entries until at most some leaves are left, or only the first entry's.
func (a *added) shorten(first kt.Position, most int) {
	entries := make([]kt.Position, len(a.leaves))
	for i := range entries {
		entries[i] = a.leaves[i].entry
	}
	slices.Sort(entries)
	a.end = max(kt.Size(entries[most]), first.Size())
	a.leaves = slices.DeleteFunc(a.leaves, func(l datedLeaf) bool { return l.entry.Size() > a.end })
}
