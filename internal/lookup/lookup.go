// Package lookup is a server that answers searches and monitoring from its own files, with no call to anyone.
//
// It is a replica that does not vote: it follows the log under the same leases, and proves by the same read path.
// Its store is package paged, and it keeps nothing that cannot be fetched again. It passes updates on to the
// replicas, and whatever needs more of the past than package past has.
package lookup

import (
	"cmp"
	"context"
	"fmt"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/replica/cell"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/replica/read"
	"keyferry.example/keyferry/internal/replica/route"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/store/past"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// cacheShare is the part of the budget that goes to popular labels' proofs at one head.
const cacheShare = 128

// MostCacheBytes is the usual limit on the memory for popular labels.
const MostCacheBytes = 64 << 20

// Options are a lookup server's secrets and resources.
type Options struct {
	VRFSeed   [32]byte
	Placement epoch.PlacementKey
	Budget    int64      // bytes of memory for the heap, and for the system's cache of the files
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
	held := newHoldings(locator, key, &o.Placement)
	// An epoch's work comes all at once, and updates and lookups near the fence wait for it. It gets half of the cores.
	storage := newStorage(env, held, paged.Config{
		LogID: log.ID(), VerifyHead: config.VerifyHead, Bits: log.PartitionBits, Window: config.Window,
		Disk: env.Disk, Mirror: env.Mirror, Memory: o.Budget - cacheBytes,
		Workers: (workers + 1) / 2, Loaders: workers, Scheduler: env.Scheduler, Applied: env.Scheduler.Applied,
	})
	s := &Server{env: env, follower: follow.New(env, locator, follow.Options{Configuration: config, Storage: storage})}
	s.router = route.New(env, route.Options{
		Configuration: config, Follower: s.follower, Read: read.New(env.Logger, config, s.follower, held, cacheBytes),
		Placement: o.Placement,
		Peers:     &rpc.Peers{Host: env.Host}, Holds: held.holds, Holders: held.holders,
	})
	held.router, held.net, s.holdings = s.router, env.Net, held
	s.pastConfig = past.Config{
		Host: env.Host, Disk: env.Disk, Scheduler: env.Scheduler, Workers: workers, Window: config.Window, Reach: cmp.Or(o.Reach, past.UsualReach),
	}
	protocol.Ask.HandleFrom(env.Mux, s.router.ServeAsk)
	protocol.ConfirmErasures.Handle(env.Mux, s.serveConfirmErasures)
	paged.ServePeers(env.Mux, env.Scheduler, s.lendable)
	return s, nil
}

// Run follows the log until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	return host.All(ctx, s.env.Host, s.follower.Run, s.keepPast)
}

// Router returns what answers clients.
func (s *Server) Router() *route.Router { return s.router }

// Ready reports whether the server has caught up and answers clients.
func (s *Server) Ready() bool { return s.follower.Ready() }

// lendable returns the store once it has caught up, which shows that its files are not from a fork of the log.
func (s *Server) lendable() *paged.Store {
	if v, err := s.follower.Await(context.Background(), 0, 0); err == nil {
		return storeOf(v)
	}
	return nil
}

// serveConfirmErasures implements protocol.ConfirmErasures. A server with no open store does not confirm, since it
// keeps its files meanwhile. A sealed log's erasures are of values that tombstones follow, which the store drops at the seal.
func (s *Server) serveConfirmErasures(ctx context.Context, size *kt.Size) (*rpc.None, error) {
	_, err := s.follower.Await(ctx, *size, follow.LagLimit)
	return &rpc.None{}, err
}
