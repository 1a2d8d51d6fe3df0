//go:build !nohttp

package api_test

import (
	"net"
	"testing"

	"keyferry.example/keyferry/api"
)

func TestAClosedHandshakeIsToldFromADeadAddress(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
		}
	}()
	transport := api.NewHTTPTransport(api.HTTPOptions{})
	ask := func(address string) error {
		_, err := transport.RoundTrip(t.Context(), "https://"+address, &api.Request{Op: api.OpDistinguished})
		return err
	}
	for range 20 { // the connection may close before or after the client's first bytes
		if err := ask(listener.Addr().String()); api.ReasonOf(err) != api.TurnedAway {
			t.Fatalf("a closed handshake gave %v", err)
		}
	}
	const dead = "127.0.0.1:0" // no process can listen there
	if err := ask(dead); !api.Is(err, api.Unavailable) || api.ReasonOf(err) != "" {
		t.Errorf("a dead address gave %v", err)
	}
}
