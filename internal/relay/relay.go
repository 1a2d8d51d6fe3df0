// Package relay is an edge without its sockets: it learns a cluster's servers, takes each phone's request to one
// that holds the label, and answers by itself what can never change. README.md has the design.
package relay

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/transport/token"
)

// Registrar is the name under which a Relay reaches the registrar, unless a log has that name.
const Registrar = "registrar"

// Options are the surroundings of a Relay.
type Options struct {
	Host host.Host
	// Send makes one call to one server, within a limit. It must keep an Anonymous request apart from every token.
	// Its error is an *api.Error only if the server answered.
	Send func(ctx context.Context, url string, request *api.Request, limit time.Duration) (*api.Reply, error)
	// Full, if it is set, reports whether a server has as many of the edge's lookups as it has granted, so that another would wait.
	Full func(url string) bool
	// LeastHedge, if it is set, allows for the time that Send and a healthy server may hold a lookup to fill their packets.
	LeastHedge time.Duration
	// Seeds returns the URLs of the servers that are asked while no log is under a lease. One that answers is enough.
	Seeds func() []string
	// Token returns the edge's own token. It is called before each request for routes.
	Token func(context.Context) (string, error)
	// Adopt is given each later revision before that is put in force, and may refuse it.
	Adopt func(*Cluster) error
	// Shed, if it is set, counts the lookups and updates that the edge has refused for lack of capacity. The servers are told, for `status`.
	Shed func() uint64
	// Region, if it is set, has the servers that are asked while they are well.
	Region string
	// Order should differ between edges, so that a popular label's lookups reach all its holders.
	Order   uint16
	Logger  *slog.Logger
	Metrics prometheus.Registerer // may be nil
}

// Relay is safe for concurrent use.
type Relay struct {
	Options
	view    atomic.Pointer[view]
	token   atomic.Pointer[string] // with which routes were last given
	heard   atomic.Int64           // the uptime until which some server counts as reachable
	classes *classes
	ahead   *classes
	metrics *metrics

	learning sync.Mutex // held while routes are taken up
	// trust counts the calls of Relearn. An answer is taken up only under the trust in which it was asked for.
	trust atomic.Uint64
	// distrustAt is the uptime from which a view of an earlier trust serves no phone.
	distrustAt atomic.Int64

	telling  sync.Mutex
	shedTold uint64

	registrar registrar
}

// view is one revision of the cluster. It is never changed.
type view struct {
	*Cluster
	trust uint64 // of the relay, when it took the revision up
	keys  *tokenkey.Latest
	logs  map[string]*log
}

// New returns a relay that knows no log until it runs.
func New(o Options) *Relay {
	r := &Relay{Options: o, classes: newClasses(), ahead: newAheadClasses()}
	r.view.Store(&view{Cluster: new(Cluster)})
	r.registrar.peers.Host = o.Host
	r.metrics = newMetrics(r)
	return r
}

// Cluster returns the revision in force, which is empty before the first answer. It must not be changed.
func (r *Relay) Cluster() *Cluster { return r.view.Load().Cluster }

// Ready reports whether phones should be sent here. That needs only one server, since another edge could do no
// better for a log that is down, and each log has been asked once.
func (r *Relay) Ready() bool {
	v := r.view.Load()
	for _, l := range v.logs {
		if !l.asked.Load() {
			return false
		}
	}
	return len(v.logs) > 0 && int64(r.Host.Uptime()) < r.heard.Load()
}

// Serves reports whether a name is that of a log, or of the registrar.
func (r *Relay) Serves(name string) bool {
	v := r.view.Load()
	return v.logs[name] != nil || name == Registrar && v.Registrar != ""
}

// ErrNoRoutes refuses the requests that come before any server has answered.
var ErrNoRoutes = &api.Error{Code: api.Unavailable, Message: "this edge has yet to reach the cluster", RetryAfter: time.Second}

// Answer answers a phone's request to the log with some name. The pass is what the phone's token allows, and has been
// charged for the request. It is nil for an operation that needs no token. The reply is the caller's to keep.
func (r *Relay) Answer(ctx context.Context, name string, request *api.Request, pass *token.Pass) (*api.Reply, error) {
	v := r.view.Load()
	switch l := v.logs[name]; {
	case len(v.logs) == 0, v.trust != r.trust.Load() && int64(r.Host.Uptime()) >= r.distrustAt.Load():
		return nil, ErrNoRoutes
	case pass != nil && v.keys.Drops(tokenkey.Use{Revision: v.Revision, Key: pass.Signer}):
		return nil, tokenkey.ErrDropped
	case isRegistrars(request.Op) && name == Registrar && v.Registrar != "":
		return r.askRegistrar(ctx, v.Registrar, request, pass)
	case l == nil || isRegistrars(request.Op):
		return nil, api.UnknownPath.Refusal(" at this edge: POST to /LOG" + api.PathPrefix + "OPERATION")
	default:
		return l.answer(ctx, request, pass)
	}
}

// OwnToken returns the token with which a server last gave routes. It must not be called before one has.
func (r *Relay) OwnToken() string { return *r.token.Load() }
