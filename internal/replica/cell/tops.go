package cell

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/internal/wire"
	"keyferry.example/keyferry/kt"
)

// gatherLimit is the most entries whose roots one call asks for.
const gatherLimit = 32

// Remember keeps the top of a confirmed head.
func (c *Cell) Remember(head *epoch.Head) { c.tops.remember(head.Position, head.Top()) }

// findTops sets r.tops to the top of each of r.entries, from the cache or else from all of the
// cell. Catching up on an update needs some twenty that no other phone wants, so it asks each mate
// for them together.
func (r *Reader) findTops() error {
	var missing []kt.Position
	r.tops = r.tops[:0]
	for _, entry := range r.entries {
		top := r.cell.tops.get(entry)
		if r.tops = append(r.tops, top); top == nil {
			missing = append(missing, entry)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	slices.Sort(missing)
	missing = slices.Compact(missing)
	gathered, err := r.gatherTops(missing)
	if err != nil {
		return err
	}
	for i, entry := range r.entries {
		if at, found := slices.BinarySearch(missing, entry); found {
			r.tops[i] = gathered[at]
		}
	}
	return nil
}

func (r *Reader) gatherTops(all []kt.Position) (tops []*epoch.Top, err error) {
	for entries := range slices.Chunk(all, gatherLimit) {
		roots, err := r.gatherRoots(entries)
		if err != nil {
			return nil, err
		}
		for i, entry := range entries {
			top := epoch.NewTop(roots[i])
			if top.Root() != r.log.Entry(entry).PrefixRoot {
				return nil, api.Errorf(api.Unavailable, "the cell's roots do not add up to entry %d", entry)
			}
			r.cell.tops.add(entry, top)
			tops = append(tops, top)
		}
	}
	return tops, nil
}

// gatherRoots returns, for each entry, the roots of all partitions.
func (r *Reader) gatherRoots(entries []kt.Position) ([][]epoch.Root, error) {
	c := r.cell
	partitions := c.Place().Log.PartitionBits.All().Len()
	roots := make([][]epoch.Root, len(entries))
	for i := range roots {
		roots[i] = make([]epoch.Root, partitions)
	}
	return roots, c.Scatter(r.ctx, Scatter{
		Pieces:    Count(partitions),
		Partition: func(p int) epoch.Partition { return epoch.Partition(p) },
		Patience:  patience[r.lane],
		Do: func(g Group, limit time.Duration) error {
			parts, err := Ask(r.ctx, c, rootsCall, c.serveRoots, g.Holder.Name, &rootsRequest{entries, g.Range}, limit)
			if err != nil {
				return err
			}
			for i, part := range (*parts)[:min(len(*parts), len(roots))] { // a short answer will not add up
				copy(roots[i][g.Range.First:g.Range.End], part)
			}
			return nil
		},
	})
}

var rootsCall = rpc.Method[rootsRequest, rootsAnswer]{Name: "roots", Callers: []layout.Role{layout.Replica}}

type rootsRequest struct {
	entries    []kt.Position
	partitions epoch.Range
}

func (q *rootsRequest) Code(c *wire.Codec) {
	wire.Slice(c, &q.entries, func(entry *kt.Position, c *wire.Codec) { wire.Uint(c, entry) })
	q.partitions.Code(c)
	c.Require(0 < len(q.entries) && len(q.entries) <= gatherLimit)
}

// rootsAnswer has a list of roots for each entry.
type rootsAnswer [][]epoch.Root

func (a *rootsAnswer) Code(c *wire.Codec) {
	wire.Slice(c, (*[][]epoch.Root)(a), func(roots *[]epoch.Root, c *wire.Codec) { wire.Slice(c, roots, (*epoch.Root).Code) })
}

func (c *Cell) serveRoots(ctx context.Context, q *rootsRequest) (*rootsAnswer, error) {
	held, err := c.local(ctx, q.partitions, slices.Max(q.entries).Size())
	answer := make(rootsAnswer, len(q.entries))
	for i := 0; i < len(answer) && err == nil; i++ {
		answer[i], err = held.Roots(q.entries[i], q.partitions)
	}
	return &answer, err
}
