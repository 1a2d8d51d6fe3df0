package admission

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
)

type jobFunc func()

func (j jobFunc) Run() { j() }

// use does one random thing with a scheduler, as a server's tasks would, and returns once that has ended.
func use(s *Scheduler, r *rand.Rand, account *Account) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(r.IntN(20_000))*time.Microsecond)
	defer cancel()
	class, way := Class(r.IntN(int(Monitor)+1)), r.IntN(6)
	pause := []time.Duration{0, 0, 0, slice, 2 * stallLimit}[r.IntN(5)]
	step := func(int) error { time.Sleep(pause); return nil }
	ticket := s.Open(class, account)
	answer := func() {
		var hedge sync.WaitGroup
		defer hedge.Wait()
		ctx := ticket.Context(ctx)
		hedge.Go(func() { ctx.Done() })
		turn := s.Turn(ctx, class)
		defer turn.End()
		if turn.Begin() == nil && step(0) == nil {
			turn.Yield()
			_ = turn.Aside(func() error { return step(0) })
		}
	}
	switch way {
	case 0:
		if ticket.Start(ctx, pause == 0) == nil {
			answer()
			ticket.Leave()
		}
	case 1:
		done := make(chan struct{})
		if job := jobFunc(func() { answer(); close(done) }); ticket.Submit(job) {
			job()
			ticket.Leave()
		}
		<-done
	case 2:
		_ = s.Each(ticket.Context(ctx), class, 3, func(i int, turn *Turn) error { defer turn.Yield(); return step(i) })
	case 3:
		s.Pay(class, account, pause)
	case 4:
		_ = s.Apply(3, 2, step)
	default:
		answer()
	}
}

func TestEveryCoreComesBackAfterCancellationsAndStalls(t *testing.T) {
	for _, cores := range []int{1, 4} {
		s, token := New(host.OS{}, cores, Unlimited), NewAccount(1e6, 0)
		accounts := []*Account{nil, token, token.Named("a"), token.Named("b"), NewAccount(10, 0)}
		var tasks sync.WaitGroup
		for seed := range uint64(32) {
			tasks.Go(func() {
				for r, n := rand.New(rand.NewPCG(seed, 0)), 0; n < 40; n++ {
					use(s.ForLog([]string{"", "old", "new"}[n%3]), r, accounts[r.IntN(len(accounts))])
				}
			})
		}
		tasks.Wait()
		idle := func() bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.free == cores && len(s.holders)+s.root.waiting+len(s.root.active)+s.hung["old"]+s.hung["new"] == 0 && s.turns == [classCount]int{}
		}
		for began := time.Now(); !idle(); time.Sleep(time.Millisecond) { // a worker or a poll may have yet to end
			if time.Since(began) > time.Minute {
				t.Fatalf("with no work left, %d of %d cores are free, and the turns are %v", s.free, cores, s.turns)
			}
		}
	}
}
