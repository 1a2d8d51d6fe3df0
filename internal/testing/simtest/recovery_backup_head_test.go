package simtest

import (
	"fmt"
	"testing"
)

// A backup from before a revocation brings the revoked key back, so only the operator may end the log there.
func TestARecoveryAsksBeforeItEndsALogAtItsBackup(t *testing.T) {
	for _, c := range []struct {
		name      string
		witnesses int
		lost      bool
	}{{"the witnesses know better", 3, false}, {"the witnesses are lost", 3, true}, {"there are no witnesses", 0, false}} {
		t.Run(c.name, func(t *testing.T) {
			r := startWitnessedRescue(t, 1, c.witnesses)
			r.set("alice", "revoked")
			early := r.backUp("old")
			r.set("alice", "current")
			r.stop("old")
			job := unnamed(r.job("new", early))
			if c.lost {
				job.Unwitnessed = true
				for _, m := range r.machines(r.Layout.Log("old").Witnesses) {
					m.Kill()
				}
			}
			r.refuses(job, fmt.Sprintf("To give those updates up, say --head old=%d:%x", early.head.Size, early.head.Root))
			r.recover(trusting(job, early))
		})
	}
}
