// Package replica answers clients from one range of a log's partitions.
//
// Package follow keeps the store up to date, and package cell reaches the partitions held
// elsewhere. This package turns requests into proofs, and into writes for the sequencers.
// A request about a user's label is served by a replica that holds the label's record.
package replica

import (
	"bytes"
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/replica/cell"
	"keyferry.example/keyferry/internal/replica/erasure"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/internal/write"
	"keyferry.example/keyferry/kt"
)

// lagLimit is how long a request waits for a head that its sender has already seen.
const lagLimit = 300 * time.Millisecond

// cacheShare is the part of the budget that goes to paths from mates, and proofShare the part of
// that which goes to popular labels' proofs instead.
const cacheShare, proofShare = 8, 4

// Options are a replica's secrets and resources.
type Options struct {
	VRFSeed   [32]byte
	Placement epoch.PlacementKey
	Budget    int64 // bytes of memory for the store and caches
	Workers   int   // cores
	// Crowded reports whether phones' requests are close to being refused. It may be nil.
	Crowded func() bool
}

// Replica is one running replica. Its methods are safe for concurrent use.
type Replica struct {
	env      *role.Env
	config   *kt.Configuration
	bits     epoch.Bits
	workers  int
	follower *follow.Follower
	cell     *cell.Cell
	proofs   *kt.ProofCache
	preparer write.Preparer

	openingKey []byte
	reserved   reservedLabels
	erasures   *erasure.Reader

	updates    *host.Rounds[epoch.Write, kt.Size]
	bulk       *bulk
	rehearsals rehearsals
	crowded    func() bool
	background *host.Slots // for monitoring
	turns      *host.Slots // for the queries of batches
	idleTurns  *host.Slots // for those of batches that monitor
	throttle   *cell.Throttle

	predecessor       rpc.Rotation
	predecessorSealed atomic.Bool
}

// New returns a replica and registers its calls. They are refused until Run has caught up.
func New(env *role.Env, options Options) (*Replica, error) {
	locator := cell.Locate(env)
	if locator == nil {
		return nil, fmt.Errorf("the layout has no replica named %q", env.Self.Name)
	}
	log := locator.Place().Log
	config, err := kt.ParseConfiguration(log.Configuration)
	if err != nil {
		return nil, err
	}
	r := &Replica{env: env, config: config, bits: log.PartitionBits, workers: max(options.Workers, 1)}
	r.preparer = write.Preparer{VRF: kt.NewVRFKey(config.Suite, options.VRFSeed), Placement: options.Placement}
	if !bytes.Equal(r.preparer.VRF.Public(), config.VRFKey) {
		return nil, fmt.Errorf("this VRF key does not belong to log %q", log.Name)
	}
	if r.openingKey, err = hkdf.Key(sha256.New, options.VRFSeed[:], nil, "keyferry openings", sha256.Size); err != nil {
		return nil, err
	}
	r.divideCores(options.Crowded)
	r.divideMemory(locator, options.Budget)
	r.erasures = erasure.NewReader(env, locator)
	r.updates = host.NewRounds(env.Host, r.submitRound)
	r.updates.Rest = func(took time.Duration) time.Duration { return log.Period/submitsPerEpoch - took }
	r.handle(env.Mux)
	r.measure(env.Metrics)
	return r, nil
}

// divideCores makes the queues in which all work but lookups and single updates waits.
func (r *Replica) divideCores(crowded func() bool) {
	h := r.env.Host
	r.crowded, r.bulk, r.throttle = crowded, newBulk(h, r.workers), cell.NewThrottle(h, r.workers, crowded)
	r.background = host.NewSlots(h, backgroundPerWorker*r.workers, backgroundQueuePerWorker*r.workers)
	r.turns = host.NewSlots(h, queriesPerWorker*r.workers, maxQueryQueue)
	r.idleTurns = host.NewSlots(h, queriesPerWorker*r.workers, maxQueryQueue)
}

