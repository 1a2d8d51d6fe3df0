// Package lookup is a server that answers searches and monitoring from its own files, and keeps them off the voters.
//
// It is a replica that does not vote: it follows the log under the same leases, and proves by the same read path.
// Its store is package paged, and it keeps nothing that cannot be fetched again. If its disk is small, it gathers some earlier
// trees from other lookup servers. It passes updates on to the replicas.
package lookup

import (
	"cmp"
	"context"
	"fmt"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/erasure"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/read"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/store/purge"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// cacheShare is the part of the budget that goes to popular labels' proofs at one head.
const cacheShare = 128

// topShare is the part of the budget that may go to the tops of earlier trees.
const topShare = 32

// forwardShare is the part of the budget that may go to epochs that it passes on to other lookup servers.
const forwardShare = 64

// MostCacheBytes is the usual limit on the memory for popular labels.
const MostCacheBytes = 64 << 20

// Options are a lookup server's secrets and resources.
type Options struct {
	VRFSeed   [32]byte
	Placement epoch.PlacementKey
	Budget    int64 // bytes of memory for the heap, and for the system's cache of the files
	MostCache int64 // MostCacheBytes unless set
	Workers   int   // cores
	Gathers   bool  // see paged.Config. Only tests set it, since a server decides by its free disk
}

func (o Options) cacheBytes() int64 {
	return min(o.Budget/cacheShare, cmp.Or(o.MostCache, MostCacheBytes))
}

// MostHeap returns about how much of the budget is in the heap while the log grows quickly.
func (o Options) MostHeap() int64 {
	store := paged.Config{Memory: o.Budget - o.cacheBytes()}
	return store.MostHeap() + o.cacheBytes() + o.Budget/topShare
}

// Server is one running lookup server. Its methods are safe for concurrent use.
type Server struct {
	follower *follow.Follower
	router   *route.Router
	storage  *storage
	dropTops func()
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
	workers, cacheBytes := max(o.Workers, 1), o.cacheBytes()
	held := newHoldings(locator, key, &o.Placement)
	storage := newStorage(env, held, paged.Config{
		LogID: log.ID(), VerifyHead: config.VerifyHead, Bits: log.PartitionBits, Window: config.Window,
		Disk: env.Disk, Mirror: env.SecondDisk, Memory: o.Budget - cacheBytes,
		Workers: (workers + 1) / 2, Loaders: workers, Scheduler: env.Scheduler,
		KeepsFirst: held.keepsFirst,
		Gathers:    o.Gathers || env.SecondDisk != nil, // a second folder says that the disk is small, and may be in memory
	})
	held.cell, held.erasures = cell.New(env, locator, held.history, held, o.Budget/topShare), erasure.NewReader(env, locator)
	held.borrower = newBorrower(env, locator)
	confirmed := func(head *epoch.Head) {
		held.cell.Remember(head)
		held.borrower.Forget()
	}
	held.follower = follow.New(env, locator, follow.Options{
		Configuration: config, Storage: storage, Confirmed: confirmed, ReadErasures: held.readErasures, CheckErasures: held.checkErasures,
		ForwardBytes: o.Budget / forwardShare,
	})
	s := &Server{follower: held.follower, storage: storage, dropTops: held.cell.KeepTops(env.Disk)}
	s.router = route.New(env, route.Options{
		Configuration: config, Follower: s.follower, Read: read.New(env.Logger, config, s.follower, held, cacheBytes),
		Placement: o.Placement,
		Peers:     held.cell.Peers(), Holds: held.holds, Holders: held.holders, MirrorsHistory: held.KeepsAll,
		HandsOver: held.handsOver, Borrow: held.borrowAhead,
	})
	protocol.Ask.HandleFrom(env.Mux, s.router.ServeAsk)
	purge.Call.Handle(env.Mux, held.servePurge) // first, since a server that has only the next is taken for one of 0.6.0
	protocol.ConfirmErasures.Handle(env.Mux, held.serveConfirmErasures)
	protocol.ReadEffort.Handle(env.Mux, storage.serveEffort)
	s.follower.Forward(env.Mux)
	shareCall.Handle(env.Mux, held.serveShare)
	paged.ServePeers(env.Mux, env.Scheduler, held.serving, held.awaitSize)
	return s, nil
}

// Run follows the log until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	defer s.dropTops()
	if err := host.All(ctx, s.storage.env.Host, s.storage.holdings.watchShares, s.follower.Run); ctx.Err() == nil {
		return err
	}
	return nil
}

// Router returns what answers clients.
func (s *Server) Router() *route.Router { return s.router }

// Ready reports whether the server has caught up, answers clients, and has had time to read its files into memory.
func (s *Server) Ready() bool {
	store := s.storage.open.Load()
	return s.follower.Ready() && (store == nil || !store.Warming())
}
