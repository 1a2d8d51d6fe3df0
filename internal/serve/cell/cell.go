package cell

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Holdings is the part of the prefix tree on a server's own disk.
type Holdings interface {
	Paths(key *kt.SearchKey, entries []kt.Position, paths []kt.Path) error
	Roots(p epoch.Partition, entries []kt.Position, visit func(i int, root epoch.Root)) error
}

// Local returns a server's holdings once they include a range and are confirmed up to a size.
type Local func(ctx context.Context, r epoch.Range, size kt.Size) (Holdings, error)

// Cell is one server's access to the rest of its log.
type Cell struct {
	*Locator
	env      *role.Env
	local    Local
	sharing  Sharing // nil in a replica
	peers    *rpc.Peers
	classes  [lanes]rpc.Class // of the proofs that wait for peers
	tops     *topCache
	common   *pathCache
	topFile  *topFile                // nil unless KeepTops was called
	serving  atomic.Pointer[serving] // nil until Watch has begun
	batchers sync.Map                // a route to its *batcher

	topRounds [lanes]*topRounds

	// pause goes between small pieces of work on the top and the trails. Without those, lookups cost several times as much, and
	// an overloaded server stays so. That work therefore has a sure share of the time, as an epoch does.
	pause func()

	views   views   // empty unless FollowTop runs
	trails  *trails // nil unless KeepTrails was called
	changes changesCache
}

// New returns a server's Cell, and starts answering its peers. It caches about budget bytes of tops.
// Only a lookup server has a sharing.
func New(env *role.Env, locator *Locator, local Local, sharing Sharing, budget int64) *Cell {
	c := &Cell{Locator: locator, env: env, local: local, sharing: sharing, peers: new(env.Peers()), common: newPathCache()}
	c.pause = env.Scheduler.Steps(func() bool { return true })
	c.tops = newTopCache(budget, locator.Place().Log.PartitionBits.All().Len())
	for lane := range lanes {
		c.classes[lane].Calls, c.classes[lane].RetryAfter = lane.mostWaiting(env.Scheduler), lane.RetryAfter()
		c.topRounds[lane] = host.NewRounds(env.Host, func(wanted []wantedTops) (struct{}, error) { return struct{}{}, c.joinWanted(lane, wanted) })
	}
	for _, lane := range []Lane{Urgent, Background} {
		for cargo := range cargoes {
			call, serve := c.method(route{lane: lane, cargo: cargo})
			call.Handle(env.Mux, serve)
		}
	}
	c.changes.made = map[changesName]*encodedChanges{}
	changesCall.Handle(env.Mux, c.serveChanges)
	subtreesCall.Handle(env.Mux, c.serveSubtrees)
	return c
}

// KeepTops lets the cell cache tops on a disk, until stop is called. It must come before any Reader's use.
func (c *Cell) KeepTops(disk host.Disk) (stop func()) {
	c.topFile = &topFile{disk: disk}
	return c.topFile.close
}

// Peers returns how quick each peer has lately been.
func (c *Cell) Peers() *rpc.Peers { return c.peers }

// each runs a peer's jobs on some tasks. Those that read the past wait for processors that lookups leave idle.
func (c *Cell) each(ctx context.Context, lane Lane, jobs, tasks int, job func(int, *admission.Turn) error) error {
	if !lane.ReadsPast() {
		return host.Each(c.env.Host, jobs, tasks, func(i int) error {
			if err := ctx.Err(); err != nil { // the caller has gone
				return err
			}
			return job(i, nil)
		})
	}
	return c.env.Scheduler.Each(ctx, admission.Peer, jobs, job)
}

// Ask makes a call on a replica. If the replica is this one, serve answers directly.
func Ask[Q, A any](ctx context.Context, c *Cell, m rpc.Method[Q, A], serve func(context.Context, *Q) (*A, error),
	node string, q *Q, limit time.Duration,
) (*A, error) {
	if node == c.env.Self.Name {
		return serve(ctx, q)
	}
	return m.Call(ctx, c.env.Net, node, q, limit)
}
