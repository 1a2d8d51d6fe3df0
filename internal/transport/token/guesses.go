package token

import (
	"sync"
	"time"

	"keyferry.example/keyferry/api"
)

// A request about an unlisted label needs the label's ticket and a commitment. A token's holder has the tickets of its former
// contacts, and could try other labels' commitments on those. An honest phone sends only what it has verified, and is never wrong.
const (
	mostWrongGuesses = 16
	guessInterval    = time.Minute // after which one more is allowed
)

// guesses counts one token's wrong commitments at one server.
type guesses struct {
	mu    sync.Mutex
	until time.Duration // the uptime at which all are forgiven
}

// JudgeGuess must come before a limited token is told whether its commitment was right. It counts a wrong one. If the token
// has had too many, it returns the refusal that must replace the answer, whether this one was right or wrong.
func (l Labels) JudgeGuess(uptime time.Duration, wrong bool) error {
	g := l.guesses
	g.mu.Lock()
	defer g.mu.Unlock()
	until := max(g.until, uptime) + guessInterval
	if wait := until - uptime - mostWrongGuesses*guessInterval; wait > 0 {
		refusal := api.Errorf(api.RateLimited, "this token has sent too many wrong commitments for labels that are not among its lookup_labels")
		refusal.RetryAfter = wait
		return refusal
	}
	if wrong {
		g.until = until
	}
	return nil
}
