package cli

import (
	"io"
	"sync"
	"time"
)

// spoolBytes is how much of its log a node keeps for a reader that has stopped.
const spoolBytes = 1 << 20

// spool is a writer that never waits. A node logs from tasks that the log's work depends on,
// so a reader of its standard error that has stopped would otherwise stop it too.
type spool struct {
	to io.Writer

	mu      sync.Mutex
	waiting []byte
	drained chan struct{} // nil unless drain is running, which closes it
}

func newSpool(to io.Writer) *spool { return &spool{to: to} }

// Write drops a line that there is no room for.
func (s *spool) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting) < spoolBytes {
		s.waiting = append(s.waiting, line...)
	}
	if s.drained == nil {
		s.drained = make(chan struct{})
		go s.drain()
	}
	return len(line), nil
}

func (s *spool) drain() {
	for lines := s.take(); len(lines) > 0; lines = s.take() {
		_, _ = s.to.Write(lines) // there is nowhere to report it
	}
}

func (s *spool) take() (lines []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if lines, s.waiting = s.waiting, nil; len(lines) == 0 {
		close(s.drained)
		s.drained = nil
	}
	return lines
}

// flush waits until all has been written, or for limit.
func (s *spool) flush(limit time.Duration) {
	s.mu.Lock()
	drained := s.drained
	s.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(limit):
		}
	}
}

// flushLog gives a node's last lines, which say why it stopped, a few seconds to leave.
func (a *app) flushLog() {
	if s, spooled := a.log.(*spool); spooled {
		s.flush(5 * time.Second)
	}
}
