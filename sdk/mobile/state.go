package keyferry

import (
	"fmt"
	"sync"

	"keyferry.example/keyferry/client"
)

var errClosed = fmt.Errorf("%w: the client is closed", client.ErrState)

// state is a file that takes no saves once it is closed, since another client may have opened it by then.
type state struct {
	*client.File
	mu     sync.Mutex
	closed bool
}

func openState(path string) (*state, error) {
	file, err := client.OpenFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrState, err)
	}
	return &state{File: file}, nil
}

func (s *state) Save(changes []client.Record) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return errClosed
	}
	return s.File.Save(changes)
}

func (s *state) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	return s.File.Close()
}
