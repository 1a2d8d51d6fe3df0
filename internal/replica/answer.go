package replica

import (
	"context"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/replica/cell"
)

// Answer answers a client's request, appending the reply's body to out. It keeps neither.
func (r *Replica) Answer(ctx context.Context, request *api.Request, grant Grant, out []byte) (api.Reply, error) {
	return r.answer(ctx, &protocol.Question{Request: *request}, &grant, out)
}

func (r *Replica) serveAsk(ctx context.Context, question *protocol.Question) (*protocol.Answer, error) {
	reply, err := r.answer(ctx, question, nil, nil)
	return (*protocol.Answer)(&reply), err
}

func (r *Replica) answer(ctx context.Context, question *protocol.Question, grant *Grant, out []byte) (api.Reply, error) {
	if question.Request.Op == api.OpBatch {
		return r.answerBatch(ctx, question, grant, out)
	}
	if question.Request.Op == api.OpReport {
		return r.answerReport(ctx, question.Request.Body, out)
	}
	var q query
	if err := r.parse(&q, &question.Request, grant); err != nil {
		return api.Reply{}, err
	}
	// Waiting here first means that a client which is far ahead cannot make a mate look slow.
	v, err := r.follower.Await(ctx, max(q.least, question.At.Size), lagLimit)
	if err != nil {
		return api.Reply{}, err
	}
	if q.monitors() && !question.Here {
		if err := r.admitBackground(ctx); err != nil {
			return api.Reply{}, err
		}
		defer r.background.Release()
	}
	if q.asksCurrent() {
		defer r.throttle.NoteLookup(r.env.Host.Uptime())
	}
	switch {
	case q.needsHolder() && !question.Here && !v.Held.Contains(r.bits.OfLabel(q.hash)):
		return r.forward(ctx, &q, *question, out)
	case q.writes():
		return r.update(ctx, &q, out)
	case question.At.Size > 0:
		return r.readAt(ctx, &q, v, question, out)
	default:
		return r.read(ctx, &q, v, out)
	}
}

// How long the holder of a label gets, on each attempt, before another cell's is asked.
var (
	lookupPatience  = cell.Patience{80 * time.Millisecond, 400 * time.Millisecond, time.Second}
	monitorPatience = cell.Patience{2 * time.Second, 4 * time.Second}
	// Only the client may repeat an update, since only it can tell its own values from another's.
	updatePatience = cell.Patience{writeLimit + time.Second}
)

func (q *query) patience() cell.Patience {
	switch {
	case q.writes():
		return updatePatience
	case q.monitors():
		return monitorPatience
	default:
		return lookupPatience
	}
}

// forward has a holder of the query's label answer it.
func (r *Replica) forward(ctx context.Context, q *query, question protocol.Question, out []byte) (reply api.Reply, err error) {
	question.Here = true
	partition := r.bits.OfLabel(q.hash)
	err = r.cell.Try(ctx, partition.Range(), q.patience(), func(c *layout.Cell, limit time.Duration) error {
		answer, err := cell.Ask(ctx, r.cell, protocol.Ask, r.serveAsk, c.Holder(partition).Name, &question, limit)
		if err == nil {
			reply = api.Reply{Body: append(out, answer.Body...), Absent: answer.Absent, Sealed: answer.Sealed}
		}
		return err
	})
	return reply, err
}

// Monitoring gets a few turns for each core and a short queue. Lookups need no turn, so under
// overload it is monitoring that waits and is refused.
const (
	backgroundPerWorker      = 12
	backgroundQueuePerWorker = 64
	backgroundWait           = 500 * time.Millisecond
	backgroundRetry          = 2 * time.Second
)

func (r *Replica) admitBackground(ctx context.Context) error {
	if r.background.Take(ctx, backgroundWait) != nil {
		return &api.Error{Code: api.Overloaded, Message: "too much monitoring at once", RetryAfter: backgroundRetry}
	}
	return nil
}
