package status

import (
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
)

// noticePeriods, and at least as many seconds, is how long a leader may go on granting long leases
// after a sequencer has gone back to 0.3.0.
const noticePeriods = 10

// CheckLeases refuses to let a resting fence go on while a sequencer might not wait for the leases that
// the servers hold. One of release 0.3.0 knows nothing of the long leases of a move at rest.
func (r *Report) CheckLeases(log *layout.Log) error {
	for _, n := range r.Nodes {
		if n.Log != log.Name || n.Role != layout.Sequencer || n.Usage == nil || n.Sequencer != nil && n.Sequencer.OutlastsRest {
			continue
		}
		if n.Sequencer == nil {
			return api.Errorf(api.Unavailable, "%s runs, but did not say whether it would wait for the servers' leases: try again", n.Name)
		}
		if wait := n.Usage.Started.Add(log.IdleLease + noticePeriods*max(log.Period, time.Second)).Sub(r.Time); wait > 0 {
			return api.Errorf(api.Unavailable, "%s runs release 0.3.0, and would not wait for the leases that servers may still hold: upgrade it, or try again in %v",
				n.Name, wait.Truncate(time.Second)+time.Second)
		}
	}
	return nil
}
