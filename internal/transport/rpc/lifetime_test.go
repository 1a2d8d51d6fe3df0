package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func TestABusyConnectionIsReplacedAndNoCallFails(t *testing.T) {
	r := newRig(t)
	c := r.client(r.enrol(peerID))
	var dials atomic.Int64
	conns, dial := make(chan net.Conn, 1<<10), c.Dial
	c.Lifetime, c.Dial = 100*time.Millisecond, func(ctx context.Context, network, address string) (net.Conn, error) {
		if dials.Add(1) == 2 {
			return nil, syscall.ECONNREFUSED
		}
		conn, err := dial(ctx, network, address)
		conns <- conn
		return conn, err
	}
	call := func() {
		if _, err := echo.Call(t.Context(), c, "server", new(blob), patience); err != nil {
			t.Fatal(err)
		}
	}
	call()
	for range 2 {
		for old, deadline := <-conns, time.Now().Add(patience); old.SetDeadline(time.Time{}) == nil; time.Sleep(time.Millisecond) {
			if call(); time.Now().After(deadline) {
				t.Fatal("the old connection is still open")
			}
		}
	}
}
