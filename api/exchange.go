package api

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"time"

	"keyferry.example/keyferry/kt"
)

// MaxReply bounds what a client accepts from a replica.
const MaxReply = 128 << 20

const (
	defaultTimeout     = 2 * time.Second
	defaultSlowTimeout = 20 * time.Second
)

// Sender makes one HTTP request, and gives it up when the context ends. It stands in for net/http where
// the platform has an HTTP client of its own, as a browser does. The build tag nohttp then leaves
// net/http and crypto/tls out of this package and of package client, which took the compressed WebAssembly
// from 3.56 to 2.25 MB. It is off because client.Open needs them, so set it only with a Sender. See journal/sdks.md.
type Sender func(context.Context, *HTTPRequest) (*HTTPResponse, error)

// HTTPRequest is what a Sender sends. A POST must not follow a redirect.
type HTTPRequest struct {
	Method, URL string
	Header      map[string]string
	Body        []byte
	Idempotent  bool // it may be sent again if the connection had closed
	Anonymous   bool // see Request.Anonymous
}

// HTTPResponse is what a Sender receives. Its caller closes Body.
type HTTPResponse struct {
	Status int
	Header func(name string) string
	Length int64 // of Body, or -1 if it is unknown
	Body   io.ReadCloser
}

// TransportOver returns the Transport that speaks HTTP through send, with the default time-outs.
func TransportOver(send Sender) Transport { return &platformTransport{send: send} }

// platformTransport sends through an HTTP client whose connections it cannot see.
type platformTransport struct {
	send  Sender
	links sync.Map // *link by URL
}

// platformConnections is how many a browser keeps to one address.
const platformConnections = 6

// RoundTrip implements Transport.
func (t *platformTransport) RoundTrip(ctx context.Context, url string, request *Request) (*Reply, error) {
	stored, _ := t.links.LoadOrStore(url, new(link))
	over := senderTransport{send: t.send, link: stored.(*link), timeout: defaultTimeout, slowTimeout: defaultSlowTimeout}
	if request.Reconnect && over.link.dueSweep(defaultTimeout) {
		over.sweep(ctx, url)
	}
	return over.RoundTrip(ctx, url, request)
}

// sweep stands in for closing the idle connections, which a NAT may have forgotten. It asks for a head on each, and
// the platform closes any on which that is given up. It returns when one ends, so the next request finds no dead one idle.
func (t senderTransport) sweep(ctx context.Context, url string) {
	ended := make(chan struct{}, platformConnections)
	for range platformConnections {
		go func() {
			limited, cancel := context.WithTimeout(ctx, t.timeout/2)
			defer cancel()
			_, _ = t.exchange(limited, url, &Request{Op: OpHead, Body: kt.HeadRequest{}.Encode()}, func() {})
			ended <- struct{}{}
		}()
	}
	<-ended
}

// senderTransport makes exchanges with one address.
type senderTransport struct {
	send                 Sender
	link                 *link
	plain                bool
	timeout, slowTimeout time.Duration
}

// RoundTrip implements Transport.
func (t senderTransport) RoundTrip(ctx context.Context, url string, request *Request) (*Reply, error) {
	limit, quick := t.slowTimeout, request.Op == OpSearch || request.Op == OpHead
	if quick {
		limit = t.link.limit(t.timeout, t.slowTimeout)
	}
	limited, cancel := context.WithCancel(ctx)
	defer cancel()
	began, stalled := time.Now(), time.AfterFunc(limit, cancel)
	defer stalled.Stop()
	reply, err := t.exchange(limited, url, request, func() {
		stalled.Reset(limit)
		if request.Progress != nil {
			request.Progress()
		}
	})
	switch {
	case err != nil && limited.Err() != nil && ctx.Err() == nil: // this must not pass for the caller's cancellation
		if quick {
			t.link.silentFor(limit)
		}
		return nil, Errorf(Unavailable, "%s made no progress for %v", url, limit)
	case err == nil && quick:
		t.link.answeredIn(time.Since(began))
	}
	return reply, err
}

func (t senderTransport) exchange(ctx context.Context, url string, request *Request, progress func()) (*Reply, error) {
	response, err := t.send(ctx, &HTTPRequest{
		Method: "POST", URL: url + PathPrefix + string(request.Op), Header: t.header(request), Body: request.Body,
		Idempotent: request.Op != OpUpdate, Anonymous: request.Anonymous,
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", url, err)
	}
	defer response.Body.Close()
	t.link.heard()
	flag := func(name string) bool { return response.Header(name) == HeaderTrue }
	reply := &Reply{Absent: flag(HeaderAbsent), Sealed: flag(HeaderSealed), Outcome: Outcome(response.Header(HeaderOutcome))}
	body, err := readBodyOf(response, progress)
	if request.Received != nil {
		request.Received(len(body))
	}
	if encoding := cmp.Or(response.Header(HeaderEncoding), response.Header("Content-Encoding")); request.Short && encoding == ShortEncoding {
		reply.Body, reply.Short = body, true
	} else if err == nil {
		err = reply.Decode(request.Op, encoding, body)
	}
	switch {
	case err != nil: // not a refusal, since the request may have been carried out
		return nil, Errorf(Unavailable, "%s: %v", url, err)
	case response.Status != statusOK:
		refusal := ParseRefusal(response.Status, reply.Body)
		refusal.RetryAfter = cmp.Or(refusal.RetryAfter, retryAfter(response.Header))
		return nil, refusal
	case !mayBeReply(response.Header("Content-Type"), reply.Body):
		return nil, Errorf(Unavailable, "%s: the answer is not a replica's; is a proxy or a sign-in page in the way?", url)
	}
	return reply, nil
}

// mayBeReply tells a reply from another server's page. A proof speaks for itself if a proxy has
// dropped its type, but an empty reply has only its type to show where it is from.
func mayBeReply(contentType string, body []byte) bool {
	return strings.HasPrefix(contentType, ContentType) || contentType == "" && len(body) > 0
}

func (t senderTransport) header(request *Request) map[string]string {
	header := map[string]string{"Content-Type": ContentType}
	if request.Token != "" {
		header["Authorization"] = "Bearer " + request.Token
	}
	if request.MinSize > 0 {
		header[HeaderMinSize] = strconv.FormatUint(uint64(request.MinSize), 10)
	}
	if request.Closing {
		header[HeaderClosing] = HeaderTrue
	}
	if request.Nonce != "" {
		header[HeaderNonce] = request.Nonce
	}
	if accept := request.Accept(); accept != "" {
		header["Accept"] = accept
	}
	if !t.plain {
		header["Accept-Encoding"] = AcceptEncodings
	}
	return header
}

func readBodyOf(response *HTTPResponse, progress func()) ([]byte, error) {
	const trusted = 1 << 20 // a greater length is believed only as its bytes arrive
	body := bytes.NewBuffer(make([]byte, 0, min(response.Length, trusted)+bytes.MinRead))
	for body.Len() <= MaxReply {
		n, err := body.ReadFrom(io.LimitReader(response.Body, ProgressStep))
		if err != nil || n < ProgressStep {
			return body.Bytes(), err
		}
		progress()
	}
	return nil, fmt.Errorf("the reply exceeds %d bytes", MaxReply)
}
