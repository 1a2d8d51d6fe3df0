//go:build !nohttp

package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"keyferry.example/keyferry/internal/transport/peer/dial"
	"keyferry.example/keyferry/kt/archive"
)

// HTTPOptions configures an HTTPTransport.
type HTTPOptions struct {
	// Roots are the authorities that certify replicas. Nil means the system's.
	Roots *x509.CertPool
	// Plain asks for replies as the draft's bytes, and saves the client 11 to 36 µs a search in expanding them. It is
	// off because they are up to four times as many. Turn it on to look at the draft's bytes. See journal/short-form.md.
	Plain bool
	// Timeout is how long a search or a request for a head may go without progress, connecting
	// included. A reply that keeps arriving is waited for. It defaults to 2 s, and stretches
	// towards SlowTimeout for an address that is silent or far away.
	Timeout time.Duration
	// SlowTimeout takes the place of Timeout for every other request. It defaults to 20 s.
	SlowTimeout time.Duration
}

// HTTPTransport is the Transport over HTTPS. It keeps connections open between requests, resumes
// their TLS sessions once they have closed, follows no redirect, and is safe for concurrent use.
// An anonymous request gets a connection and a session of its own, from the same network address.
type HTTPTransport struct {
	options HTTPOptions
	pools   sync.Map // *pool by URL
}

// NewHTTPTransport returns a transport that has no connections yet.
func NewHTTPTransport(o HTTPOptions) *HTTPTransport {
	o.Timeout, o.SlowTimeout = cmp.Or(o.Timeout, defaultTimeout), cmp.Or(o.SlowTimeout, defaultSlowTimeout)
	return &HTTPTransport{options: o}
}

// pool is the connections to one address. Each address has its own, since TLS files a session
// under the host's name alone, and two logs on one host cannot resume each other's.
type pool struct {
	sessions tls.ClientSessionCache
	link     link

	mu      sync.Mutex
	open    *http.Transport
	solvent time.Time // by which the renewals so far will have been earned back
}

// An address's connections are renewed at most renewalBurst times at once, and then once in renewalGap.
// Without a limit, a log that refuses everything would get a handshake with each request.
const (
	renewalBurst = 3
	renewalGap   = time.Second
)

func (t *HTTPTransport) pool(url string) *pool {
	stored, known := t.pools.Load(url)
	if !known {
		sessions := tls.NewLRUClientSessionCache(1)
		stored, _ = t.pools.LoadOrStore(url, &pool{sessions: sessions, open: t.newPool(sessions)})
	}
	return stored.(*pool)
}

// connections returns those that are open to an address or, with renew, closes them as they fall idle.
func (t *HTTPTransport) connections(url string, renew bool) *http.Transport {
	p := t.pool(url)
	p.mu.Lock()
	defer p.mu.Unlock()
	if !renew {
		return p.open
	}
	if owed := max(time.Until(p.solvent), 0) + renewalGap; owed <= renewalBurst*renewalGap {
		go p.open.CloseIdleConnections() // a farewell can block on a dead connection
		p.open, p.solvent = t.newPool(p.sessions), time.Now().Add(owed)
	}
	return p.open
}

// newPool without sessions returns a transport that keeps nothing from one request to the next.
func (t *HTTPTransport) newPool(sessions tls.ClientSessionCache) *http.Transport {
	pool := &http.Transport{
		TLSClientConfig:     &tls.Config{RootCAs: t.options.Roots, MinVersion: tls.VersionTLS13, ClientSessionCache: sessions},
		TLSHandshakeTimeout: t.options.SlowTimeout,
		DisableKeepAlives:   sessions == nil,
		MaxIdleConnsPerHost: 1024,
		IdleConnTimeout:     4 * time.Minute, // less than a replica's
		ReadBufferSize:      16 << 10,
		DisableCompression:  true,
	}
	pool.TLSClientConfig.VerifyConnection = t.verifyResumed
	if runtime.GOOS != "js" { // where a dialler would stop net/http from using the browser's fetch
		pool.DialContext = dial.Context
	}
	return pool
}

// verifyResumed checks a resumed session's certificates again, since crypto/tls then applies none of the roots' constraints.
func (t *HTTPTransport) verifyResumed(state tls.ConnectionState) error {
	if !state.DidResume || t.options.Roots == nil {
		return nil
	}
	intermediates := x509.NewCertPool()
	for _, certificate := range state.PeerCertificates[1:] {
		intermediates.AddCert(certificate)
	}
	_, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: t.options.Roots, Intermediates: intermediates})
	return err
}

// Forget implements Forgetter.
func (t *HTTPTransport) Forget() {
	for url := range t.pools.Range {
		open := t.connections(url.(string), false)
		t.pools.Delete(url)
		go open.CloseIdleConnections()
	}
}

// Close closes the connections that are idle. The transport can still be used.
func (t *HTTPTransport) Close() {
	for url := range t.pools.Range {
		t.connections(url.(string), false).CloseIdleConnections()
	}
}

// RoundTrip implements Transport.
func (t *HTTPTransport) RoundTrip(ctx context.Context, url string, request *Request) (*Reply, error) {
	pool := t.connections(url, request.Reconnect && !request.Anonymous)
	if request.Anonymous {
		pool = t.newPool(nil)
	}
	var turnedAway atomic.Bool
	trace := &httptrace.ClientTrace{TLSHandshakeDone: func(_ tls.ConnectionState, err error) { turnedAway.Store(closedByPeer(err)) }}
	if connecting := request.Connecting; connecting != nil {
		trace.DNSStart = func(httptrace.DNSStartInfo) { connecting() }
		trace.ConnectStart = func(string, string) { connecting() }
	}
	over := senderTransport{SenderOf(pool.RoundTrip), &t.pool(url).link, t.options.Plain, t.options.Timeout, t.options.SlowTimeout}
	reply, err := over.RoundTrip(httptrace.WithClientTrace(ctx, trace), url, request)
	if turnedAway.Load() && closedByPeer(err) {
		return nil, TurnedAway.Refusal(err.Error())
	}
	return reply, err
}

func closedByPeer(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// FetchFrom returns the reader of archives that any file server publishes under a URL.
// It sends no token, and the server need not be trusted.
func FetchFrom(client *http.Client, baseURL string) archive.Fetch {
	return FetchOver(SenderOf(client.Do), baseURL)
}

// SenderOf returns the Sender that makes each request with a function of net/http, such as a Transport's RoundTrip.
func SenderOf(do func(*http.Request) (*http.Response, error)) Sender {
	return func(ctx context.Context, r *HTTPRequest) (*HTTPResponse, error) {
		request, err := http.NewRequestWithContext(ctx, r.Method, r.URL, bytes.NewReader(r.Body))
		if err != nil {
			return nil, err
		}
		for name, value := range r.Header {
			request.Header.Set(name, value)
		}
		if r.Idempotent {
			request.Header["Idempotency-Key"] = nil // not sent: it lets net/http retry on a connection that had closed
		}
		response, err := do(request) //nolint:bodyclose // a Sender's caller does
		if err != nil {
			return nil, err
		}
		return &HTTPResponse{response.StatusCode, response.Header.Get, response.ContentLength, response.Body}, nil
	}
}
