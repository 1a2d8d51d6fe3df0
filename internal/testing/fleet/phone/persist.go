package phone

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
)

// Persist repeats a call that was refused until a deadline, as an app would.
func Persist(ctx context.Context, deadline time.Time, call func() error) error {
	const leastPause = 200 * time.Millisecond
	for {
		err := call()
		refusal, refused := errors.AsType[*client.RefusedError](err)
		if !refused || time.Now().After(deadline) {
			return err
		}
		pause := max(leastPause, refusal.RetryAfter)
		if err := host.Sleep(ctx, host.OS{}, pause+rand.N(pause)); err != nil {
			return err
		}
	}
}
