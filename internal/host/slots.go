package host

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// ErrCrowded reports that too many tasks already wait for a slot.
var ErrCrowded = errors.New("too many waiting")

// Slots bounds how many tasks do something at once. They get their turns in order of arrival.
type Slots struct {
	host     Host
	maxQueue int

	mu    sync.Mutex
	free  int
	queue []chan struct{}
}

// NewSlots returns n slots, for which at most maxQueue tasks may wait.
func NewSlots(h Host, n, maxQueue int) *Slots { return &Slots{host: h, free: n, maxQueue: maxQueue} }

// Take waits at most limit for a slot. After a nil error the caller must call Release.
func (s *Slots) Take(ctx context.Context, limit time.Duration) error {
	turn, err := s.enqueue()
	if turn == nil {
		return err
	}
	if err = s.host.Wait(ctx, turn, limit); err == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.queue, turn)
	if i < 0 {
		return nil // the turn came as the wait ended
	}
	s.queue = slices.Delete(s.queue, i, i+1)
	return err
}

// enqueue takes a free slot, or returns a channel that is closed when one is handed over.
func (s *Slots) enqueue() (turn chan struct{}, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.free > 0:
		s.free--
	case len(s.queue) >= s.maxQueue:
		err = ErrCrowded
	default:
		turn = make(chan struct{})
		s.queue = append(s.queue, turn)
	}
	return turn, err
}

// Release gives a slot back.
func (s *Slots) Release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 {
		s.free++
		return
	}
	close(s.queue[0])
	s.queue = s.queue[1:]
}
