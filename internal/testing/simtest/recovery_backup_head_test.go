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

// Nothing that is left shows the revocation, so only the operator can say whether the log ended at the copy.
func TestARecoveryWithoutWitnessesAsksBeforeItEndsALogAtAStaleCopy(t *testing.T) {
	for fate, witnesses := range map[string]int{"lost": 3, "emptied": 3, "there are none": 0} {
		t.Run(fate, func(t *testing.T) {
			r := startWitnessedRescue(t, 1, witnesses)
			r.set("alice", "revoked")
			stale := r.backUp("old")
			stale.running = false
			r.set("alice", "current")
			r.stop("old")
			for _, m := range r.machines(r.Layout.Log("old").Witnesses) {
				if m.Kill(); fate == "emptied" {
					restore(m, nil)
				}
			}
			r.Sleep(refillTime)
			job := unnamed(r.job("new", stale))
			job.Unwitnessed = true
			r.refuses(job, "or it had none. Updates that were confirmed after that head would be lost. Give later copies with --copy. "+
				fmt.Sprintf("To give those updates up, say --head old=%d:%x", stale.head.Size, stale.head.Root))
			r.recover(trusting(job, stale))
		})
	}
}

// Step 7 is given the stolen log's last disks, and no --head.
func TestALaterCopyOfAStolenLogIsNotRecommended(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	r.set("alice", "hers")
	trusted := r.backUp("old")
	r.set("alice", "the thief's")
	last := r.kill("old")
	r.fill(stolen(r.job("new", trusted), trusted))
	r.refuses(unnamed(r.job("new", last)), "A thief may have written what they add")
	r.recover(stolen(r.job("new", last), trusted))
	r.expect("alice", "hers")
}
