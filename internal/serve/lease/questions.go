package lease

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// questions lets those who arrive together share one question. Questions overlap. Otherwise a call that
// just missed one would wait for two, at every tier, and the time would double with each.
type questions[A any] struct {
	host   host.Host
	rounds *host.Rounds[rpc.None, *question[A]]
}

type question[A any] struct {
	host   host.Host
	done   chan struct{}
	answer A
	err    error
}

// pacing says when the next question may be sent: once the last is answered or has had patience, and then after a rest.
type pacing struct{ patience, rest time.Duration }

// newQuestions needs an ask with limits of its own, since a question outlives any one caller's context.
func newQuestions[A any](h host.Host, pace pacing, ask func() (A, error)) questions[A] {
	rounds := host.NewRounds(h, func([]rpc.None) (*question[A], error) {
		q := &question[A]{host: h, done: make(chan struct{})}
		h.Go(func() {
			q.answer, q.err = ask()
			close(q.done)
		})
		if pace.patience > 0 {
			_ = h.Wait(context.Background(), q.done, pace.patience) // either way, the next may start
		}
		return q, nil
	})
	rounds.Rest = func(time.Duration) time.Duration { return pace.rest }
	return questions[A]{h, rounds}
}

// nextQuestion is the first to be sent after a call of next.
type nextQuestion[A any] struct {
	host   host.Host
	ticket host.Ticket[rpc.None, *question[A]]
}

// next has a question sent, and does not wait for that.
func (qs questions[A]) next() nextQuestion[A] {
	return nextQuestion[A]{qs.host, qs.rounds.Enter(rpc.None{})}
}

// await waits for the answer. The limit includes any wait for the question's turn.
func (n nextQuestion[A]) await(ctx context.Context, limit time.Duration) (none A, _ error) {
	began := n.host.Uptime()
	q, _, err := n.ticket.Wait(ctx, limit)
	if err != nil {
		return none, err
	}
	if limit != host.Forever {
		limit = max(limit-(n.host.Uptime()-began), 0)
	}
	return q.await(ctx, limit)
}

// ask sends a question, and waits for its answer. The limit starts once it is sent.
func (qs questions[A]) ask(ctx context.Context, limit time.Duration) (none A, _ error) {
	q, _, err := qs.rounds.Join(ctx, rpc.None{}, host.Forever) // no longer than the pacing
	if err != nil {
		return none, err
	}
	return q.await(ctx, limit)
}

func (q *question[A]) await(ctx context.Context, limit time.Duration) (none A, _ error) {
	if err := q.host.Wait(ctx, q.done, limit); err != nil {
		return none, err
	}
	return q.answer, q.err
}
