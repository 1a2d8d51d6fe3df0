package route

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/replica/cell"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/replica/query"
	"keyferry.example/keyferry/internal/replica/read"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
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

var batchPatience = cell.Patience{600 * time.Millisecond, 2 * time.Second, 4 * time.Second}

// batch is many queries that are all answered at one head.
type batch struct {
	*Router
	view    *follow.View
	pin     protocol.Question // names the head
	queries []*query.Query
	results []api.BatchResult
	bytes   atomic.Int64
	ticket  *admission.Ticket
	// refusal is the first for lack of processors or memory. The queries that are left share it.
	refusal atomic.Pointer[api.Error]
	// lane is that of its slowest query.
	lane cell.Lane
}

func (r *Router) answerBatch(ctx context.Context, question *protocol.Question, grant *query.Grant, out []byte) (api.Reply, error) {
	b := &batch{Router: r, pin: *question, ticket: admission.TicketOf(ctx)}
	if r.startRelay(ctx, question) {
		defer r.relays.Release()
		return b.relay(ctx, grant, out)
	}
	if _, err := r.Follower.Await(ctx, 0, 0); err != nil { // a server that is loading needs its processors for that
		return api.Reply{}, err
	}
	valid, err := b.parseAll(&question.Request, grant)
	if err != nil {
		return api.Reply{}, err
	}
	if err := b.enter(ctx, valid, question.Here); err != nil {
		if !question.Here {
			return api.Reply{}, err
		}
		for _, i := range valid { // refusing the call would cost the caller the rest of its batch
			b.results[i].Err = api.AsError(err)
		}
		valid = nil
	}
	if err := b.chooseHead(ctx, valid); err != nil {
		return api.Reply{}, err
	}
	if question.Request.Crossing && b.showsSeal(b.view) {
		valid = slices.DeleteFunc(valid, b.refuseAsMoved)
	}
	var tops [][]byte
	reply := api.Reply{Sealed: b.view.SealedAt(b.pin.At.Size), Short: b.pin.Request.Short && !question.Here}
	if reply.Short {
		tops = b.readTops(ctx, valid)
	}
	valid = slices.DeleteFunc(valid, b.recall)
	if question.Here {
		b.answerHere(ctx, valid)
	} else if err := b.answerAll(ctx, valid); err != nil {
		return api.Reply{}, err
	}
	b.remember(valid)
	b.screenUnlisted()
	if reply.Short {
		reply.Body = api.AppendShortBatch(out, tops, b.results)
	} else {
		reply.Body = api.AppendBatchResults(out, b.results)
	}
	return reply, nil
}

// parseAll returns the indexes of the queries that may be answered, and refuses the others.
func (b *batch) parseAll(whole *api.Request, grant *query.Grant) (valid []int, err error) {
	requests, err := api.ParseBatch(whole.Body)
	if err != nil {
		return nil, err
	}
	if err := b.ticket.Hold(len(requests) * queryCost); err != nil {
		return nil, err
	}
	b.queries, b.results = make([]*query.Query, len(requests)), make([]api.BatchResult, len(requests))
	for i := range requests {
		requests[i].Closing, b.queries[i] = requests[i].Closing || whole.Closing, new(query.Query)
		requests[i].Short, requests[i].Tops, requests[i].Landmarks = whole.Short, whole.Tops, whole.Landmarks
		requests[i].Nonce = whole.Nonce
		err := b.queries[i].Parse(&requests[i], grant, &b.Placement)
		switch {
		case err != nil:
			b.results[i].Err = api.AsError(err)
		case b.queries[i].Writes():
			b.results[i].Err = api.Errorf(api.Invalid, "an update in a batch cannot have values")
		default:
			valid, b.lane = append(valid, i), max(b.lane, b.queries[i].BatchLane())
		}
	}
	if slices.ContainsFunc(b.queries, func(q *query.Query) bool { return q.Unlisted }) {
		b.pin.Request.Short = false
	}
	for _, q := range b.queries {
		q.Lane, q.Short, q.TokenKey = b.lane, b.pin.Request.Short, b.pin.TokenKey
	}
	return valid, nil
}

