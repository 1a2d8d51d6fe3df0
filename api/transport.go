package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// MaxReply bounds what a client accepts from a replica.
const MaxReply = 128 << 20

// HTTPOptions configures an HTTPTransport.
type HTTPOptions struct {
	// Roots are the authorities that certify replicas. Nil means the system's.
	Roots *x509.CertPool
	// Plain asks for replies as the draft's bytes, which are several times as many.
	Plain bool
	// Deprecated: replies are compact unless Plain is set.
	Compact bool
	// Timeout is how long a search or a request for a head may go without progress, connecting
	// included. A reply that keeps arriving is waited for. It defaults to 2 s.
	Timeout time.Duration
	// SlowTimeout is the same for every other request. It defaults to 20 s.
	SlowTimeout time.Duration
}

// HTTPTransport is the Transport over HTTPS. It keeps connections open between requests, resumes
// their TLS sessions once they have closed, follows no redirect, and is safe for concurrent use.
type HTTPTransport struct {
	options HTTPOptions
	pools   sync.Map // *http.Transport by URL
}

// NewHTTPTransport returns a transport that has no connections yet.
func NewHTTPTransport(o HTTPOptions) *HTTPTransport {
	o.Timeout, o.SlowTimeout = cmp.Or(o.Timeout, 2*time.Second), cmp.Or(o.SlowTimeout, 20*time.Second)
	return &HTTPTransport{options: o}
}

// pool returns the connections to one address. Each address has its own, since TLS files a session
// under the host's name alone, and two logs on one host cannot resume each other's.
func (t *HTTPTransport) pool(url string) *http.Transport {
	pool, known := t.pools.Load(url)
	if !known {
		// Setting a dialler here would stop net/http from using a browser's fetch.
		pool, _ = t.pools.LoadOrStore(url, &http.Transport{
			TLSClientConfig: &tls.Config{
				RootCAs: t.options.Roots, MinVersion: tls.VersionTLS13, ClientSessionCache: tls.NewLRUClientSessionCache(1),
			},
			TLSHandshakeTimeout: t.options.SlowTimeout,
			MaxIdleConnsPerHost: 1024,
			IdleConnTimeout:     4 * time.Minute, // less than a replica's
			ReadBufferSize:      16 << 10,
			DisableCompression:  true,
		})
	}
	return pool.(*http.Transport)
}

// Close closes the connections that are idle. The transport can still be used.
func (t *HTTPTransport) Close() {
	for _, pool := range t.pools.Range {
		pool.(*http.Transport).CloseIdleConnections()
	}
}

// RoundTrip implements Transport.
func (t *HTTPTransport) RoundTrip(ctx context.Context, url string, request *Request) (*Reply, error) {
	limit := t.options.SlowTimeout
	if request.Op == OpSearch || request.Op == OpHead {
		limit = t.options.Timeout
	}
	limited, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(limit, cancel)
	defer stalled.Stop()
	reply, err := t.exchange(limited, url, request, func() {
		stalled.Reset(limit)
		if request.Progress != nil {
			request.Progress()
		}
	})
	if err != nil && limited.Err() != nil && ctx.Err() == nil { // this must not pass for the caller's cancellation
		return nil, Errorf(Unavailable, "%s made no progress for %v", url, limit)
	}
	return reply, err
}

func (t *HTTPTransport) exchange(ctx context.Context, url string, request *Request, progress func()) (*Reply, error) {
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, url+PathPrefix+string(request.Op), bytes.NewReader(request.Body))
	if err != nil {
		return nil, err
	}
	t.describe(post.Header, request)
	response, err := t.pool(url).RoundTrip(post)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", url, err)
	}
	defer response.Body.Close()
	flag := func(name string) bool { return response.Header.Get(name) == HeaderTrue }
	reply := &Reply{Absent: flag(HeaderAbsent), Sealed: flag(HeaderSealed)}
	body, err := readBodyOf(response, progress)
	if err == nil {
		err = reply.Decode(request.Op, response.Header.Get("Content-Encoding"), body)
	}
	switch {
	case err != nil: // not a refusal, since the request may have been carried out
		return nil, Errorf(Unavailable, "%s: %v", url, err)
	case response.StatusCode != http.StatusOK:
		refusal := ParseRefusal(response.StatusCode, reply.Body)
		refusal.RetryAfter = cmp.Or(refusal.RetryAfter, retryAfter(response.Header))
		return nil, refusal
	case !mayBeReply(response.Header.Get("Content-Type"), reply.Body):
		return nil, Errorf(Unavailable, "%s: the answer is not a replica's; is a proxy or a sign-in page in the way?", url)
	}
	return reply, nil
}

// mayBeReply tells a reply from another server's page. A proof speaks for itself if a proxy has
// dropped its type, but an empty reply has only its type to show where it is from.
func mayBeReply(contentType string, body []byte) bool {
	return strings.HasPrefix(contentType, ContentType) || contentType == "" && len(body) > 0
}

func (t *HTTPTransport) describe(header http.Header, request *Request) {
	header.Set("Content-Type", ContentType)
	if request.Op != OpUpdate {
		header["Idempotency-Key"] = nil // not sent: it lets net/http retry on a connection that had closed
	}
	if request.Token != "" {
		header.Set("Authorization", "Bearer "+request.Token)
	}
	if request.MinSize > 0 {
		header.Set(HeaderMinSize, strconv.FormatUint(uint64(request.MinSize), 10))
	}
	if request.Closing {
		header.Set(HeaderClosing, HeaderTrue)
	}
	if request.Nonce != "" {
		header.Set(HeaderNonce, request.Nonce)
	}
	if !t.options.Plain {
		header.Set("Accept-Encoding", AcceptEncodings)
	}
}

func readBodyOf(response *http.Response, progress func()) ([]byte, error) {
	const trusted = 1 << 20 // a greater length is believed only as its bytes arrive
	body := bytes.NewBuffer(make([]byte, 0, min(response.ContentLength, trusted)+bytes.MinRead))
	for body.Len() <= MaxReply {
		n, err := body.ReadFrom(io.LimitReader(response.Body, ProgressStep))
		if err != nil || n < ProgressStep {
			return body.Bytes(), err
		}
		progress()
	}
	return nil, fmt.Errorf("the reply exceeds %d bytes", MaxReply)
}
