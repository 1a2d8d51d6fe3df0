// Package read is the read path: it turns a query into a proof at a signed head, and keeps promise
// P3 while it does. Replicas and lookup servers both use it, each with its own Holdings.
package read

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/replica/query"
	"keyferry.example/keyferry/internal/store/present"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// ErrNotHeld refuses a query that another server has to answer. A Session may find that out only as it reads.
var ErrNotHeld = present.ErrNotHeld

// ErrOutrun refuses a proof that took longer than a lookup server keeps a head. Only a replica keeps them all.
var ErrOutrun = api.Outrun.Refusal("")

// IsNotHeld recognises ErrNotHeld and ErrOutrun, from another server too.
func IsNotHeld(err error) bool {
	return api.ReasonOf(err) == api.NotHeld || IsOutrun(err)
}

// IsOutrun recognises ErrOutrun likewise.
func IsOutrun(err error) bool { return api.ReasonOf(err) == api.Outrun }

// Holdings is the data that a server proves from.
type Holdings interface {
	// NewSession returns what reads for one proof at a time.
	NewSession() Session
	// HasLeft reports whether, at a size that v has reached, a label lives in the next log.
	HasLeft(v *follow.View, hash epoch.LabelHash, size kt.Size) (bool, error)
	// IsAbsent reports whether, at such a size, a label has no version. It returns false if it cannot tell.
	IsAbsent(v *follow.View, hash epoch.LabelHash, size kt.Size) bool
	// VRF returns the log's key.
	VRF() *kt.VRFKey
	// TopDepth returns the depth of the deepest kt.Top that the server gives.
	TopDepth() int
}

// Readers are what a proof is made from. The label's counts only if the query names one.
type Readers struct {
	Log    kt.LogReader
	Prefix kt.PrefixReader
	Label  kt.LabelReader
}

// Session is the memory in which a proof's data is read, kept from one proof to the next.
type Session interface {
	// Open returns the readers for a query at a size that v has reached. The caller must call Close, even after an error.
	Open(ctx context.Context, q *query.Query, v *follow.View, size kt.Size) (Readers, error)
	// Judge returns what a proof has come to, given its prover's error. The readers may have failed unknown to that.
	Judge(err error) error
	Close()
}

// Path is one server's read path. It is safe for concurrent use.
type Path struct {
	logger   *slog.Logger
	config   *kt.Configuration
	bits     epoch.Bits
	follower *follow.Follower
	holdings Holdings
	proofs   *kt.ProofCache
	provings sync.Pool
	// Questions counts the proofs made for monitoring: all but those of current values, heads and writes.
	Questions atomic.Uint64
}

// New returns a read path that keeps about cacheBytes of popular labels' proofs.
func New(logger *slog.Logger, config *kt.Configuration, follower *follow.Follower, holdings Holdings, cacheBytes int64) *Path {
	r := &Path{
		logger: logger, config: config, bits: follower.Place().Log.PartitionBits, follower: follower, holdings: holdings,
		proofs: kt.NewProofCache(cacheBytes),
	}
	tops := kt.NewTopCache(holdings.TopDepth())
	r.provings.New = func() any { return &proving{session: holdings.NewSession(), tops: tops} }
	return r
}

// Recent returns a recent view at whose head a query may be answered.
func (r *Path) Recent(ctx context.Context, q *query.Query, latest *follow.View) (*follow.View, error) {
	v := r.follower.Settled(latest, q.Least)
	newer, err := r.outdated(ctx, q, v, v.Size())
	return cmp.Or(newer, v), err
}

// At answers a query at the head that the question names. The caller must end the query's turn.
func (r *Path) At(ctx context.Context, q *query.Query, v *follow.View, question *protocol.Question, out []byte) (api.Reply, error) {
	if question.Current {
		newer, err := r.outdated(ctx, q, v, question.At.Size)
		if err != nil {
			return api.Reply{}, err
		}
		if newer != nil {
			return api.Reply{}, api.Errorf(api.Behind, "that label has just moved")
		}
	}
	return r.prove(ctx, q, v, question.At, false, out)
}

// Leased reports whether a lease shows that a query's label had not left the log when it was sent.
func (r *Path) Leased(q *query.Query) bool {
	return q.Seconded || r.follower.Leased(r.bits.Rank(q.Hash), q.SentAt())
}

// Second has other nodes confirm the leases that only this server's own clocks vouch for. It asks once for all the queries.
// One that is seconded takes this server's time, so that a server to which it is passed on need not ask again.
func (r *Path) Second(ctx context.Context, queries ...*query.Query) error {
	var doubted []*query.Query
	for _, q := range queries {
		if q.AsksCurrent() && !r.Leased(q) && r.follower.SeemsLeased(r.bits.Rank(q.Hash)) {
			doubted = append(doubted, q)
		}
	}
	if len(doubted) == 0 {
		return nil
	}
	fence, err := r.follower.Fence(ctx)
	now := r.follower.TimeNonce()
	for _, q := range doubted {
		if err == nil && r.bits.Rank(q.Hash) >= fence {
			q.Seconded, q.Nonce = true, now
		}
	}
	return err
}

// outdated keeps promise P3. It returns nil if answering at the given size cannot pass off as
// current a label that had left the log before the query arrived. If it had, outdated returns a
// view that shows so. Without a lease, it needs other nodes to tell.
func (r *Path) outdated(ctx context.Context, q *query.Query, v *follow.View, size kt.Size) (_ *follow.View, err error) {
	defer r.contain(&err)
	overdue := q.AsksCurrent() && size < r.follower.Due()
	if !overdue && (!q.AsksCurrent() || r.Leased(q)) {
		return nil, nil
	}
	if left, err := r.holdings.HasLeft(v, q.Hash, size); left || err != nil {
		return nil, err
	}
	if overdue {
		return nil, api.Errorf(api.Behind, "head %d is too far behind the log to be called current", size)
	}
	q.Remote = true
	q.Turn.End()
	if err = r.Second(ctx, q); err == nil && !q.Seconded {
		v, err = r.freshFor(ctx, q, v)
	}
	if due := r.follower.Due(); err == nil && size < due { // it has only now heard how far behind it is
		return r.follower.Await(ctx, max(due, v.Size()), follow.LagLimit)
	}
	if err != nil || q.Seconded || v.Size() == size {
		return nil, err
	}
	if left, err := r.holdings.HasLeft(v, q.Hash, v.Size()); !left {
		return nil, err
	}
	return v, nil
}
