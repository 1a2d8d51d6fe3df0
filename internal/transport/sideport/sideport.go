// Package sideport serves the HTTP that is not for phones: metrics, the status page and the publisher's API.
package sideport

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// Serve answers requests until ctx ends, and then returns nil. Callers that leave connections open cannot use up the process's descriptors.
func Serve(ctx context.Context, l net.Listener, handler http.Handler) error {
	idle := &idlers{most: min(host.Descriptors()/8, 256)}
	server := &http.Server{
		Handler: handler, ConnState: idle.note,
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: 5 * time.Minute, IdleTimeout: 5 * time.Minute,
	}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(l); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// idlers are the connections that are between requests, the longest idle first.
type idlers struct {
	most  int
	mu    sync.Mutex
	conns []net.Conn
}

func (i *idlers) note(c net.Conn, state http.ConnState) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.conns = slices.DeleteFunc(i.conns, func(other net.Conn) bool { return other == c }); state == http.StateIdle {
		i.conns = append(i.conns, c)
	}
	if len(i.conns) > i.most {
		go i.conns[0].Close() // the farewell of TLS can block
		i.conns = slices.Delete(i.conns, 0, 1)
	}
}
