package route

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

const (
	// batchTasks is how many of a batch's queries a server works on at once, so that their
	// waits for peers overlap. Each of those lasts up to a batch interval, or twenty times the work.
	batchTasks = 16
	// A lookup server answers up to queriesPerRun in one turn, but queues again after runSlice.
	queriesPerRun, runSlice = 16, 2 * time.Millisecond
	// searchesPerTurn is how many labels are checked for absence, and proved absent, in one turn.
	searchesPerTurn = 64
	// batchBytes bounds what one server adds to a batch's answer. It refuses the rest for now.
	batchBytes = 8 << 20
	// queryCost and taskCost are the memory of a query before it is answered, and of a task's stack.
	queryCost, taskCost = 1 << 10, 16 << 10
)

var errBatchFull = api.Errorf(api.Overloaded, "the batch's answer is full: ask for the rest again")

// parseBatch is parse for a batch. All of its queries go in the lane of the slowest.
func (x *request) parseBatch(ctx context.Context, grant *query.Grant) (open []int, err error) {
	whole := &x.question.Request
	requests, err := api.ParseBatch(whole.Body)
	if err != nil {
		return nil, err
	}
	x.ticket = admission.TicketOf(ctx)
	if err := x.ticket.Hold(len(requests) * queryCost); err != nil {
		return nil, err
	}
	x.items = make([]item, len(requests))
	var lane cell.Lane
	for i := range requests {
		it, own := &x.items[i], &requests[i]
		own.Closing, own.Tops, own.Landmarks, own.Nonce = own.Closing || whole.Closing, whole.Tops, whole.Landmarks, whole.Nonce
		if it.err = it.Parse(own, grant, &x.Placement); it.err == nil && it.Writes() {
			it.err = api.Errorf(api.Invalid, "an update in a batch cannot have values")
		}
		if whole.Short = whole.Short && !it.Unlisted; it.err == nil {
			open, lane = append(open, i), max(lane, it.BatchLane())
		}
	}
	for _, i := range open {
		it := &x.items[i]
		it.Lane, it.Short, it.TokenKey = lane, whole.Short, x.question.TokenKey
	}
	return open, nil
}

// answerBatch takes a batch through its stages.
func (x *request) answerBatch(ctx context.Context, open []int, out []byte) (reply api.Reply, err error) {
	if x.isHeadless() {
		x.question.Request.Short, x.question.Request.Tops = false, nil
		reply.Sealed, err = x.borrowHead(ctx, x.least(open))
	} else if err = x.enter(ctx, open); err == nil {
		reply.Sealed, err = x.chooseHead(ctx, open)
	}
	if err != nil {
		return api.Reply{}, err
	}
	if x.question.Request.Crossing && x.view != nil && x.Follower.ShowsSeal(x.view) {
		open = slices.DeleteFunc(open, x.refuseAsMoved)
	}
	var tops [][]byte
	if reply.Short = x.question.Request.Short && !x.question.Here; reply.Short {
		tops = x.readTops(ctx, open)
	}
	open = slices.DeleteFunc(open, x.recall)
	x.route(ctx, slices.Clone(open))
	x.remember(open)
	results := make([]api.BatchResult, len(x.items))
	for i := range x.items {
		x.screen(ctx, &x.items[i])
		results[i] = x.items[i].result()
	}
	switch {
	case reply.Short:
		reply.Body = api.AppendShortBatch(out, tops, results)
	case x.question.Here:
		reply.Body = api.AppendBatchResults(out, results, x.question.At.Signature)
	default:
		reply.Body = api.AppendBatchResults(out, results)
	}
	return reply, nil
}

func (it *item) result() api.BatchResult {
	if it.err != nil {
		return api.BatchResult{Err: api.AsError(it.err)}
	}
	return api.BatchResult{Reply: it.reply}
}

// enter waits for the batch's first turn, and only then holds the memory of its tasks.
func (x *request) enter(ctx context.Context, open []int) error {
	if _, err := x.Follower.Await(ctx, 0, 0); err != nil || len(open) == 0 { // a server that is loading needs its processors for that
		return err
	}
	enter := x.env.Scheduler.Enter
	if x.question.Here {
		enter = x.env.Scheduler.Continue
	}
	err := enter(ctx, x.items[open[0]].Class())
	if err == nil {
		err = x.ticket.Grow(min(1+(len(open)-1)/x.runLength(open), batchTasks) * taskCost)
	}
	return err
}

// least returns the size of the first head that can answer some items.
func (x *request) least(open []int) kt.Size {
	least := max(x.question.At.Size, x.question.Request.MinSize)
	for _, i := range open {
		least = max(least, x.items[i].Least)
	}
	return least
}

