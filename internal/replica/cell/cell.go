package cell

import (
	"context"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Holdings is the part of the prefix tree on a replica's own disk.
type Holdings interface {
	Paths(key *kt.SearchKey, entries []kt.Position, paths []kt.Path) error
	Roots(p epoch.Partition, entries []kt.Position, visit func(i int, root epoch.Root)) error
}

// Local returns a replica's holdings once they include a range and are confirmed up to a size.
type Local func(ctx context.Context, r epoch.Range, size kt.Size) (Holdings, error)

// Cell is one replica's access to the rest of its log.
type Cell struct {
	*Locator
	env      *role.Env
	local    Local
	peers    *rpc.Peers
	tops     *topCache
	batchers sync.Map // a route to its *batcher
}

// New returns a replica's Cell, and starts answering its peers. It caches about budget bytes of tops.
func New(env *role.Env, locator *Locator, local Local, budget int64) *Cell {
	c := &Cell{Locator: locator, env: env, local: local, peers: &rpc.Peers{Host: env.Host}}
	c.tops = newTopCache(budget, locator.Place().Log.PartitionBits.All().Len())
	for _, lane := range []Lane{Urgent, Background} {
		for _, tops := range []bool{false, true} {
			call, serve := c.method(route{lane: lane, tops: tops})
			call.Handle(env.Mux, serve)
		}
	}
	return c
}

// Peers returns how quick each peer has lately been.
func (c *Cell) Peers() *rpc.Peers { return c.peers }

// each runs a peer's jobs on some tasks. Those that read the past wait for processors that lookups leave idle.
func (c *Cell) each(ctx context.Context, lane Lane, jobs, tasks int, job func(int, *admission.Turn) error) error {
	if !lane.ReadsPast() {
		return host.Each(c.env.Host, jobs, tasks, func(i int) error { return job(i, nil) })
	}
	return c.env.Scheduler.Each(ctx, admission.Peer, jobs, job)
}

// Patience is the limit for each attempt at a call that any cell could answer.
type Patience []time.Duration

// Try calls attempt with one cell after another, the replica's own first, until it succeeds or is
// refused for good. It passes over cells whose holders of r lately failed, unless all did.
func (c *Cell) Try(ctx context.Context, r epoch.Range, patience Patience, attempt func(*layout.Cell, time.Duration) error) error {
	return c.try(ctx, r, patience, rpc.AnyWait, attempt)
}

// try also passes over holders that would take longer than slow.
func (c *Cell) try(ctx context.Context, r epoch.Range, patience Patience, slow time.Duration, attempt func(*layout.Cell, time.Duration) error) (err error) {
	cells := c.Place().Cells
	next := 0
	for _, limit := range patience {
		chosen := c.choose(cells, next, r, slow)
		if err = attempt(cells[chosen], limit); err == nil || ctx.Err() != nil || !api.AsError(err).Code.Temporary() {
			break
		}
		next = chosen + 1
	}
	return err
}

func (c *Cell) choose(cells []*layout.Cell, from int, r epoch.Range, slow time.Duration) int {
	avoid := func(n *layout.Node) bool { return c.peers.Avoid(n.Name, slow) }
	for i := range cells {
		if at := (from + i) % len(cells); !slices.ContainsFunc(cells[at].Holders(r), avoid) {
			return at
		}
	}
	return from % len(cells)
}

// Ask makes a call on a replica, and has Try avoid that replica for a while if it cannot answer.
// If the replica is this one, serve answers directly.
func Ask[Q, A any](ctx context.Context, c *Cell, m rpc.Method[Q, A], serve func(context.Context, *Q) (*A, error),
	node string, q *Q, limit time.Duration,
) (*A, error) {
	if node == c.env.Self.Name {
		return serve(ctx, q)
	}
	a, err := m.Call(ctx, c.env.Net, node, q, limit)
	return a, c.peers.Judge(ctx, node, err)
}

// Group is the things, by index, that one replica holds.
type Group struct {
	Holder  *layout.Node
	Range   epoch.Range // the smallest that has all of their partitions
	Members []int
}

// split sorts things into groups by the replica of a cell that holds each one's partition.
func split(cell *layout.Cell, things []int, partition func(int) epoch.Partition) []Group {
	var groups []Group
	for _, thing := range things {
		p := partition(thing)
		i := 0
		for i < len(groups) && !groups[i].Holder.Partitions.Contains(p) {
			i++
		}
		if i == len(groups) {
			groups = append(groups, Group{Holder: cell.Holder(p), Range: p.Range()})
		}
		g := &groups[i]
		g.Range = epoch.Range{First: min(g.Range.First, p), End: max(g.Range.End, p+1)}
		g.Members = append(g.Members, thing)
	}
	return groups
}
