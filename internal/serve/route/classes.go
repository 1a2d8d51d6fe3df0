package route

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// VoterReads is the name of the metric that counts, by class, a lookup server's calls to replicas for phones' reads.
const VoterReads = "keyferry_voter_read_calls_total"

// classes bounds the calls that a server makes for phones. Each bound is for one peer.
type classes struct {
	// peers bounds the reads that go to a server of this one's own role.
	peers readClasses
	// voters is the budget for all the reads that a lookup server takes to a replica, whatever the cause.
	// Its calls do not grow with the server, since a replica must have time left to vote.
	voters readClasses
	// loading takes the place of voters while the server has no head. Its copy comes from the same replicas, and every lookup server may be loading.
	loading readClasses
	writes  rpc.Class
}

// readClasses has a class for each cell.Lane.
type readClasses [len(laneNames)]rpc.Class

var laneNames = [...]string{cell.Urgent: "lookup", cell.Bulk: "sync", cell.Owner: "owner", cell.Background: "monitor"}

func newClasses(env *role.Env, replicas int) *classes {
	const ms = time.Millisecond
	// part returns how many requests fit in one nth of the memory for requests.
	part := func(n, least int) int { return max(cell.RequestsIn(env.Scheduler)/n, least) }
	c := &classes{
		peers: readClasses{
			cell.Urgent:     {Calls: part(16, 256), Timed: true},
			cell.Bulk:       {Calls: part(128, 32), Queue: part(128, 32), Wait: 200 * ms},
			cell.Owner:      {Calls: part(16, 256)}, // one head ends a whole epoch's updates, and each then searches
			cell.Background: {Calls: part(128, 16), Queue: part(128, 16), Wait: 500 * ms},
		},
		voters: readClasses{
			cell.Urgent:     {Calls: 16, Queue: 64, Wait: 100 * ms, Timed: true},
			cell.Bulk:       {Calls: 4, Queue: 16, Wait: 200 * ms},
			cell.Owner:      {Calls: 16, Queue: part(128, 64), Wait: 400 * ms},
			cell.Background: {Calls: 8, Queue: part(256, 8), Wait: 500 * ms},
		},
		loading: readClasses{
			cell.Urgent:     {Calls: 2, Queue: 64, Wait: 100 * ms, Timed: true},
			cell.Bulk:       {Calls: 1, Queue: 16, Wait: 200 * ms},
			cell.Owner:      {Calls: 4, Queue: part(128, 64), Wait: 400 * ms},
			cell.Background: {Calls: 1, Queue: part(256, 8), Wait: 500 * ms},
		},
		// An update keeps its place until a head shows it, which takes a period, so a queue would not help.
		writes: rpc.Class{Calls: part(3*min(max(replicas, 1), 16), 128), RetryAfter: 250 * ms},
	}
	for lane, name := range laneNames {
		all := []*rpc.Class{&c.peers[lane], &c.voters[lane], &c.loading[lane]}
		for _, class := range all {
			class.RetryAfter = cell.Lane(lane).RetryAfter()
		}
		CountVoterReads(env, name, all[1:]...)
		countCalls(env, name, all...)
	}
	countCalls(env, "update", &c.writes)
	return c
}

// CountVoterReads adds some classes of calls to the metric VoterReads, under one name.
func CountVoterReads(env *role.Env, name string, classes ...*rpc.Class) {
	count(env, VoterReads, "Calls that this lookup server made to replicas for phones' reads. The classes lookup, sync and record stay near zero while the lookup servers are well.",
		name, classes, func(c *rpc.Class) uint64 { return c.Made.Load() })
}

func countCalls(env *role.Env, name string, classes ...*rpc.Class) {
	count(env, "keyferry_calls_refused_total", "Calls for phones that were not made, because too many waited for that peer.",
		name, classes, func(c *rpc.Class) uint64 { return c.Refused.Load() })
	count(env, "keyferry_calls_repeated_total", "Hedges and retries of calls for phones.", name, classes, func(c *rpc.Class) uint64 { return c.Extra.Load() })
}

func count(env *role.Env, metric, help, name string, classes []*rpc.Class, load func(*rpc.Class) uint64) {
	options := prometheus.CounterOpts{Name: metric, Help: help, ConstLabels: prometheus.Labels{"class": name}}
	promauto.With(env.Metrics).NewCounterFunc(options, func() (sum float64) {
		for _, c := range classes {
			sum += float64(load(c))
		}
		return sum
	})
}

// of returns the class of the calls that are made for a query that reads.
func (c *readClasses) of(q *query.Query) *rpc.Class {
	switch class := q.Class(); {
	case q.IsLoneSearch():
		return &c[cell.Urgent]
	case class == admission.Sync, class == admission.Top:
		return &c[cell.Bulk]
	case class == admission.Monitor:
		return &c[cell.Background]
	default:
		return &c[cell.Owner]
	}
}
