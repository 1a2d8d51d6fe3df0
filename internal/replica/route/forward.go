package route

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/replica/cell"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/replica/query"
	"keyferry.example/keyferry/internal/replica/read"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// How long the holder of a label gets, on each attempt, before another is asked.
var (
	LookupPatience  = cell.Patience{80 * time.Millisecond, 400 * time.Millisecond, time.Second}
	monitorPatience = cell.Patience{2 * time.Second, 4 * time.Second}
	// Only the client may repeat an update, since only it can tell its own values from another's.
	updatePatience = cell.Patience{protocol.WriteLimit + time.Second}
)

func patienceFor(q *query.Query) cell.Patience {
	switch {
	case q.Writes():
		return updatePatience
	case q.Monitors():
		return monitorPatience
	default:
		return LookupPatience
	}
}

// forward has a holder of the query's label answer it.
func (r *Router) forward(ctx context.Context, v *follow.View, q *query.Query, question protocol.Question, out []byte) (reply api.Reply, err error) {
	question.Here = true
	err = r.CallHolder(ctx, v, q, func(holder string, limit time.Duration) error {
		answer, err := protocol.Ask.Call(ctx, r.env.Net, holder, &question, limit)
		if err == nil {
			reply = api.Reply(*answer)
			reply.Body = append(out, reply.Body...)
		}
		q.ToReplica = q.ToReplica || read.IsOutrun(err)
		return err
	})
	return reply, err
}

// A lookup server that falls far behind must not pass its whole load to the replicas.
const mostLate, mostLateWaiting = 8, 64

// forwardLate passes on a search that a lookup server is too far behind for, or else returns its refusal. The
// replicas have voted for every head. But they must not be judged slow for lacking one that a client made up.
func (r *Router) forwardLate(ctx context.Context, q *query.Query, question protocol.Question, out []byte, refusal error) (api.Reply, error) {
	v, err := r.Follower.Await(ctx, 0, 0)
	if err != nil || v.Head.Final {
		return api.Reply{}, refusal
	}
	if latest, err := r.Follower.ReadIndex(ctx); err != nil || latest.Size < q.Least || r.late.Take(ctx, LookupPatience[0]) != nil {
		return api.Reply{}, refusal
	}
	defer r.late.Release()
	if reply, err := r.forward(ctx, v, q, question, out); err == nil {
		return reply, nil
	}
	return api.Reply{}, refusal
}

// CallHolder makes a call on a query's behalf to one of its holders, and to others while that fails for now.
func (r *Router) CallHolder(ctx context.Context, v *follow.View, q *query.Query, call func(holder string, limit time.Duration) error) error {
	q.Remote = true
	return r.scatter(ctx, v, []*query.Query{q}, []int{0}, patienceFor(q), nil, func(s *share, limit time.Duration) error {
		return call(s.holder, limit)
	})
}

// share is some queries, by index, and the server that is to answer them.
type share struct {
	holder  string
	members []int
}

// scatter has each of some queries answered by one of its holders, with one call of ask for each
// holder. The queries of a call that fails for now are shared out again among those not yet tried. A call that
// fails may first drop from its share those that were answered.
func (r *Router) scatter(ctx context.Context, v *follow.View, queries []*query.Query, members []int, patience cell.Patience, tried []string,
	ask func(s *share, limit time.Duration) error,
) error {
	var shares []share
	for _, member := range members {
		holder := r.Peers.Choose(layout.Names(r.Holders(v, queries[member])), tried)
		i := slices.IndexFunc(shares, func(s share) bool { return s.holder == holder })
		if i < 0 {
			i, shares = len(shares), append(shares, share{holder: holder})
		}
		shares[i].members = append(shares[i].members, member)
	}
	return host.Each(r.env.Host, len(shares), len(shares), func(i int) error {
		s := &shares[i]
		began, left := r.env.Host.Uptime(), patience[1:]
		err := r.try(ctx, s.holder, len(queries) == 1 && queries[0].Op == api.OpSearch, func() error { return ask(s, patience[0]) })
		if err == nil || ctx.Err() != nil || !api.AsError(err).Code.Temporary() || api.IsLeaderless(err) { // the phone must hear that in time
			return err
		}
		// A log may have more lookup servers that are full, loading or stopped than a query has attempts.
		prompt := api.Is(err, api.Unavailable) && r.env.Host.Uptime()-began < patience[0]/2 && r.isLookupServer(s.holder)
		if (prompt || read.IsNotHeld(err)) && !slices.Contains(tried, s.holder) {
			left = patience
		}
		if len(left) == 0 {
			return err
		}
		return r.scatter(ctx, v, queries, s.members, left, append(slices.Clip(tried), s.holder), ask)
	})
}

// try makes a call, and notes what that shows of the holder. One that lacks what a query needs is well.
func (r *Router) try(ctx context.Context, holder string, timed bool, call func() error) (err error) {
	judged := func() error {
		if err = call(); read.IsNotHeld(err) {
			return nil
		}
		return err
	}
	if timed {
		_ = r.Peers.Time(ctx, holder, judged)
	} else {
		_ = r.Peers.Judge(ctx, holder, judged())
	}
	return err
}

func (r *Router) isLookupServer(name string) bool {
	return slices.ContainsFunc(r.Follower.Place().Log.Lookups, func(n *layout.Node) bool { return n.Name == name })
}