// enter waits for the batch's first turn, and only then holds the memory of its tasks.
func (b *batch) enter(ctx context.Context, valid []int, delegated bool) error {
	if len(valid) == 0 {
		return nil
	}
	enter := b.env.Scheduler.Enter
	if delegated {
		enter = b.env.Scheduler.Continue
	}
	if err := enter(ctx, b.queries[valid[0]].Class()); err != nil {
		return err
	}
	return b.ticket.Grow(min(1+(len(valid)-1)/b.runLength(), batchTasks) * taskCost)
}

// screenUnlisted withholds what the token may not see.
func (b *batch) screenUnlisted() {
	for i, q := range b.queries {
		if !q.Unlisted {
			continue
		}
		var refusal error
		if b.results[i].Err != nil {
			refusal = b.results[i].Err
		}
		if err := query.Screen(b.Configuration, b.results[i].Reply, refusal); err != nil {
			b.results[i] = api.BatchResult{Err: api.AsError(err)}
		}
	}
}

func (b *batch) chooseHead(ctx context.Context, valid []int) (err error) {
	least := max(b.pin.At.Size, b.pin.Request.MinSize)
	for _, i := range valid {
		least = max(least, b.queries[i].Least)
	}
	b.view, err = b.Follower.Await(ctx, least, follow.LagLimit)
	if err != nil {
		return err
	}
	b.view, err = b.Read.Pin(ctx, b.view, &b.pin, b.queries...)
	return err
}

func (b *batch) patience() cell.Patience {
	if b.lane.ReadsPast() {
		return monitorPatience
	}
	return batchPatience
}

// answerAll answers the queries that this server holds, while it sends each other holder its own in one call.
func (b *batch) answerAll(ctx context.Context, valid []int) error {
	var own, others []int
	for _, i := range valid {
		if b.Holds(b.view, b.queries[i]) {
			own = append(own, i)
		} else {
			others = append(others, i)
		}
	}
	if len(others) == 0 {
		b.answerHere(ctx, own)
		return nil
	}
	return host.All(ctx, b.env.Host, func(ctx context.Context) error {
		err := b.scatter(ctx, b.view, b.queries, others, b.patience(), nil, func(s *share, limit time.Duration) error {
			_, err := b.delegate(ctx, s, true, limit)
			return err
		})
		if !slices.ContainsFunc(others, b.isOpen) { // the last holders' refusals stand
			return nil
		}
		return err
	}, func(ctx context.Context) error {
		b.answerHere(ctx, own)
		return nil
	})
}

// isOpen reports whether no server that holds a query has answered or refused it.
func (b *batch) isOpen(i int) bool {
	result := &b.results[i]
	return result.Err == nil && result.Body == nil || result.Err != nil && read.IsNotHeld(result.Err)
}

func (b *batch) answerHere(ctx context.Context, members []int) {
	var held []*query.Query
	for _, i := range members {
		if q := b.queries[i]; q.AsksCurrent() && b.Holds(b.view, q) {
			held = append(held, q)
		}
	}
	b.Read.Check(ctx, b.view, &b.pin, held...)
	b.proveAbsent(ctx, members)
	b.answerRuns(ctx, members)
}

func (b *batch) answerRuns(ctx context.Context, members []int) {
	runs := slices.Collect(slices.Chunk(members, b.runLength()))
	_ = host.Each(b.env.Host, len(runs), batchTasks, func(i int) error { // each result holds its own error
		b.answerRun(ctx, runs[i])
		return nil
	})
}

// runLength is how many queries one task answers in a row. Only a replica waits for peers as a rule.
func (b *batch) runLength() int {
	if b.env.Self.Role == layout.Lookup {
		return queriesPerRun
	}
	return 1
}

// answerRun passes a turn from each query to the next, since most take less time than queueing for one does.
func (b *batch) answerRun(ctx context.Context, members []int) {
	last, began := new(admission.Turn), time.Duration(0)
	defer func() { last.End() }()
	for i, member := range members {
		q := b.queries[member]
		if now := b.env.Host.Uptime(); i == 0 || now-began > runSlice || q.Class() != b.queries[members[i-1]].Class() {
			last.End()
			*last, began = b.env.Scheduler.Turn(ctx, q.Class()), now
		}
		last.Yield()
		q.Turn = *last
		last = &q.Turn
		b.results[member] = b.answerOne(ctx, q)
	}
}

