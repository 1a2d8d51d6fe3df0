package load

import (
	"math/rand/v2"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/population"
)

// This file lets a scenario steer a running load, and see how far its operations have finished.

// Pause leaves out every operation that falls due until resume is called.
func (l *Load) Pause() (resume func()) {
	l.paused.Store(true)
	return func() { l.paused.Store(false) }
}

// Share makes room for a process that gets only idle processors, until stop is called. While the generator is so
// starved that it gives up lookups, it sends none for half of the time. A generator that keeps up is not affected.
func (l *Load) Share() (stop func()) {
	l.sharing.Store(true)
	return func() { l.sharing.Store(false) }
}

// Focus sends the whole load, and its surges, to the labels that fit, until release is called.
func (l *Load) Focus(fits func(label []byte) bool) (release func()) {
	l.focus.Store(&fits)
	return func() { l.focus.Store(nil) }
}

// focusDraws bounds the search for an account in focus, since a small directory may have none.
const focusDraws = 1000

// inFocus draws accounts until one is in focus.
func (l *Load) inFocus(r *rand.Rand, draw func(*rand.Rand) population.Account) population.Account {
	account, fits := draw(r), l.focus.Load()
	for i := 0; fits != nil && i < focusDraws && !(*fits)(l.People.Label(account)); i++ {
		account = draw(r)
	}
	return account
}

// Settled returns when the oldest operation in flight was scheduled, or the present if there is none.
func (l *Load) Settled() time.Time {
	l.unfinished.mu.Lock()
	defer l.unfinished.mu.Unlock()
	oldest := time.Now()
	for scheduled := range l.unfinished.times {
		if scheduled.Before(oldest) {
			oldest = *scheduled
		}
	}
	return oldest
}

// unfinished is the set of the operations in flight, each known by its own copy of its scheduled time.
type unfinished struct {
	mu    sync.Mutex
	times map[*time.Time]bool
}

func (u *unfinished) track(do job) job {
	return func(scheduled time.Time) {
		u.mu.Lock()
		if u.times == nil {
			u.times = map[*time.Time]bool{}
		}
		u.times[&scheduled] = true
		u.mu.Unlock()
		do(scheduled)
		u.mu.Lock()
		delete(u.times, &scheduled)
		u.mu.Unlock()
	}
}
