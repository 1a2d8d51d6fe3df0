package admission_test

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/admission"
)

// Syncs need 95% of the core, and background work would take all of it.
func TestWorkThatStandsBackLeavesSyncsTheWholeServerAndStillEnds(t *testing.T) {
	const d, step, steps = 4 * time.Second, 500 * time.Microsecond, 20
	c := newCore(t)
	var syncs outcome
	calls := 0
	c.run(t, c.offer(int(time.Second/step/steps)*95/100, d, &syncs, func() error { return c.serve(admission.Sync, nil, steps, step) }),
		func(context.Context) (err error) {
			for end := c.Uptime() + d; err == nil && c.Uptime() < end; calls++ {
				until := c.Monotonic() + time.Second
				err = c.Each(ctx, admission.Background, 8, func(_ int, turn *admission.Turn) error {
					err := turn.StandBack(admission.Sync, until)
					c.compute(3 * step)
					return err
				})
			}
			return err
		})
	if syncs.refused > 0 || syncs.longest > 100*time.Millisecond || calls < int(d/time.Second) {
		t.Errorf("syncs came to %+v, beside %d calls of background work", syncs, calls)
	}
}
