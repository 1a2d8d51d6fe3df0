package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/token"
	"keyferry.example/keyferry/kt"
)

const (
	keptBuffer = 256 << 10
	// maxSkipped is how much of a refused body is read. Closing a connection with bytes unread
	// can destroy the refusal before the client sees it.
	maxSkipped = 4 * api.MaxRequest
)

var (
	errPath    = api.Errorf(api.NotFound, "no such operation: POST to %sOPERATION", api.PathPrefix)
	errMethod  = api.Errorf(api.Invalid, "every operation is a POST")
	errNoToken = api.Errorf(api.Unauthenticated, "this operation needs the header Authorization: Bearer TOKEN")
	errMinSize = api.Errorf(api.Invalid, "%s must be a decimal number", api.HeaderMinSize)
	errBody    = api.Errorf(api.Invalid, "the request's body is cut short")
)

// maxBody keeps a caller with no token from holding much of the gateway's memory.
func maxBody(op api.Op) int {
	if op.Public() {
		return 1 << 10
	}
	return api.MaxRequest
}

func tooLarge(op api.Op) error {
	return api.Errorf(api.TooLarge, "a request for %s holds at most %d bytes", op, maxBody(op))
}

// exchange is the memory of one request, from its admission until its reply has been written.
type exchange struct {
	request      api.Request
	out, compact []byte
	admission    *admission
	weight       int64
	home         *sync.Pool
}

type exchangeKey struct{}

// Close is called once there is no more use for the reply, by fasthttp if it sent that.
func (x *exchange) Close() error {
	x.admission.leave(x.weight)
	*x = exchange{request: api.Request{Body: kept(x.request.Body)}, out: kept(x.out), compact: kept(x.compact), home: x.home}
	x.home.Put(x)
	return nil
}

func kept(buffer []byte) []byte {
	if cap(buffer) > keptBuffer {
		return nil
	}
	return buffer[:0]
}

func (g *Gateway) handle(c *fasthttp.RequestCtx) {
	switch r := g.routes[string(c.Request.Header.RequestURI())]; {
	case r == nil:
		g.refuse(c, "", errPath)
	case !c.IsPost():
		g.refuse(c, r.op, errMethod)
	default:
		if err := g.answer(c, r); err != nil {
			g.refuse(c, r.op, api.AsError(err))
		}
	}
}

func (g *Gateway) answer(c *fasthttp.RequestCtx, r *route) error {
	x, err := g.admit(c, r)
	if err != nil {
		return err
	}
	pass, err := g.authenticate(c, r.op)
	if err != nil {
		return err
	}
	if err := x.read(c); err != nil {
		return err
	}
	if err := x.charge(pass, c.Time()); err != nil {
		return err
	}
	if r.op == api.OpSearch {
		if !g.admission.enterSearch() {
			return foreground.refusal()
		}
		defer g.admission.leaveSearch()
	}
	reply, err := g.config.Backend(g.ctx, &x.request, pass, x.out)
	if err != nil {
		return err
	}
	r.count(x.write(c, reply), time.Since(c.Time()))
	return nil
}

// admit takes no more than a glance at the request, so that a refusal is cheap.
func (g *Gateway) admit(c *fasthttp.RequestCtx, r *route) (*exchange, error) {
	op, length := r.op, c.Request.Header.ContentLength()
	if length > maxBody(op) {
		return nil, tooLarge(op)
	}
	if length < 0 { // not declared
		length = maxBody(op)
	}
	closing := string(c.Request.Header.Peek(api.HeaderClosing)) == api.HeaderTrue
	weight, class := weigh(op, length), classify(op, closing)
	if !g.admission.enter(weight, class) {
		return nil, class.refusal()
	}
	x := g.newExchange(r, weight)
	x.request.Closing = closing
	c.SetUserValue(exchangeKey{}, x)
	return x, nil
}

// newExchange takes over a weight that has been admitted.
func (g *Gateway) newExchange(r *route, weight int64) *exchange {
	x, ok := r.exchanges.Get().(*exchange)
	if !ok {
		x = &exchange{home: &r.exchanges}
	}
	x.admission, x.weight, x.request.Op = &g.admission, weight, r.op
	return x
}

