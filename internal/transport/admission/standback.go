package admission

import (
	"time"

	"keyferry.example/keyferry/internal/host"
)

// StandBack gives up the turn's core for as long as work of another class waits, but not past a time on the monotonic clock.
// It is for work that nobody waits for, whose weight would still take a part of a server that the other class needs whole.
func (t *Turn) StandBack(other Class, until time.Duration) error {
	s := t.scheduler
	inTheWay := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.queues[other].waiting > 0 && s.host.Monotonic() < until
	}
	if !inTheWay() {
		return nil
	}
	return t.Aside(func() (err error) {
		for err == nil && inTheWay() {
			err = host.Sleep(t.ctx, s.host, stallLimit)
		}
		return err
	})
}
