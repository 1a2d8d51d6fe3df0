package rpc

import (
	"context"
	"errors"
	"math"
	"net"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// A node that began every handshake at once would finish none before its callers gave up and dialled again.
// So a few compute at a time, and one that has waited handshakePatience is dropped, which leaves the others time to finish.
const handshakePatience = dialLimit / 2

var errAbandoned = errors.New("its caller has given the handshake up, or soon will")

func newHandshakePlaces() *host.Slots {
	return host.NewSlots(host.OS{}, min(runtime.GOMAXPROCS(0), 16), math.MaxInt)
}

// newcomer is an accepted connection. It holds a place from its caller's first message until its own reply, so never while it waits for that caller.
type newcomer struct {
	net.Conn
	raw      net.Conn
	places   *host.Slots
	accepted time.Time
	placed   atomic.Bool
}

// begin waits until the handshake may compute. The caller must call leave in the end.
func (c *newcomer) begin(ctx context.Context) error {
	if c.places.Take(ctx, max(handshakePatience-time.Since(c.accepted), 0)) != nil {
		return errAbandoned
	}
	if c.placed.Store(true); hasHungUp(c.raw) {
		return errAbandoned
	}
	return nil
}

func (c *newcomer) leave() {
	if c.placed.Load() && c.placed.Swap(false) {
		c.places.Release()
	}
}

// Write implements net.Conn.
func (c *newcomer) Write(p []byte) (int, error) {
	c.leave()
	return c.Conn.Write(p)
}

// hasHungUp reports whether a connection's next read would find its end.
func hasHungUp(conn net.Conn) (gone bool) {
	control(conn, func(fd int) {
		n, _, err := syscall.Recvfrom(fd, make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		gone = n == 0 && err == nil || errors.Is(err, syscall.ECONNRESET)
	})
	return gone
}
