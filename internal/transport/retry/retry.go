// Package retry is how servers and the operator's commands try something again.
package retry

import (
	"context"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
)

// Policy says when to try again. With neither Patience nor Attempts, that is until the context ends.
type Policy struct {
	// Pause is the time between attempts, unless a refusal asks for longer.
	Pause time.Duration
	// Patience is the time after which a failure is final.
	Patience time.Duration
	Attempts int
	// If, where it is set, says which failures are worth another attempt.
	If func(error) bool
}

// Passing reports whether a failure may end by itself. A halt needs the operator.
func Passing(err error) bool {
	code := api.AsError(err).Code
	return code.Temporary() && code != api.Halted
}

// Do calls try, with attempts counted from zero, until it succeeds or the policy gives up.
// It returns what the last attempt did, or the context's error if that ended in a pause.
func Do[T any](ctx context.Context, h host.Host, p Policy, try func(attempt int) (T, error)) (T, error) {
	began := h.Uptime()
	for attempt := 0; ; attempt++ {
		result, err := try(attempt)
		if err == nil || p.givesUp(err, attempt+1, h.Uptime()-began) {
			return result, err
		}
		if err := host.Sleep(ctx, h, max(p.Pause, api.AsError(err).RetryAfter)); err != nil {
			return result, err
		}
	}
}

// Run is Do for something that has no result.
func Run(ctx context.Context, h host.Host, p Policy, try func(attempt int) error) error {
	_, err := Do(ctx, h, p, func(attempt int) (struct{}, error) { return struct{}{}, try(attempt) })
	return err
}

func (p Policy) givesUp(err error, attempts int, elapsed time.Duration) bool {
	return attempts == p.Attempts || p.Patience > 0 && elapsed > p.Patience || p.If != nil && !p.If(err)
}
