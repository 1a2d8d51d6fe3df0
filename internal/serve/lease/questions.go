package lease

import (
	"context"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// questions lets those who arrive together share one question. Questions overlap. Otherwise a call that
// just missed one would wait for two, at every tier, and the time would double with each.
type questions[A any] struct {
	host   host.Host
	rounds *host.Rounds[*question[A], rpc.None] // each sends one question

	mu     sync.Mutex
	unsent *question[A] // nil unless somebody waits for one
}

type question[A any] struct {
	host   host.Host
	turn   host.Ticket[*question[A], rpc.None]
	done   chan struct{}
	answer A
	err    error
}

// pacing says when the next question may be sent: once the last is answered or has had patience, and then after a rest.
type pacing struct{ patience, rest time.Duration }

// newQuestions needs an ask with limits of its own, since a question outlives any one caller's context.
func newQuestions[A any](h host.Host, pace pacing, ask func() (A, error)) *questions[A] {
	qs := &questions[A]{host: h}
	qs.rounds = host.NewRounds(h, func(due []*question[A]) (rpc.None, error) {
		qs.mu.Lock()
		qs.unsent = nil // first, so that whoever shares this one arrived before it was sent
		qs.mu.Unlock()
		q := due[0]
		h.Go(func() {
			q.answer, q.err = ask()
			close(q.done)
		})
		if pace.patience > 0 {
			_ = h.Wait(context.Background(), q.done, pace.patience) // either way, the next may start
		}
		return rpc.None{}, nil
	})
	qs.rounds.Rest = func(time.Duration) time.Duration { return pace.rest }
	return qs
}

// next returns a question that will be sent after the call began, and does not wait for that.
func (qs *questions[A]) next() *question[A] {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if qs.unsent == nil {
		qs.unsent = &question[A]{host: qs.host, done: make(chan struct{})}
		qs.unsent.turn = qs.rounds.Enter(qs.unsent)
	}
	return qs.unsent
}

// ask sends a question, and waits for its answer. The limit starts once it is sent.
func (qs *questions[A]) ask(ctx context.Context, limit time.Duration) (none A, _ error) {
	q := qs.next()
	if _, _, err := q.turn.Wait(ctx, host.Forever); err != nil { // no longer than the pacing
		return none, err
	}
	return q.await(ctx, limit)
}

// await waits for the answer. The limit includes any wait for the question's turn, which wakes nobody.
func (q *question[A]) await(ctx context.Context, limit time.Duration) (none A, _ error) {
	if err := q.host.Wait(ctx, q.done, limit); err != nil {
		return none, err
	}
	return q.answer, q.err
}
