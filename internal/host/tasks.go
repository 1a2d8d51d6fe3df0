package host

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Signal wakes every task that waits for some state to change. Its zero value is ready for use.
type Signal struct {
	mu   sync.Mutex
	next chan struct{}
}

// Next returns a channel that the next Fire closes. Take it before reading the state.
func (s *Signal) Next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

// Fire wakes the waiting tasks. Call it after changing the state.
func (s *Signal) Fire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next != nil {
		close(s.next)
		s.next = nil
	}
}

// Until waits for at most limit until ready reports true, asking again after each Fire.
func (s *Signal) Until(ctx context.Context, h Host, limit time.Duration, ready func() bool) error {
	deadline := h.Uptime() + limit
	for {
		changed := s.Next()
		if ready() {
			return nil
		}
		if limit != Forever {
			limit = max(deadline-h.Uptime(), 0)
		}
		if err := h.Wait(ctx, changed, limit); err != nil {
			return err
		}
	}
}

// Each runs job(0) to job(n-1) on at most workers tasks, the caller's among them.
// It waits for all of them and returns the first error in the order of the jobs.
func Each(h Host, n, workers int, job func(i int) error) error {
	if n == 0 {
		return nil
	}
	errs := make([]error, n)
	done := make(chan struct{})
	var started, finished atomic.Int64
	work := func() {
		for i := started.Add(1) - 1; i < int64(n); i = started.Add(1) - 1 {
			errs[i] = job(int(i))
			if finished.Add(1) == int64(n) {
				close(done)
			}
		}
	}
	for range min(n, workers) - 1 {
		h.Go(func() { GrowStack(); work() })
	}
	work()
	return cmp.Or(h.Wait(context.Background(), done, Forever), cmp.Or(errs...))
}

// GrowStack gives a new task a stack of 16 KiB, which a proof needs. That takes one short copy. Left to itself, the
// stack would double several times from deep in the proof, and each copy would take about as long as a search.
//
//go:noinline
func GrowStack() {
	if usesFrame { // the frame counts all the same, and is not cleared
		var frame [12 << 10]byte
		keep(frame[:])
	}
}

// usesFrame is never set, which the compiler cannot know.
var usesFrame bool

//go:noinline
func keep([]byte) {}

// All runs the tasks side by side until each has returned. The first failure cancels the rest.
func All(ctx context.Context, h Host, tasks ...func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if Each(h, len(tasks), len(tasks), func(i int) error {
		err := tasks[i](ctx)
		if err != nil {
			cancel(err)
		}
		return err
	}) != nil {
		return context.Cause(ctx)
	}
	return nil
}
