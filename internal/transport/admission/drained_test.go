package admission_test

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/admission"
)

// The pipeline ignores its window, and its bursts fill four fifths of the core. Each refusal used to renew the shedding.
func TestSheddingEndsWithTheFloodThoughItsCallerSendsInBursts(t *testing.T) {
	const d, cost, burst = 3 * time.Second, 200 * time.Microsecond, 300
	c, edge := newCore(t), edgeToken().Named("edge")
	ask := func() error {
		if err := c.Screen(admission.Lookup, edge); err != nil {
			return err
		}
		return c.piped(edge, cost)
	}
	var flood outcome
	refused, end := 0, c.Uptime()+d
	c.run(t, c.offer(5*int(time.Second/cost), 600*time.Millisecond, &flood, ask), func(context.Context) error {
		for ; c.Uptime() < end; c.sleep(burst * cost * 5 / 4) {
			for range burst {
				c.Go(func() {
					if late := c.Uptime() > end-d/2; ask() != nil && late {
						refused++
					}
				})
			}
		}
		c.sleep(time.Second)
		return nil
	})
	if flood.refused == 0 || refused > 0 {
		t.Errorf("the flood came to %+v, and %d lookups were refused a second or more after it", flood, refused)
	}
}
