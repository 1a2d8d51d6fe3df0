package phone

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"strconv"
	"sync"

	"github.com/valyala/fasthttp"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/pipeline"
)

// The transport is the fleet's side of the network. Like a messenger's edge server, it carries many
// phones' requests over a few long-lived connections, and knows which replica holds a label.

// Transport is an api.Transport that costs the generator less than api.HTTPTransport does.
// A request ends only with its answer or its time-out, whatever becomes of its context.
type Transport struct {
	Roots   *x509.CertPool
	Compact bool
	// Demand is what one replica is expected to be sent.
	Demand Demand
	// Tops, if set, is told the length of each top that the pipelines fetch. All lookups share those.
	Tops func(bytes int)

	pools sync.Map // *fasthttp.HostClient by poolID
	pipes *pipeline.Transport
}

// Pipeline makes short requests share one connection to each replica. Call it before any request.
func (t *Transport) Pipeline() {
	t.pipes = pipeline.New(pipeline.Options{Roots: t.Roots, Plain: !t.Compact, Memory: 4 << 30, Received: count, Others: unpiped{t}})
}

// errNoConnection tells the client that nothing was sent, and not to hurry.
var errNoConnection = &api.Error{Code: api.Overloaded, Message: "all of the edge's connections to the replica are busy", RetryAfter: lookupWait}

// RoundTrip implements api.Transport. It feeds Meter's counter.
func (t *Transport) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	if t.pipes != nil {
		return t.pipes.RoundTrip(ctx, url, request)
	}
	return unpiped{t}.RoundTrip(ctx, url, request)
}

// unpiped is a Transport's HTTP connections.
type unpiped struct{ *Transport }

func (t unpiped) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	post, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(post)
	defer fasthttp.ReleaseResponse(response)
	t.describe(post, url, request)
	if err := t.pool(url, laneOf(request.Op)).Do(post, response); errors.Is(err, fasthttp.ErrNoFreeConns) {
		return nil, errNoConnection
	} else if err != nil {
		return nil, api.Errorf(api.Unavailable, "%s: %v", url, err)
	}
	count(ctx, len(response.Body()))
	if request.Op == api.OpTop && t.Tops != nil {
		t.Tops(len(response.Body()))
	}
	return readReply(request.Op, response)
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
	if request.Nonce != "" {
		header.Set(api.HeaderNonce, request.Nonce)
	}
	if accept := request.Accept(); accept != "" {
		header.Set("Accept", accept)
	}
	if t.Compact {
		header.Set("Accept-Encoding", api.AcceptEncodings)
	}
}

func readReply(op api.Op, response *fasthttp.Response) (reply *api.Reply, err error) {
	if response.StatusCode() != fasthttp.StatusOK {
		return nil, api.ParseRefusal(response.StatusCode(), response.Body())
	}
	flag := func(name string) bool { return string(response.Header.Peek(name)) == api.HeaderTrue }
	reply = &api.Reply{Absent: flag(api.HeaderAbsent), Sealed: flag(api.HeaderSealed)}
	encoding := string(response.Header.ContentEncoding())
	if err := reply.Decode(op, encoding, response.Body()); err != nil {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	if encoding == "" { // the response's buffer is about to be reused
		reply.Body = bytes.Clone(reply.Body)
	}
	return reply, nil
}
