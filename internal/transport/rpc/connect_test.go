package rpc

import (
	"context"
	"net"
	"testing"
)

func TestACallUsesTheConnectionThatWasOpenedAheadOfIt(t *testing.T) {
	r := newRig(t)
	c, dialled := r.client(r.enrol(serverID)), make(chan struct{}, 8)
	dial := c.Dial
	c.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialled <- struct{}{}
		return dial(ctx, network, address)
	}
	c.Connect("server", echo.Name)
	<-dialled
	c.Connect("server", echo.Name)
	if err := r.echo(c, "hello"); err != nil || len(dialled) > 0 {
		t.Errorf("the call got %v, after %d further dials", err, len(dialled))
	}
}
