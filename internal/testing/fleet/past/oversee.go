package past

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"keyferry.example/keyferry/internal/host"
)

const (
	// stallLimit is how long the build may finish nothing before a machine is taken to be lost.
	stallLimit     = 15 * time.Minute
	progressPeriod = 5 * time.Second
)

// oversee reports progress until the build is over. It fails if the build stalls.
func (f *foreman) oversee(ctx context.Context, progress io.Writer) error {
	began := time.Now()
	for s := range stageCount {
		start := time.Now()
		if err := f.watch(ctx, s, progress); err != nil {
			return err
		}
		fmt.Fprintf(progress, "past: %s took %.1f s (%.1f s in all)\n", s, time.Since(start).Seconds(), time.Since(began).Seconds())
	}
	return nil
}

func (f *foreman) watch(ctx context.Context, s stage, progress io.Writer) error {
	var now, before tally
	over := func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		now = f.stages[s]
		return f.current() > s
	}
	limit := stallLimit
	if s == fillingLookups { // whose jobs are whole servers
		limit = time.Hour
	}
	for moved := time.Now(); time.Since(moved) < limit; before = now {
		if err := f.changed.Until(ctx, host.OS{}, progressPeriod, over); !errors.Is(err, host.ErrTimeout) {
			return err
		}
		fmt.Fprintf(progress, "past: %s, %d%%\n", s, 100*now.done/now.total)
		if now.done > before.done {
			moved = time.Now()
		}
	}
	return fmt.Errorf("%s stopped at %d of %d jobs: is the build running for every replica, sequencer and lookup server?", s, now.done, now.total)
}
