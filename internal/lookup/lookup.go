// Package lookup is a server that answers searches from memory, and monitoring with the help of its disk.
//
// It follows a cell as a follower replica does, under the same leases, and proves by the same read
// path. But its store is package present, it has no vote, and it keeps nothing that cannot be fetched
// again. It passes updates on to the replicas, and whatever needs more of the past than package past has.
package lookup

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/replica/cell"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/replica/read"
	"keyferry.example/keyferry/internal/replica/route"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/store/past"
	"keyferry.example/keyferry/internal/store/present"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// The part of the budget that goes to popular labels. A quarter of it
// is for their proofs at one head, and the rest for their trails.
const cacheShare = 32

// MostCacheBytes is the usual limit on the memory for popular labels.
const MostCacheBytes = 256 << 20

// Options are a lookup server's secrets and resources.
type Options struct {
	VRFSeed   [32]byte
	Placement epoch.PlacementKey
	Budget    int64      // bytes of memory for the store and the cache
	MostCache int64      // MostCacheBytes unless set
	Workers   int        // cores
	Reach     past.Reach // past.UsualReach unless set
}

// Server is one running lookup server. Its methods are safe for concurrent use.
type Server struct {
	env      *role.Env
	follower *follow.Follower
	router   *route.Router
	holdings *holdings
	storage  *storage
	budget   *atomic.Int64

	pastConfig past.Config
}

// New returns a lookup server and registers its calls. They are refused until Run has caught up.
func New(env *role.Env, o Options) (*Server, error) {
	locator := cell.Locate(env)
	if locator == nil {
		return nil, fmt.Errorf("the layout has no lookup server named %q", env.Self.Name)
	}
	log := locator.Place().Log
	config, key, err := log.OpenVRF(o.VRFSeed)
	if err != nil {
		return nil, err
	}
	workers, cacheBytes := max(o.Workers, 1), min(o.Budget/cacheShare, cmp.Or(o.MostCache, MostCacheBytes))
	budget := new(atomic.Int64)
	budget.Store(o.Budget)
	held := newHoldings(locator, key, &o.Placement)
	var auditorBehind kt.Size
	if config.Auditor != nil {
		auditorBehind = kt.Size(config.Auditor.MaxLag / log.Period)
	}
	// An epoch's work comes all at once, and updates and lookups near the fence wait for it. It gets half of the cores.
	storage := newStorage(env, held, present.Config{
		Bits: log.PartitionBits, Window: config.Window, TrailBytes: cacheBytes / 4 * 3, AuditorBehind: auditorBehind,
		Budget:  func() int64 { return budget.Load() - cacheBytes },
		Workers: (workers + 1) / 2, Loaders: workers, Applied: env.Scheduler.Applied,
	})
	s := &Server{env: env, budget: budget, storage: storage, follower: follow.New(env, locator, follow.Options{Configuration: config, Storage: storage})}
	s.router = route.New(env, route.Options{
		Configuration: config, Follower: s.follower, Read: read.New(env.Logger, config, s.follower, held, cacheBytes/4),
		Placement: o.Placement,
		Peers:     &rpc.Peers{Host: env.Host}, Holds: held.holds, Holders: held.holders,
	})
	held.router, held.net, s.holdings = s.router, env.Net, held
	s.pastConfig = past.Config{
		Host: env.Host, Disk: env.Disk, Scheduler: env.Scheduler, Workers: workers, Window: config.Window, Reach: cmp.Or(o.Reach, past.UsualReach),
	}
	protocol.Ask.HandleFrom(env.Mux, s.router.ServeAsk)
	protocol.ConfirmErasures.Handle(env.Mux, s.serveConfirmErasures)
	return s, nil
}

// Run follows the log until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	return host.All(ctx, s.env.Host, s.follower.Run, s.keepPast, s.storage.keepFilling)
}

// RaiseBudget takes a new Options.Budget, from one task at a time. A lower one waits for a restart,
// since all of a log's servers hear of it together, and might all drop their data.
func (s *Server) RaiseBudget(bytes int64) { s.budget.Store(max(s.budget.Load(), bytes)) }

// Router returns what answers clients.
func (s *Server) Router() *route.Router { return s.router }

// Ready reports whether the server has caught up and answers clients.
func (s *Server) Ready() bool { return s.follower.Ready() }

// serveConfirmErasures implements protocol.ConfirmErasures. A sealed log's erasures are of values
// that tombstones follow, which a lookup server does not give at the final head.
func (s *Server) serveConfirmErasures(ctx context.Context, size *kt.Size) (*rpc.None, error) {
	_, err := s.follower.AwaitErasure(ctx, *size)
	return &rpc.None{}, err
}
