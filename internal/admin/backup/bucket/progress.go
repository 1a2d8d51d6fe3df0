package bucket

import (
	"context"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/url"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"

	"keyferry.example/keyferry/internal/transport/peer/dial"
)

var errNoTLS = errors.New("the store has redirected a request to an address without TLS")

// newHTTPClient returns a client whose requests may take any time, as long as they never stall for longer than a limit.
// It sends nothing without TLS, even if a store redirects it.
func newHTTPClient(limit time.Duration, authorities *x509.CertPool) *awshttp.BuildableClient {
	return awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) {
		t.TLSClientConfig.RootCAs = authorities
		t.Proxy = func(q *http.Request) (*url.URL, error) { // the one hook that sees every request before it is sent
			if q.URL.Scheme != "https" {
				return nil, errNoTLS
			}
			return http.ProxyFromEnvironment(q)
		}
		// Under HTTP/2 requests share a connection, so the others would keep a stalled one alive.
		t.Protocols, t.TLSClientConfig.NextProtos = new(http.Protocols), nil
		t.Protocols.SetHTTP1(true)
		t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, awshttp.DefaultDialConnectTimeout)
			defer cancel()
			conn, err := dial.Context(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return watchedConn{conn, limit}, nil
		}
	})
}

// watchedConn fails once no read or write has begun for a limit. A write also extends the read that awaits its reply.
type watchedConn struct {
	net.Conn
	limit time.Duration
}

func (c watchedConn) Read(p []byte) (int, error) {
	c.extend()
	return c.Conn.Read(p)
}

func (c watchedConn) Write(p []byte) (int, error) {
	c.extend()
	return c.Conn.Write(p)
}

func (c watchedConn) extend() {
	_ = c.SetDeadline(time.Now().Add(c.limit)) // it fails only on a closed connection, as the read or write then does
}
