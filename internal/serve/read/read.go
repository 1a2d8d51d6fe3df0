// Package read is the read path: it turns a query into a proof at a signed head, and keeps promise
// P3 while it does. Replicas and lookup servers both use it, each with its own Holdings.
package read

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// ErrNotHeld refuses a query that another server has to answer. A Session may find that out only as it reads.
var ErrNotHeld = paged.ErrNotHeld

// Holdings is the data that a server proves from.
type Holdings interface {
	// NewSession returns what reads for one proof at a time.
	NewSession() Session
	// HasLeft reports whether, at a size that v has reached, a query's label lives in the next log. It may end the query's turn.
	HasLeft(ctx context.Context, v *follow.View, q *query.Query, size kt.Size) (bool, error)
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
	// Tops, if it is set, takes the place of the cache that TopDepth limits.
	Tops *kt.TopCache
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
	r.provings.New = func() any { return &proving{session: holdings.NewSession(), usualTops: tops} }
	return r
}

// Recent returns a recent view at whose head a query may be answered.
func (r *Path) Recent(ctx context.Context, q *query.Query, latest *follow.View) (*follow.View, error) {
	v := r.follower.Settled(latest, q.Least)
	if r.check(ctx, v, v.Size(), q); q.Freshness.Least > 0 && q.Freshness.Refusal == nil {
		return r.follower.Await(ctx, q.Freshness.Least, 0)
	}
	return v, q.Freshness.Refusal
}

// At answers a query at the head that the question names. The caller must end the query's turn.
func (r *Path) At(ctx context.Context, q *query.Query, v *follow.View, question *protocol.Question, out []byte) (api.Reply, error) {
	switch r.Check(ctx, v, question, q); {
	case q.Freshness.Refusal != nil:
		return api.Reply{}, q.Freshness.Refusal
	case q.Freshness.Least > 0:
		return api.Reply{}, api.Errorf(api.Behind, "that label has just moved")
	}
	return r.prove(ctx, q, v, question.At, false, out)
}
