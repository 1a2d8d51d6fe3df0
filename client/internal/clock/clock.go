// Package clock is the client's only source of time and tasks, and its only way to wait.
package clock

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"
	"runtime/debug"
	"sync"
	"time"
)

// Runtime is client.Runtime, which says what each method must do.
type Runtime interface {
	Now() time.Time
	Uptime() time.Duration
	Go(task func())
	Wait(ctx context.Context, done <-chan struct{}, limit time.Duration) error
}

// Forever is a limit that never passes.
const Forever time.Duration = -1

// System returns the system's clock, with goroutines for tasks.
func System() Runtime { return system{time.Now()} }

type system struct{ started time.Time }

func (system) Now() time.Time          { return time.Now() }
func (s system) Uptime() time.Duration { return time.Since(s.started) }
func (system) Go(task func())          { go task() }

// passed stands in for a timer of no length. In a synctest bubble, two of those at once crash the race detector (go.dev/issue/78156).
var passed = func() chan time.Time {
	c := make(chan time.Time)
	close(c)
	return c
}()

func (system) Wait(ctx context.Context, done <-chan struct{}, limit time.Duration) error {
	var expired <-chan time.Time
	if limit == 0 {
		expired = passed
	} else if limit > 0 {
		timer := time.NewTimer(limit)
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

// Moment is a reading of both clocks, for whatever goes stale even while the device sleeps.
type Moment struct {
	wall   time.Time
	uptime time.Duration
}

// Read drops the monotonic reading of the wall clock, which Sub would prefer, and which stops in a sleep.
func Read(r Runtime) Moment { return Moment{r.Now().Round(0), r.Uptime()} }

// Since returns how long may have passed. A wall clock that was set back could hide a sleep, so that counts too.
func (m Moment) Since(earlier Moment) time.Duration {
	return max(m.uptime-earlier.uptime, m.wall.Sub(earlier.wall).Abs())
}

// Pause waits until done is closed or limit has passed. It fails only if ctx has ended.
func Pause(ctx context.Context, r Runtime, done <-chan struct{}, limit time.Duration) error {
	if r.Wait(ctx, done, limit) != nil {
		return ctx.Err()
	}
	return nil
}

// After calls f once limit has passed, unless ctx ends first.
func After(ctx context.Context, r Runtime, limit time.Duration, f func()) {
	r.Go(func() {
		if Pause(ctx, r, nil, max(limit, 0)) == nil {
			f()
		}
	})
}

// Detach returns a callback of the app's, made to run on a task of its own, and to be awaited only while its context lasts.
// A call that follows a recovery waits for all others to end, so one callback that ignored its context could stop every call.
func Detach[A, R any](r Runtime, callback func(context.Context, A) (R, error)) func(context.Context, A) (R, error) {
	return func(ctx context.Context, argument A) (none R, _ error) {
		var outcome struct {
			result R
			err    error
		}
		done := make(chan struct{})
		r.Go(func() {
			defer close(done)
			Contain(&outcome.err, func() { outcome.result, outcome.err = callback(ctx, argument) })
		})
		if err := Pause(ctx, r, done, Forever); err != nil {
			return none, err
		}
		return outcome.result, outcome.err
	}
}

// Contain runs code of the app's on a task that the client has started, where the app could not recover from a panic.
// If the code does not return, as after runtime.Goexit too, it sets failure.
func Contain(failure *error, run func()) {
	returned := false
	defer func() {
		if !returned {
			*failure = fmt.Errorf("a callback of the app's did not return: %v\n%s", recover(), debug.Stack())
		}
	}()
	run()
	returned = true
}

// Random draws from crypto/rand, which a simulator replaces.
func Random() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.BigEndian.Uint64(b[:])
}

// Jitter returns between d and twice d, so that clients refused together do not return together.
func Jitter(d time.Duration) time.Duration { return d + time.Duration(Random()%uint64(d+1)) }

// Gates lets one task at a time through each name. Unlike a mutex, it waits through a Runtime and gives up
// with a context. Its zero value is ready for use.
type Gates struct {
	mu    sync.Mutex
	taken map[string]chan struct{}
}

// Enter waits until no other task is behind the named gate.
func (g *Gates) Enter(ctx context.Context, r Runtime, name string) (leave func(), err error) {
	for mine := make(chan struct{}); err == nil; {
		g.mu.Lock()
		holder, taken := g.taken[name]
		if g.taken == nil {
			g.taken = map[string]chan struct{}{}
		}
		if !taken {
			g.taken[name] = mine
		}
		g.mu.Unlock()
		if !taken {
			return func() {
				g.mu.Lock()
				defer g.mu.Unlock()
				delete(g.taken, name)
				close(mine)
			}, nil
		}
		err = Pause(ctx, r, holder, Forever)
	}
	return nil, err
}
