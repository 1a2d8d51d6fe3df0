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
	// Timeout bounds a search or a request for a head, connecting included. It defaults to 2 s.
	Timeout time.Duration
	// SlowTimeout bounds every other request. It defaults to 20 s.
	SlowTimeout time.Duration
}

// HTTPTransport is the Transport over HTTPS. It keeps connections open between requests,
// follows no redirect, and is safe for concurrent use.
type HTTPTransport struct {
	options HTTPOptions
	pool    *http.Transport
}

// NewHTTPTransport returns a transport that has no connections yet.
func NewHTTPTransport(o HTTPOptions) *HTTPTransport {
	o.Timeout, o.SlowTimeout = cmp.Or(o.Timeout, 2*time.Second), cmp.Or(o.SlowTimeout, 20*time.Second)
	// Setting a dialler here would stop net/http from using a browser's fetch.
	return &HTTPTransport{o, &http.Transport{
		TLSClientConfig:     &tls.Config{RootCAs: o.Roots, MinVersion: tls.VersionTLS13},
		TLSHandshakeTimeout: o.SlowTimeout,
		MaxIdleConnsPerHost: 1024,
		IdleConnTimeout:     4 * time.Minute, // less than a replica's
		ReadBufferSize:      16 << 10,
		DisableCompression:  true,
	}}
}

// Close closes the connections that are idle.
func (t *HTTPTransport) Close() { t.pool.CloseIdleConnections() }

// RoundTrip implements Transport.
func (t *HTTPTransport) RoundTrip(ctx context.Context, url string, request *Request) (*Reply, error) {
	limit := t.options.SlowTimeout
	if request.Op == OpSearch || request.Op == OpHead {
		limit = t.options.Timeout
	}
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	reply, err := t.exchange(limited, url, request)
	if err != nil && limited.Err() != nil && ctx.Err() == nil { // this deadline must not pass for the caller's
		return nil, Errorf(Unavailable, "%s did not answer within %v", url, limit)
	}
	return reply, err
}

func (t *HTTPTransport) exchange(ctx context.Context, url string, request *Request) (*Reply, error) {
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, url+PathPrefix+string(request.Op), bytes.NewReader(request.Body))
	if err != nil {
		return nil, err
	}
	t.describe(post.Header, request)
	response, err := t.pool.RoundTrip(post)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", url, err)
	}
	defer response.Body.Close()
	body, err := readResponse(request.Op, response)
	switch {
	case err != nil: // not a refusal, since the request may have been carried out
		return nil, Errorf(Unavailable, "%s: %v", url, err)
	case response.StatusCode != http.StatusOK:
		refusal := ParseRefusal(response.StatusCode, body)
		refusal.RetryAfter = cmp.Or(refusal.RetryAfter, retryAfter(response.Header))
		return nil, refusal
	case !mayBeReply(response.Header.Get("Content-Type"), body):
		return nil, Errorf(Unavailable, "%s: the answer is not a replica's; is a proxy or a sign-in page in the way?", url)
	}
	flag := func(name string) bool { return response.Header.Get(name) == HeaderTrue }
	return &Reply{Body: body, Absent: flag(HeaderAbsent), Sealed: flag(HeaderSealed)}, nil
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

func readResponse(op Op, response *http.Response) ([]byte, error) {
	const trusted = 1 << 20 // a greater length is believed only as its bytes arrive
	body := bytes.NewBuffer(make([]byte, 0, min(response.ContentLength, trusted)+bytes.MinRead))
	n, err := body.ReadFrom(io.LimitReader(response.Body, MaxReply+1))
	switch {
	case err != nil:
		return nil, err
	case n > MaxReply:
		return nil, fmt.Errorf("the reply exceeds %d bytes", MaxReply)
	}
	return DecodeBody(op, response.Header.Get("Content-Encoding"), body.Bytes())
}
