package cell

import (
	"context"
	"math/bits"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/internal/wire"
	"keyferry.example/keyferry/kt"
)

// topCache holds the tops of the entries that proofs touch most. It has one row for each level
// of the implicit binary search tree. No two frontier entries share a level, and the
// distinguished entries of a level are consecutive in it, so neither kind evicts its own.
type topCache [48][64]atomic.Pointer[entryTop]

type entryTop struct {
	entry kt.Position
	top   *epoch.Top
}

func (t *topCache) slot(entry kt.Position) *atomic.Pointer[entryTop] {
	level := bits.TrailingZeros64(^uint64(entry))
	row := &t[level%len(t)]
	return &row[uint64(entry)>>(level+1)%uint64(len(row))]
}

// Remember keeps the top of a confirmed head.
func (c *Cell) Remember(head *epoch.Head) {
	c.tops.slot(head.Position).Store(&entryTop{head.Position, head.Top()})
}

// top returns the top of an entry's prefix tree, from the cache or else from all of the cell.
func (c *Cell) top(ctx context.Context, log kt.LogReader, entry kt.Position) (*epoch.Top, error) {
	slot := c.tops.slot(entry)
	if held := slot.Load(); held != nil && held.entry == entry {
		return held.top, nil
	}
	roots, err := c.gatherRoots(ctx, entry)
	if err != nil {
		return nil, err
	}
	top := epoch.NewTop(roots)
	if top.Root() != log.Entry(entry).PrefixRoot {
		return nil, api.Errorf(api.Unavailable, "the cell's roots do not add up to entry %d", entry)
	}
	slot.Store(&entryTop{entry, top})
	return top, nil
}

func (c *Cell) gatherRoots(ctx context.Context, entry kt.Position) ([]epoch.Root, error) {
	roots := make([]epoch.Root, c.Place().Log.PartitionBits.All().Len())
	return roots, c.Scatter(ctx, Scatter{
		Pieces:    Count(len(roots)),
		Partition: func(p int) epoch.Partition { return epoch.Partition(p) },
		Patience:  patience[Urgent],
		Do: func(g Group, limit time.Duration) error {
			part, err := Ask(ctx, c, rootsCall, c.serveRoots, g.Holder.Name, &rootsRequest{entry, g.Range}, limit)
			if err == nil {
				copy(roots[g.Range.First:g.Range.End], *part)
			}
			return err
		},
	})
}

var rootsCall = rpc.Method[rootsRequest, rootsAnswer]{Name: "roots", Callers: []layout.Role{layout.Replica}}

type rootsRequest struct {
	entry      kt.Position
	partitions epoch.Range
}

func (q *rootsRequest) Code(c *wire.Codec) {
	wire.Uint(c, &q.entry)
	q.partitions.Code(c)
}

type rootsAnswer []epoch.Root

func (a *rootsAnswer) Code(c *wire.Codec) { wire.Slice(c, (*[]epoch.Root)(a), (*epoch.Root).Code) }

func (c *Cell) serveRoots(ctx context.Context, q *rootsRequest) (*rootsAnswer, error) {
	held, err := c.local(ctx, q.partitions, q.entry.Size())
	if err != nil {
		return nil, err
	}
	roots, err := held.Roots(q.entry, q.partitions)
	return (*rootsAnswer)(&roots), err
}
