package bench

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

// callers lends each request an HTTP client that nobody else is using. One pool for all would dial for every request
// that finds no idle connection, and a server that is full of lookups closes the handshakes that it has no time for.
type callers struct {
	idle  chan api.Transport
	pools []*http.Transport
}

// newCallers returns so many, which have a connection each. Over HTTP/2 they share one.
func newCallers(count int, roots *x509.CertPool, http2 bool) *callers {
	c := &callers{idle: make(chan api.Transport, count)}
	for i := range count {
		if i == 0 || !http2 {
			c.pools = append(c.pools, &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: http2})
		}
		c.idle <- api.TransportOver(api.SenderOf(c.pools[len(c.pools)-1].RoundTrip))
	}
	return c
}

// RoundTrip implements api.Transport.
func (c *callers) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	transport := <-c.idle
	defer func() { c.idle <- transport }()
	return transport.RoundTrip(ctx, url, request)
}

// connect opens the connections one after another, so that no handshake competes with a load, or counts in its cost.
func (c *callers) connect(ctx context.Context, url string) error {
	for range c.pools {
		if _, err := c.RoundTrip(ctx, url, &api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()}); err != nil {
			return err
		}
	}
	return nil
}

func (c *callers) close() {
	for _, pool := range c.pools {
		pool.CloseIdleConnections()
	}
}
