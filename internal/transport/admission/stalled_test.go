package admission_test

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/admission"
)

func TestOneLogsStalledTurnsStopNoOtherLog(t *testing.T) {
	const cores = 4
	c, stalled := newCores(t, cores), 0
	hung, sound := c.ForLog("old"), c.ForLog("new")
	for range 10 {
		for range 2 * cores {
			c.Go(func() {
				if turn := hung.Turn(ctx, admission.Monitor); turn.Begin() == nil {
					stalled++ // and it never ends
				}
			})
		}
		c.sleep(2 * time.Second)
		running := 0
		err := sound.Each(ctx, admission.Monitor, 100, func(int, *admission.Turn) error {
			if running++; running > cores {
				t.Errorf("%d turns run at once", running)
			}
			c.compute(time.Millisecond)
			running--
			return nil
		})
		if err != nil || stalled != cores {
			t.Fatalf("%d of one log's turns have stalled, and the other log got %v", stalled, err)
		}
	}
}
