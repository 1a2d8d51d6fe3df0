package cell

import (
	"context"
	"maps"
	"slices"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/serve/top"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// This file is a keeper's side of the calls from which its peers make their tops. Each is answered with one blob for each
// partition, in a format of package top. A node of 0.6.1 knows neither call.

var (
	// changesCall returns the new leaves of one entry. It is refused as too large if some partition has more than the most.
	changesCall = rpc.Method[keeperRequest, blobs]{Name: "changes-1", Callers: []layout.Role{layout.Replica, layout.Lookup}}
	// subtreesCall returns a delta for each entry.
	subtreesCall = rpc.Method[keeperRequest, blobs]{Name: "subtrees-1", Callers: []layout.Role{layout.Replica, layout.Lookup}}
)

// Keeper is Holdings that a top can be made from.
type Keeper interface {
	Holdings
	// Added returns, in order, the keys of the leaves that an entry added to a partition.
	Added(p epoch.Partition, entry kt.Position) ([]kt.SearchKey, error)
	// Subtrees sets nodes to the level of a partition that has so many.
	Subtrees(p epoch.Partition, entry kt.Position, nodes []epoch.Root) error
}

type keeperRequest struct {
	depth      int
	entries    []kt.Position // ascending
	partitions []epoch.Partition
	mostLeaves int // in one partition's changes
}

// mostEntries is the length of the longest frontier.
const mostEntries = 64

func (q *keeperRequest) Code(c *wire.Codec) {
	wire.Uint(c, &q.depth)
	wire.Slice(c, &q.entries, func(entry *kt.Position, c *wire.Codec) { wire.Uint(c, entry) })
	wire.Slice(c, &q.partitions, func(p *epoch.Partition, c *wire.Codec) { wire.Uint(c, p) })
	wire.Uint(c, &q.mostLeaves)
	c.Require(q.depth <= top.MaxDepth && 0 < len(q.entries) && len(q.entries) <= mostEntries && slices.IsSorted(q.entries))
}

// eachKept answers a request with what encode makes of each of its partitions. Peers' lookups wait for
// the answer or are dear without it, so it takes no turn, and shares the partitions among a few tasks.
func (c *Cell) eachKept(ctx context.Context, q *keeperRequest, encode func(Keeper, top.Shape, epoch.Partition) ([]byte, error)) (*blobs, error) {
	shape := top.Shape{Bits: c.Place().Log.PartitionBits, Depth: q.depth}
	if q.depth < int(shape.Bits) {
		return nil, api.Errorf(api.Invalid, "a top must reach the partitions")
	}
	answers, keepers := make(blobs, len(q.partitions)), make([]Keeper, len(q.partitions))
	for i, p := range q.partitions {
		held, err := c.local(ctx, p.Range(), q.entries[len(q.entries)-1].Size())
		if err != nil {
			return nil, err
		}
		if keepers[i], _ = held.(Keeper); keepers[i] == nil {
			return nil, api.NotHeld.Refusal("")
		}
	}
	err := host.Each(c.env.Host, len(answers), tasksPerCall, func(i int) (err error) {
		if err = ctx.Err(); err == nil {
			answers[i], err = encode(keepers[i], shape, q.partitions[i])
		}
		return err
	})
	return &answers, err
}

func (c *Cell) serveSubtrees(ctx context.Context, q *keeperRequest) (*blobs, error) {
	return c.eachKept(ctx, q, func(keeper Keeper, shape top.Shape, p epoch.Partition) (out []byte, err error) {
		before, after := make([]epoch.Root, shape.Subtrees()), make([]epoch.Root, shape.Subtrees())
		for _, entry := range q.entries {
			if err := keeper.Subtrees(p, entry, after); err != nil {
				return nil, err
			}
			out = shape.AppendDelta(out, p, before, after)
			before, after = after, before
		}
		c.pause()
		return out, ctx.Err()
	})
}

func (c *Cell) serveChanges(ctx context.Context, q *keeperRequest) (*blobs, error) {
	return c.eachKept(ctx, q, func(keeper Keeper, shape top.Shape, p epoch.Partition) ([]byte, error) {
		name := changesName{q.entries[0], p, shape.Depth}
		for {
			made, isNew := c.changes.claim(name)
			if isNew {
				made.bytes, made.err = c.encodeChanges(keeper, shape, name, q.mostLeaves)
				c.changes.finish(name, made)
			} else if err := c.env.Host.Wait(ctx, made.done, host.Forever); err != nil {
				return nil, err
			}
			if isNew || !api.Is(made.err, api.TooLarge) { // or else that was another caller's limit
				return made.bytes, made.err
			}
		}
	})
}

func (c *Cell) encodeChanges(keeper Keeper, shape top.Shape, name changesName, mostLeaves int) ([]byte, error) {
	keys, err := keeper.Added(name.partition, name.entry)
	if err != nil {
		return nil, err
	}
	if len(keys) > mostLeaves {
		return nil, api.Errorf(api.TooLarge, "entry %d adds %d leaves to one partition", name.entry, len(keys))
	}
	out, entries, paths := make([]byte, 0, len(keys)*top.ChangeBytes), []kt.Position{name.entry}, make([]kt.Path, 1)
	for i := range keys {
		paths[0].Siblings = paths[0].Siblings[:0]
		if err := keeper.Paths(&keys[i], entries, paths); err != nil {
			return nil, err
		}
		if out, err = shape.AppendChange(out, &keys[i], &paths[0]); err != nil {
			return nil, err
		}
		c.pause()
	}
	return out, nil
}

// keptChanges is the number of latest entries for which a keeper remembers its answers.
const keptChanges = 4

// changesCache lets a keeper encode each partition's changes once for all its callers.
type changesCache struct {
	mu     sync.Mutex
	made   map[changesName]*encodedChanges
	latest kt.Position
}

type changesName struct {
	entry     kt.Position
	partition epoch.Partition
	depth     int
}

type encodedChanges struct {
	done  chan struct{} // closed once the rest is set
	bytes []byte
	err   error
}

// claim returns some changes. If they are new, the caller must encode them and call finish.
func (c *changesCache) claim(name changesName) (made *encodedChanges, isNew bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if made = c.made[name]; made != nil {
		return made, false
	}
	if name.entry > c.latest {
		c.latest = name.entry
		maps.DeleteFunc(c.made, func(old changesName, _ *encodedChanges) bool { return old.entry+keptChanges <= c.latest })
	}
	if made = (&encodedChanges{done: make(chan struct{})}); name.entry+keptChanges > c.latest {
		c.made[name] = made
	}
	return made, true
}

func (c *changesCache) finish(name changesName, made *encodedChanges) {
	if made.err != nil {
		c.mu.Lock()
		delete(c.made, name)
		c.mu.Unlock()
	}
	close(made.done)
}
