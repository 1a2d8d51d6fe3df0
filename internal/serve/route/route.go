// Package route is the router: it takes a client's request to a server that can answer it, which is
// this one if it can.
package route

import (
	"bytes"
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/serve/read"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Options are what a Router needs of its server.
type Options struct {
	Configuration *kt.Configuration
	Follower      *follow.Follower
	Read          *read.Path
	Placement     epoch.PlacementKey
	Peers         *rpc.Peers
	// Holds reports whether this server can answer a query by itself.
	Holds func(*follow.View, *query.Query) bool
	// MirrorsHistory reports whether a lookup server reads earlier trees with no call to a peer.
	MirrorsHistory func() bool
	// Holders names the other servers that hold a query's label, the preferred first: those of the read tier, if this
	// server is of that, and a replica in each other cell. The caller must not change the lists.
	Holders func(*query.Query) (lookupServers, replicas []string)
	// HandsOver reports whether a lookup server knows of one that still holds a query's label, although the layout says otherwise.
	// Edges go by the layout, so only a server can take the query there.
	HandsOver func(*query.Query) bool
	// Borrow has a lookup server begin to borrow the record for a search at a size, unless it holds that. It does not wait.
	Borrow func(*follow.View, *query.Query, kt.Size)
	// BorrowsFor reports whether a replica should borrow the record for a lookup whose label it does not hold, and not pass that on.
	BorrowsFor func(*follow.View, *query.Query) bool
	// Update answers a query that writes, and that this server holds. A lookup server holds none.
	Update func(ctx context.Context, q *query.Query, out []byte) (api.Reply, error)
}

// Router is safe for concurrent use.
type Router struct {
	Options
	env     *role.Env
	shared  sharedAnswers
	classes *classes
	gate    *admission.Gate
	arrears arrears
	writers rpc.Peers // an update's wait and its failure say little of how its replica reads
	links   links
	self    []string // this server's name

	local, remote prometheus.Counter // searches
	lookups       prometheus.Counter
	updates       prometheus.Counter
}

// Searches is the name of the metric that counts the single searches that clients sent to a server.
// Its label "local" is "true" for those that were answered with no call to another.
const Searches = "keyferry_searches_total"

// Lookups is the name of the metric that counts phones' lookups, each at the server that proved its result. A lookup may
// take several searches, as for a tombstone or a seal, and an owner searches for its own label around an update. Those do not count.
const Lookups = "keyferry_lookups_total"

// Updates and Questions are the names of the metrics that count the phones' writes and monitoring that a
// server took itself, whoever passed them on.
const Updates, Questions = "keyferry_updates_taken_total", "keyferry_monitoring_proofs_total"

// New returns a server's router.
func New(env *role.Env, o Options) *Router {
	searches := promauto.With(env.Metrics).NewCounterVec(
		prometheus.CounterOpts{Name: Searches, Help: "Single searches answered, by whether that took no call to another server."}, []string{"local"})
	promauto.With(env.Metrics).NewCounterFunc(prometheus.CounterOpts{Name: Questions, Help: "Proofs made here for phones that monitor."},
		func() float64 { return float64(o.Read.Questions.Load()) })
	return &Router{
		classes: newClasses(env, len(o.Follower.Place().Log.Replicas())),
		gate:    env.Scheduler.NewGate(),
		writers: env.Peers(),
		self:    []string{env.Self.Name},
		links:   linksOf(o.Follower.Place()),
		lookups: promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{Name: Lookups, Help: "Single lookups whose results were proved here. Searches for tombstones, for the log's own records and for an owner's own label do not count."}),
		updates: promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{Name: Updates, Help: "Phones' writes taken here."}),
		Options: o, env: env, local: searches.WithLabelValues("true"), remote: searches.WithLabelValues("false"),
	}
}

// Answer answers a client's request, appending the reply's body to out. It keeps neither.
func (r *Router) Answer(ctx context.Context, request *api.Request, grant query.Grant, out []byte) (api.Reply, error) {
	return r.answer(ctx, &protocol.Question{Request: *request, TokenKey: grant.Key}, &grant, out)
}

