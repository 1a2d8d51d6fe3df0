// Package edge is the fleet's side of the network. Like a messenger's edge server, it carries many
// phones' requests over a few long-lived connections, and knows which replica holds a label.
package edge

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"keyferry.example/keyferry/api"
)

// Transport is an api.Transport that costs the generator less than api.HTTPTransport does.
// A request ends only with its answer or its time-out, whatever becomes of its context.
type Transport struct {
	Roots   *x509.CertPool
	Compact bool

	hosts sync.Map // *fasthttp.HostClient by URL
}

const (
	lookupTimeout = 2 * time.Second
	slowTimeout   = 20 * time.Second
)

// RoundTrip implements api.Transport.
func (t *Transport) RoundTrip(_ context.Context, url string, request *api.Request) (*api.Reply, error) {
	post, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(post)
	defer fasthttp.ReleaseResponse(response)
	t.describe(post, url, request)
	limit := slowTimeout
	if request.Op == api.OpSearch || request.Op == api.OpHead {
		limit = lookupTimeout
	}
	if err := t.host(url).DoTimeout(post, response, limit); err != nil {
		return nil, api.Errorf(api.Unavailable, "%s: %v", url, err)
	}
	return readReply(response)
}

func (t *Transport) describe(post *fasthttp.Request, url string, request *api.Request) {
	header := &post.Header
	post.SetRequestURI(url + api.PathPrefix + string(request.Op))
	post.SetBodyRaw(request.Body)
	header.SetMethod(fasthttp.MethodPost)
	header.SetContentType(api.ContentType)
	if request.Token != "" {
		header.Set("Authorization", "Bearer "+request.Token)
	}
	if request.MinSize > 0 {
		header.Set(api.HeaderMinSize, strconv.FormatUint(uint64(request.MinSize), 10))
	}
	if request.Closing {
		header.Set(api.HeaderClosing, api.HeaderTrue)
	}
	if t.Compact {
		header.Set("Accept-Encoding", api.CompactEncoding)
	}
}

func readReply(response *fasthttp.Response) (reply *api.Reply, err error) {
	if response.StatusCode() != fasthttp.StatusOK {
		return nil, api.ParseRefusal(response.StatusCode(), response.Body())
	}
	flag := func(name string) bool { return string(response.Header.Peek(name)) == api.HeaderTrue }
	reply = &api.Reply{Absent: flag(api.HeaderAbsent), Sealed: flag(api.HeaderSealed)}
	if string(response.Header.ContentEncoding()) == api.CompactEncoding {
		reply.Body, err = api.Expand(response.Body(), api.MaxReply)
		return reply, err
	}
	reply.Body = append(reply.Body, response.Body()...)
	return reply, nil
}

func (t *Transport) host(url string) *fasthttp.HostClient {
	host, ok := t.hosts.Load(url)
	if !ok {
		host, _ = t.hosts.LoadOrStore(url, &fasthttp.HostClient{
			Addr: strings.TrimPrefix(url, "https://"), IsTLS: true,
			TLSConfig: &tls.Config{RootCAs: t.Roots, MinVersion: tls.VersionTLS13},
			MaxConns:  1 << 14, MaxIdleConnDuration: time.Minute, MaxResponseBodySize: api.MaxReply,
			NoDefaultUserAgentHeader: true, DisablePathNormalizing: true, RetryIfErr: retry,
		})
	}
	return host.(*fasthttp.HostClient)
}

// retry repeats a read that met a connection which its replica had closed. Whether to repeat an
// update is for the client to decide.
func retry(post *fasthttp.Request, _ int, err error) (resetTimeout, again bool) {
	closed := errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
	return false, closed && string(post.URI().Path()) != api.PathPrefix+string(api.OpUpdate)
}

// Close closes the connections that are idle.
func (t *Transport) Close() {
	for _, host := range t.hosts.Range {
		host.(*fasthttp.HostClient).CloseIdleConnections()
	}
}
