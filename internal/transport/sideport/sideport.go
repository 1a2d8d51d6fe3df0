// Package sideport serves the HTTP that is not for phones: metrics, the status page and the publisher's API.
package sideport

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/idlers"
)

// Serve answers requests until ctx ends, and then returns nil. Callers that leave connections open cannot use up the process's descriptors.
func Serve(ctx context.Context, l net.Listener, handler http.Handler) error {
	waiting := map[http.ConnState]*idlers.Set{http.StateNew: idlers.Silent(), http.StateIdle: {Most: min(host.Descriptors()/8, 256)}}
	note := func(c net.Conn, now http.ConnState) {
		for state, set := range waiting {
			if set.Remove(c); state == now {
				set.Add(c)
			}
		}
	}
	server := &http.Server{
		Handler: handler, ConnState: note,
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: 5 * time.Minute, IdleTimeout: 5 * time.Minute,
	}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(l); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
