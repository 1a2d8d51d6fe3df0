package admission_test

import (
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
