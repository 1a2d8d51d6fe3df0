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

// send returns a question that was sent after it was called.
func (qs questions[A]) send(ctx context.Context) (*question[A], error) {
	q, _, err := qs.rounds.Join(ctx, rpc.None{}, host.Forever) // no longer than the pacing
	return q, err
}

// ask sends a question, and waits for its answer.
func (qs questions[A]) ask(ctx context.Context, limit time.Duration) (none A, _ error) {
	q, err := qs.send(ctx)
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
