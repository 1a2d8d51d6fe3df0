// Package idlers bounds the connections on which a server waits for its callers, so that they cannot use up its descriptors.
package idlers

import (
	"net"
	"slices"
	"sync"

	"keyferry.example/keyferry/internal/host"
)

// Set is safe for concurrent use.
type Set struct {
	Most  int
	mu    sync.Mutex
	conns []net.Conn // the longest idle first
}

// Silent returns a set for one listener's connections that have yet to say what they want.
func Silent() *Set { return &Set{Most: min(host.Descriptors()/16, 4096)} }

// Add closes the longest idle connection if there are then too many.
func (s *Set) Add(c net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conns = append(s.conns, c); len(s.conns) > s.Most {
		go s.conns[0].Close() // the farewell of TLS can block
		s.conns = slices.Delete(s.conns, 0, 1)
	}
}

// Remove does nothing to a connection that is not in the set.
func (s *Set) Remove(c net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conns = slices.DeleteFunc(s.conns, func(other net.Conn) bool { return other == c })
}
