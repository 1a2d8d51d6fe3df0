// Package route is the router: it takes a client's request to a server that can answer it, which is
// this one if it can.
package route

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/replica/lease"
	"keyferry.example/keyferry/internal/replica/query"
	"keyferry.example/keyferry/internal/replica/read"
	"keyferry.example/keyferry/internal/role"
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
	// Holders returns the servers that can answer any other query, the best first. A lookup server may give it no view.
	Holders func(*follow.View, *query.Query) []*layout.Node
	// Update answers a query that writes, and that this server holds. A lookup server holds none.
	Update func(ctx context.Context, q *query.Query, out []byte) (api.Reply, error)
}

// Router is safe for concurrent use.
type Router struct {
	Options
	env    *role.Env
	shared sharedAnswers
	late   *host.Slots // for searches that are passed on because this server is behind
	relays *host.Slots // see startRelay
	links  links

	local, remote prometheus.Counter // searches
	updates       prometheus.Counter
}

// Searches is the name of the metric that counts the single searches that clients sent to a server.
// Its label "local" is "true" for those that were answered with no call to another.
const Searches = "keyferry_searches_total"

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
		late:    host.NewSlots(env.Host, mostLate, mostLateWaiting),
		relays:  host.NewSlots(env.Host, mostRelayed, 0),
		links:   linksOf(o.Follower.Place()),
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
	// The caller has admitted the request and a phone waits for it, so it goes before those of this server's phones.
	if err := r.env.Scheduler.Admit(ctx, admission.Urgent, nil); err != nil {
		return nil, err
	}
	ticket := r.env.Scheduler.Open(admission.Classify(question.Request.Op, question.Request.Closing), nil)
	defer ticket.Close()
	if err := ticket.Hold(admission.RequestCost + len(question.Request.Body)); err != nil {
		return nil, err
	}
	reply, err := r.answer(ticket.Context(ctx), question, nil, nil)
	return (*protocol.Answer)(&reply), err
}

func (r *Router) answer(ctx context.Context, question *protocol.Question, grant *query.Grant, out []byte) (api.Reply, error) {
	if r.env.TokenKeys.Drops(question.TokenKey) {
		return api.Reply{}, tokenkey.ErrDropped
	}
	switch question.Request.Op {
	case api.OpBatch:
		return r.answerBatch(ctx, question, grant, out)
	case api.OpReport:
		return r.answerReport(ctx, question.Request.Body, out)
	}
	var q query.Query
	if err := q.Parse(&question.Request, grant, &r.Placement); err != nil {
		return api.Reply{}, err
	}
	q.Heard.Fence, q.TokenKey = question.Fence, question.TokenKey
	if q.Unlisted {
		return r.answerUnlisted(ctx, &q, question, out)
	}
	if q.Writes() && (q.ThenSearch || question.Current) {
		return r.writeThenSearch(ctx, &q, question, out)
	}
	reply, err := r.answerQuery(ctx, &q, question, out)
	switch {
	case err != nil, q.Op != api.OpSearch, grant == nil:
	case q.Remote:
		r.remote.Inc()
	default:
		r.local.Inc()
	}
	return reply, err
}

// writeThenSearch answers an update with a search at a head that shows its fate. The label's holder only names
// that head, or if it is of an earlier release gives the draft's answer, which begins with it. If the search
// fails, the phone gets that instead, and searches by itself.
func (r *Router) writeThenSearch(ctx context.Context, q *query.Query, question *protocol.Question, out []byte) (api.Reply, error) {
	q.ThenSearch, question.Current = true, true
	written, err := r.answerQuery(ctx, q, question, nil)
	if err != nil {
		return api.Reply{}, err
	}
	if !question.Here {
		search := api.Request{
			Op: api.OpSearch, Body: kt.SearchRequest{Last: q.Update.Last, Label: q.Label}.Encode(),
			MinSize: kt.UnverifiedSize(written.Body), Short: q.Short, ThenSearch: true,
		}
		if found, err := r.answer(ctx, &protocol.Question{Request: search, Fence: lease.AfterUpdate}, nil, out); err == nil {
			return found, nil
		}
	}
	written.Body = append(out, written.Body...)
	return written, nil
}

func (r *Router) answerUnlisted(ctx context.Context, q *query.Query, question *protocol.Question, out []byte) (api.Reply, error) {
	question.Request.Short = false
	reply, err := r.answerQuery(ctx, q, question, nil)
	if err := query.Screen(r.Configuration, reply, err); err != nil {
		return api.Reply{}, err
	}
	reply.Body = append(out, reply.Body...)
	return reply, nil
}

func (r *Router) answerQuery(ctx context.Context, q *query.Query, question *protocol.Question, out []byte) (api.Reply, error) {
	if r.startRelay(ctx, question) {
		defer r.relays.Release()
		return r.forward(ctx, nil, q, *question, out)
	}
	reply, err := r.answerInTime(ctx, q, question, out)
	if api.Is(err, api.Behind) && q.Op == api.OpSearch && !question.Here && r.env.Self.Role == layout.Lookup {
		return r.forwardLate(ctx, q, *question, out, err)
	}
	return reply, err
}

// answerInTime refuses a query if this server does not reach its head in time.
func (r *Router) answerInTime(ctx context.Context, q *query.Query, question *protocol.Question, out []byte) (api.Reply, error) {
	// Waiting here first means that a client which is far ahead cannot make a peer look slow.
	v, err := r.awaitHead(ctx, q, max(q.Least, question.At.Size))
	if err != nil {
		return api.Reply{}, err
	}
	if q.Crossing && q.AsksCurrent() && !q.Unlisted {
		return r.answerCrossing(ctx, v, q, question, out)
	}
	return r.answerFrom(ctx, v, q, question, out)
}

// answerFrom answers a query from a view that is large enough, or has a holder answer it.
func (r *Router) answerFrom(ctx context.Context, v *follow.View, q *query.Query, question *protocol.Question, out []byte) (api.Reply, error) {
	q.Turn = r.env.Scheduler.Turn(ctx, q.Class())
	reply, err := r.answerIfHeld(ctx, v, q, question, out)
	// A label at the fence needs the very latest head. The replicas have voted for that, however slow this server is.
	late := q.Remote && q.AsksCurrent() && api.Is(err, api.Behind) && r.env.Self.Role == layout.Lookup
	if (late || read.IsNotHeld(err)) && !question.Here {
		_, _ = r.Read.Pin(ctx, v, question, q) // a holder's patience is too short to ask for the fence, if the leader is far away. Failing this, it tries.
		return r.forward(ctx, v, q, *question, out)
	}
	return reply, err
}

func (r *Router) answerIfHeld(ctx context.Context, v *follow.View, q *query.Query, question *protocol.Question, out []byte) (api.Reply, error) {
	switch {
	case !r.Holds(v, q):
		return api.Reply{}, read.ErrNotHeld
	case q.Writes():
		r.updates.Inc()
		return r.Update(ctx, q, out)
	case question.At.Size > 0:
		defer q.Turn.End()
		return r.Read.At(ctx, q, v, question, out)
	default:
		return r.answerRecent(ctx, q, v, out)
	}
}

// awaitHead returns a view of some size.
func (r *Router) awaitHead(ctx context.Context, q *query.Query, size kt.Size) (*follow.View, error) {
	v, err := r.Follower.Await(ctx, 0, 0)
	if err != nil || v.Size() >= size {
		return v, err
	}
	err = r.env.Scheduler.Await(ctx, q.Class(), follow.LagLimit, func(limit time.Duration) (err error) {
		v, err = r.Follower.Await(ctx, size, limit)
		return err
	})
	return v, err
}
