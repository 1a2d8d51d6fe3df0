package gateway

import (
	"slices"
	"strings"

	"github.com/valyala/fasthttp"

	"keyferry.example/keyferry/api"
)

// preflightLife is how many seconds a browser may remember a preflight. Chromium allows no more.
const preflightLife = "7200"

var (
	allowedHeaders = strings.Join([]string{
		fasthttp.HeaderAuthorization, fasthttp.HeaderContentType,
		api.HeaderMinSize, api.HeaderClosing, api.HeaderNonce, api.HeaderAcceptEncoding,
		headerTraceparent, "Tracestate", // a page's tracer sends both
	}, ", ")
	exposedHeaders = strings.Join([]string{api.HeaderAbsent, api.HeaderSealed, api.HeaderOutcome, api.HeaderEncoding, fasthttp.HeaderRetryAfter}, ", ")
	errOrigin      = api.Errorf(api.Forbidden, "this page's origin is not among the cluster file's origins")
)

// handleCrossOrigin is handle, with the headers that let the pages of some origins read the reply.
// The list is no access control: a token is never sent unasked, as a cookie is, and it alone decides.
func (g *Gateway) handleCrossOrigin(c *fasthttp.RequestCtx) {
	origin := c.Request.Header.Peek(fasthttp.HeaderOrigin)
	allowed := len(origin) > 0 && g.allows(string(origin))
	if allowed {
		c.Response.Header.SetBytesV(fasthttp.HeaderAccessControlAllowOrigin, origin)
		c.Response.Header.Set(fasthttp.HeaderAccessControlExposeHeaders, exposedHeaders)
		c.Response.Header.Set(fasthttp.HeaderVary, fasthttp.HeaderOrigin)
	}
	switch {
	case len(origin) == 0, !c.IsOptions():
		g.handleRenamingEncodings(c)
	case allowed:
		answerPreflight(c)
	default:
		g.refuse(c, nil, "", errOrigin)
	}
}

func (g *Gateway) allows(origin string) bool {
	if g.config.Origins == nil {
		return false
	}
	origins := g.config.Origins()
	return slices.Contains(origins, origin) || slices.Contains(origins, "*")
}

func answerPreflight(c *fasthttp.RequestCtx) {
	if length := c.Request.Header.ContentLength(); length > 0 || length == -1 { // a body, which no browser sends
		c.SetConnectionClose()
	}
	c.Response.Header.Set(fasthttp.HeaderAccessControlAllowMethods, fasthttp.MethodPost)
	c.Response.Header.Set(fasthttp.HeaderAccessControlAllowHeaders, allowedHeaders)
	c.Response.Header.Set(fasthttp.HeaderAccessControlMaxAge, preflightLife)
	c.SetStatusCode(fasthttp.StatusNoContent)
}

// handleRenamingEncodings is handle, for a caller that may ask for an encoding under our own header's name.
func (g *Gateway) handleRenamingEncodings(c *fasthttp.RequestCtx) {
	accepted := c.Request.Header.Peek(api.HeaderAcceptEncoding)
	if len(accepted) == 0 {
		g.handle(c)
		return
	}
	c.Request.Header.Set(fasthttp.HeaderAcceptEncoding, string(accepted))
	g.handle(c)
	if encoding := string(c.Response.Header.ContentEncoding()); encoding != "" {
		c.Response.Header.Del(fasthttp.HeaderContentEncoding)
		c.Response.Header.Set(api.HeaderEncoding, encoding)
	}
}
