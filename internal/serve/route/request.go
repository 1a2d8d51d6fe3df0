package route

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/serve/read"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// request is queries that are all answered at one head. A request that is not an OpBatch is a batch of one.
// It goes through fixed stages: parse, choose a head, place each query and have it answered there, and encode.
type request struct {
	*Router
	question protocol.Question
	view     *follow.View // nil while the server is headless
	items    []item
	direct   bool   // see api.Request.Direct
	out      []byte // to which a lone item's reply is appended

	// Only a batch uses these.
	ticket *admission.Ticket
	bytes  atomic.Int64 // that this server has added to the answer
	// refusal is the first for lack of processors or memory. The queries that are left share it.
	refusal atomic.Pointer[api.Error]

	// A lone query lives in these, so that a search allocates nothing more.
	lone      [1]item
	loneIndex [1]int
}

// spareRequests has zeroed requests. Only a lone search that succeeded with no call to another server gives its request
// back, since a call that was given up might still read it.
var spareRequests = sync.Pool{New: func() any { return new(request) }}

// item is one query, and what has come of it.
type item struct {
	query.Query
	obstacle obstacle
	reply    api.Reply
	err      error
}

func (x *request) isBatch() bool { return x.question.Request.Op == api.OpBatch }

// parse returns the indexes of the items that may be answered, and refuses the others.
func (x *request) parse(ctx context.Context, grant *query.Grant) (open []int, err error) {
	if x.isBatch() {
		return x.parseBatch(ctx, grant)
	}
	x.items = x.lone[:]
	x.lone[0].Heard.Fence, x.lone[0].TokenKey = x.question.Fence, x.question.TokenKey
	return x.loneIndex[:], x.lone[0].Parse(&x.question.Request, grant, &x.Placement)
}

// isHeadless reports whether the request must be answered at a head of another server's. Phones know only a
// log's lookup servers, and those may all be loading at once, so one that is loading still takes their requests.
func (x *request) isHeadless() bool {
	return x.isLookupServer() && !x.question.Here && !x.direct && (x.Follower.Loading() || !x.Follower.Audits.Current())
}

// awaitView waits for a view that has the head which a lone query needs.
// Waiting here first means that a client which is far ahead cannot make a peer look slow.
func (x *request) awaitView(ctx context.Context, it *item) (err error) {
	size := max(it.Least, x.question.At.Size)
	if x.view, err = x.Follower.Await(ctx, 0, 0); err != nil || x.view.Size() >= size {
		return err
	}
	err = x.env.Scheduler.Await(ctx, it.Class(), follow.LagLimit, func(limit time.Duration) error {
		v, err := x.Follower.Await(ctx, size, limit)
		x.view = cmp.Or(v, x.view)
		return err
	})
	if !api.Is(err, api.Behind) || it.Op != api.OpSearch || x.view.Head.Final {
		return err
	}
	if it.obstacle, it.err = late, err; x.place(it) == refuse {
		return err
	}
	return x.confirmLate(ctx, it, size)
}

// answerLone takes a request that is not a batch through its stages.
func (x *request) answerLone(ctx context.Context, out []byte) (api.Reply, error) {
	it := &x.items[0]
	x.direct = it.Direct && x.isFirstLookup(it) && x.mayBorrow(&it.Query) && !x.HandsOver(&it.Query)
	if !x.isHeadless() {
		if err := x.awaitView(ctx, it); err != nil {
			return api.Reply{}, err
		}
		if it.Closing && !x.view.Head.Final { // other servers must not be judged late for a seal that a client made up
			return api.Reply{}, read.ErrUnsealed
		}
	}
	var record []byte
	if it.Crossing && it.AsksCurrent() && !it.Unlisted && x.view != nil && it.obstacle == none {
		if x.Follower.ShowsSeal(x.view) {
			return x.answerWithSeal(ctx, it, out)
		}
		if record = x.proveFinal(ctx, x.view, &it.Query); record != nil {
			x.question.At, x.question.Current = x.view.Head.Signed().TreeHead, true
		}
	}
	if x.out = out; it.Unlisted {
		x.out, it.Short = nil, false
	}
	x.route(ctx, x.loneIndex[:])
	if x.screen(ctx, it); it.err != nil {
		return api.Reply{}, it.err
	}
	if it.Unlisted {
		it.reply.Body = append(out, it.reply.Body...)
	}
	if record != nil {
		it.reply.Attached = record
	}
	return it.reply, nil
}

// screen withholds what the token may not see.
func (x *request) screen(ctx context.Context, it *item) {
	if it.Curbed && it.err == nil {
		it.err = x.checkNeeded(ctx, it)
	}
	if it.Unlisted {
		it.err = query.Screen(x.Configuration, it.reply, it.err)
	}
	if it.Guesser != nil {
		it.err = cmp.Or(it.Guesser.JudgeGuess(x.env.Host.Uptime(), api.Is(it.err, api.Forbidden)), it.err)
	}
}

