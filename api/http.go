package api

import (
	"encoding/json"
	"net/http"
)

// How a Request and a Reply travel over HTTP. Their bodies are the HTTP bodies, and the token is a
// bearer token. A refusal is an Error as JSON.
const (
	PathPrefix  = "/v1/" // followed by the Op
	ContentType = "application/octet-stream"

	HeaderMinSize = "Keyferry-Min-Size" // Request.MinSize, in decimal
	HeaderClosing = "Keyferry-Closing"  // Request.Closing
	HeaderNonce   = "Keyferry-Nonce"    // Request.Nonce
	HeaderAbsent  = "Keyferry-Absent"   // Reply.Absent
	HeaderSealed  = "Keyferry-Sealed"   // Reply.Sealed
	// HeaderTrue is the value of a flag that is set. Otherwise its header is left out.
	HeaderTrue = "true"

	// CompactEncoding names the content encoding of AppendCompact.
	CompactEncoding = "keyferry-compact"
)

// Ops lists every operation of a replica.
var Ops = []Op{
	OpSearch, OpUpdate, OpOwnerInit, OpOwnerMonitor, OpOwnerRecap, OpContactMonitor,
	OpDistinguished, OpHead, OpConsistency, OpBatch,
}

// Public reports whether the operation needs no token.
func (op Op) Public() bool { return op == OpHead || op == OpConsistency || op == OpDistinguished }

// Monitors reports whether an operation is work that nobody waits for, which a busy replica refuses first.
func (op Op) Monitors() bool {
	return op == OpOwnerMonitor || op == OpContactMonitor || op == OpOwnerRecap
}

// Status returns the HTTP status of a refusal.
func (c Code) Status() int {
	switch c {
	case Invalid:
		return http.StatusBadRequest
	case Unauthenticated:
		return http.StatusUnauthorized
	case Forbidden:
		return http.StatusForbidden
	case NotFound:
		return http.StatusNotFound
	case Moved, NotMoved, Unfinished:
		return http.StatusConflict
	case Erased, Retired:
		return http.StatusGone
	case TooLarge:
		return http.StatusRequestEntityTooLarge
	case RateLimited:
		return http.StatusTooManyRequests
	default:
		return http.StatusServiceUnavailable
	}
}

// ParseRefusal reads the body of a response whose status is not 200. One that no replica wrote,
// such as a proxy's error page, counts as Unavailable.
func ParseRefusal(status int, body []byte) *Error {
	refusal := new(Error)
	if json.Unmarshal(body, refusal) != nil || refusal.Code == "" || refusal.RetryAfter < 0 {
		return Errorf(Unavailable, "HTTP status %d", status)
	}
	return refusal
}