// divideMemory makes the parts that share the budget. It needs the throttle.
func (r *Replica) divideMemory(locator *cell.Locator, budget int64) {
	caches := budget / cacheShare
	r.proofs = kt.NewProofCache(caches / proofShare)
	r.cell = cell.New(r.env, locator, r.holdings, r.throttle, caches-caches/proofShare)
	// An epoch's work comes all at once. It gets only some of the cores, so that lookups go on.
	r.follower = follow.New(r.env, locator, follow.Options{
		Configuration: r.config, Budget: budget - caches, Workers: (r.workers + 1) / 2, Confirmed: r.cell.Remember,
	})
	r.rehearsals.limit = int(budget / rehearsalShare / rehearsalBytes)
}

func (r *Replica) handle(mux *rpc.Mux) {
	protocol.Ask.HandleFrom(mux, r.admitAsk)
	reservedCall.Handle(mux, r.serveReserved)
	protocol.RootAt.Handle(mux, r.serveRootAt)
	protocol.Put.HandleFrom(mux, r.admitPut)
	protocol.ReadRecord.Handle(mux, r.serveReadRecord)
	protocol.Frozen.Handle(mux, r.serveFrozen)
	protocol.Include.HandleFrom(mux, r.admitInclude)
	protocol.Left.HandleFrom(mux, r.admitLeft)
	protocol.Leaves.Handle(mux, r.serveLeaves)
	protocol.HashLabels.Handle(mux, r.serveHashLabels)
	protocol.ConfirmErasures.Handle(mux, r.serveConfirmErasures)
}

// Run follows the log until ctx ends or the disk fails.
func (r *Replica) Run(ctx context.Context) error {
	err := host.All(ctx, r.env.Host, r.follower.Run, r.watchPredecessor, r.watchErasures)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// State returns the replica's view of itself.
func (r *Replica) State() protocol.ReplicaState { return r.follower.State() }

// Ready reports whether the replica has caught up and answers clients.
func (r *Replica) Ready() bool { return r.State().Phase == protocol.Serving }

var errNotHeld = api.Errorf(api.Unavailable, "this replica does not hold that partition")

// holding returns a view of at least the given size that includes a range of partitions.
func (r *Replica) holding(ctx context.Context, partitions epoch.Range, size kt.Size) (*follow.View, error) {
	v, err := r.follower.Await(ctx, size, lagLimit)
	if err == nil && !v.Held.Covers(partitions) {
		return nil, errNotHeld
	}
	return v, err
}

// holdings implements cell.Local.
func (r *Replica) holdings(ctx context.Context, partitions epoch.Range, size kt.Size) (cell.Holdings, error) {
	v, err := r.holding(ctx, partitions, size)
	if err != nil {
		return nil, err
	}
	return v.Store, nil
}

// freshest returns a view of a head that was the log's latest at some instant during the call.
func (r *Replica) freshest(ctx context.Context) (*follow.View, error) {
	v, err := r.follower.Await(ctx, 0, 0)
	if err != nil || v.Head.Final {
		return v, err
	}
	promise, err := r.follower.ReadIndex(ctx)
	if err != nil {
		return nil, err
	}
	return r.follower.Await(ctx, promise.Size, lagLimit)
}

// freshFor returns v or a later view. It shows every tombstone of the given rank, and the seal, if
// any head had them before the call. Only a frozen rank needs the latest head to have come this far.
func (r *Replica) freshFor(ctx context.Context, v *follow.View, rank epoch.Rank) (*follow.View, error) {
	if v.Head.Final {
		return v, nil
	}
	promise, err := r.follower.ReadIndex(ctx)
	if err != nil || rank >= promise.Fenced {
		return v, err
	}
	return r.follower.Await(ctx, promise.Size, lagLimit)
}

func (r *Replica) serveRootAt(ctx context.Context, size *kt.Size) (*protocol.PastHead, error) {
	if *size == 0 {
		return nil, api.Errorf(api.Invalid, "no head has size 0")
	}
	v, err := r.follower.Await(ctx, *size, lagLimit)
	if err != nil {
		return nil, err
	}
	log := v.Store.Log()
	return &protocol.PastHead{Root: kt.LogRoot(log, *size), Timestamp: log.Entry(size.Last()).Timestamp}, v.Store.Err()
}