// route gives each of some items a reply or a refusal, and overwrites open. An item that meets an obstacle
// while this server answers it is placed again. That is never here, so there are at most two rounds.
func (x *request) route(ctx context.Context, open []int) {
	for len(open) > 0 {
		own, away := open[:0], []int(nil)
		for _, i := range open {
			switch it := &x.items[i]; x.place(it) {
			case here:
				own = append(own, i)
			case lookupServers, replicas:
				away = append(away, i)
			case refuse:
				it.err = cmp.Or[error](it.err, read.ErrNotHeld)
			}
		}
		switch {
		case len(away) == 0:
			x.answerHere(ctx, own)
		case len(own) == 0:
			x.forward(ctx, away)
		default:
			x.answerAndForward(ctx, own, away)
		}
		open = slices.DeleteFunc(own, func(i int) bool { return !x.meetsObstacle(&x.items[i]) })
	}
}

func (x *request) answerAndForward(ctx context.Context, own, away []int) {
	_ = host.All(ctx, x.env.Host, // each item holds its own error
		func(ctx context.Context) error { x.forward(ctx, away); return nil },
		func(ctx context.Context) error { x.answerHere(ctx, own); return nil })
}

// place notes any obstacle that shows before an item is tried, and places the item.
func (x *request) place(it *item) placing {
	switch {
	case it.obstacle != none:
	case x.view == nil:
		it.obstacle = headless
	case !x.Holds(x.view, &it.Query) && (!x.question.Here && !x.direct || !x.mayBorrow(&it.Query)):
		if it.Borrows = x.isFirstLookup(it) && x.BorrowsFor != nil && x.BorrowsFor(x.view, &it.Query); !it.Borrows {
			it.obstacle = notHeld
		}
	}
	return place(situation{it.obstacle, x.isLookupServer(), x.question.Here, x.direct, it.Writes()})
}

// isFirstLookup reports whether an item is a lone search for a current value, which no other server has passed on.
func (x *request) isFirstLookup(it *item) bool {
	return !x.isBatch() && !x.question.Here && it.AsksCurrent() && it.IsLoneSearch()
}

// mayBorrow reports whether any lookup server can answer a query, by borrowing its label's record. A server does so only for
// a query whose sender has given up on the label's holders, since those answer at no cost to the voters. It may be the sender itself.
func (r *Router) mayBorrow(q *query.Query) bool { return r.isLookupServer() && q.AsksCurrent() }

// meetsObstacle notes any obstacle that showed when this server tried an item.
func (x *request) meetsObstacle(it *item) bool {
	if it.err != nil && !it.Writes() { // an update that failed here may yet be saved
		it.obstacle = obstacleIn(it.err, x.Holds(x.view, &it.Query), !x.isBatch() && it.AsksCurrent())
	}
	if it.obstacle == late && it.Borrows && !x.isLookupServer() { // a replica borrows only to spare the holders
		it.obstacle = notHeld
	}
	return it.obstacle != none
}

// answerHere answers items that this server holds.
func (x *request) answerHere(ctx context.Context, own []int) {
	if own = x.checkTokenKey(ctx, own); x.isBatch() || len(own) == 0 {
		x.answerRuns(ctx, own)
		return
	}
	it := &x.items[0]
	switch it.Turn = x.env.Scheduler.Turn(ctx, it.Class()); {
	case it.Writes():
		x.updates.Inc()
		it.reply, it.err = x.Update(ctx, &it.Query, x.out)
	case x.question.At.Size > 0:
		it.reply, it.err = x.Read.At(ctx, &it.Query, x.view, &x.question, x.out)
		it.Turn.End()
	default:
		it.reply, it.err = x.answerRecent(ctx, &it.Query, x.view, x.out)
	}
}

// borrowHead has another server name a head of some size, for a headless server's batch. Each holder
// then checks for itself that its answers at that head are current.
//
// It names the size only if it must. A replica takes a size for a head that the asker holds, and may then give the head before its latest.
func (x *request) borrowHead(ctx context.Context, least kt.Size) (sealed bool, err error) {
	question := protocol.Question{Request: api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()}, At: x.question.At}
	reply, err := x.answer(ctx, &question, nil, nil)
	if err == nil && kt.UnverifiedSize(reply.Body) < least {
		question.Request.MinSize = least
		reply, err = x.answer(ctx, &question, nil, nil)
	}
	if err == nil && x.question.At.Size == 0 {
		x.question.At, x.question.Current = kt.UnverifiedHead(reply.Body), true
	}
	return reply.Sealed, err
}
