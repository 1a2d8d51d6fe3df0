package rpc

import (
	"context"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
)

// Suspects remembers, for a while, the nodes that failed to answer.
type Suspects struct {
	Host  host.Host
	until sync.Map // node name to the uptime at which it is tried again
}

// Add suspects a node for d.
func (s *Suspects) Add(node string, d time.Duration) { s.until.Store(node, s.Host.Uptime()+d) }

// suspicion is how long Judge has a node passed over.
const suspicion = time.Second

// Judge suspects a node if a call's error says that it cannot answer for now. It returns the error.
func (s *Suspects) Judge(ctx context.Context, node string, err error) error {
	if err != nil && ctx.Err() == nil && (api.Is(err, api.Unavailable) || api.Is(err, api.Behind)) {
		s.Add(node, suspicion)
	}
	return err
}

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
