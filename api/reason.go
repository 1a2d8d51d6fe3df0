package api

import (
	"errors"
	"strings"
)

// Reason tells apart the refusals of one Code that a caller must treat differently. Most refusals have none.
// A caller that does not know a reason goes by the code alone.
type Reason string

// The reasons for Unavailable.
const (
	// Leaderless says that a lookup needs the log's leader, which the server lost no more than ElectionLimit ago.
	// A distant server also says so if its questions to the leader would outlast the phone's patience.
	Leaderless Reason = "leaderless"
	// NotHeld says that the server is well, but lacks data that another server has.
	NotHeld Reason = "not-held"
	// TurnedAway says that a server accepted a connection and closed it before the handshake's end, as a full one does.
	// Only a Transport gives this reason. The code is Unavailable, since a balancer with nothing behind it does the same.
	TurnedAway Reason = "turned-away"
	// UnknownCall says that a node has no such call, and so did nothing. It is sent between nodes only.
	UnknownCall Reason = "unknown-call"
)

// UnknownPath is a reason for NotFound. It says that the server lacks the request's path, and not that a log lacks a version.
const UnknownPath Reason = "unknown-path"

// Full is a reason for TooLarge. It says that the log has no room for another version, and will save no copy of the update.
const Full Reason = "full"

// wordings has the code of each reason, and the words with which its message begins. They must never change:
// a result in a batch has no field for a reason, and programs up to release 0.5.0 neither send nor read that field.
var wordings = []struct {
	reason Reason
	code   Code
	words  string
}{
	{Leaderless, Unavailable, "waiting for the log's leader"},
	{NotHeld, Unavailable, "this server does not hold what that request needs"},
	{TurnedAway, Unavailable, "a new connection was closed by "},
	{UnknownCall, Unavailable, "this node does not answer "},
	{UnknownPath, NotFound, "no such operation"},
	{Full, TooLarge, "the log is full"},
}

// Refusal returns a refusal for one of this package's reasons. Its message is the reason's fixed words, and then detail.
func (r Reason) Refusal(detail string) *Error {
	for _, w := range wordings {
		if w.reason == r {
			return &Error{Code: w.code, Reason: r, Message: w.words + detail}
		}
	}
	panic("api: unknown reason " + r)
}

// ReasonOf returns the reason of the refusal inside err, or "" if there is none.
func ReasonOf(err error) Reason {
	refusal, refused := errors.AsType[*Error](err)
	if !refused || refusal == nil {
		return ""
	}
	if refusal.Reason == "" {
		for _, w := range wordings {
			if refusal.Code == w.code && strings.HasPrefix(refusal.Message, w.words) {
				return w.reason
			}
		}
	}
	return refusal.Reason
}
