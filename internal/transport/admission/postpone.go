package admission

import (
	"time"

	"keyferry.example/keyferry/api"
)

const (
	// returnGap is the time, on one core, between the returns of refused monitors. A device takes longer
	// than that to serve, so enough come back to keep the server busy.
	returnGap = 2 * time.Millisecond
	// longestPostponement leaves a phone time for several more tries.
	longestPostponement = 15 * time.Second
)

// Postpone lengthens the RetryAfter of a refusal of monitoring for load, and returns any other error as it is.
// Each such refusal books the next free moment to return, so a longer backlog does not take more of the server to refuse.
func (s *Scheduler) Postpone(class Class, err error) error {
	if class != Monitor || !api.Is(err, api.Overloaded) {
		return err
	}
	refusal, now := *api.AsError(err), s.host.Monotonic()
	for {
		before := s.postponedUntil.Load()
		wait := min(max(time.Duration(before)-now, 0)+returnGap/time.Duration(s.cores), longestPostponement)
		if s.postponedUntil.CompareAndSwap(before, int64(now+wait)) {
			refusal.RetryAfter = max(refusal.RetryAfter, errNoSpare.RetryAfter, wait)
			return &refusal
		}
	}
}
