package phone_test

import (
	"errors"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/phone"
)

// The load is open-loop, so no task may wait for a worker. The bubble fails the test if a worker outlives Close.
func TestWorkersStartEveryTaskAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var workers phone.Workers
		defer workers.Close()
		for _, tasks := range []int{10, 2000, 700} {
			var running sync.WaitGroup
			began := time.Now()
			running.Add(tasks)
			for range tasks {
				workers.Go(func() {
					defer running.Done()
					if err := workers.Wait(t.Context(), nil, time.Second); !errors.Is(err, os.ErrDeadlineExceeded) {
						t.Errorf("a wait ended with %v", err)
					}
				})
			}
			if running.Wait(); time.Since(began) != time.Second {
				t.Errorf("%d waits of a second took %v", tasks, time.Since(began))
			}
		}
	})
}
