package admission_test

import (
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
)

func TestAWaitForTheDiskHoldsNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := admission.New(bubbleHost{}, 1, 1<<20)
		waiting := s.Turn(t.Context(), admission.Monitor)
		other := func() error { return s.Enter(t.Context(), admission.Monitor) }
		if err := waiting.Begin(); err != nil {
			t.Fatal(err)
		}
		defer waiting.End()
		if err := waiting.Aside(other); err != nil {
			t.Errorf("during the wait, another task got %v", err)
		}
		if other() == nil {
			t.Error("the only turn was not taken again after the wait")
		}
	})
}

// bubbleHost is the real machine, without the network that a bubble cannot wait for.
type bubbleHost struct{ host.OS }

func (bubbleHost) Yield() {}

func (bubbleHost) Monotonic() time.Duration { return time.Duration(time.Now().UnixNano()) }
