package rpc

import (
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// Suspects remembers, for a while, the nodes that failed to answer.
type Suspects struct {
	Host  host.Host
	until sync.Map // node name to the uptime at which it is tried again
}

// Add suspects a node for d.
func (s *Suspects) Add(node string, d time.Duration) { s.until.Store(node, s.Host.Uptime()+d) }

// Remove clears a node.
func (s *Suspects) Remove(node string) { s.until.Delete(node) }

// Has reports whether a node is under suspicion.
func (s *Suspects) Has(node string) bool {
	until, ok := s.until.Load(node)
	if ok && s.Host.Uptime() >= until.(time.Duration) {
		s.until.CompareAndDelete(node, until)
		return false
	}
	return ok
}
