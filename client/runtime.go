package client

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"os"
	"time"
)

// Runtime is the client's only source of time and tasks, and its only way to wait. With it and
// crypto/rand replaced, a client runs deterministically inside a simulator.
type Runtime interface {
	// Now reads the wall clock, against which heads' timestamps are checked.
	Now() time.Time
	// Uptime reads a clock that never jumps. It may stand still while the device sleeps.
	Uptime() time.Duration
	// Go starts a task.
	Go(task func())
	// Wait returns nil once done is closed, and an error after limit or when ctx ends.
	// A nil done is never closed, and a negative limit never passes.
	Wait(ctx context.Context, done <-chan struct{}, limit time.Duration) error
}

const forever time.Duration = -1

type systemRuntime struct{ started time.Time }

func (systemRuntime) Now() time.Time          { return time.Now() }
func (r systemRuntime) Uptime() time.Duration { return time.Since(r.started) }
func (systemRuntime) Go(task func())          { go task() }

func (systemRuntime) Wait(ctx context.Context, done <-chan struct{}, limit time.Duration) error {
	var expired <-chan time.Time
	if limit >= 0 {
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

// moment is a reading of both clocks, for whatever goes stale even while the device sleeps.
type moment struct {
	wall   time.Time
	uptime time.Duration
}

// Round drops the monotonic reading, which Sub would prefer, and which stops in a sleep.
func momentOf(r Runtime) moment { return moment{r.Now().Round(0), r.Uptime()} }

// since returns how long may have passed. A wall clock that was set back could hide a sleep, so that counts too.
func (m moment) since(earlier moment) time.Duration {
	return max(m.uptime-earlier.uptime, m.wall.Sub(earlier.wall).Abs())
}

// pause waits until done is closed or limit has passed. It fails only if ctx has ended.
func pause(ctx context.Context, r Runtime, done <-chan struct{}, limit time.Duration) error {
	if r.Wait(ctx, done, limit) != nil {
		return ctx.Err()
	}
	return nil
}

func random() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.BigEndian.Uint64(b[:])
}

// jitter returns between d and twice d, so that clients refused together do not return together.
func jitter(d time.Duration) time.Duration { return d + time.Duration(random()%uint64(d+1)) }
