package simtest

import "testing"

func TestAnErasureThatFailedAfterARecoveryIsNotBlamedOnIt(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "hers")
	r.afterStep8 = func([]string) { r.failToErase("alice", "new-a-1") }
	r.recover(r.job("new", r.kill("old")))
	r.expect("alice", "hers")
	if ids := r.unapplied(); len(ids) > 0 {
		t.Errorf("the recovery is blamed for %v", ids)
	}
	r.erase("alice")
	r.checkUnapplied()
	r.expect("alice", "erased")
}
