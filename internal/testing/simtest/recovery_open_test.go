package simtest

import "testing"

// An account service resolves a conflict of the kind "recovered" unasked, which would publish the revoked key again.
func TestARowIsInConflictWithAPhonesWriteAfterAStolenLogsTrustedHead(t *testing.T) {
	r := startRescue(t, 1)
	r.expectRows("alice revoked 1 = saved old:0")
	trusted := r.backUp("old")
	r.set("alice", "her phone's")
	r.recover(stolen(r.job("new", r.kill("old")), trusted))
	r.expectRows("alice revoked 1 = conflict written new:0")
}
