package clock

import (
	"errors"
	"os"
	"sync"
	"testing"
	"testing/synctest"
)

// With a timer for each wait, this crashes the race detector.
func TestManyTasksWaitForNoTimeAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tasks sync.WaitGroup
		for range 16 {
			tasks.Go(func() {
				for range 20_000 {
					if err := System().Wait(t.Context(), nil, 0); !errors.Is(err, os.ErrDeadlineExceeded) {
						t.Errorf("got %v", err)
						return
					}
				}
			})
		}
		tasks.Wait()
	})
}
