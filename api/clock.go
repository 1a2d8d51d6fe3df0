package api

import (
	"strconv"
	"strings"
	"time"
)

// A lookup has no use for a nonce, so that field carries the client's time. A server whose own clocks
// have stood still, as in a frozen virtual machine, learns from it that its lease is over.
const timePrefix = "@"

// TimeNonce returns the Nonce of a search or a batch that is sent at the given time.
func TimeNonce(now time.Time) string { return timePrefix + strconv.FormatInt(now.Unix(), 10) }

// SentAt returns the time in a Nonce from TimeNonce, or else the zero time.
func (r *Request) SentAt() time.Time {
	if digits, ok := strings.CutPrefix(r.Nonce, timePrefix); ok {
		if seconds, err := strconv.ParseUint(digits, 10, 40); err == nil {
			return time.Unix(int64(seconds), 0)
		}
	}
	return time.Time{}
}
