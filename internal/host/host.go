// Package host is everything that server logic asks of its machine: time, tasks and a disk.
// The simulator supplies its own, and so runs the production logic from a seed.
//
// Code that takes a Host blocks only inside Host.Wait, Host.Yield or a network call, never while it holds a
// mutex. It starts no goroutine or timer of its own, draws randomness only from crypto/rand, and
// lets no map's order show.
package host

import (
	"context"
	"errors"
	"time"
)

// Forever is a limit on waiting that never passes.
const Forever time.Duration = -1

// ErrTimeout reports that a wait reached its limit.
var ErrTimeout = errors.New("timed out")

// Host supplies time and tasks.
type Host interface {
	// Now reads the wall clock, which may be wrong and may jump.
	Now() time.Time
	// Uptime reads a clock that never jumps and keeps running through a suspend.
	// It may stand still while a virtual machine is frozen.
	Uptime() time.Duration
	// Monotonic reads a clock for timing work, which never jumps. It is cheaper than Uptime, but may stand still through a suspend.
	Monotonic() time.Duration
	// Go starts a task.
	Go(task func())
	// After starts a task once a delay has passed, unless stop is called first. Stop reports whether it was,
	// and may be called only once. Until the task starts it has no stack, so it is cheaper than one that waits.
	After(delay time.Duration, task func()) (stop func() bool)
	// Yield returns once the tasks that are ready to run, or that the network can wake, have had a processor.
	Yield()
	// Wait returns nil once done is closed, ErrTimeout after limit, or the context's error.
	// Nothing is ever sent on done. A nil done is never closed.
	Wait(ctx context.Context, done <-chan struct{}, limit time.Duration) error
}

// Sleep waits for d. It fails only if ctx ends first.
func Sleep(ctx context.Context, h Host, d time.Duration) error {
	if err := h.Wait(ctx, nil, max(d, 0)); !errors.Is(err, ErrTimeout) {
		return err
	}
	return nil
}
