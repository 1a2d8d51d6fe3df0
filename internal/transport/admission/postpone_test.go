package admission_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/admission"
)

func TestTheMoreMonitoringIsRefusedTheLaterItIsToReturn(t *testing.T) {
	c, busy := newCore(t), &api.Error{Code: api.Overloaded, RetryAfter: time.Millisecond}
	for _, step := range []struct {
		pause    time.Duration
		refusals int
		want     time.Duration
	}{{0, 1, 2 * time.Second}, {0, 2499, 5 * time.Second}, {0, 100_000, 15 * time.Second}, {15 * time.Second, 1, 2 * time.Second}} {
		c.sleep(step.pause)
		var got time.Duration
		for range step.refusals {
			got = api.AsError(c.Postpone(admission.Monitor, busy)).RetryAfter
		}
		if got != step.want {
			t.Errorf("%+v: got %v", step, got)
		}
	}
	if !errors.Is(c.Postpone(admission.Lookup, busy), busy) || busy.RetryAfter != time.Millisecond || c.Postpone(admission.Monitor, nil) != nil {
		t.Error("a lookup's refusal, or an answer, was changed")
	}
}

func TestNewMonitoringWaitsOutABurstButNotAFloodThatGoesOn(t *testing.T) {
	const step, cost = 10 * time.Millisecond, 20 * time.Millisecond
	c := newCore(t)
	// takenOver returns the part of a time in which monitoring was taken.
	takenOver := func(d time.Duration) float64 {
		var taken time.Duration
		for range d / step {
			if err := c.Open(admission.Monitor, nil).Hold(1); err != nil {
				t.Errorf("monitoring that a peer had admitted was refused: %v", err)
			}
			if c.CheckRespite(admission.Monitor) == nil {
				taken += step
			}
			c.sleep(step)
		}
		return float64(taken) / float64(d)
	}
	var handshakes outcome
	var burst, flood float64
	calm := takenOver(time.Second)
	c.run(t, c.offer(2*int(time.Second/cost), 45*time.Second, &handshakes, func() error { return c.serve(admission.Handshake, nil, 1, cost) }),
		func(context.Context) error {
			takenOver(time.Second)
			burst = takenOver(10 * time.Second)
			takenOver(4 * time.Second)
			flood = takenOver(30 * time.Second)
			return nil
		})
	takenOver(time.Second)
	if after := takenOver(time.Second); calm < 1 || burst > 0 || flood < 0.8 || after < 1 {
		t.Errorf("monitoring was taken for %.2f of the calm, %.2f of a burst, %.2f of a flood, and %.2f of the time after", calm, burst, flood, after)
	}
}