func (g *Gateway) authenticate(c *fasthttp.RequestCtx, op api.Op) (*token.Pass, error) {
	if op.Public() {
		return nil, nil
	}
	scheme, credential, _ := bytes.Cut(c.Request.Header.Peek(fasthttp.HeaderAuthorization), []byte(" "))
	if !bytes.EqualFold(scheme, []byte("Bearer")) || len(credential) == 0 {
		return nil, errNoToken
	}
	return g.config.Verifier().Verify(credential, c.Time())
}

func (x *exchange) read(c *fasthttp.RequestCtx) (err error) {
	x.request.Nonce = string(c.Request.Header.Peek(api.HeaderNonce))
	if header := c.Request.Header.Peek(api.HeaderMinSize); len(header) > 0 {
		size, err := fasthttp.ParseUint(header)
		if err != nil {
			return errMinSize
		}
		x.request.MinSize = kt.Size(size)
	}
	switch body, length := c.RequestBodyStream(), c.Request.Header.ContentLength(); {
	case body == nil:
	case length >= 0:
		x.request.Body = slices.Grow(x.request.Body, length)[:length]
		_, err = io.ReadFull(body, x.request.Body)
	default:
		limit := maxBody(x.request.Op)
		if x.request.Body, err = io.ReadAll(io.LimitReader(body, int64(limit)+1)); len(x.request.Body) > limit {
			c.SetConnectionClose()
			return tooLarge(x.request.Op)
		}
	}
	if err != nil {
		c.SetConnectionClose()
		return errBody
	}
	return c.Request.CloseBodyStream()
}

// charge counts the request against its token's rate, and a batch once for each item.
// Only now is it known whether a batch is background work.
func (x *exchange) charge(pass *token.Pass, now time.Time) error {
	if pass == nil {
		return nil
	}
	if x.request.Op != api.OpBatch {
		return pass.Spend(now, 1)
	}
	items, err := api.ParseBatch(x.request.Body)
	if err != nil {
		return err
	}
	if x.admission.shedsBatch(items) {
		return background.refusal()
	}
	return pass.Spend(now, len(items))
}

// write returns the length of the body that it sends.
func (x *exchange) write(c *fasthttp.RequestCtx, reply api.Reply) int {
	header, body := &c.Response.Header, reply.Body
	x.out = body
	if c.Request.Header.HasAcceptEncoding(api.CompactEncoding) {
		x.compact = api.AppendCompact(x.compact, body)
		body = x.compact
		header.SetContentEncoding(api.CompactEncoding)
	}
	if reply.Absent {
		header.Set(api.HeaderAbsent, api.HeaderTrue)
	}
	if reply.Sealed {
		header.Set(api.HeaderSealed, api.HeaderTrue)
	}
	header.SetContentType(api.ContentType)
	c.Response.SetBodyRaw(body)
	return len(body)
}

func (g *Gateway) countRefusal(op api.Op, refusal *api.Error) *api.Error {
	g.metrics.refused.WithLabelValues(string(op), string(refusal.Code)).Inc()
	return refusal
}

func (g *Gateway) refuse(c *fasthttp.RequestCtx, op api.Op, refusal *api.Error) {
	refusal = g.countRefusal(op, refusal)
	c.ResetUserValues() // closes the exchange, before a wait for the rest of the body
	if body := c.RequestBodyStream(); body != nil {
		if _, err := io.CopyN(io.Discard, body, maxSkipped); !errors.Is(err, io.EOF) {
			c.SetConnectionClose()
		}
	}
	if refusal.RetryAfter > 0 {
		c.Response.Header.Set(fasthttp.HeaderRetryAfter, strconv.Itoa(int(math.Ceil(refusal.RetryAfter.Seconds()))))
	}
	if refusal.Code == api.Unauthenticated {
		c.Response.Header.Set(fasthttp.HeaderWWWAuthenticate, "Bearer")
	}
	c.SetStatusCode(refusal.Code.Status())
	c.SetContentType("application/json")
	_ = json.NewEncoder(c).Encode(refusal) // plain fields always encode
}

// handleUnreadable answers bytes that are not an HTTP request.
func (g *Gateway) handleUnreadable(c *fasthttp.RequestCtx, err error) {
	refusal := api.Errorf(api.Invalid, "this is not a complete HTTP/1.1 request")
	if _, long := errors.AsType[*fasthttp.ErrSmallBuffer](err); long {
		refusal = api.Errorf(api.TooLarge, "a request's headers hold at most %d bytes", maxHeader)
	}
	g.refuse(c, "", refusal)
}