// chooseHead sets the view and the question's head, and reports whether that head is the log's final one.
func (x *request) chooseHead(ctx context.Context, open []int) (sealed bool, err error) {
	if x.view, err = x.Follower.Await(ctx, x.least(open), follow.LagLimit); err != nil {
		return false, err
	}
	x.view = x.Read.Pin(ctx, x.view, &x.question, x.queries(open)...)
	return x.view.SealedAt(x.question.At.Size), nil
}

func (x *request) queries(indexes []int) []*query.Query {
	queries := make([]*query.Query, len(indexes))
	for n, i := range indexes {
		queries[n] = &x.items[i].Query
	}
	return queries
}

// answerRuns is answerHere for a batch. It first does the work that the items can share.
func (x *request) answerRuns(ctx context.Context, own []int) {
	for _, i := range own {
		if q := &x.items[i].Query; x.mayBorrow(q) {
			x.Borrow(x.view, q, x.question.At.Size)
		}
	}
	searches := slices.DeleteFunc(x.queries(own), func(q *query.Query) bool { return !q.NeedsLease() })
	x.Read.Check(ctx, x.view, &x.question, searches...)
	x.proveAbsent(ctx, searches)
	runs := x.runs(own)
	_ = host.Each(x.env.Host, len(runs), batchTasks, func(i int) error { // each item holds its own error
		x.answerRun(ctx, runs[i])
		return nil
	})
}

// runs divides some items among tasks, and reorders them. A few searches for current values wait for no keeper,
// so on a lookup server they go ahead of another item in its task, and need none of their own.
func (x *request) runs(items []int) [][]int {
	length, searches := x.runLength(items), 0
	if length == 1 && x.isLookupServer() {
		for n, i := range items {
			if q := &x.items[i].Query; q.AsksCurrent() && x.Holds(x.view, q) {
				items[n], items[searches], searches = items[searches], i, searches+1
			}
		}
	}
	first := min(searches+length, len(items))
	if first == 0 {
		return nil
	}
	return slices.AppendSeq([][]int{items[:first]}, slices.Chunk(items[first:], length))
}

// runLength is how many of some items one task answers in a row. Those that may wait for peers get all the tasks.
func (x *request) runLength(items []int) int {
	switch {
	case !x.isLookupServer():
		return 1
	case len(items) > 0 && x.items[items[0]].Lane.ReadsPast() && !x.MirrorsHistory():
		return min(1+(len(items)-1)/batchTasks, queriesPerRun)
	}
	return queriesPerRun
}

// answerRun passes a turn from each query to the next, since most take less time than queueing for one does.
func (x *request) answerRun(ctx context.Context, run []int) {
	last, began := new(admission.Turn), time.Duration(0)
	defer func() { last.End() }()
	for n, i := range run {
		it := &x.items[i]
		if now := x.env.Host.Uptime(); n == 0 || now-began > runSlice || it.Class() != x.items[run[n-1]].Class() {
			last.End()
			*last, began = x.env.Scheduler.Turn(ctx, it.Class()), now
		}
		last.Yield()
		it.Turn = *last
		last = &it.Turn
		x.answerOne(ctx, it)
	}
}

// proveAbsent evaluates the VRF for the absent labels ahead of their answers, many at a time.
func (x *request) proveAbsent(ctx context.Context, searches []*query.Query) {
	if len(searches) < 2 {
		return
	}
	chunks := slices.Collect(slices.Chunk(searches, searchesPerTurn))
	err := x.env.Scheduler.Each(ctx, searches[0].Class(), len(chunks), func(i int, turn *admission.Turn) error {
		x.Read.ProveAbsent(chunks[i], x.view, x.question.At.Size, turn.Yield)
		return nil
	})
	if api.Is(err, api.Overloaded) {
		x.refusal.Store(api.AsError(err))
	}
}

func (x *request) answerOne(ctx context.Context, it *item) {
	if x.bytes.Load() > batchBytes || ctx.Err() != nil {
		it.err = errBatchFull
		return
	}
	if refusal := x.refusal.Load(); refusal != nil {
		it.err = refusal
		return
	}
	reply, err := x.Read.At(ctx, &it.Query, x.view, &x.question, nil)
	if it.err = err; err == nil {
		x.bytes.Add(int64(len(reply.Body)))
		x.keep(it, reply)
	} else if api.Is(err, api.Overloaded) {
		x.refusal.Store(api.AsError(err))
	}
}

// keep gives an item its reply, if there is memory for that and for its copy in the answer.
func (x *request) keep(it *item, reply api.Reply) {
	if it.err = x.ticket.Grow(2 * len(reply.Body)); it.err != nil {
		x.refusal.Store(api.AsError(it.err))
	} else {
		it.reply = reply
	}
}