// ServeAsk implements protocol.Ask. It keeps a certificate from standing in for every token: only a
// server that phones call has checked one. Sequencers and witnesses audit heads, and have no business with labels.
func (r *Router) ServeAsk(ctx context.Context, caller layout.Identity, question *protocol.Question) (*protocol.Answer, error) {
	trusted := caller.Role == layout.Replica || caller.Role == layout.Lookup || caller.Role == layout.Operator
	if !trusted && question.Request.Op != api.OpConsistency {
		return nil, api.Errorf(api.Forbidden, "a %s may not ask for that", caller.Role)
	}
	ticket := r.env.Scheduler.OpenForPeer(admission.Classify(question.Request.Op, question.Request.Closing), string(caller.Role))
	defer ticket.Close()
	ticket.Within(question.Request.Within)
	if question.Request.Op == api.OpBatch && api.BatchMonitors(question.Request.Body) {
		ticket.MayMonitor()
	}
	if err := ticket.Hold(admission.RequestCost + len(question.Request.Body)); err != nil {
		return nil, err
	}
	if err := r.restoreSignature(ctx, question); err != nil {
		return nil, err
	}
	reply, err := r.answer(ticket.Context(ctx), question, nil, nil)
	return (*protocol.Answer)(&reply), err
}

func (r *Router) isLookupServer() bool { return r.env.Self.Role == layout.Lookup }

// answer answers any request. It does not keep the question.
func (r *Router) answer(ctx context.Context, question *protocol.Question, grant *query.Grant, out []byte) (api.Reply, error) {
	if r.env.TokenKeys.Drops(question.TokenKey) {
		return api.Reply{}, tokenkey.ErrDropped
	}
	if question.Request.Op == api.OpReport {
		return r.answerReport(ctx, question.Request.Body, question.Request.MinSize, out)
	}
	x := spareRequests.Get().(*request)
	x.Router, x.question = r, *question
	open, err := x.parse(ctx, grant)
	for _, i := range open {
		x.items[i].Round = r.Follower.Leases.NextRound()
	}
	if err != nil {
		return api.Reply{}, err
	}
	leave, err := x.admitMonitoring(ctx, open)
	if err != nil {
		return api.Reply{}, err
	}
	defer leave()
	it := &x.lone[0]
	switch {
	case x.isBatch():
		return x.answerBatch(ctx, open, out)
	case it.Writes() && (it.ThenSearch || question.Current):
		return x.writeThenSearch(ctx, it, out)
	}
	reply, err := x.answerLone(ctx, out)
	if err == nil && it.Settled && !it.ThenSearch && (grant == nil || !grant.Owner || !bytes.Equal(grant.Label, it.Label)) {
		r.lookups.Inc()
	}
	switch {
	case err != nil, it.Op != api.OpSearch, grant == nil:
	case it.Remote:
		r.remote.Inc()
	default:
		r.local.Inc()
		*x = request{}
		spareRequests.Put(x)
	}
	return reply, err
}

// writeThenSearch answers an update with a search at a head that shows its fate. The label's holder only names
// that head. If the search fails, the phone gets that name instead, and searches by itself.
func (x *request) writeThenSearch(ctx context.Context, it *item, out []byte) (api.Reply, error) {
	it.ThenSearch, x.question.Current = true, true
	written, err := x.answerLone(ctx, nil)
	if err != nil {
		return api.Reply{}, err
	}
	if !x.question.Here {
		search := api.Request{
			Op: api.OpSearch, Body: kt.SearchRequest{Last: it.Update.Last, Label: it.Label}.Encode(),
			MinSize: kt.UnverifiedSize(written.Body), Short: it.Short, ThenSearch: true,
		}
		if found, err := x.answer(ctx, &protocol.Question{Request: search, Fence: x.Follower.Leases.AfterUpdate()}, nil, out); err == nil {
			found.Outcome = written.Outcome
			return found, nil
		}
	}
	written.Body = append(out, written.Body...)
	return written, nil
}
