package relay_test

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
)

// One of a label's holders is dead. The other is slow, or else dead or silent too.
func TestABusyServerStandsInOnlyIfNoHolderAnswers(t *testing.T) {
	const lookups = 200
	for name, c := range map[string]struct {
		busy     bool
		delay    time.Duration
		standsIn bool
	}{
		"idle servers and a slow holder":   {false, 200 * time.Millisecond, true},
		"busy servers and a slow holder":   {true, 200 * time.Millisecond, false},
		"busy servers and a silent holder": {true, time.Hour, true},
		"busy servers and no holder":       {true, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.load(200)
			holders := w.holders("alice")
			w.busy, w.delays[holders[1]], w.calls = c.busy, c.delay, nil
			w.refuse = func(url string, _ *api.Request) error {
				if url == holders[0] || url == holders[1] && c.delay == 0 {
					return errSilent
				}
				return nil
			}
			answered := 0
			for range lookups {
				w.Operator.Host.Go(func() {
					if _, err := w.search("alice", phone); err == nil {
						answered++
					}
				})
				w.Sleep(20 * time.Millisecond)
			}
			w.Sleep(10 * time.Second)
			strays := len(slices.DeleteFunc(w.calls, func(call sent) bool { return slices.Contains(holders, call.url) }))
			if answered != lookups || c.standsIn && strays < lookups/2 || !c.standsIn && strays > 0 {
				t.Errorf("%d lookups were answered, and %d calls went to servers that do not hold the label", answered, strays)
			}
		})
	}
}
