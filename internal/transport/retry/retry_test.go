package retry_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/retry"
)

func TestAPolicySaysWhenToGiveUp(t *testing.T) {
	const pause, succeeding = time.Second, 9
	down, halted := api.Errorf(api.Unavailable, "down"), api.Errorf(api.Halted, "halted")
	busy := &api.Error{Code: api.Overloaded, RetryAfter: 3 * pause}
	for name, test := range map[string]struct {
		policy   retry.Policy
		failure  error
		attempts int
		took     time.Duration
	}{
		"no limit":        {retry.Policy{Pause: pause}, halted, succeeding, 8 * pause},
		"attempts":        {retry.Policy{Pause: pause, Attempts: 3}, down, 3, 2 * pause},
		"patience":        {retry.Policy{Pause: pause, Patience: 7 * pause / 2, If: retry.Passing}, down, 5, 4 * pause},
		"a refusal's own": {retry.Policy{Pause: pause, Attempts: 2}, busy, 2, 3 * pause},
		"a halt":          {retry.Policy{Pause: pause, If: retry.Passing}, halted, 1, 0},
		"a wrong request": {retry.Policy{Pause: pause, If: retry.Passing}, api.Errorf(api.Invalid, "wrong"), 1, 0},
	} {
		w := sim.New(t, 1)
		attempts, err := retry.Do(context.Background(), w.Operator.Host, test.policy, func(attempt int) (int, error) {
			if attempt+1 == succeeding {
				return succeeding, nil
			}
			return attempt + 1, test.failure
		})
		if attempts != test.attempts || w.Elapsed().Round(pause) != test.took || errors.Is(err, test.failure) == (attempts == succeeding) {
			t.Errorf("%s: %d attempts took %v, and ended with %v", name, attempts, w.Elapsed(), err)
		}
	}
}

func TestAContextEndsThePause(t *testing.T) {
	ctx, cancel := context.WithCancel(context.Background())
	err := retry.Run(ctx, sim.New(t, 1).Operator.Host, retry.Policy{Pause: time.Hour}, func(int) error {
		cancel()
		return errors.New("failed")
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
