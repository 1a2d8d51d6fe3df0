package read

import (
	"context"
	"math"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/lease"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// This file takes the steps that lease.Decide names. It decides nothing about promise P3 itself.

// fewestInSync is the length from which a batch of searches is expected to have absent labels at several holders.
const fewestInSync = 16

// Pin prepares a question that is a batch, or that is about to be passed on. For a batch that names no head it chooses
// one. It asks for the fence if any query needs that, and puts the answer in the question, so that no holder asks again.
// If nobody answers, each holder tries for itself. It returns v, or the later view that has the chosen head.
func (r *Path) Pin(ctx context.Context, v *follow.View, question *protocol.Question, queries ...*query.Query) *follow.View {
	// next is a query's step at a holder that is not behind, and does not find a tombstone.
	next := func(q *query.Query) lease.Step {
		if q.Heard.Fence = question.Fence; !q.NeedsLease() {
			return lease.Answer
		}
		return r.decide(q, math.MaxInt64, false).Step
	}
	if question.At.Size == 0 && question.Request.Op == api.OpBatch {
		// At a head that was the latest after the batch arrived, no query needs a lease or a read index of its own.
		// Below the sweep only absent labels need one, which only their holders can tell. But most labels of a sync are absent.
		sync := len(queries) >= fewestInSync
		unleased := func(q *query.Query) bool {
			return next(q) == lease.AskLeader && (sync && q.Lane == cell.Bulk || r.bits.Rank(q.Hash) >= v.Head.Marks.Swept)
		}
		leases := r.follower.Leases // whose Indexes paces the questions of phones that dispute the lease
		if question.Current = true; slices.ContainsFunc(queries, unleased) && !leases.Leaderless() && !leases.Snapshot().Disputed(question.Request.SentAt()) {
			if freshest, err := r.follower.Freshest(ctx); err == nil {
				v, question.Current = freshest, false
			}
		}
		question.At = v.Head.Signed().TreeHead
	}
	if question.At.Size > 0 && !question.Current || !slices.ContainsFunc(queries, func(q *query.Query) bool { return next(q) == lease.AskFence }) {
		return v
	}
	if fence, err := r.follower.Leases.Fence(ctx); err == nil {
		question.Fence = fence
		for _, q := range queries {
			q.Heard.Fence, q.Heard.Covered = fence, true
		}
	}
	return v
}

// Check finds out which of some queries, all held by this server, may be answered at a question's head.
// They share their calls to other nodes. [Path.At] then gives each query's answer or refusal.
func (r *Path) Check(ctx context.Context, v *follow.View, question *protocol.Question, queries ...*query.Query) {
	if question.Current {
		r.check(ctx, v, question.At.Size, queries...)
	}
}

// check sets the Freshness of each query that has none, for a size that v has reached.
func (r *Path) check(ctx context.Context, v *follow.View, size kt.Size, queries ...*query.Query) {
	var open []*query.Query
	for _, q := range queries {
		if !q.Freshness.Checked && q.NeedsLease() && !r.settleAlone(ctx, q, v, size) {
			q.Remote = true
			q.Turn.End()
			open = append(open, q)
		}
		q.Freshness.Checked = true
	}
	if len(open) > 0 {
		r.settle(ctx, v, size, open)
	}
}

// settle takes every step for some queries. Far from the leader, two steps outlast a phone's patience with a lookup.
// So the phone is told to keep asking while it still listens, and by then the server needs only one.
func (r *Path) settle(ctx context.Context, v *follow.View, size kt.Size, queries []*query.Query) {
	steps := func(ctx context.Context) {
		for open := queries; len(open) > 0; { // no step is taken twice for one query
			open = r.step(ctx, v, size, open)
		}
	}
	leases, q := r.follower.Leases, queries[0]
	if len(queries) > 1 || q.Lane != cell.Urgent || leases.RoundTrip()+follow.LagLimit <= lease.AskLimit {
		steps(ctx)
	} else if !leases.WithinNotice(ctx, steps) && q.Freshness.Refusal != nil {
		q.Freshness.Refusal = api.ErrLeaderless
	}
}

func (r *Path) decide(q *query.Query, size kt.Size, left bool) lease.Verdict {
	return lease.Decide(r.follower.Leases.Snapshot(), lease.Lookup{Rank: r.bits.Rank(q.Hash), Sent: q.SentAt(), Size: size, Left: left, Heard: q.Heard})
}

// settleAlone reports whether a query is answered or refused with no question about the fence. It reads the label only if it has to.
func (r *Path) settleAlone(ctx context.Context, q *query.Query, v *follow.View, size kt.Size) bool {
	if r.decide(q, size, false).Step == lease.Answer {
		return true
	}
	var left bool
	var err error
	if v.Head.Final || r.bits.Rank(q.Hash) < v.Head.Marks.Fenced { // no other label has a tombstone
		left, err = r.hasLeft(ctx, v, q, size)
	}
	step := r.decide(q, size, left).Step
	if err == nil && step == lease.Refuse {
		err = api.Errorf(api.Behind, "head %d is too far behind the log to be called current", size)
	}
	if v.Head.Final {
		q.Heard.Index = lease.IndexAt(v.Size())
	}
	q.Freshness.Refusal = err
	return err != nil || step == lease.Answer
}

// step takes the next step for each query, and returns those that need another.
func (r *Path) step(ctx context.Context, v *follow.View, size kt.Size, queries []*query.Query) []*query.Query {
	var by [lease.Advance + 1][]*query.Query
	var least kt.Size
	for _, q := range queries {
		verdict := r.decide(q, size, false)
		by[verdict.Step], least = append(by[verdict.Step], q), max(least, verdict.Least)
	}
	// A server that has only now fallen a lease behind gets the same chance to catch up as one that has only now heard so.
	unindexed := append(by[lease.AskLeader], by[lease.Refuse]...)
	r.askFence(ctx, by[lease.AskFence])
	r.askLeader(ctx, unindexed)
	if least > 0 {
		later, err := r.follower.Await(ctx, max(least, v.Size()), follow.LagLimit)
		for i, q := range slices.Concat(by[lease.Recheck], by[lease.Advance]) {
			outdated := err == nil
			if q.Freshness.Refusal = err; outdated && i < len(by[lease.Recheck]) {
				outdated, q.Freshness.Refusal = r.hasLeft(ctx, later, q, later.Size())
			}
			if outdated {
				q.Freshness.Least = later.Size()
			}
		}
	}
	return slices.DeleteFunc(slices.Concat(by[lease.AskFence], unindexed), func(q *query.Query) bool { return q.Freshness.Refusal != nil })
}

func (r *Path) askFence(ctx context.Context, queries []*query.Query) {
	if len(queries) == 0 {
		return
	}
	fence, err := r.follower.Leases.Fence(ctx)
	for _, q := range queries {
		q.Heard.Fence, q.Heard.Covered, q.Freshness.Refusal = fence, true, err
	}
}

func (r *Path) askLeader(ctx context.Context, queries []*query.Query) {
	if len(queries) == 0 {
		return
	}
	labels := make([]lease.Label, len(queries))
	for i, q := range queries {
		labels[i] = lease.Label{Bytes: q.Label, Hash: q.Hash}
	}
	indexes, err := r.follower.Leases.Indexes(ctx, labels, queries[0].SentAt()) // a batch has one time
	for i, q := range queries {
		if q.Heard.Index = indexes[i]; !indexes[i].Known {
			q.Freshness.Refusal = err
		}
	}
}

func (r *Path) hasLeft(ctx context.Context, v *follow.View, q *query.Query, size kt.Size) (_ bool, err error) {
	defer r.contain(&err)
	return r.holdings.HasLeft(ctx, v, q, size)
}
