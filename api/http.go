package api

import (
	"encoding/json"
	"strconv"
	"time"
)

// How a Request and a Reply travel over HTTP. Their bodies are the HTTP bodies, and the token is a
// bearer token. A refusal is an Error as JSON.
const (
	PathPrefix  = "/v1/" // followed by the Op
	ContentType = "application/octet-stream"

	// SearchType is the Accept header of a Request with ThenSearch.
	SearchType = "application/x-keyferry-search"
	// CrossingType is the Accept header of a Request with Crossing.
	CrossingType = "application/x-keyferry-crossing"

	HeaderMinSize = "Keyferry-Min-Size" // Request.MinSize, in decimal
	HeaderClosing = "Keyferry-Closing"  // Request.Closing
	HeaderNonce   = "Keyferry-Nonce"    // Request.Nonce
	HeaderAbsent  = "Keyferry-Absent"   // Reply.Absent
	HeaderSealed  = "Keyferry-Sealed"   // Reply.Sealed
	HeaderOutcome = "Keyferry-Outcome"  // Reply.Outcome
	// HeaderTrue is the value of a flag that is set. Otherwise its header is left out.
	HeaderTrue = "true"

	// HeaderAcceptEncoding and HeaderEncoding stand in for Accept-Encoding and Content-Encoding, which
	// a browser keeps to itself.
	HeaderAcceptEncoding = "Keyferry-Accept-Encoding"
	HeaderEncoding       = "Keyferry-Encoding"

	// CompactEncoding names the content encoding of AppendCompact.
	CompactEncoding = "keyferry-compact"
	// ShortEncoding names that of a Reply that is Short.
	ShortEncoding = "keyferry-short"
	// AbsenceEncoding names that of AppendAttached.
	AbsenceEncoding = "keyferry-absence"
	// AcceptEncodings is the Accept-Encoding header of a client that has Reply.Decode.
	AcceptEncodings = ShortEncoding + ", " + AbsenceEncoding + ", " + CompactEncoding
)

// Accept returns the request's Accept header, or "" if it needs none.
func (r *Request) Accept() string {
	switch {
	case r.ThenSearch:
		return SearchType
	case r.Crossing:
		return CrossingType
	}
	return ""
}

// Ops lists every operation of a replica.
var Ops = []Op{
	OpSearch, OpUpdate, OpOwnerInit, OpOwnerMonitor, OpOwnerRecap, OpOwnerClose, OpContactMonitor,
	OpDistinguished, OpHead, OpConsistency, OpReport, OpTop, OpBatch,
}

// Public reports whether the operation needs no token.
func (op Op) Public() bool {
	return op == OpHead || op == OpConsistency || op == OpReport || op == OpDistinguished
}

// Monitors reports whether an operation is work that nobody waits for, which a busy replica refuses first.
func (op Op) Monitors() bool {
	return op == OpOwnerMonitor || op == OpContactMonitor || op == OpOwnerRecap || op == OpOwnerClose
}

const statusOK = 200

// Status returns the HTTP status of a refusal.
func (c Code) Status() int {
	switch c {
	case Invalid:
		return 400
	case Unauthenticated:
		return 401
	case Forbidden:
		return 403
	case NotFound:
		return 404
	case Moved, NotMoved, Unfinished:
		return 409
	case Erased, Retired:
		return 410
	case TooLarge:
		return 413
	case RateLimited:
		return 429
	default:
		return 503
	}
}

// ParseRefusal reads the body of a response whose status is not 200. One that no replica wrote counts
// as Unavailable: a proxy's error page, or JSON whose code is not one that goes with the status.
func ParseRefusal(status int, body []byte) *Error {
	refusal := new(Error)
	if json.Unmarshal(body, refusal) != nil || !refusal.Code.goesWith(status) || refusal.RetryAfter < 0 {
		return Errorf(Unavailable, "HTTP status %d", status)
	}
	return refusal
}

func (c Code) goesWith(status int) bool {
	return c.Status() == status && c.Temporary() == (status == Unavailable.Status() || status == RateLimited.Status())
}

// retryAfter reads a response's Retry-After header, which holds seconds or a date.
func retryAfter(header func(name string) string) time.Duration {
	value := header("Retry-After")
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	until, err := time.Parse(time.RFC1123, value)
	if err != nil {
		return 0
	}
	now, err := time.Parse(time.RFC1123, header("Date")) // the sender's clock, which the phone's may be far from
	if err != nil {
		now = time.Now()
	}
	return max(until.Sub(now), 0)
}
