package api

import (
	"errors"
	"fmt"
	"time"
)

// Code says why a request was refused.
type Code string

// Refusals that will be repeated however often the request is.
const (
	Invalid         Code = "invalid"
	TooLarge        Code = "too-large"
	Unauthenticated Code = "unauthenticated"
	Forbidden       Code = "forbidden"
	NotFound        Code = "not-found"  // no such version, or nothing newer to report
	Erased          Code = "erased"     // the answer needs a value that was erased
	Moved           Code = "moved"      // a write to a label that lives in the next log
	NotMoved        Code = "not-moved"  // a write to a label that still lives in the previous log
	Retired         Code = "retired"    // only the log's archive remains
	Unfinished      Code = "unfinished" // a step that an earlier one must precede
)

// Refusals that may pass, or that another node may not give.
const (
	Unavailable Code = "unavailable"
	Overloaded  Code = "overloaded"
	RateLimited Code = "rate-limited"
	Behind      Code = "behind"     // the node has not reached the size asked for
	NotLeader   Code = "not-leader" // between nodes only
	Halted      Code = "halted"     // the log has stopped rather than risk a fork
)

// Failures that a client finds for itself. No replica sends them, and repeating does not help.
const (
	Misbehaved Code = "misbehaved" // a log broke the protocol
	Conflict   Code = "conflict"   // another device wrote first
)

// Temporary reports whether the same request may succeed later or elsewhere.
func (c Code) Temporary() bool {
	switch c {
	case Unavailable, Overloaded, RateLimited, Behind, NotLeader, Halted:
		return true
	default:
		return false
	}
}

// Error is a refusal. Its message never holds a label or a value.
type Error struct {
	Code       Code          `json:"code"`
	Reason     Reason        `json:"reason,omitempty"` // read it with ReasonOf
	Message    string        `json:"message"`
	RetryAfter time.Duration `json:"retry_after_ns,omitempty"`
	Leader     string        `json:"leader,omitempty"` // with NotLeader, if one is known
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// Errorf returns a refusal with a formatted message.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// Verdict is an error that is no refusal, and that trying again will not cure.
type Verdict interface {
	error
	Code() Code
}

// AsError returns the refusal inside a non-nil err, or one with the code of a Verdict inside it.
// Any other failure, such as the network's, counts as Unavailable.
func AsError(err error) *Error {
	if verdict, ok := errors.AsType[Verdict](err); ok {
		return &Error{Code: verdict.Code(), Message: err.Error()}
	}
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal
	}
	return &Error{Code: Unavailable, Message: err.Error()}
}

// Is reports whether err is a refusal with the given code.
func Is(err error, code Code) bool { return err != nil && AsError(err).Code == code }
