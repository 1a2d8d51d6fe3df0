package simtest

import (
	"testing"

	"keyferry.example/keyferry/internal/testing/knownbug"
)

// Nothing that is left shows the revocation, so only the operator can say whether the log ended at the copy.
func TestARecoveryWithoutWitnessesAsksBeforeItEndsALogAtAStaleCopy(t *testing.T) {
	knownbug.Expect(t, "got <nil>, want a refusal")
	r := startWitnessedRescue(t, 1, 3)
	r.set("alice", "revoked")
	stale := r.backUp("old")
	stale.running = false
	r.set("alice", "current")
	r.stop("old")
	for _, m := range r.machines(r.Layout.Log("old").Witnesses) {
		m.Kill()
	}
	job := unnamed(r.job("new", stale))
	job.Unwitnessed = true
	r.refuses(job, "--head old=")
}

// An account service resolves a conflict of the kind "recovered" unasked, which would publish the revoked key again.
func TestARowIsInConflictWithAPhonesWriteAfterAStolenLogsTrustedHead(t *testing.T) {
	r := startRescue(t, 1)
	r.expectRows("alice revoked 1 = saved old:0")
	trusted := r.backUp("old")
	r.set("alice", "her phone's")
	r.recover(stolen(r.job("new", r.kill("old")), trusted))
	r.expectRows("alice revoked 1 = conflict written new:0")
}
