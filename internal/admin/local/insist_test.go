package local_test

import (
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/retry"
)

// insist repeats a step for as long as it is refused for now, as the runbook says to, and returns its last error.
// On a starved machine one head can take longer than a call's own patience.
func (r *rig) insist(step func() (any, error)) error {
	policy := retry.Policy{Pause: 100 * time.Millisecond, Patience: 2 * time.Minute, If: retry.Passing}
	_, err := retry.Do(r.Context(), host.OS{}, policy, func(int) (any, error) { return step() })
	return err
}
