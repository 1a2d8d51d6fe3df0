// Package replica is a server that keeps one range of a log's partitions on disk, with all their history.
//
// Package follow keeps the store up to date, and package cell reaches the partitions held elsewhere.
// Package route takes each request to a holder of its label, and package read proves the answer.
// This package has the write path, and what the other roles ask of a replica.
package replica

import (
	"context"
	"fmt"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/write"
	"keyferry.example/keyferry/internal/replica/auditfeed"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/erasure"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/loan"
	"keyferry.example/keyferry/internal/serve/read"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/store/purge"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// topShare is the part of the budget that goes to the tops of past entries, and proofShare the part that goes to
// popular labels' proofs.
const topShare, proofShare = 16, 32

// auditShare is the part of the budget that an auditor which is catching up may take beyond it.
const auditShare = 16

// Options are a replica's secrets and resources.
type Options struct {
	VRFSeed   [32]byte
	Placement epoch.PlacementKey
	Budget    int64 // bytes of memory for the store and caches
	// Spare is memory beyond the Budget that a replica which caches trails gives to those.
	Spare int64
	// FileCache is how many bytes of its files the system is thought to keep in memory. See store.Config.Cache.
	FileCache int64
	Workers   int // cores
	// MostVersions, if set, replaces the limit on a partition, which no test could reach.
	MostVersions uint64
}

// node is what the parts of a replica share.
type node struct {
	env      *role.Env
	bits     epoch.Bits
	follower *follow.Follower
	cell     *cell.Cell
	preparer write.Preparer
}

// Replica is one running replica. Its methods are safe for concurrent use.
type Replica struct {
	*node
	router   *route.Router
	holdings *holdings
	writer   *writer
	cache    cell.Following
	dropTops func()
}

// New returns a replica and registers its calls. They are refused until Run has caught up.
func New(env *role.Env, options Options) (*Replica, error) {
	locator := cell.Locate(env)
	if locator == nil {
		return nil, fmt.Errorf("the layout has no replica named %q", env.Self.Name)
	}
	log := locator.Place().Log
	config, key, err := log.OpenVRF(options.VRFSeed)
	if err != nil {
		return nil, err
	}
	n := &node{env: env, bits: log.PartitionBits, preparer: write.Preparer{VRF: key, Placement: options.Placement}}
	options.Workers = max(options.Workers, 1)
	r := &Replica{node: n, holdings: &holdings{node: n, erasures: erasure.NewReader(env, locator), deepTops: kt.NewTopCache(kt.WholeTopDepth)}}
	if err := r.assemble(locator, config, options); err != nil {
		return nil, err
	}
	r.handle(env.Mux)
	return r, nil
}

// assemble makes the parts that share the budget and the cores.
func (r *Replica) assemble(locator *cell.Locator, config *kt.Configuration, o Options) (err error) {
	tops, proofs := o.Budget/topShare, o.Budget/proofShare
	r.cache = cell.Following{Window: config.Window, Await: r.awaitTip, Wanted: gathersForPhones, Beside: deepTopsBytes}
	stored := o.Budget - tops - proofs
	if gathersForPhones(locator.Place()) {
		r.cache.Budget, stored = o.Budget/cacheShare+o.Spare, stored-o.Budget/cacheShare
	}
	r.cell = cell.New(r.env, locator, r.ownPartitions, nil, tops)
	if r.dropTops = func() {}; locator.Place().Own().Lookups {
		r.dropTops = r.cell.KeepTops(r.env.Disk)
	}
	r.holdings.standIn.Borrower = loan.New(r.env, ladderCall, r.holdings.lenders, (*ladder).bytes)
	r.holdings.standIn.Wait = rpc.SilentAfter // a holder that lags may still answer the search itself
	confirmed := func(head *epoch.Head) {
		r.cell.Remember(head)
		r.holdings.standIn.Forget()
	}
	r.follower = follow.New(r.env, locator, follow.Options{
		Configuration: config, Incoming: r.cell.Expect, Confirmed: confirmed, TopSize: r.cell.TopSize,
		ReadErasures: r.readErasures, CheckErasures: r.checkErasures,
		Storage: follow.Files{
			Env: r.env, Locator: locator, Budget: stored, Cache: o.FileCache, Striped: r.cache.Budget > 0, Cores: o.Workers, Window: config.Window,
		},
	})
	if r.cache.Budget > 0 {
		r.cell.KeepTrails(&r.cache, r.follower.Ready)
		if locator.Place().Own().Lookups { // a voter has its time for votes
			r.cell.FillTrails(ownLabels{r})
		}
	}
	if r.follower.Audits.Enabled() {
		auditfeed.Serve(r.env, r.cell, r.follower, o.Budget/auditShare)
	}
	reads := read.New(r.env.Logger, config, r.follower, r.holdings, proofs)
	r.writer, err = newWriter(r.node, reads, o)
	if err != nil {
		return err
	}
	r.router = route.New(r.env, route.Options{
		Configuration: config, Follower: r.follower, Read: reads, Placement: o.Placement,
		Peers: r.cell.Peers(), Holds: r.holdings.holds, Holders: r.holdings.holders, Update: r.writer.update,
		BorrowsFor: r.holdings.borrowsFor,
	})
	return nil
}

func (r *Replica) handle(mux *rpc.Mux) {
	r.follower.Relay(mux)
	protocol.Ask.HandleFrom(mux, r.router.ServeAsk)
	paged.BorrowCall.Handle(mux, r.lendRecord)
	ladderCall.Handle(mux, r.lendLadder)
	protocol.ProveEnding.Handle(mux, r.router.ProveEnding)
	reservedCall.Handle(mux, r.serveReserved)
	protocol.EntryOf.Handle(mux, r.serveEntryOf)
	protocol.Origins.Handle(mux, r.writer.serveOrigins)
	protocol.RootAt.Handle(mux, r.serveRootAt)
	protocol.Put.HandleFrom(mux, r.admitPut)
	protocol.Publish.Handle(mux, r.writer.servePublish)
	protocol.Compare.Handle(mux, r.serveCompare)
	protocol.ReadRecord.Handle(mux, r.serveReadRecord)
	protocol.Frozen.Handle(mux, r.serveFrozen)
	protocol.Echo.Handle(mux, func(_ context.Context, sent *[]byte) (*[]byte, error) { return sent, nil })
	protocol.Include.HandleFrom(mux, r.admitInclude)
	protocol.Left.HandleFrom(mux, r.admitLeft)
	protocol.Used.HandleFrom(mux, r.forPredecessor(r.serveUsed))
	protocol.CopyErased.HandleFrom(mux, r.forPredecessor(r.serveCopyErased))
	protocol.ReachesPredecessor.Handle(mux, r.writer.reachesPredecessor)
	protocol.ProveSeal.Handle(mux, r.proveSeal)
	protocol.Leaves.Handle(mux, r.serveLeaves)
	protocol.ListLabels.Handle(mux, r.serveListLabels)
	protocol.ListErased.Handle(mux, r.serveListErased)
	protocol.HashLabels.Handle(mux, r.serveHashLabels)
	store.ExportCall.Handle(mux, r.serveExport)
	store.ExportAsHeldCall.Handle(mux, r.serveExportAsHeld)
	purge.Call.Handle(mux, r.servePurge) // first, since a server that has only the next is taken for one of 0.6.0
	protocol.ConfirmErasures.Handle(mux, r.serveConfirmErasures)
}

// Router returns what answers clients.
func (r *Replica) Router() *route.Router { return r.router }

// Run follows the log until ctx ends or the disk fails.
func (r *Replica) Run(ctx context.Context) error {
	defer r.dropTops()
	keepErasures, err := r.erasureKeeper()
	if err == nil {
		err = host.All(ctx, r.env.Host, r.follower.Run, r.cell.Watch, r.followTop, r.cell.FetchTrails, r.writer.watchPredecessor, keepErasures)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// Ready reports whether the replica has caught up, and is warm enough to take its share of the clients.
func (r *Replica) Ready() bool { return r.follower.Ready() && !r.cell.Warming() }

var errNotHeld = api.Errorf(api.Unavailable, "this replica does not hold that partition")

// ownPartitions implements cell.Local.
func (r *Replica) ownPartitions(ctx context.Context, partitions epoch.Range, size kt.Size) (cell.Holdings, error) {
	v, err := r.follower.Await(ctx, size, follow.LagLimit)
	if err != nil {
		return nil, err
	}
	if !v.Held().Covers(partitions) {
		return nil, errNotHeld
	}
	return v.Disk(), nil
}

func (r *Replica) serveRootAt(ctx context.Context, size *kt.Size) (*protocol.PastHead, error) {
	if *size == 0 {
		return nil, api.Errorf(api.Invalid, "no head has size 0")
	}
	v, err := r.follower.Await(ctx, *size, follow.LagLimit)
	if err != nil {
		return nil, err
	}
	log := v.Store.Log()
	return &protocol.PastHead{Root: kt.LogRoot(log, *size), Timestamp: log.Entry(size.Last()).Timestamp}, v.Store.Err()
}
