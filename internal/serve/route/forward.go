package route

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// How long the holder of a label gets, on each attempt, before it counts as down.
var (
	lonePatience    = rpc.Patience{400 * time.Millisecond, 400 * time.Millisecond, time.Second}
	syncPatience    = rpc.Patience{600 * time.Millisecond, 2 * time.Second, 4 * time.Second}
	monitorPatience = rpc.Patience{2 * time.Second, 4 * time.Second, 4 * time.Second} // a stand-in may have to find out that both holders are down
	// An update gets one attempt, which outlasts an election. See forwardUpdate.
	updatePatience = rpc.Patience{protocol.WriteLimit + time.Second}
)

// noticeRoom is what a holder gets beyond its own wait for the leader.
const noticeRoom = 100 * time.Millisecond

func (r *Router) patienceFor(q *query.Query, batch bool) rpc.Patience {
	switch {
	case q.Writes():
		return updatePatience
	case q.Lane.ReadsPast():
		return monitorPatience
	case batch:
		return syncPatience
	}
	// A holder that is far from the leader must have time to hear from it, or to say that it is lost.
	if far := r.Follower.Leases.Notice() + noticeRoom; far > lonePatience[0] {
		return rpc.Patience{far, far, time.Second}
	}
	return lonePatience
}

// forward has other servers answer some items, with one call to each server.
func (x *request) forward(ctx context.Context, away []int) {
	first := &x.items[away[0]]
	job := rpc.Job{Pieces: away, Patience: x.patienceFor(&first.Query, x.isBatch()), Split: x.split, Call: x.delegate, Fail: x.fail}
	if !x.isBatch() {
		if x.view != nil { // a holder's patience is too short to ask for the fence, if the leader is far away. Failing this, it tries.
			x.Read.Pin(ctx, x.view, &x.question, &first.Query)
		}
		job.Call, job.Hedge = x.passOn(first), first.IsLoneSearch() && !first.Search.Version.Set && first.Attempt <= 1
	}
	if first.Remote = true; first.Writes() {
		x.forwardUpdate(ctx, first, job)
		return
	}
	_ = x.Peers.Scatter(ctx, job) // x.fail has given each item its own error
}

// split implements rpc.Job.Split. Neighbouring items about one label stay together, so that one disk reads its versions.
func (x *request) split(pieces []int, tried []string) (shares []rpc.Share) {
	var last int // the index of the share that took the piece before
	for n, piece := range pieces {
		if it := &x.items[piece]; n == 0 || !it.goesWith(&x.items[pieces[n-1]]) {
			chosen := x.choose(it, x.place(it), tried)
			if last = slices.IndexFunc(shares, func(s rpc.Share) bool { return s.Node == chosen.Node }); last < 0 {
				last, shares = len(shares), append(shares, chosen)
			}
		}
		shares[last].Pieces = append(shares[last].Pieces, piece)
	}
	return shares
}

func (it *item) goesWith(other *item) bool {
	return it.Hash == other.Hash && it.obstacle == other.obstacle
}

// choose returns an empty share for the server that should answer an item next.
func (r *Router) choose(it *item, to placing, tried []string) rpc.Share {
	q := &it.Query
	servers, cells := r.Holders(q)
	voters := rpc.Tier{Nodes: cells, Class: r.classes.voters.of(q)}
	if it.obstacle == headless && r.Follower.Loading() {
		voters.Class = r.classes.loading.of(q)
	}
	switch {
	case q.Writes():
		return r.writers.Choose(tried, rpc.Tier{Nodes: cells, Class: &r.classes.writes})
	case !r.isLookupServer() && len(servers) == 0:
		return r.Peers.Choose(tried, rpc.Tier{Nodes: cells, Class: r.classes.peers.of(q)})
	case to == replicas && r.isLookupServer():
		return r.Peers.Choose(tried, voters)
	}
	holders := rpc.Tier{Nodes: servers, Class: r.classes.peers.of(q)}
	if r.mayBorrow(q) && it.obstacle == notHeld {
		return r.Peers.Choose(tried, holders, rpc.Tier{Nodes: r.self, Class: holders.Class}, voters)
	}
	return r.Peers.Choose(tried, holders, voters)
}

// fail implements rpc.Job.Fail. A late server's own refusal stands, which sends the phone to another at once.
func (x *request) fail(pieces []int, err error) {
	for _, piece := range pieces {
		if it := &x.items[piece]; it.obstacle != late || !api.AsError(err).Code.Temporary() || api.IsLeaderless(err) {
			it.err = err
		}
	}
}

// passOn returns the rpc.Job.Call for a lone item. Of two calls at once, the first to be answered counts.
func (x *request) passOn(it *item) func(context.Context, *rpc.Share, time.Duration) error {
	var answered atomic.Bool
	question := x.question
	question.Here = true
	return func(ctx context.Context, s *rpc.Share, limit time.Duration) error {
		question := question
		if it.IsLoneSearch() { // a holder that is full must say so before it is taken for dead
			question.Request.Within = min(cmp.Or(it.Within, limit), limit*3/4)
		}
		if x.view != nil && x.mayBorrow(&it.Query) && s.Class == x.classes.peers.of(&it.Query) { // or a holder that is behind would make this server seem so
			question.Request.MinSize = max(it.MinSize, x.view.Size()-1)
		}
		answer, err := x.ask(ctx, s.Node, question, limit)
		if api.Is(err, api.Behind) && it.AsksCurrent() && x.view != nil && s.Node != x.env.Self.Name { // without a view, the head may be made up
			x.Peers.Late(s.Node)
		}
		if err == nil && !answered.Swap(true) {
			it.reply, it.err = api.Reply(*answer), nil
			it.reply.Body = append(x.out, answer.Body...)
		}
		return err
	}
}

// delegate is the rpc.Job.Call for a part of a batch.
func (x *request) delegate(ctx context.Context, s *rpc.Share, limit time.Duration) error {
	requests := make([]api.Request, len(s.Pieces))
	for i, piece := range s.Pieces {
		requests[i] = *x.items[piece].Request
	}
	question, whole := x.question, &x.question.Request
	question.Here, question.Request = true, api.Request{
		Op: api.OpBatch, Body: api.EncodeBatch(requests), Nonce: whole.Nonce, MinSize: whole.MinSize, Short: whole.Short, Tops: whole.Tops,
	}
	answer, err := x.ask(ctx, s.Node, question, limit)
	if err != nil {
		return err
	}
	results, err := api.ParseBatchResults(answer.Body, question.At.Signature)
	if err != nil || len(results) != len(s.Pieces) {
		return api.Errorf(api.Unavailable, "%s did not give %d answers", s.Node, len(s.Pieces))
	}
	var (
		open              []int
		unavailable, busy error
	)
	for i, piece := range s.Pieces {
		it, refusal := &x.items[piece], results[i].Err
		switch {
		case refusal == nil:
			x.keep(it, results[i].Reply)
		case refusal.Code == api.Unavailable && !api.IsLeaderless(refusal): // another may hold it, or have a lease
			open, unavailable = append(open, piece), refusal
		case refusal.Code == api.Overloaded:
			it.err, busy = refusal, refusal
		default:
			it.err = refusal
		}
	}
	s.Pieces = open
	return cmp.Or(unavailable, busy)
}
