package phone

import (
	"context"
	"os"
	"sync"
	"time"
)

// mostIdle bounds the workers that a burst leaves behind, since the collector scans their stacks.
const mostIdle = 512

// Workers is a client.Runtime on the system's clock, which reuses its goroutines and timers. A new goroutine's
// stack would be copied several times as a lookup deepens it. The zero value is ready for use.
type Workers struct {
	timers sync.Pool

	mu     sync.Mutex
	idle   []chan func() // the last to finish is the next to start, so its stack is still cached
	closed bool
}

// Go starts a task at once, however many are running.
func (w *Workers) Go(task func()) {
	if worker := w.takeIdle(); worker != nil {
		worker <- task
	} else {
		go w.work(task)
	}
}

func (w *Workers) takeIdle() (worker chan func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := len(w.idle) - 1; last >= 0 {
		worker, w.idle = w.idle[last], w.idle[:last]
	}
	return worker
}

func (w *Workers) work(task func()) {
	for tasks := make(chan func(), 1); task != nil; task = <-tasks {
		task()
		w.release(tasks)
	}
}

// release makes a worker idle, or ends it if it is not needed.
func (w *Workers) release(worker chan func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed || len(w.idle) == mostIdle {
		close(worker)
	} else {
		w.idle = append(w.idle, worker)
	}
}

// Close ends each goroutine once it is idle. A later task gets a goroutine of its own.
func (w *Workers) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, worker := range w.idle {
		close(worker)
	}
	w.idle, w.closed = nil, true
}

var started = time.Now()

// Now implements client.Runtime.
func (*Workers) Now() time.Time { return time.Now() }

// Uptime implements client.Runtime.
func (*Workers) Uptime() time.Duration { return time.Since(started) }

// Wait implements client.Runtime.
func (w *Workers) Wait(ctx context.Context, done <-chan struct{}, limit time.Duration) error {
	var expired <-chan time.Time
	if limit >= 0 {
		timer := w.timer(limit)
		defer w.timers.Put(timer)
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-done:
		return nil
	case <-expired:
		return os.ErrDeadlineExceeded
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *Workers) timer(limit time.Duration) *time.Timer {
	timer, ok := w.timers.Get().(*time.Timer)
	if !ok {
		return time.NewTimer(limit)
	}
	timer.Reset(limit)
	return timer
}
