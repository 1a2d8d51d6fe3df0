package cli

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeStopsInTimeWhateverItIsDoing(t *testing.T) {
	failure := errors.New("the role failed")
	for work, want := range map[time.Duration]error{time.Second: failure, time.Hour + time.Second: failure, 2 * time.Hour: nil} {
		synctest.Test(t, func(t *testing.T) {
			signalled, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			began := time.Now()
			err := stopWithin(signalled, stopLimit, slog.New(slog.DiscardHandler), func() error { time.Sleep(work); return failure })
			if took := time.Since(began); !errors.Is(err, want) || took != min(work, time.Hour+stopLimit) {
				t.Errorf("with %v of work it gave %v after %v", work, err, took)
			}
			time.Sleep(work)
		})
	}
}