// proveAbsent evaluates the VRF for the absent labels ahead of their answers, many at a time.
func (b *batch) proveAbsent(ctx context.Context, members []int) {
	var searches []*query.Query
	for _, i := range members {
		if q := b.queries[i]; q.AsksCurrent() && b.Holds(b.view, q) {
			searches = append(searches, q)
		}
	}
	if len(searches) < 2 {
		return
	}
	chunks := slices.Collect(slices.Chunk(searches, searchesPerTurn))
	err := b.env.Scheduler.Each(ctx, searches[0].Class(), len(chunks), func(i int, turn *admission.Turn) error {
		b.Read.ProveAbsent(chunks[i], b.view, b.pin.At.Size, turn.Yield)
		return nil
	})
	if api.Is(err, api.Overloaded) {
		b.refusal.Store(api.AsError(err))
	}
}

func (b *batch) answerOne(ctx context.Context, q *query.Query) api.BatchResult {
	if b.bytes.Load() > batchBytes || ctx.Err() != nil {
		return api.BatchResult{Err: api.Errorf(api.Overloaded, "the batch's answer is full: ask for the rest again")}
	}
	if !b.Holds(b.view, q) {
		return api.BatchResult{Err: read.ErrNotHeld}
	}
	refusal := b.refusal.Load()
	if refusal != nil {
		return api.BatchResult{Err: refusal}
	}
	reply, err := b.Read.At(ctx, q, b.view, &b.pin, nil)
	if read.IsNotHeld(err) && !b.pin.Here {
		q.Turn.End()
		question := b.pin
		question.Request = *q.Request
		reply, err = b.forward(ctx, b.view, q, question, nil)
	}
	if api.Is(err, api.Overloaded) {
		b.refusal.Store(api.AsError(err))
	}
	if err != nil {
		return api.BatchResult{Err: api.AsError(err)}
	}
	b.bytes.Add(int64(len(reply.Body)))
	return b.keep(api.BatchResult{Reply: reply})
}

// keep holds the memory for a result and for its copy in the answer, or returns a refusal in its place.
func (b *batch) keep(result api.BatchResult) api.BatchResult {
	if err := b.ticket.Grow(2 * len(result.Body)); err != nil {
		b.refusal.Store(api.AsError(err))
		return api.BatchResult{Err: api.AsError(err)}
	}
	return result
}

// delegate has another server answer a share, and reports whether that was at the log's final head.
func (b *batch) delegate(ctx context.Context, s *share, here bool, limit time.Duration) (sealed bool, err error) {
	holder, members := s.holder, s.members
	requests := make([]api.Request, len(members))
	for i, member := range members {
		requests[i] = *b.queries[member].Request
	}
	question := b.pin
	question.Request = api.Request{
		Op: api.OpBatch, Body: api.EncodeBatch(requests), Nonce: b.pin.Request.Nonce, MinSize: b.pin.Request.MinSize, Short: b.pin.Request.Short, Tops: b.pin.Request.Tops,
	}
	question.Here = here
	answer, err := protocol.Ask.Call(ctx, b.env.Net, holder, &question, limit)
	if err != nil {
		return false, err
	}
	results, err := api.ParseBatchResults(answer.Body)
	if err != nil || len(results) != len(members) {
		return false, api.Errorf(api.Unavailable, "%s did not give %d answers", holder, len(members))
	}
	s.members = nil
	for i, member := range members {
		b.results[member] = b.keep(results[i])
		switch refusal := results[i].Err; {
		case refusal == nil:
		case read.IsNotHeld(refusal):
			s.members, err = append(s.members, member), cmp.Or[error](err, read.ErrNotHeld)
			b.queries[member].ToReplica = b.queries[member].ToReplica || read.IsOutrun(refusal)
		case here && refusal.Code == api.Unavailable && !api.IsLeaderless(refusal): // another may have a lease
			s.members, err = append(s.members, member), refusal
		}
	}
	return answer.Sealed, err
}
